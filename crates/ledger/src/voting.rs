//! Runs the vote rule over a batch, and takes the locks that it decides on.
//!
//! Signatures are most of the cost, so a [`PrecheckResult`] filters by state first, the same thread
//! verifies the rest, and [`lock_batch`] checks the state again.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Amount, Batch, IndexSet, OpeningFee, SignedTransfer, Transfer,
    compact::AccountIndex,
    limits::{OUTPUTS_PER_OPENING_FEE, count_covered_outputs},
    message::RefusalReason,
    preflight::MIN_LATE_LOCK_AGE,
};

use crate::{
    batch::HashedBatch,
    format::{ConflictKind, LogEntry, LoggedLocks},
    local::{
        LocalState,
        change_log::ChangeLog,
        lock_allowance::LockAllowance,
        locks::{LockTable, RecentLock},
        openings::OpeningAllowance,
    },
    precheck::{PrecheckResult, Verdict},
    prepared::PreparedTransfer,
    replicated::{AccountStore, ResolvedTransfer},
    rules::{LockState, VoteDecision, decide_vote},
    table::{Flag, PREFETCH_GROUP_LENGTH, prefetch},
};

pub fn lock_batch(
    accounts: &mut AccountStore,
    local: &mut LocalState,
    fee: &OpeningFee,
    hashed: &Arc<HashedBatch>,
    precheck: &PrecheckResult,
    now: Duration,
) -> (IndexSet, Vec<RefusalReason>) {
    let (refused, reasons) = take_locks(accounts, local, fee, hashed, precheck, now);
    let LocalState { locks, log, .. } = local;
    // A conflict may be with a lock of this batch, so it follows that lock in the log.
    for (index, reason) in refused.iter().zip(&reasons) {
        if *reason == RefusalReason::Conflict {
            let signed = hashed.batch.transfers[index].clone();
            store_proof(accounts, locks, log, fee, vec![signed]);
        }
    }
    (refused, reasons)
}

fn take_locks(
    accounts: &mut AccountStore,
    local: &mut LocalState,
    fee: &OpeningFee,
    hashed: &Arc<HashedBatch>,
    precheck: &PrecheckResult,
    now: Duration,
) -> (IndexSet, Vec<RefusalReason>) {
    let LocalState { locks, log, network_entries, .. } = local;
    let is_frozen = |accounts: &AccountStore, index: usize, sender| {
        let address = accounts.get_table().get_address(sender);
        network_entries.get_orders().refuses_vote(address, Some(&hashed.ids[index]))
            && !precheck.ignores_orders
    };
    let transfers = Vec::from_iter(precheck.prepared.attach_transfers(hashed.iter_transfers()));
    let (mut refused, mut reasons) = (IndexSet::default(), Vec::new());
    let mut logged = LoggedLocks {
        transfers: Vec::with_capacity(precheck.prepared.get_compact_length()),
        signatures: Vec::with_capacity(transfers.len()),
    };
    let log_position = log.get_position() + 1;
    let mut take_lock = |accounts: &mut _, locks: &mut LockTable, index: usize, account| {
        let lock = RecentLock {
            batch: hashed,
            index: index as u16,
            account,
            locked_at: now,
            log_position,
        };
        locks.insert_lock(accounts, lock);
        logged.transfers.extend_from_slice(transfers[index].get_compact());
        logged.signatures.push(hashed.batch.transfers[index].signature);
    };
    for (index, prepared) in transfers.iter().enumerate() {
        if index % PREFETCH_GROUP_LENGTH == 0 {
            let group = transfers[index..].iter().take(PREFETCH_GROUP_LENGTH);
            accounts.get_table().prefetch(group.filter_map(|prepared| prepared.get_accounts()[0]));
            let group = hashed.batch.transfers[index..].iter().take(PREFETCH_GROUP_LENGTH);
            prefetch(group.map(|signed| &signed.signature));
        }
        if let Some(account) = confirm_acceptance(accounts, precheck, index, prepared)
            && !is_frozen(accounts, index, account)
        {
            take_lock(accounts, locks, index, account);
            continue;
        }
        let resolved = &prepared.get_resolved();
        let (sender, state) = resolved.read_sender(accounts.get_table());
        let lock = sender.map_or(LockState::Unlocked, |sender| {
            match locks.is_revoked(accounts, sender) && !precheck.ignores_revocations {
                true => LockState::Revoked,
                false => locks.get_state(accounts, sender, &hashed.ids[index]),
            }
        });
        let decision = decide_vote(resolved.transfer, &state, &lock);
        let find_refusal = |allowance: &mut OpeningAllowance,
                            lock_allowance: &mut LockAllowance| {
            if precheck.endorsed_indexes.contains(index) {
                return None;
            }
            if precheck.small_order_indexes.contains(index) {
                return Some(RefusalReason::SmallOrderRecipient);
            }
            let (table, output_count) = (accounts.get_table(), resolved.transfer.count_outputs());
            let charged = sender.filter(|_| !is_covered(fee, resolved.transfer, state.balance));
            let is_admitted = (charged.is_none()
                || lock_allowance.has_capacity(table, output_count, now))
                && allowance.admit_transfer(now, fee, table, resolved);
            if is_admitted && let Some(account) = charged {
                lock_allowance.charge_lock(table, account, output_count, now);
            }
            (!is_admitted).then_some(RefusalReason::OpeningFee)
        };
        match (precheck.get_refusal(index), decision) {
            // The lock stays, but gets no further vote.
            (None, VoteDecision::LockAndAccept | VoteDecision::AcceptAgain)
                if sender.is_some_and(|sender| is_frozen(accounts, index, sender)) =>
            {
                refused.push(index);
                reasons.push(RefusalReason::Frozen);
            }
            (None, VoteDecision::LockAndAccept) => {
                if let Some(reason) =
                    find_refusal(&mut local.opening_allowance, &mut local.lock_allowance)
                {
                    refused.push(index);
                    reasons.push(reason);
                    continue;
                }
                let account = sender.expect("a sender with a positive balance has an account");
                take_lock(accounts, locks, index, account);
            }
            (None, VoteDecision::AcceptAgain) => {
                // A recovery adopts even a Byzantine validator's locks, and this vote would help to endorse them.
                let account = sender.expect("a sender with a lock has an account");
                let annotations = accounts.get_annotations(account);
                if !annotations.has_flag(Flag::MayBeStale) || annotations.has_flag(Flag::IsAdmitted)
                {
                    continue;
                }
                if let Some(reason) = find_refusal(
                    &mut local.inherited_allowance,
                    &mut local.inherited_lock_allowance,
                ) {
                    refused.push(index);
                    reasons.push(reason);
                } else {
                    accounts.set_flag(account, Flag::IsAdmitted);
                }
            }
            // A transfer that failed the precheck has no verified signature, so it stays refused. Only
            // `Applied` is brought up to date, because it says that the certificate is still served.
            (None | Some(RefusalReason::Applied), VoteDecision::Refuse(reason))
            | (Some(reason), _) => {
                refused.push(index);
                reasons.push(reason);
            }
        }
    }
    if !logged.signatures.is_empty() {
        log.append_entry(&LogEntry::Lock(logged));
    }
    (refused, reasons)
}

/// Returns the sender if the precheck's acceptance still holds, and no allowance is needed: a simple payment
/// opens no account, and its one output is always covered.
#[inline]
fn confirm_acceptance(
    accounts: &AccountStore,
    precheck: &PrecheckResult,
    index: usize,
    prepared: &PreparedTransfer,
) -> Option<AccountIndex> {
    let sender = prepared.confirm_payment(accounts.get_table())?.sender;
    let is_accepted = precheck.verdicts[index] == Verdict::AcceptIfUnlocked
        && !accounts.get_table()[sender].is_slot_used()
        && !precheck.small_order_indexes.contains(index);
    is_accepted.then_some(sender)
}

/// No vote or report depends on a proof, so one with an uncovered transfer is dropped.
pub fn store_proof(
    accounts: &mut AccountStore,
    locks: &mut LockTable,
    log: &mut ChangeLog,
    fee: &OpeningFee,
    transfers: Vec<SignedTransfer>,
) {
    let table = accounts.get_table();
    let is_storable = |SignedTransfer { transfer, .. }: &SignedTransfer| {
        let sender = table.find(&transfer.get_slot().sender);
        sender.is_some_and(|sender| is_covered(fee, transfer, table[sender].get_state().balance))
    };
    if transfers.iter().all(is_storable) {
        locks.store_conflict(accounts, log, transfers, ConflictKind::Proof);
    }
}

#[inline]
fn is_covered(fee: &OpeningFee, transfer: &Transfer, balance: Amount) -> bool {
    let output_count = transfer.count_outputs();
    output_count <= OUTPUTS_PER_OPENING_FEE
        || output_count <= count_covered_outputs(fee, &transfer.get_slot().sender, balance)
}

pub fn select_new_locks(
    accounts: &AccountStore,
    locks: &LockTable,
    reported: &HashedBatch,
) -> Arc<HashedBatch> {
    let precheck = PrecheckResult::new(&accounts.create_finder(), &reported.batch);
    let prepared = precheck.prepared.attach_transfers(reported.iter_transfers());
    let resolved = Vec::from_iter(prepared.map(|prepared| prepared.get_resolved()));
    // The precheck also passes the following slot, about which the lock table says nothing.
    let is_next = |resolved: &ResolvedTransfer| {
        resolved.transfer.get_slot().sequence
            == resolved.read_sender(accounts.get_table()).1.next_sequence
    };
    let is_new = |index: &usize| match (precheck.get_refusal(*index), resolved[*index].sender) {
        (Some(RefusalReason::Applied | RefusalReason::AppliedEarlier), _) => false,
        (None, Some(sender)) if is_next(&resolved[*index]) => matches!(
            locks.get_state(accounts, sender, &reported.ids[*index]),
            LockState::Unlocked | LockState::LockedOnOther
        ),
        _ => true,
    };
    let (transfers, ids) = ((0..resolved.len()).filter(is_new))
        .map(|index| (reported.batch.transfers[index].clone(), reported.ids[index]))
        .unzip();
    Arc::new(HashedBatch { batch: Arc::new(Batch { transfers }), ids })
}

pub fn adopt_locks(
    accounts: &mut AccountStore,
    local: &mut LocalState,
    fee: &OpeningFee,
    reported: &Arc<HashedBatch>,
    now: Duration,
) -> Vec<SignedTransfer> {
    let mut precheck = PrecheckResult::new(&accounts.create_finder(), &reported.batch);
    // A forgotten vote may be in a certificate, so safety requires every reported lock.
    precheck.endorsed_indexes = (0..reported.ids.len()).collect();
    (precheck.ignores_revocations, precheck.ignores_orders) = (true, true);
    // The transfer may have long been final, so it is a late credit at once.
    let locked_at = now.saturating_sub(MIN_LATE_LOCK_AGE);
    let (refused, reasons) = take_locks(accounts, local, fee, reported, &precheck, locked_at);
    let LocalState { locks, log, .. } = local;
    let mut undecided = Vec::new();
    for (index, reason) in refused.iter().zip(reasons) {
        let signed = reported.batch.transfers[index].clone();
        match reason {
            RefusalReason::Applied | RefusalReason::AppliedEarlier => {}
            RefusalReason::Conflict => {
                locks.store_conflict(accounts, log, vec![signed], ConflictKind::Abstention)
            }
            RefusalReason::SequenceGap | RefusalReason::InsufficientFunds => undecided.push(signed),
            RefusalReason::OpeningFee
            | RefusalReason::SmallOrderRecipient
            | RefusalReason::Frozen => {
                unreachable!("every reported lock is endorsed, and ignores orders")
            }
        }
    }
    undecided
}
