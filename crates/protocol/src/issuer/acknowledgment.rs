//! What validators state about frozen accounts, and what a quorum of such statements proves.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Order, OrderState};
use crate::{
    Address, Amount, CertificateError, Committee, Domain, EntryId, Hash, IncarnationVector,
    KeyChange, KeyChangeError, KeyId, KeyVersion, Network, Sequence, Signed, Statement, TransferId,
    ValidatorIndex,
    codec::{read_list, read_validator_list},
    message::ReadRequest,
    vote::prepare_quorum,
};

/// The transfers of an account's next slot for which a validator may have voted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PendingDebit {
    None,
    Locked {
        transfer_id: TransferId,
        total: Amount,
    },
    /// Any: the validator abstains, or cannot identify its lock.
    Unbounded,
    /// Any up to this total, which a [`super::SeizureBound`] proves.
    AtMost(Amount),
}

impl PendingDebit {
    pub fn get_total(&self) -> Amount {
        match self {
            Self::None => Amount::ZERO,
            Self::Locked { total, .. } | Self::AtMost(total) => *total,
            Self::Unbounded => Amount(u64::MAX),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountAcknowledgment {
    pub order: Option<Order>,
    pub next_sequence: Sequence,
    pub balance: Amount,
    pub pending: PendingDebit,
}

impl AccountAcknowledgment {
    pub fn is_frozen(&self) -> bool {
        self.order.is_some_and(|order| !order.permits_vote(None))
    }
}

/// An active validator's durable state of each address of a [`ReadRequest`], in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderAcknowledgment {
    pub view: IncarnationVector,
    pub config_id: Option<EntryId>,
    #[borsh(deserialize_with = "read_list")]
    pub accounts: Vec<AccountAcknowledgment>,
}

impl Statement for OrderAcknowledgment {
    const DOMAIN: Domain = Domain::OrderAcknowledgment;
    /// [`ReadRequest::compute_hash`].
    type Context = Hash;

    fn get_key_version(&self, signer: ValidatorIndex) -> Option<KeyVersion> {
        Some(self.view.get_incarnation(signer).get_key_version())
    }
}

/// Exactly q acknowledgments of one order. If the order freezes, only a transfer that one of them shows, that an
/// honest member has applied, or that the order permits, can have a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcknowledgmentQuorum {
    pub config_id: Option<EntryId>,
    pub members: Vec<(ValidatorIndex, AccountAcknowledgment)>,
}

impl AcknowledgmentQuorum {
    /// Selects a quorum for the address at `index` from `acknowledgments`, which are verified, compatible and
    /// of distinct signers. It prefers one sequence, but a frozen account that keeps closing slots may never have that.
    pub fn select<'a>(
        committee: &Committee,
        acknowledgments: impl Iterator<Item = &'a Signed<OrderAcknowledgment>> + Clone,
        index: usize,
    ) -> Option<Self> {
        [true, false].into_iter().find_map(|needs_one_sequence| {
            Self::select_members(committee, acknowledgments.clone(), index, needs_one_sequence)
        })
    }

    /// Takes the members that prove the highest stranded amount, so that faulty validators cannot lower it.
    fn select_members<'a>(
        committee: &Committee,
        acknowledgments: impl Iterator<Item = &'a Signed<OrderAcknowledgment>>,
        index: usize,
        needs_one_sequence: bool,
    ) -> Option<Self> {
        let candidates = Vec::from_iter(acknowledgments.filter_map(|signed| {
            let account = signed.body.accounts.get(index)?;
            let sequence =
                (needs_one_sequence && account.is_frozen()).then_some(account.next_sequence);
            Some(((signed.body.config_id, account.order, sequence), signed.signer, account))
        }));
        let quorum = committee.get_quorum();
        // Every quorum has one of any f + 1 validators.
        candidates.iter().take(committee.get_max_faulty() + 1).find_map(|(key, ..)| {
            let equal = candidates.iter().filter(|(other, ..)| other == key);
            let mut members = Vec::from_iter(equal.map(|(_, signer, each)| (*signer, **each)));
            members.sort_by_key(|(_, account)| {
                let balance = if needs_one_sequence { Amount::ZERO } else { account.balance };
                i128::from(account.pending.get_total().0) - i128::from(balance.0)
            });
            members.truncate(quorum);
            (members.len() == quorum).then_some(Self { config_id: key.0, members })
        })
    }

    pub fn get_order(&self) -> Option<Order> {
        self.members[0].1.order
    }

    /// Returns whether the account is frozen, and the members differ in its sequence.
    pub fn spans_sequences(&self) -> bool {
        let first = &self.members[0].1;
        first.is_frozen()
            && self.members.iter().any(|(_, each)| each.next_sequence != first.next_sequence)
    }

    /// Returns the (f + 1)-th highest balance, which an honest validator has at least. If the quorum spans
    /// sequences, it returns the lowest, because only one member may have applied the last debit.
    pub fn compute_balance(&self, committee: &Committee) -> Amount {
        let mut balances = Vec::from_iter(self.members.iter().map(|(_, account)| account.balance));
        let rank =
            if self.spans_sequences() { balances.len() - 1 } else { committee.get_max_faulty() };
        *balances.select_nth_unstable_by(rank, |a, b| b.cmp(a)).1
    }

    /// Returns the (f + 1)-th lowest sequence, which lies between those of two honest validators.
    pub fn compute_sequence(&self, committee: &Committee) -> Sequence {
        let mut sequences = Vec::from_iter(self.members.iter().map(|(_, each)| each.next_sequence));
        *sequences.select_nth_unstable(committee.get_max_faulty()).1
    }

    /// Returns the amount that the account can never spend, or `None` unless it is seized.
    pub fn compute_stranded(&self, committee: &Committee) -> Option<Amount> {
        let pending = self.members.iter().map(|(_, account)| account.pending.get_total()).max()?;
        let stranded = self.compute_balance(committee).checked_sub(pending).unwrap_or_default();
        (self.get_order()?.state == OrderState::Seized).then_some(stranded)
    }
}

/// Proves that an amount never leaves `address`, unless a configuration discards the seizure.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeizureProof {
    pub address: Address,
    pub nonce: [u8; 16],
    /// For the [`ReadRequest`] with `nonce` and only `address`, ascending by signer.
    #[borsh(deserialize_with = "read_validator_list")]
    pub acknowledgments: Vec<Signed<OrderAcknowledgment>>,
    /// They certify the signers' keys for a verifier with an older network file.
    #[borsh(deserialize_with = "read_list")]
    pub key_changes: Vec<KeyChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SeizureError {
    #[error("the acknowledgments are no valid quorum: {0}")]
    InvalidQuorum(#[from] CertificateError),
    #[error(transparent)]
    InvalidKeyChange(#[from] KeyChangeError),
    #[error("no quorum acknowledges one seizure")]
    NotSeized,
}

impl SeizureProof {
    pub fn new(
        committee: &Committee,
        address: Address,
        nonce: [u8; 16],
        mut acknowledgments: Vec<Signed<OrderAcknowledgment>>,
    ) -> Self {
        acknowledgments.sort_by_key(|signed| signed.signer);
        let keys = acknowledgments.iter().map(|Signed { signer, body, .. }| KeyId {
            seat: *signer,
            version: body.view.get_incarnation(*signer).get_key_version(),
        });
        let key_changes =
            committee.list_required_changes(keys).iter().map(|change| (**change).clone()).collect();
        Self { address, nonce, acknowledgments, key_changes }
    }

    /// Returns the stranded amount.
    pub fn verify(&self, network: &Network) -> Result<Amount, SeizureError> {
        let (committee, acknowledgments) = (network.get_committee(), &self.acknowledgments);
        committee.add_key_changes(&self.key_changes)?;
        let request = ReadRequest { nonce: self.nonce, addresses: vec![self.address] };
        verify_acknowledgments(committee, &request, acknowledgments)?;
        AcknowledgmentQuorum::select(committee, acknowledgments.iter(), 0)
            .and_then(|quorum| quorum.compute_stranded(committee))
            .ok_or(SeizureError::NotSeized)
    }
}

/// Succeeds if `acknowledgments` answer `request`, ascend by signer, and are a compatible quorum.
pub(super) fn verify_acknowledgments(
    committee: &Committee,
    request: &ReadRequest,
    acknowledgments: &[Signed<OrderAcknowledgment>],
) -> Result<(), CertificateError> {
    let signatures =
        prepare_quorum(committee, &request.compute_hash(), acknowledgments, |body| &body.view)?;
    let is_valid = committee.get_prepared_keys().verify_batch(&signatures);
    is_valid.then_some(()).ok_or(CertificateError::InvalidSignature)
}
