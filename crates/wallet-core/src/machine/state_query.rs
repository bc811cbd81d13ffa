//! State queries: what the validators know about the account's next slot, reduced to what is proven.
//!
//! A Byzantine validator can withhold evidence but cannot invent it. A lock counts only with the account's own
//! signature, a balance only if f + 1 signed replies reach it, and a later sequence likewise or with its
//! certificate.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use quorumpay_driver::{SlotReport, remove_forged_reads, remove_forged_statements};
use quorumpay_protocol::{
    Amount, Certificate, Network, Sequence, Signature, Signed, SignedTransfer, Slot, SlotEvidence,
    TransferId, ValidatorIndex,
    expiry::Revocation,
    message::{ReadReply, ReadRequest, SlotState, SlotStatus},
};

use super::{ActionResult, LockStatus};

/// Queries to send to every validator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateQuery {
    /// The body of `Request::Read`.
    pub read: ReadRequest,
    /// The slot for `Request::QuerySlotDetails`.
    pub slot: Slot,
    /// How long to wait for the remaining validators after a quorum has replied.
    pub grace_period: Duration,
}

/// One validator's unverified answers to a [`StateQuery`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateReply {
    /// It is `None` if the validator withholds the account after a recovery.
    pub read: Option<Signed<ReadReply>>,
    pub status: SlotStatus,
    /// The signature of the slot's stored revocation.
    pub revocation: Option<Signature>,
    /// The answer to `Request::GetCertificate` for [`StateQuery::get_certificate_slot`], unless it
    /// is pruned.
    pub certificate: Option<Box<Certificate>>,
}

/// What a state query proves.
#[derive(Default)]
pub(super) struct VerifiedAccountState {
    /// Verified certificates of the account for the slot or a later one, by sequence.
    pub certificates: BTreeMap<Sequence, (TransferId, Certificate)>,
    /// The distinct, validly signed transfers for the slot, the one with the most locks first.
    pub transfers: Vec<SignedTransfer>,
    /// How many validators have reported a lock on each of `transfers`. It is empty for a gateway's replies.
    pub lock_counts: Vec<usize>,
    /// The highest of `lock_counts`, or a gateway's unsigned figure for it.
    pub max_lock_count: Option<usize>,
    /// Validators that are at the slot or before it.
    pub reply_count: usize,
    /// The signed balance of each validator that is exactly at the slot, descending.
    pub balances: Vec<Amount>,
    /// The highest next sequence that f + 1 validators, and so an honest one, have signed.
    pub signed_sequence: Sequence,
    /// The sequence after the slot if f + 1 validators state that they have applied it, and otherwise 0.
    pub applied_sequence: Sequence,
    /// Validators whose locks cannot be hidden: they answered directly, or signed that they have none.
    pub disclosed_count: usize,
    /// Validators that are at the slot and have no lock.
    pub unlocked_count: usize,
    /// Validators that are at the slot and have a lock, an equivocation proof or a revocation.
    pub locked_count: usize,
    /// Whether the account has signed the slot's revocation.
    pub is_revoked: bool,
    /// Validators that have signed a read, at any sequence.
    pub read_count: usize,
}

impl VerifiedAccountState {
    /// Returns what a preflight proves: `quorum` validators are at `sequence`, with `balance` and no lock.
    pub fn for_unlocked_slot(quorum: usize, sequence: Sequence, balance: Amount) -> Self {
        Self {
            reply_count: quorum,
            balances: vec![balance; quorum],
            signed_sequence: sequence,
            disclosed_count: quorum,
            unlocked_count: quorum,
            read_count: quorum,
            ..Self::default()
        }
    }

    /// Returns the next sequence that the reads and their certificates prove as a lower bound.
    pub fn get_read_sequence(&self) -> Sequence {
        let certified_end = self.certificates.keys().last().map(|last| *last + 1);
        self.signed_sequence.max(certified_end.unwrap_or_default())
    }
}

/// Keeps the validly signed states of distinct validators, and up to two validly signed transfers.
pub fn verify_slot_report(
    network: &Network,
    slot: Slot,
    nonce: [u8; 16],
    report: SlotReport,
) -> SlotReport {
    let (SlotReport { mut states, transfers, max_lock_count, revocation, .. }, mut evidence) =
        (report, SlotEvidence::new(slot));
    remove_forged_statements(network, &(nonce, slot), &mut states);
    for signed in transfers.into_iter().take(network.get_committee().get_size()) {
        let status = SlotStatus::Open { lock: Some(signed.into()), proof: None };
        SlotEvidence::add_statuses(network.get_id(), [(&mut evidence, status)]);
    }
    let transfers = evidence.transfers.into_iter().map(|known| known.signed).collect();
    let revocation =
        revocation.filter(|&signature| Revocation { slot, signature }.verify(network.get_id()));
    SlotReport { max_lock_count, revocation, ..SlotReport::new(states, transfers) }
}

impl StateQuery {
    /// Returns whether the query waits for every validator, as that of a restore does.
    pub fn awaits_all(&self) -> bool {
        self.grace_period == Duration::MAX
    }

    /// Returns the slot whose certificate a validator must show, if `read` is past the state query's.
    pub fn get_certificate_slot(&self, read: &ReadReply) -> Option<Slot> {
        let sequence = read.accounts.first()?.next_sequence.get_previous()?;
        (sequence >= self.slot.sequence).then_some(Slot { sequence, ..self.slot })
    }

    /// Returns what the `result` of this query shows about a locked account.
    pub fn verify_lock_status(&self, network: &Network, result: ActionResult) -> LockStatus {
        self.verify_result(network, result).get_lock_status(network)
    }

    /// A failure proves nothing.
    pub(super) fn verify_result(
        &self,
        network: &Network,
        result: ActionResult,
    ) -> VerifiedAccountState {
        match result {
            ActionResult::QueryState(replies) => self.verify_replies(network, replies),
            ActionResult::QueryGateway { reads, report } => {
                self.verify_gateway_replies(network, reads, report)
            }
            _ => VerifiedAccountState::default(),
        }
    }

    fn get_applied_sequence(&self, network: &Network, applied_count: usize) -> Sequence {
        match applied_count > network.get_committee().get_max_faulty() {
            true => self.slot.sequence + 1,
            false => Sequence::ZERO,
        }
    }

    pub(super) fn verify_replies(
        &self,
        network: &Network,
        replies: BTreeMap<ValidatorIndex, StateReply>,
    ) -> VerifiedAccountState {
        let applied_count =
            replies.values().filter(|each| each.status == SlotStatus::Applied).count();
        let applied_sequence = self.get_applied_sequence(network, applied_count);
        let mut verified =
            VerifiedAccountState { applied_sequence, ..VerifiedAccountState::default() };
        let mut evidence =
            SlotEvidence { max_transfers: usize::MAX, ..SlotEvidence::new(self.slot) };
        let (read_hash, mut sequences) = (self.read.compute_hash(), Vec::new());
        for (validator, StateReply { read, status, revocation, certificate }) in replies {
            let is_valid =
                |signature| Revocation { slot: self.slot, signature }.verify(network.get_id());
            verified.is_revoked = verified.is_revoked || revocation.is_some_and(is_valid);
            let state = match SlotState::from(&status) {
                SlotState::Unlocked if revocation.is_some() => SlotState::Locked,
                state => state,
            };
            verified.unlocked_count += usize::from(state == SlotState::Unlocked);
            verified.locked_count += usize::from(state == SlotState::Locked);
            if let Some(certificate) = certificate {
                self.add_certificate(network, *certificate, &mut verified);
            }
            if let Some(read) = read
                && let [account] = read.body.accounts[..]
                && read.signer == validator
                && read.verify(network.get_committee(), &read_hash)
            {
                sequences.push(account.next_sequence);
                verified.read_count += 1;
                if account.next_sequence <= self.slot.sequence && status != SlotStatus::Applied {
                    verified.reply_count += 1;
                    if account.next_sequence == self.slot.sequence {
                        verified.balances.push(account.balance);
                    }
                }
            }
            SlotEvidence::add_statuses(network.get_id(), [(&mut evidence, status)]);
        }
        evidence.transfers.sort_by_cached_key(|known| {
            (
                Reverse((known.lock_count, known.proof_count)),
                known.signed.transfer.compute_id(network.get_id()),
            )
        });
        verified.lock_counts = evidence.transfers.iter().map(|known| known.lock_count).collect();
        verified.max_lock_count = verified.lock_counts.first().copied();
        verified.transfers = evidence.transfers.into_iter().map(|known| known.signed).collect();
        verified.balances.sort_by_key(|balance| Reverse(*balance));
        verified.signed_sequence = select_signed_sequence(network, sequences);
        verified.disclosed_count = verified.reply_count;
        verified
    }

    pub(super) fn verify_gateway_replies(
        &self,
        network: &Network,
        mut reads: Vec<Signed<ReadReply>>,
        report: SlotReport,
    ) -> VerifiedAccountState {
        remove_forged_reads(network, &self.read, &mut reads);
        let report = verify_slot_report(network, self.slot, self.read.nonce, report);
        let count_states = |state| report.states.iter().filter(|each| each.body == state).count();
        let [unlocked_count, locked_count] =
            [SlotState::Unlocked, SlotState::Locked].map(count_states);
        let accounts = reads.iter().map(|read| read.body.accounts[0]);
        let at_slot =
            accounts.clone().filter(|account| account.next_sequence == self.slot.sequence);
        let mut balances = Vec::from_iter(at_slot.map(|account| account.balance));
        balances.sort_by_key(|balance| Reverse(*balance));
        let sequences = accounts.map(|account| account.next_sequence).collect();
        VerifiedAccountState {
            certificates: BTreeMap::new(),
            reply_count: unlocked_count + usize::from(report.gap_count),
            is_revoked: report.revocation.is_some(),
            transfers: report.transfers,
            lock_counts: Vec::new(),
            max_lock_count: report.max_lock_count.map(usize::from),
            balances,
            signed_sequence: select_signed_sequence(network, sequences),
            applied_sequence: self.get_applied_sequence(network, report.applied_count.into()),
            disclosed_count: unlocked_count,
            unlocked_count,
            locked_count,
            read_count: reads.len(),
        }
    }

    fn add_certificate(
        &self,
        network: &Network,
        certificate: Certificate,
        verified: &mut VerifiedAccountState,
    ) {
        let Slot { sender, sequence } = *certificate.transfer.get_slot();
        if sender == self.slot.sender
            && sequence >= self.slot.sequence
            && !verified.certificates.contains_key(&sequence)
            && let Ok(id) = certificate.verify(network)
        {
            verified.certificates.insert(sequence, (id, certificate));
        }
    }
}

fn select_signed_sequence(network: &Network, mut sequences: Vec<Sequence>) -> Sequence {
    sequences.sort_by_key(|sequence| Reverse(*sequence));
    sequences.get(network.get_committee().get_max_faulty()).copied().unwrap_or_default()
}
