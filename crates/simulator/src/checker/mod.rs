//! The invariants. The checker sees every signed transfer, every vote and read that leaves an honest
//! validator, and every record that one applies. It has its own implementation of each rule.

mod checkpoints;
mod expiry;
mod history;
mod reads;
mod settlement;
mod votes;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use quorumpay_driver::CertifiedTransfer;
use quorumpay_ledger::{AccountIndex, Ledger, RecordConverter, SlotLocation, TransferLocation};
use quorumpay_protocol::{
    Address, Certificate, IncarnationVector, LogPosition, Memo, Network, Record, Sequence,
    Signature, Signed, SignedTransfer, Slot, Transfer, TransferId, ValidatorIndex, Vote,
    expiry::Revocation, message::Request, recovery::ReportPage,
};

pub use self::reads::RequestPoint;
use self::{
    checkpoints::CheckpointChecker,
    expiry::{SentExpiries, StoredKind},
    history::{History, StateId},
    votes::SlotVotes,
};
use crate::{
    Counter, Coverage,
    scenario::{ACCOUNT_COUNT, Scenario},
};

/// A promise of the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invariant {
    #[error("two transfers for one slot are never both certified")]
    OneCertificatePerSlot,
    #[error("no slot is both paid and cancelled")]
    NeverPaidAndCancelled,
    #[error("an honest validator accepts one transfer per slot, across any restart")]
    OneVotePerSlot,
    #[error("a certificate needs compatible votes of a quorum")]
    QuorumOfVotes,
    #[error("a recovery learns of each vote that its incarnation does not fence")]
    CompleteReports,
    #[error("only the owner's signature moves money")]
    OwnerSignature,
    #[error("debits follow the sequence and never exceed the balance, and the supply is constant")]
    LedgerRules,
    #[error("a read reflects only applied, durable certificates, and never goes backwards")]
    DurableReads,
    #[error("a restart with intact disks loses nothing, and needs no recovery")]
    Durability,
    #[error("a wallet signs one transfer per slot, and pays each key exactly once")]
    ExactlyOnce,
    #[error("a checkpoint is the state after certified transfers, and includes all earlier ones")]
    Checkpoints,
    #[error(
        "a frozen account makes only an acknowledged or permitted transfer, and keeps what is stranded"
    )]
    Freezes,
    #[error("honest payments complete, and honest validators converge")]
    Liveness,
    #[error("no input panics a process")]
    NoPanic,
}

/// A violated invariant, with the values that show it.
#[derive(Clone, Debug, thiserror::Error)]
#[error("violated \"{invariant}\": {detail}")]
pub struct Violation {
    pub invariant: Invariant,
    pub detail: String,
}

pub type Checked<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] from the calling function unless the condition holds.
macro_rules! require {
    ($condition:expr, $invariant:ident, $($detail:tt)+) => {
        if !$condition {
            let invariant = $crate::Invariant::$invariant;
            return Err($crate::Violation { invariant, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use require;

#[derive(Default)]
struct SlotState {
    /// Everything that the owner has signed. More than one entry is an equivocation.
    signed: Vec<(TransferId, Signature)>,
    /// Those of `signed` with several outputs, which a payee's certificate does not contain.
    multi_output_ids: BTreeSet<TransferId>,
    /// Those on its transfers and its suspension.
    votes: SlotVotes,
    /// Those on its revocation and its reinstatements.
    revocation_votes: SlotVotes,
    /// Those on its cancellation, its confirmations and its reinstated transfers.
    decision_votes: SlotVotes,
    /// Those of any round that lock a transfer.
    lock_votes: SlotVotes,
    expiries: SentExpiries,
    certified: Option<TransferId>,
    /// The first record of the slot that a validator applied.
    record: Option<Arc<Record>>,
}

/// A vote of any round that locks a transfer.
struct AcceptedTransfer {
    transfer: Transfer,
    id: TransferId,
    view: IncarnationVector,
    time: Duration,
}

struct ValidatorState {
    history: History,
    loss_count: u32,
    /// Each transfer that it has accepted since its last disk loss.
    accepted: Vec<AcceptedTransfer>,
    /// Each expiry request that it has accepted since then.
    accepted_expiries: Vec<(Slot, StoredKind)>,
    /// The announcements that its reports have confirmed since its last disk loss.
    reported_view: IncarnationVector,
    /// The transfers that were applied or deferred at its last commit.
    stored_count: u64,
    /// For each account, the highest sequence that it has reported since its last disk loss.
    reported_sequences: HashMap<Address, Sequence>,
    /// The slots that had a lock or a proof at the end of one of its recoveries.
    inherited_slots: BTreeSet<Slot>,
}

/// The state of a validator at the start of a commit.
#[derive(Clone, Copy)]
pub struct CommitPoint {
    state: StateId,
    stored_count: u64,
}

/// The fields of [`ValidatorState`] that a disk loss resets.
pub struct DiskState {
    loss_count: u32,
    accepted: Vec<AcceptedTransfer>,
    accepted_expiries: Vec<(Slot, StoredKind)>,
    reported_view: IncarnationVector,
    reported_sequences: HashMap<Address, Sequence>,
    commit: CommitPoint,
    acknowledged_commit: Option<CommitPoint>,
}

pub struct Checker {
    network: Arc<Network>,
    is_compromised: Vec<bool>,
    honest_quorum: usize,
    slots: BTreeMap<Slot, SlotState>,
    validators: Vec<ValidatorState>,
    /// The certified output of each idempotency key, which a wallet's payment has as its memo.
    payments: HashMap<Memo, (TransferId, usize)>,
    /// The signed transfers with each such memo.
    signed_payments: HashMap<Memo, BTreeSet<(Slot, TransferId)>>,
    /// The true time of the current event.
    pub now: Duration,
    /// Its last slot need not settle.
    pub seized_address: Option<Address>,
    pub checkpoints: CheckpointChecker,
    pub coverage: Coverage,
}

impl Checker {
    pub fn new(scenario: &Scenario) -> Self {
        let validators = 0..scenario.get_validator_count();
        let create_state = |_| ValidatorState {
            history: History::new(scenario),
            loss_count: 0,
            accepted: Vec::new(),
            accepted_expiries: Vec::new(),
            reported_view: IncarnationVector::default(),
            stored_count: 0,
            reported_sequences: HashMap::default(),
            inherited_slots: BTreeSet::new(),
        };
        Self {
            network: scenario.network.clone(),
            is_compromised: validators.clone().map(|v| scenario.compromised.contains(&v)).collect(),
            seized_address: None,
            honest_quorum: scenario.get_honest_quorum(),
            slots: BTreeMap::new(),
            validators: validators.map(create_state).collect(),
            payments: HashMap::default(),
            signed_payments: HashMap::default(),
            now: Duration::ZERO,
            checkpoints: CheckpointChecker::new(scenario),
            coverage: Coverage::default(),
        }
    }

    /// Registers a transfer that its owner has signed, and returns how many its slot now has.
    pub fn record_signature(&mut self, signed: &SignedTransfer) -> usize {
        let entry = (signed.transfer.compute_id(self.network.get_id()), signed.signature);
        let state = self.slots.entry(*signed.transfer.get_slot()).or_default();
        if !state.signed.contains(&entry) {
            state.signed.push(entry);
            for output in signed.transfer.get_outputs() {
                let transfers = self.signed_payments.entry(output.memo.clone()).or_default();
                transfers.insert((*signed.transfer.get_slot(), entry.0));
            }
        }
        if signed.transfer.count_outputs() > 1 {
            state.multi_output_ids.insert(entry.0);
        }
        state.signed.len()
    }

    pub fn has_owner_signed_twice(&self, slot: &Slot) -> bool {
        self.slots.get(slot).is_some_and(|state| state.signed.len() > 1)
    }

    /// Releases `validator` from what it has stored, and returns that.
    pub fn record_disk_loss(&mut self, validator: usize) -> DiskState {
        let state = &mut self.validators[validator];
        let loss_count = state.loss_count;
        state.loss_count += 1;
        DiskState {
            loss_count,
            accepted: mem::take(&mut state.accepted),
            accepted_expiries: mem::take(&mut state.accepted_expiries),
            reported_view: mem::take(&mut state.reported_view),
            reported_sequences: mem::take(&mut state.reported_sequences),
            commit: CommitPoint {
                state: state.history.forget_durable_state(),
                stored_count: mem::take(&mut state.stored_count),
            },
            acknowledged_commit: None,
        }
    }

    /// Requires the log of `lost`, if it returns, to have the commit that `validator` has just acknowledged.
    pub fn record_acknowledgment(&self, validator: usize, lost: &mut DiskState) {
        let ValidatorState { history, stored_count, .. } = &self.validators[validator];
        lost.acknowledged_commit =
            Some(CommitPoint { state: history.get_durable_state(), stored_count: *stored_count });
    }

    /// Checks that `ledger`, the returned log of `lost`, has each record that was acknowledged without it.
    pub fn check_acknowledgments(
        &mut self,
        validator: usize,
        lost: &DiskState,
        ledger: &Ledger,
    ) -> Checked {
        let Some(commit) = lost.acknowledged_commit else { return Ok(()) };
        self.finish_commit(validator, commit);
        self.check_restart(validator, ledger)
    }

    /// Holds `validator` again to what it had stored, because its disks have returned.
    pub fn cancel_disk_loss(&mut self, validator: usize, returned: DiskState) {
        let state = &mut self.validators[validator];
        state.loss_count = returned.loss_count;
        // A vote in the meantime would also have to be on the returned disks.
        state.accepted.extend(returned.accepted);
        state.accepted_expiries.extend(returned.accepted_expiries);
        state.reported_view = returned.reported_view;
        state.reported_sequences = returned.reported_sequences;
        self.finish_commit(validator, returned.commit);
    }

    /// Checks a vote as it leaves an honest validator, whether or not it ever arrives.
    pub fn check_vote(&mut self, request: &Request, vote: &Vote) -> Checked {
        let signer = usize::from(vote.signer);
        let (validator, view) = (&self.validators[signer], &vote.body.view);
        require!(
            validator
                .reported_view
                .iter()
                .all(|(index, reported)| view.get_incarnation(index) >= reported),
            Durability,
            "validator {signer} voted with {view:?} after it reported {:?}",
            validator.reported_view
        );
        if let Request::ExpiryVote(batch) = request {
            return self.check_expiry_vote(batch, vote);
        }
        let (batch, indexes) = request
            .get_batch()
            .zip(request.get_leaf_indexes())
            .expect("only a vote request gets a vote");
        require!(
            has_accepted_leaves(request, vote),
            LedgerRules,
            "validator {signer} accepted a leaf that its request did not hold"
        );
        let transfers = batch.transfers.iter().zip(batch.compute_ids(self.network.get_id()));
        for (_, (signed, id)) in
            indexes.iter().zip(transfers).filter(|(index, _)| !vote.body.refused.contains(*index))
        {
            let slot = *signed.transfer.get_slot();
            let state = self.slots.entry(slot).or_default();
            require!(
                state.signed.contains(&(id, signed.signature)),
                OwnerSignature,
                "validator {signer} accepted the forged transfer {id}"
            );
            let loss_count = self.validators[signer].loss_count;
            state.votes.add_vote(id, vote, loss_count, &mut self.coverage)?;
            state.votes.check_quorums(id, &self.is_compromised, self.honest_quorum)?;
            state.check_rounds(Revocation::compute_id(self.network.get_id(), &slot))?;
            self.check_lock_vote(&signed.transfer, id, vote)?;
        }
        Ok(())
    }

    /// Checks a vote of any round that locks `transfer`.
    fn check_lock_vote(&mut self, transfer: &Transfer, id: TransferId, vote: &Vote) -> Checked {
        let validator = &mut self.validators[usize::from(vote.signer)];
        require!(
            validator.history.was_spendable(transfer),
            LedgerRules,
            "validator {} accepted {id}, which was never next and funded on its disk",
            vote.signer
        );
        let (view, time) = (vote.body.view.clone(), self.now);
        validator.accepted.push(AcceptedTransfer { transfer: transfer.clone(), id, view, time });
        let votes = &mut self.slots.entry(*transfer.get_slot()).or_default().lock_votes;
        votes.add_vote(id, vote, validator.loss_count, &mut self.coverage)?;
        votes.check_quorums(id, &self.is_compromised, self.honest_quorum)
    }

    /// Checks a transfer for which the real code has accepted a certificate.
    pub fn check_certified(&mut self, transfer: &Transfer) -> Checked {
        let id = transfer.compute_id(self.network.get_id());
        let state = self.slots.entry(*transfer.get_slot()).or_default();
        if let Some(other) = state.certified.replace(id) {
            require!(other == id, OneCertificatePerSlot, "{other} and {id} are both certified");
            return Ok(());
        }
        let is_decided = state.decision_votes.has_quorum(id);
        require!(
            is_decided || state.votes.has_quorum(id),
            QuorumOfVotes,
            "{id} is certified without them"
        );
        match transfer.is_cancellation() {
            true => self.coverage.increment(Counter::CertifiedCancellations),
            false => self.coverage.add(Counter::CertifiedConfirmations, is_decided.into()),
        }
        self.coverage.increment(Counter::CertifiedTransfers);
        self.checkpoints.record_transfer(transfer);
        let (payments, opening_fee) = transfer.split_opening_fee();
        self.coverage.add(Counter::PaidOpeningFees, (opening_fee.0 > 0).into());
        for (index, output) in payments.iter().enumerate() {
            if !output.memo.as_bytes().is_empty() {
                let other = self.payments.insert(output.memo.clone(), (id, index));
                require!(other.is_none(), ExactlyOnce, "{id} repeats the payment {other:?}");
            }
        }
        Ok(())
    }

    pub fn is_certified(&self, slot: &Slot) -> bool {
        self.slots.get(slot).is_some_and(|state| state.certified.is_some())
    }

    /// Iterates over the paying transfers of `sender` from the slot `start` that have a quorum of votes.
    pub fn iter_payable(
        &self,
        sender: Address,
        start: Sequence,
    ) -> impl Iterator<Item = (Sequence, TransferId)> {
        let [first, last] = [start, Sequence(u64::MAX)].map(|sequence| Slot { sender, sequence });
        self.slots.range(first..=last).filter_map(|(slot, state)| {
            let mut ids = state.signed.iter().map(|(id, _)| *id);
            let id =
                ids.find(|id| state.votes.has_quorum(*id) || state.decision_votes.has_quorum(*id))?;
            Some((slot.sequence, id))
        })
    }

    /// Returns what an indexer has for `slot`.
    pub fn find_certificate(&self, slot: &Slot) -> Option<Certificate> {
        let record = Record::clone(self.slots.get(slot)?.record.as_ref()?);
        let record = Arc::new(record.compute_hashes(self.network.get_id()).ok()?);
        let mut transfers = CertifiedTransfer::iter_record(&record);
        Some(transfers.find(|each| each.get_transfer().get_slot() == slot)?.to_certificate())
    }

    /// Returns the certified transfer and output index of the payment with `memo`.
    pub fn find_payment(&self, memo: &Memo) -> Option<(TransferId, usize)> {
        self.payments.get(memo).copied()
    }

    /// Returns a transfer with the payment `memo` that has a quorum of votes, whether or not anyone holds them.
    pub fn find_payable_transfer(&self, memo: &Memo) -> Option<TransferId> {
        let payable = self.signed_payments.get(memo)?.iter().find(|(slot, id)| {
            let state = &self.slots[slot];
            state.votes.has_quorum(*id) || state.decision_votes.has_quorum(*id)
        });
        payable.map(|(_, id)| *id)
    }

    /// Applies the validator's uncommitted records from index `start` to its reference state, and
    /// compares that with `ledger`.
    pub fn check_records(&mut self, validator: usize, ledger: &Ledger, start: usize) -> Checked {
        for entry in &ledger.get_log().get_changes().records[start..] {
            let record = RecordConverter::new(ledger.get_accounts())
                .expand_record(&entry.payload)
                .expect("a new record expands");
            record.transfers.iter().try_for_each(|transfer| self.check_certified(transfer))?;
            self.validators[validator].history.apply_record(entry.chain, &record.transfers)?;
            let record = Arc::new(record);
            for transfer in &record.transfers {
                let state = self.slots.entry(*transfer.get_slot()).or_default();
                state.record.get_or_insert(record.clone());
            }
        }
        self.validators[validator].history.compare_ledger(validator, ledger)
    }

    /// Records the transfers of a Byzantine validator's uncommitted records from index `start`. Its
    /// checkpoint rows may include them before an honest validator has applied them.
    pub fn record_applied_transfers(&mut self, ledger: &Ledger, start: usize) {
        for entry in &ledger.get_log().get_changes().records[start..] {
            let record = RecordConverter::new(ledger.get_accounts()).expand_record(&entry.payload);
            for transfer in &record.expect("a new record expands").transfers {
                self.checkpoints.record_transfer(transfer);
            }
        }
    }

    /// Checks `ledger` just after it has installed a checkpoint.
    pub fn check_installation(&mut self, validator: usize, ledger: &Ledger) -> Checked {
        let (history, installation) = (
            &mut self.validators[validator].history,
            ledger.get_checkpoints().get_last_installation(),
        );
        let accounts = self.checkpoints.compute_installed_accounts(
            installation.checkpoint,
            history.get_current_accounts(),
            &mut self.coverage,
        )?;
        history.install_checkpoint(installation, accounts);
        self.check_records(validator, ledger, 0)?;
        self.check_locks(validator, ledger)
    }

    /// Returns what a commit that starts now makes durable.
    pub fn start_commit(&self, validator: usize, ledger: &Ledger) -> CommitPoint {
        CommitPoint {
            state: self.validators[validator].history.get_current_state(),
            stored_count: count_stored_transfers(ledger),
        }
    }

    pub fn finish_commit(&mut self, validator: usize, point: CommitPoint) {
        self.validators[validator].history.set_durable_state(point.state);
        self.validators[validator].stored_count = point.stored_count;
    }

    /// Checks that a restarted validator has every durable record, and every lock that it voted for.
    pub fn check_restart(&mut self, validator: usize, ledger: &Ledger) -> Checked {
        let ValidatorState { history, stored_count, .. } = &mut self.validators[validator];
        let restored_count = count_stored_transfers(ledger);
        require!(
            restored_count >= *stored_count,
            Durability,
            "validator {validator} restarted with {restored_count} of {stored_count} transfers"
        );
        history.restore_state(validator, ledger)?;
        self.check_locks(validator, ledger)
    }

    fn check_locks(&self, validator: usize, ledger: &Ledger) -> Checked {
        let accepted = &self.validators[validator].accepted;
        let slots: Vec<Slot> = accepted.iter().map(|each| *each.transfer.get_slot()).collect();
        for (slot, location) in slots.iter().zip(ledger.get_locks().locate_slots(&slots)) {
            require!(
                match location {
                    SlotLocation::Applied | SlotLocation::Open { lock: Some(_), .. } => true,
                    // A recovery on an intact log has found a conflicting lock.
                    SlotLocation::Open { proof: Some([_, second]), .. } =>
                        is_abstention(ledger, &second),
                    _ => false,
                },
                OneVotePerSlot,
                "validator {validator} has lost its lock on {slot:?}"
            );
        }
        self.check_stored_expiries(validator, ledger)
    }

    /// Checks that a validator which has just recovered knows each slot that earlier votes certify.
    pub fn check_recovery(&mut self, validator: ValidatorIndex, ledger: &Ledger) -> Checked {
        let incarnation = ledger.get_incarnations().get_incarnation(validator);
        for (slot, state) in &self.slots {
            let unfenced = state.lock_votes.find_unfenced_transfer(
                validator,
                incarnation,
                &self.is_compromised,
                self.honest_quorum,
            );
            let is_known = match &ledger.get_locks().locate_slots(&[*slot])[0] {
                SlotLocation::Applied => true,
                SlotLocation::SequenceGap | SlotLocation::Open { lock: None, proof: None } => false,
                SlotLocation::Open { .. } => {
                    self.validators[usize::from(validator)].inherited_slots.insert(*slot);
                    true
                }
            };
            require!(
                is_known || unfenced.is_none(),
                CompleteReports,
                "validator {validator} recovered without {unfenced:?} for {slot:?}"
            );
            let locks = ledger.get_locks();
            if let Some(id) = unfenced.filter(|id| state.multi_output_ids.contains(id))
                && matches!(locks.locate_slots(&[*slot])[0], SlotLocation::Open { .. })
            {
                require!(
                    locks.has_transfer(slot, &id),
                    CompleteReports,
                    "validator {validator} recovered without a copy of {id} for {slot:?}"
                );
                let copies = locks.locate_entry_transfers(&slot.sender);
                let is_copied = copies.iter().any(|(copied_id, _)| *copied_id == id);
                self.coverage.add(Counter::TransfersKeptByLockVotes, is_copied.into());
            }
        }
        // A report lists two transfers for a slot on which the validator abstains.
        let (accounts, _) =
            ledger.get_locks().list_locks(AccountIndex(0), ACCOUNT_COUNT, LogPosition(u64::MAX));
        let abstentions = accounts.iter().filter(|(_, transfers)| transfers.len() > 1);
        self.coverage.add(Counter::Abstentions, abstentions.count() as u64);
        self.coverage.increment(Counter::RecoveriesCompleted);
        self.checkpoints.record_recovery(validator, ledger);
        self.check_recovered_expiries(validator, ledger)
    }

    /// Checks a report page as it leaves an honest validator. It must reveal every pending vote in its range
    /// that the subject's announcement does not fence, and hold only locks that the subject can adopt.
    pub fn check_report(
        &mut self,
        subject: ValidatorIndex,
        report: &Signed<ReportPage>,
        ledger: &Ledger,
    ) -> Checked {
        let (reporter, ReportPage { start, next, announcements, locks, .. }) =
            (report.signer, &report.body);
        let ValidatorState { history, accepted, reported_view, .. } =
            &mut self.validators[usize::from(reporter)];
        announcements.iter().for_each(|a| reported_view.raise_incarnation(a.signer, a.body));
        let unfunded = locks.iter().find(|lock| !history.was_spendable(&lock.transfer));
        require!(unfunded.is_none(), CompleteReports, "validator {reporter} reported {unfunded:?}");
        let announced = announcements.iter().find(|a| a.signer == subject).map(|a| a.body);
        let range = *start..next.unwrap_or(u32::MAX);
        for AcceptedTransfer { transfer, view, .. } in accepted {
            let sender = ledger.get_accounts().find_account(&transfer.get_slot().sender);
            require!(
                Some(view.get_incarnation(subject)) >= announced
                    || sender.is_some_and(|sender| !range.contains(&sender.0))
                    || history.is_applied(transfer.get_slot())
                    || locks.iter().any(|lock| lock.transfer == *transfer),
                CompleteReports,
                "validator {reporter} did not report {transfer:?}"
            );
        }
        Ok(())
    }
}

/// Returns whether `request` holds every leaf of its batch that `vote` accepts.
pub fn has_accepted_leaves(request: &Request, vote: &Vote) -> bool {
    let Request::PartialVote(partial) = request else { return true };
    let absent = partial.indexes.build_complement(partial.leaf_count.into());
    absent.iter().all(|index| vote.body.refused.contains(index))
}

fn count_stored_transfers(ledger: &Ledger) -> u64 {
    let counts = ledger.get_counts();
    counts.applied_transfers + counts.deferred_transfers
}

/// Returns whether the proof that ends with `second` is that of a slot in which `ledger` votes for nothing.
fn is_abstention(ledger: &Ledger, second: &TransferLocation) -> bool {
    use TransferLocation::Archive;
    let (locks, _) =
        ledger.get_locks().list_locks(AccountIndex(0), usize::MAX, LogPosition(u64::MAX));
    locks
        .iter()
        .any(|(_, pair)| matches!((&pair[..], second), ([_, Archive(a)], Archive(b)) if a == b))
}
