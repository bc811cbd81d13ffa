//! Preflights: what a wallet checks before and after a payment, at no signature of its own.
//!
//! A [`Preflight`] is a list of predicates, and one leaf of a [`PreflightBatch`]. Each validator signs the batch's
//! root and the indexes of the predicates that it refuses. So validators with different balances still share
//! one Merkle path, and a [`PreflightProof`] is as short as a certificate.

mod answer_list;
mod batch;
mod prefixed;
mod proof;
mod proposals;
mod reports;

use std::{io, time::Duration};

pub use answer_list::AnswerList;
pub use batch::{AccountHint, PreflightAnswer, PreflightBatch, PreflightReply, PreflightTree};
use borsh::{BorshDeserialize, BorshSerialize};
pub use prefixed::PrefixedPreflights;
pub use proof::{PreflightLeaf, PreflightProof, VerifiedPreflight};
pub use proposals::{MAX_BATCH_PROPOSALS, ProposalBatch};
use quorumpay_crypto::{SignedDigest, SigningKey};
pub use reports::{ReportRequests, ReportTree, StateReport, StateReports, compute_medians};

use crate::{
    AccountState, Address, Amount, Committee, Domain, Hash, NetworkId, Sequence, Signature, Slot,
    codec::{self, build_decode_error, read_list_length, read_sequence, write_sequence},
    limits::MAX_SIGNED_READ_ADDRESSES,
};

/// From this age, the outputs of a lock count toward [`Predicate::MaxBalance`].
pub const MIN_LATE_LOCK_AGE: Duration = Duration::from_millis(500);

/// A statement about one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Predicate {
    /// Every slot before this sequence is applied. It is the only predicate that a withheld account can meet.
    MinSequence(
        #[borsh(serialize_with = "write_sequence", deserialize_with = "read_sequence")] Sequence,
    ),
    /// `sequence` is the account's next, its slot has no lock, and the balance is at least `balance`.
    Unlocked {
        #[borsh(serialize_with = "write_sequence", deserialize_with = "read_sequence")]
        sequence: Sequence,
        balance: Amount,
        /// Whether the balance is also at most `balance`.
        is_exact: bool,
    },
    /// The account has exactly this state.
    State(AccountState),
    /// Every slot before this sequence is applied, and the validator reports the account's state.
    Report(
        #[borsh(serialize_with = "write_sequence", deserialize_with = "read_sequence")] Sequence,
    ),
    /// The validator has granted the proposal with this digest, and has nothing else to tell its device. Only
    /// the proposal's own [`ProposalBatch`] can meet it.
    Granted(Hash),
    /// The balance and the outputs of late locks that pay the account are together at most this amount. Any quorum has
    /// an honest voter of each final transfer, so the proof covers the credits whose certificate no validator has.
    MaxBalance(Amount),
}

impl Predicate {
    /// For [`Self::MaxBalance`], the balance in `state` must include the late credits.
    pub fn is_met_by(&self, AccountHint { state, is_locked }: &AccountHint) -> bool {
        match *self {
            Self::MinSequence(sequence) => state.next_sequence >= sequence,
            Self::Granted(_) => false,
            _ if state.is_withheld() => false,
            Self::Unlocked { sequence, balance, is_exact } => {
                !is_locked
                    && state.next_sequence == sequence
                    && (state.balance == balance || (!is_exact && state.balance > balance))
            }
            Self::State(expected) => *state == expected,
            Self::Report(sequence) => state.next_sequence >= sequence,
            Self::MaxBalance(amount) => state.balance <= amount,
        }
    }

    /// Returns the number of acceptances that prove the predicate. A displayed state needs one honest validator.
    pub fn get_threshold(&self, committee: &Committee) -> usize {
        match self {
            Self::MinSequence(_)
            | Self::Unlocked { .. }
            | Self::Report(_)
            | Self::Granted(_)
            | Self::MaxBalance(_) => committee.get_quorum(),
            Self::State(_) => committee.get_max_faulty() + 1,
        }
    }

    /// Returns whether a gateway may prove `corrected` in place of this predicate. The values that a client
    /// only guesses may differ, and its sequence is never lowered.
    pub fn permits_correction(&self, corrected: &Self) -> bool {
        match (self, corrected) {
            (Self::Unlocked { sequence, .. }, Self::Unlocked { sequence: other, .. }) => {
                sequence == other
            }
            (Self::State(guess), Self::State(state)) => state.next_sequence >= guess.next_sequence,
            (Self::State(guess), Self::Report(sequence)) => *sequence == guess.next_sequence,
            _ => self == corrected,
        }
    }
}

/// Its predicates are that of `account`, if any, and then that each of `recipients` has an account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Preflight {
    /// Random, so that a proof is fresh, and a leaf reveals nothing to the other clients of its batch.
    pub nonce: [u8; 16],
    pub account: Option<(Address, Predicate)>,
    /// At most [`MAX_SIGNED_READ_ADDRESSES`], and at least one without `account`.
    pub recipients: Vec<Address>,
}

impl Preflight {
    pub fn for_account(nonce: [u8; 16], address: Address, predicate: Predicate) -> Self {
        Self { nonce, account: Some((address, predicate)), recipients: Vec::new() }
    }

    pub fn for_recipients(nonce: [u8; 16], recipients: Vec<Address>) -> Self {
        Self { nonce, account: None, recipients }
    }

    /// Asks whether a quorum has applied the certificate of `slot`.
    pub fn for_delivery(nonce: [u8; 16], slot: &Slot) -> Self {
        Self::for_account(nonce, slot.sender, Predicate::MinSequence(slot.sequence + 1))
    }

    /// Asks for the state of `address` at `min_sequence` or later. The gateway corrects the other fields.
    pub fn for_state(nonce: [u8; 16], address: Address, min_sequence: Sequence) -> Self {
        let guess = AccountState { next_sequence: min_sequence, ..AccountState::default() };
        Self::for_account(nonce, address, Predicate::State(guess))
    }

    pub fn get_predicate(&self) -> Option<Predicate> {
        self.account.map(|(_, predicate)| predicate)
    }

    pub fn has_max_balance(&self) -> bool {
        matches!(self.account, Some((_, Predicate::MaxBalance(_))))
    }

    pub fn count_predicates(&self) -> usize {
        usize::from(self.account.is_some()) + self.recipients.len()
    }

    /// Iterates over the address of each predicate.
    pub fn iter_addresses(&self) -> impl Iterator<Item = &Address> {
        self.account.iter().map(|(address, _)| address).chain(&self.recipients)
    }

    /// Returns the slot whose lock the preflight reveals. A gateway requires its sender's signature.
    pub fn get_private_slot(&self) -> Option<Slot> {
        match self.account? {
            (sender, Predicate::Unlocked { sequence, .. }) => Some(Slot { sender, sequence }),
            _ => None,
        }
    }

    /// Returns what the account signs, if the preflight needs that. The signature has no expiry, and so needs
    /// no clock: it opens one bit of one slot, until that slot is used.
    pub fn compute_digest(&self, network_id: &NetworkId) -> Option<Hash> {
        let slot = self.get_private_slot()?;
        Some(Domain::PreflightAccess.hash(&[&codec::encode(&(network_id, slot))]))
    }

    pub fn sign(self, network_id: &NetworkId, key: &SigningKey) -> SignedPreflight {
        let signature = self.compute_digest(network_id).map(|digest| key.sign(&digest));
        SignedPreflight { preflight: self, signature }
    }
}

impl BorshDeserialize for Preflight {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (nonce, account) = BorshDeserialize::deserialize_reader(reader)?;
        let recipient_count = read_list_length(reader, MAX_SIGNED_READ_ADDRESSES)?;
        let mut recipients = Vec::with_capacity(recipient_count);
        for _ in 0..recipient_count {
            recipients.push(Address::deserialize_reader(reader)?);
        }
        let preflight = Self { nonce, account, recipients };
        match preflight.count_predicates() {
            0 => Err(build_decode_error("the preflight has neither an account nor a recipient")),
            _ => Ok(preflight),
        }
    }
}

/// A preflight as a client sends it to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPreflight {
    pub preflight: Preflight,
    /// The account's signature of [`Preflight::compute_digest`], if the preflight has that.
    pub signature: Option<Signature>,
}

impl From<Preflight> for SignedPreflight {
    fn from(preflight: Preflight) -> Self {
        Self { preflight, signature: None }
    }
}

impl SignedPreflight {
    /// Returns the signature that a gateway must verify, if there is one and the preflight needs it.
    pub fn to_signed_digest(&self, network_id: &NetworkId) -> Option<SignedDigest> {
        Some(SignedDigest {
            public_key: self.preflight.get_private_slot()?.sender.0,
            digest: self.preflight.compute_digest(network_id)?,
            signature: self.signature?,
        })
    }
}
