//! The signatures that open private data: an account's own query, a signed transfer, and a
//! validator's delegation.
//!
//! Times are since the Unix epoch. A wrong clock can deny or prolong access, but cannot affect a payment.

use std::{fmt, io, str::FromStr, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{SignedDigest, SigningKey};

use crate::{
    Address, Committee, Domain, Hash, NetworkId, Sequence, Signature, Signed, SignedTransfer, Slot,
    Statement, TransferHeader, TransferKind, codec, expiry::Cancellation,
};

/// Why a signature grants no access.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum AccessError {
    #[error("the signature is not valid for this network, key and scope")]
    InvalidSignature,
    #[error(
        "the signature expired at Unix time {expires_at}, and the verifier's clock reads {now}"
    )]
    Expired { expires_at: u64, now: u64 },
    #[error(
        "the signature expires at Unix time {expires_at}, too long after the verifier's clock, {now}: a query may last {} s, and a delegation {} days",
        AccountQuery::MAX_LIFETIME.as_secs(),
        Delegation::MAX_LIFETIME_DAYS
    )]
    LifetimeTooLong { expires_at: u64, now: u64 },
}

impl AccessError {
    /// Returns the time for which a signer with a wrong clock can sign again.
    pub fn get_verifier_time(self) -> Option<Duration> {
        match self {
            Self::InvalidSignature => None,
            Self::Expired { now, .. } | Self::LifetimeTooLong { now, .. } => {
                Some(Duration::from_secs(now))
            }
        }
    }
}

fn check_expiry(expires_at: u64, now: Duration, max_lifetime: Duration) -> Result<(), AccessError> {
    let now = now.as_secs();
    match expires_at.saturating_sub(now) {
        0 => Err(AccessError::Expired { expires_at, now }),
        lifetime if lifetime > max_lifetime.as_secs() => {
            Err(AccessError::LifetimeTooLong { expires_at, now })
        }
        _ => Ok(()),
    }
}

fn check_signatures(signatures: &[SignedDigest]) -> Result<(), AccessError> {
    quorumpay_crypto::verify_batch(signatures).then_some(()).ok_or(AccessError::InvalidSignature)
}

/// What an [`AccountQuery`] opens. A gateway that forwards a slot query cannot read the history with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum QueryScope {
    /// The account's transfers, and the outputs that pay it, at an indexer.
    History,
    /// The account's transfers with this sequence.
    Slot(Sequence),
    /// The history, at one indexer, which therefore cannot present the query to another.
    HistoryAt(Audience),
}

/// The start of the SHA-256 hash of an indexer's origin, such as `https://indexer.example:8443`. A client
/// authenticates only that, and not the indexer's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Audience(pub [u8; 16]);

impl Audience {
    pub fn from_origin(origin: &str) -> Self {
        let hash = quorumpay_crypto::sha256(&[origin.as_bytes()]);
        Self(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// An account's permission to read its transfers. Whoever holds it can use it until it expires.
///
/// Its text form, for the HTTP header `Authorization: QuorumPay TEXT`, is `expires_at` in decimal, a
/// period, and the signature in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountQuery {
    /// In seconds.
    pub expires_at: u64,
    pub signature: Signature,
}

impl AccountQuery {
    /// The HTTP authentication scheme.
    pub const SCHEME: &str = "QuorumPay";
    /// Bounds the use of a leaked query.
    pub const MAX_LIFETIME: Duration = Duration::from_hours(1);
    /// Half of the maximum, which tolerates the largest clock error in both directions.
    pub const DEFAULT_LIFETIME: Duration = Duration::from_mins(30);

    /// Signs a query that expires [`Self::DEFAULT_LIFETIME`] after `now`.
    pub fn sign(
        network_id: &NetworkId,
        key: &SigningKey,
        scope: QueryScope,
        now: Duration,
    ) -> Self {
        let expires_at = now.saturating_add(Self::DEFAULT_LIFETIME).as_secs();
        let digest = Self::compute_digest(network_id, &Address::from(key), scope, expires_at);
        Self { expires_at, signature: key.sign(&digest) }
    }

    /// Returns what the account signs.
    pub fn compute_digest(
        network_id: &NetworkId,
        address: &Address,
        scope: QueryScope,
        expires_at: u64,
    ) -> Hash {
        Domain::AccountQuery.hash(&[&codec::encode(&(network_id, address, scope, expires_at))])
    }

    pub fn verify(
        &self,
        network_id: &NetworkId,
        address: &Address,
        scope: QueryScope,
        now: Duration,
    ) -> Result<(), AccessError> {
        check_signatures(&[self.to_signed_digest(network_id, address, scope, now)?])
    }

    /// Checks the expiry, and returns the signature that remains to be verified.
    fn to_signed_digest(
        self,
        network_id: &NetworkId,
        address: &Address,
        scope: QueryScope,
        now: Duration,
    ) -> Result<SignedDigest, AccessError> {
        let Self { expires_at, signature } = self;
        check_expiry(expires_at, now, Self::MAX_LIFETIME)?;
        let digest = Self::compute_digest(network_id, address, scope, expires_at);
        Ok(SignedDigest { public_key: address.0, digest, signature })
    }
}

impl fmt::Display for AccountQuery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.expires_at, hex::encode(self.signature))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a Unix time in seconds, a period, and a signature of 128 hexadecimal digits")]
pub struct ParseQueryError;

impl FromStr for AccountQuery {
    type Err = ParseQueryError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (expires_at, signature) = text.split_once('.').ok_or(ParseQueryError)?;
        Ok(Self {
            expires_at: expires_at.parse().map_err(|_| ParseQueryError)?,
            signature: hex::FromHex::from_hex(signature).map_err(|_| ParseQueryError)?,
        })
    }
}

/// A signed transfer, reduced to what verifying its signature needs besides the slot. A certificate
/// lacks the sender's signature, so a recipient cannot build this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferProof {
    pub kind: TransferKind,
    pub output_count: u16,
    pub output_root: Hash,
    pub signature: Signature,
}

impl From<&SignedTransfer> for TransferProof {
    fn from(SignedTransfer { transfer, signature }: &SignedTransfer) -> Self {
        let TransferHeader { kind, output_count, .. } = transfer.get_header();
        let output_root = transfer.compute_output_root();
        Self { kind, output_count, output_root, signature: *signature }
    }
}

impl BorshSerialize for TransferProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.kind.get_shape(self.output_count) as u16).serialize(writer)?;
        self.kind.write_nonce(writer)?;
        (self.output_root, self.signature).serialize(writer)
    }
}

impl BorshDeserialize for TransferProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let shape = u16::deserialize_reader(reader)?;
        let (kind, output_count) = TransferKind::split_shape(shape.into(), reader)?;
        let (output_root, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { kind, output_count, output_root, signature })
    }
}

/// A signature of a slot's sender that opens this slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SlotProof {
    /// With [`QueryScope::Slot`].
    Query(AccountQuery),
    Transfer(TransferProof),
    /// That of the slot's [`Cancellation`].
    Cancellation(Signature),
}

impl SlotProof {
    /// Signs a query for slot `sequence` of `key`'s account.
    pub fn sign(
        network_id: &NetworkId,
        key: &SigningKey,
        sequence: Sequence,
        now: Duration,
    ) -> Self {
        Self::Query(AccountQuery::sign(network_id, key, QueryScope::Slot(sequence), now))
    }

    pub fn verify(
        &self,
        network_id: &NetworkId,
        slot: &Slot,
        now: Duration,
    ) -> Result<(), AccessError> {
        verify_slot_proofs(network_id, [(slot, self)], now)
    }

    /// The part of [`Self::verify`] that depends on no clock.
    pub fn verify_signature(&self, network_id: &NetworkId, slot: &Slot) -> Result<(), AccessError> {
        let last_second = match self {
            Self::Query(query) => query.expires_at.saturating_sub(1),
            Self::Transfer(_) | Self::Cancellation(_) => 0,
        };
        self.verify(network_id, slot, Duration::from_secs(last_second))
    }

    /// The other part of [`Self::verify`].
    pub fn check_expiry(&self, now: Duration) -> Result<(), AccessError> {
        match self {
            Self::Query(query) => check_expiry(query.expires_at, now, AccountQuery::MAX_LIFETIME),
            Self::Transfer(_) | Self::Cancellation(_) => Ok(()),
        }
    }

    fn to_signed_digest(
        self,
        network_id: &NetworkId,
        slot: &Slot,
        now: Duration,
    ) -> Result<SignedDigest, AccessError> {
        match self {
            Self::Query(query) => {
                let scope = QueryScope::Slot(slot.sequence);
                query.to_signed_digest(network_id, &slot.sender, scope, now)
            }
            Self::Cancellation(signature) => {
                let digest = Cancellation::compute_id(network_id, slot).0;
                Ok(SignedDigest { public_key: slot.sender.0, digest, signature })
            }
            Self::Transfer(TransferProof { kind, output_count, output_root, signature }) => {
                let header = TransferHeader { kind, slot: *slot, output_count };
                let digest = header.compute_id(network_id, &output_root).0;
                Ok(SignedDigest { public_key: slot.sender.0, digest, signature })
            }
        }
    }
}

/// Succeeds if every proof opens the slot beside it.
pub fn verify_slot_proofs<'a>(
    network_id: &NetworkId,
    proofs: impl IntoIterator<Item = (&'a Slot, &'a SlotProof)>,
    now: Duration,
) -> Result<(), AccessError> {
    let signatures =
        proofs.into_iter().map(|(slot, proof)| proof.to_signed_digest(network_id, slot, now));
    check_signatures(&signatures.collect::<Result<Vec<_>, _>>()?)
}

/// A request for the transfers of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotQuery {
    pub slot: Slot,
    /// A listed gateway or a delegate needs none.
    pub proof: Option<SlotProof>,
}

impl SlotQuery {
    /// Returns the query of `key`'s account for its own slot `sequence`.
    pub fn sign(
        network_id: &NetworkId,
        key: &SigningKey,
        sequence: Sequence,
        now: Duration,
    ) -> Self {
        let slot = Slot { sender: Address::from(key), sequence };
        Self { slot, proof: Some(SlotProof::sign(network_id, key, sequence, now)) }
    }
}

impl From<Slot> for SlotQuery {
    fn from(slot: Slot) -> Self {
        Self { slot, proof: None }
    }
}

impl From<&SignedTransfer> for SlotQuery {
    fn from(signed: &SignedTransfer) -> Self {
        Self { slot: *signed.transfer.get_slot(), proof: Some(SlotProof::Transfer(signed.into())) }
    }
}

impl From<&Cancellation> for SlotQuery {
    fn from(&Cancellation { slot, signature, .. }: &Cancellation) -> Self {
        Self { slot, proof: Some(SlotProof::Cancellation(signature)) }
    }
}

/// Lets the holder of one TLS key read the archives, locks, reports and accounts of every validator.
/// Any validator may sign it, because each has that data already.
pub type Delegation = Signed<DelegationBody>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DelegationBody {
    pub public_key: [u8; 32],
    /// In seconds.
    pub expires_at: u64,
}

impl Statement for DelegationBody {
    const DOMAIN: Domain = Domain::Delegation;
    type Context = ();
}

impl Delegation {
    /// Bounds the use of a leaked key, because only its signer's key change revokes a delegation.
    pub const MAX_LIFETIME_DAYS: u64 = 366;

    /// Succeeds if the delegation grants access to `public_key` at `now`.
    pub fn check_access(
        &self,
        committee: &Committee,
        public_key: &[u8; 32],
        now: Duration,
    ) -> Result<(), AccessError> {
        if self.body.public_key != *public_key || !self.verify(committee, &()) {
            return Err(AccessError::InvalidSignature);
        }
        // The signer's clock may be a day ahead.
        let max_lifetime = Duration::from_hours(24 * (Self::MAX_LIFETIME_DAYS + 1));
        check_expiry(self.body.expires_at, now, max_lifetime)
    }
}
