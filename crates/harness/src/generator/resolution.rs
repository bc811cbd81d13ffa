//! Finds out what became of each attacked slot, so that the generator's ledger is exact.
//!
//! A relay completes a lock unless it sees a conflict, and it may do so at any time. So the
//! validators first get the equivocation proof of each slot whose conflict may be hidden. A relay
//! still completes a transfer that a quorum has locked, so the generator completes those itself.
//! After that the set of applied slots no longer changes, and each needs a verified certificate or,
//! if validators have pruned it, verified votes or a balance that exclude every other transfer.
//!
//! This requires every validator's locks, so it starts after all recoveries. A stopped validator may
//! hold the last lock of a quorum, and a recovering one adds locks by adopting those of its peers.
//!
//! Each thread makes the first pass over its own slots. It defers those that a silent validator can
//! still complete, and those that need a balance, which other threads change. The audit starts with
//! the second pass.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::{StreamExt, future::join_all, stream};
use quorumpay_client::{Operation, Outcome, PendingReason, Reply, Route, ValidatorConnection};
use quorumpay_protocol::{
    Amount, EquivocationProof, Sequence, SignedTransfer, Transfer, ValidatorIndex,
    access::SlotQuery,
    message::{Request, Response, SlotStatus},
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Plan,
    connections::Connections,
    equivocation::{AttackedSlot, sign_conflicts},
    recorder::Recorder,
};
use crate::report::Measurements;

/// Slots per request. With a lock and a proof each, the reply stays below the list size target.
const SLOTS_PER_REQUEST: usize = 512;
/// Requests in flight to each validator, so that a slow liar's delays overlap. Their replies take 5 MB.
const PIPELINE_DEPTH: usize = 16;
/// Operations in flight, well below the bounds of a driver.
const OPERATIONS_PER_ROUND: usize = 4096;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for a relay to finish a completion that it began before the proof arrived.
const COMPLETION_TIME: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_ATTEMPTS: usize = 30;
/// Scans that time out then take 56 s, in which an overloaded network processes its backlog.
const MAX_SCANS: usize = 8;
const PRUNED_CERTIFICATE_WARNING: &str = "validators no longer store the certificates of some attacked \
    slots, so the audit expects the only transfer that each slot's votes and its sender's balance permit";

/// What a pass has found out about a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SlotOutcome {
    /// A quorum has not applied it.
    Open,
    /// The generator's ledger has its transfer.
    Recorded,
    /// Its certificate is pruned, and the votes permit several transfers. The balance is its sender's.
    Unidentified(Option<Amount>),
}

/// The first pass. It adds the slots that it cannot decide to [`Plan::deferred_slots`].
pub async fn resolve_slots(
    plan: &Plan,
    recorder: &mut Recorder<'_>,
    slots: &mut [AttackedSlot],
) -> Result<()> {
    plan.has_pending_faults.subscribe().wait_for(|is_pending| !is_pending).await?;
    let mut connections = Connections::default();
    connections.open_pipeline(plan, Route::Direct, None);
    let is_done = |scan_count| scan_count == MAX_SCANS;
    let reply_count = stabilize_slots(plan, &mut connections, slots, &[], is_done).await;
    let is_stable = reply_count == Some(plan.network.get_committee().get_size());
    let outcomes = apply_completed(plan, &mut connections, recorder, slots).await;
    if let Err(violation) = &outcomes {
        recorder.measurements.add_violation(violation.to_string());
    }
    let mut outcomes = outcomes.into_iter().flatten();
    for slot in slots {
        match outcomes.next() {
            Some(SlotOutcome::Unidentified(_)) => plan.deferred_slots.lock().push(slot.clone()),
            Some(SlotOutcome::Open) if !is_stable && may_be_completed(plan, slot) => {
                plan.deferred_slots.lock().push(slot.clone())
            }
            _ => count_slot(plan, &mut recorder.measurements, slot),
        }
    }
    Ok(())
}

/// The second pass, after all threads have ended. It waits up to `timeout` for the `audited` validators.
pub async fn resolve_deferred_slots(
    plan: &Plan,
    audited: &[ValidatorIndex],
    timeout: Duration,
) -> Result<Measurements> {
    let (mut recorder, mut slots) =
        (Recorder::new(plan), std::mem::take(&mut *plan.deferred_slots.lock()));
    if slots.is_empty() {
        return Ok(recorder.measurements);
    }
    let (mut connections, deadline) = (Connections::default(), Instant::now() + timeout);
    connections.open_pipeline(plan, Route::Direct, None);
    let is_done = |scan_count| scan_count >= MAX_SCANS && Instant::now() >= deadline;
    if stabilize_slots(plan, &mut connections, &mut slots, audited, is_done).await.is_none() {
        let warning =
            format!("relays may still complete attacked slots after {timeout:?} of scans");
        recorder.measurements.warnings.insert(warning);
    }
    if let Err(violation) = apply_deferred(plan, &mut connections, &mut recorder, &mut slots).await
    {
        recorder.measurements.add_violation(violation.to_string());
    }
    slots.iter().for_each(|slot| count_slot(plan, &mut recorder.measurements, slot));
    recorder.finish()
}

fn count_slot(plan: &Plan, measurements: &mut Measurements, slot: &AttackedSlot) {
    let (counts, quorum) =
        (&mut measurements.equivocation, plan.network.get_committee().get_quorum());
    counts.slots += 1;
    counts.locked_at_quorum += u64::from(slot.locked_count >= quorum);
    counts.certified_once += u64::from(slot.certified.len() == 1);
    if slot.certified.len() > 1 {
        counts.certified_twice += 1;
        let slot = plan.get_attacked_slot(slot.arrival.sender);
        measurements.add_violation(format!("{slot:?} is certified twice"));
    }
}

fn may_be_completed(plan: &Plan, slot: &AttackedSlot) -> bool {
    !slot.is_conflict_visible || slot.locked_count < plan.network.get_committee().get_quorum()
}

/// Submits proofs and quorum locks until a scan, which all of `required` answer, shows that no relay of a
/// responsive validator can complete any of `slots`. Returns the number of those validators, or `None` if
/// `is_done` accepts the number of scans first.
async fn stabilize_slots(
    plan: &Plan,
    connections: &mut Connections,
    slots: &mut [AttackedSlot],
    required: &[ValidatorIndex],
    is_done: impl Fn(usize) -> bool,
) -> Option<usize> {
    let mut slots = Vec::from_iter(slots.iter_mut().filter(|slot| may_be_completed(plan, slot)));
    if slots.is_empty() {
        return Some(plan.network.get_committee().get_size());
    }
    for scan_index in (0..).take_while(|scan_count| !is_done(*scan_count)) {
        let scan = count_locks_and_submit_proofs(plan, &mut slots).await;
        let is_complete = required.iter().all(|index| scan.responders.contains(index));
        // The first scan may precede queued vote requests, or the end of a Byzantine behavior.
        if scan_index > 0 && is_complete && scan.is_converged && scan.quorum_locks.is_empty() {
            return Some(scan.responders.len());
        }
        submit_transfers(connections, &scan.quorum_locks).await;
        sleep(COMPLETION_TIME).await;
    }
    None
}

struct Scan {
    /// The transfers that a quorum has locked.
    quorum_locks: Vec<SignedTransfer>,
    /// Whether a quorum is reachable, and the honest validators among it [`have_converged`].
    is_converged: bool,
    /// The validators that have answered every request.
    responders: Vec<ValidatorIndex>,
}

/// Returns whether all `replies` have arrived, agree on the applied slots, and have each open slot's proof.
fn have_converged<'a>(mut replies: impl Iterator<Item = Option<&'a [SlotStatus]>>) -> bool {
    let is_applied = |status: &SlotStatus| matches!(status, SlotStatus::Applied);
    let mut first = None;
    replies.all(|reply| {
        reply.is_some_and(|statuses| {
            let expected = first.get_or_insert(statuses).iter().map(is_applied);
            statuses.iter().map(is_applied).eq(expected) && !statuses.iter().any(lacks_proof)
        })
    })
}

fn lacks_proof(status: &SlotStatus) -> bool {
    matches!(status, SlotStatus::Open { proof: None, .. })
}

/// Counts the validators that have locked or applied each slot, and hands them its proof. A
/// validator that fails to answer is not asked again in this scan.
async fn count_locks_and_submit_proofs(plan: &Plan, slots: &mut [&mut AttackedSlot]) -> Scan {
    let quorum = plan.network.get_committee().get_quorum();
    let mut quorum_locks = Vec::new();
    let byzantine = (plan.get_byzantine)();
    let connect = async |index| Some((connect_validator(plan, index).await?, index));
    let connections = join_all(plan.network.get_committee().iter_indexes().map(connect)).await;
    let mut connections: Vec<_> = connections.into_iter().flatten().collect();
    let mut is_converged = connections.len() >= quorum;
    for chunk in slots.chunks_mut(PIPELINE_DEPTH * SLOTS_PER_REQUEST) {
        let proofs = Vec::from_iter(chunk.iter().map(|slot| {
            let conflicts = sign_conflicts(plan, &slot.arrival);
            EquivocationProof([0, 1].map(|position| conflicts[position].0.clone()))
        }));
        let queries = Vec::from_iter(proofs.iter().map(|proof| SlotQuery::from(&proof.0[0])));
        let visits = connections.drain(..).map(async |(connection, index)| {
            let parts = queries.chunks(SLOTS_PER_REQUEST).zip(proofs.chunks(SLOTS_PER_REQUEST));
            let requests = parts.map(|(queries, proofs)| {
                query_slots_and_submit_proofs(&connection, queries, proofs)
            });
            (collect_statuses(requests).await, (connection, index))
        });
        let results = join_all(visits).await;
        let honest = results.iter().filter(|(_, (_, index))| !byzantine.contains(index));
        is_converged &= have_converged(honest.map(|(statuses, _)| statuses.as_deref()));
        let answered = results.into_iter().filter_map(|(statuses, peer)| Some((statuses?, peer)));
        let replies: Vec<_>;
        (replies, connections) = answered.unzip();
        for (position, slot) in chunk.iter_mut().enumerate() {
            let statuses = replies.iter().map(|statuses| &statuses[position]);
            quorum_locks.extend(find_quorum_lock(statuses.clone(), quorum).cloned());
            let locked = statuses.filter(|status| {
                matches!(status, SlotStatus::Applied | SlotStatus::Open { lock: Some(_), .. })
            });
            slot.locked_count = slot.locked_count.max(locked.count());
        }
    }
    let responders = connections.into_iter().map(|(_, index)| index).collect();
    Scan { quorum_locks, is_converged, responders }
}

/// Runs `requests` together, and concatenates their results. Each must follow the previous within [`REQUEST_TIMEOUT`].
async fn collect_statuses(
    requests: impl Iterator<Item = impl Future<Output = Option<Vec<SlotStatus>>>>,
) -> Option<Vec<SlotStatus>> {
    let (mut results, mut statuses) = (stream::FuturesOrdered::from_iter(requests), Vec::new());
    while let Some(result) = timeout(REQUEST_TIMEOUT, results.next()).await.ok()? {
        statuses.extend(result?);
    }
    Some(statuses)
}

/// Returns the transfer that at least `quorum` of one slot's `statuses` have as their lock.
fn find_quorum_lock<'a>(
    statuses: impl Iterator<Item = &'a SlotStatus> + Clone,
    quorum: usize,
) -> Option<&'a SignedTransfer> {
    let locks = statuses.filter_map(|status| match status {
        SlotStatus::Open { lock, .. } => lock.as_deref(),
        _ => None,
    });
    locks.clone().find(|lock| {
        locks.clone().filter(|other| other.transfer == lock.transfer).count() >= quorum
    })
}

/// Submits each transfer once and discards the replies: Byzantine validators may withhold their votes,
/// and [`apply_completed`] reads the result.
async fn submit_transfers(connections: &mut Connections, transfers: &[SignedTransfer]) {
    for chunk in transfers.chunks(OPERATIONS_PER_ROUND) {
        for (tag, transfer) in (0..).zip(chunk.iter().cloned()) {
            connections.queue_operation(
                0,
                tag,
                Operation::Submit { transfer, notify_spendable: false },
            );
        }
        connections.flush();
        let mut outstanding_count = chunk.len();
        while outstanding_count > 0 {
            outstanding_count -= connections.receive().await.len();
        }
    }
}

async fn connect_validator(plan: &Plan, index: ValidatorIndex) -> Option<ValidatorConnection> {
    let connection = ValidatorConnection::connect(&plan.network, index, None);
    timeout(REQUEST_TIMEOUT, connection).await.ok()?.ok()
}

async fn send_until_served(connection: &ValidatorConnection, request: Request) -> Option<Response> {
    loop {
        match connection.send_request(request.clone()).await.ok()? {
            Response::Rejected(_) => sleep(RETRY_DELAY).await,
            response => break Some(response),
        }
    }
}

async fn query_slots(
    connection: &ValidatorConnection,
    queries: &[SlotQuery],
) -> Option<Vec<SlotStatus>> {
    let mut statuses = Vec::new();
    while statuses.len() < queries.len() {
        let request = Request::QuerySlots(queries[statuses.len()..].into());
        match send_until_served(connection, request).await? {
            Response::Slots(prefix) if !prefix.is_empty() => statuses.extend(prefix),
            _ => return None,
        }
    }
    Some(statuses)
}

/// Returns the status of every slot at one validator, after submitting the proofs that it lacks.
async fn query_slots_and_submit_proofs(
    connection: &ValidatorConnection,
    queries: &[SlotQuery],
    proofs: &[EquivocationProof],
) -> Option<Vec<SlotStatus>> {
    let statuses = query_slots(connection, queries).await?;
    let missing = (statuses.iter().zip(proofs)).filter(|(status, _)| lacks_proof(status));
    let request = Request::SubmitProofs(missing.map(|(_, proof)| proof.clone()).collect());
    send_until_served(connection, request).await?;
    Some(statuses)
}

/// Does what [`apply_completed`] does, and also identifies transfers by their senders' balances.
async fn apply_deferred(
    plan: &Plan,
    connections: &mut Connections,
    recorder: &mut Recorder<'_>,
    mut slots: &mut [AttackedSlot],
) -> Result<()> {
    // A read may lack a credit, and so may the ledger until another slot is identified.
    for _ in 0..MAX_ATTEMPTS {
        let outcomes = apply_completed(plan, connections, recorder, slots).await?;
        let mut unidentified_count = 0;
        for (index, outcome) in outcomes.into_iter().enumerate() {
            let SlotOutcome::Unidentified(balance) = outcome else { continue };
            match balance.and_then(|balance| find_debited_position(plan, &slots[index], balance)) {
                Some(position) => {
                    record_pruned_transfer(plan, recorder, &mut slots[index], position)
                }
                None => {
                    slots.swap(unidentified_count, index);
                    unidentified_count += 1;
                }
            }
        }
        slots = &mut slots[..unidentified_count];
        if slots.is_empty() {
            return Ok(());
        }
        sleep(RETRY_DELAY).await;
    }
    let advice = match plan.shard.count {
        1 => "",
        _ => {
            "; another shard may have paid that sender, so this run is inconclusive: repeat it with one \
              shard, or without pruning"
        }
    };
    bail!(
        "{} attacked slots are unresolved: the certificate is pruned, and neither the collected votes \
         nor the sender's balance identify its transfer{advice}",
        slots.len()
    )
}

/// Returns the position of the transfer that leaves the sender of `slot` with `balance`, unless the votes
/// exclude every transfer. The amounts are distinct, and payments to the sender itself all give the same state.
fn find_debited_position(plan: &Plan, slot: &AttackedSlot, balance: Amount) -> Option<usize> {
    let funds = plan.sender_states.get_certified_funds(slot.arrival.sender);
    let debit = Amount(funds.checked_sub(balance.0)?);
    let conflicts = sign_conflicts(plan, &slot.arrival);
    let position = conflicts.iter().position(|(signed, recipient)| {
        let is_to_sender = *recipient == Some(slot.arrival.sender);
        debit == if is_to_sender { Amount::ZERO } else { signed.transfer.get_total() }
    });
    position.filter(|_| !slot.is_uncertifiable)
}

/// Adds each slot that a quorum shows as applied to the ledger, if its certificate or its votes identify
/// the transfer. Returns the outcome of each slot, and fails if no quorum answers.
async fn apply_completed(
    plan: &Plan,
    connections: &mut Connections,
    recorder: &mut Recorder<'_>,
    slots: &mut [AttackedSlot],
) -> Result<Vec<SlotOutcome>> {
    let mut all_outcomes = vec![SlotOutcome::Open; slots.len()];
    let outcome_chunks = all_outcomes.chunks_mut(OPERATIONS_PER_ROUND);
    for (chunk, outcomes) in slots.chunks_mut(OPERATIONS_PER_ROUND).zip(outcome_chunks) {
        // By position in the chunk, the next operation of each slot that is not resolved.
        let mut operations = Vec::from_iter(chunk.iter().map(|slot| {
            let address = plan.accounts.get_address(slot.arrival.sender);
            Some(Operation::Read { address, min_sequence: Sequence::ZERO })
        }));
        for attempt in 0.. {
            let mut outstanding_count = 0;
            for (tag, operation) in (0..).zip(&operations) {
                if let Some(operation) = operation {
                    connections.queue_operation(0, tag, operation.clone());
                    outstanding_count += 1;
                }
            }
            match (outstanding_count, attempt) {
                (0, _) => break,
                (_, 0 | 1) => (),
                (_, ..MAX_ATTEMPTS) => sleep(RETRY_DELAY).await,
                _ => bail!(
                    "{outstanding_count} attacked slots are unresolved: no quorum of validators answers"
                ),
            }
            connections.flush();
            while outstanding_count > 0 {
                for completion in connections.receive().await {
                    outstanding_count -= 1;
                    let position = completion.tag as usize;
                    let (slot, operation) = (&mut chunk[position], &mut operations[position]);
                    let outcome = &mut outcomes[position];
                    advance_slot(plan, recorder, slot, (operation, outcome), completion.reply);
                }
            }
            replace_failed_reads(plan, chunk, &mut operations).await;
        }
    }
    Ok(all_outcomes)
}

/// Replaces each read in `operations` if a quorum agrees on the status of its slot. A recovered
/// validator withholds a locked account, so no read of it succeeds after f + 1 recoveries.
async fn replace_failed_reads(
    plan: &Plan,
    slots: &[AttackedSlot],
    operations: &mut [Option<Operation>],
) {
    let committee = plan.network.get_committee();
    let mut reads: Vec<_> = (slots.iter().zip(operations))
        .filter(|(_, operation)| matches!(operation, Some(Operation::Read { .. })))
        .collect();
    for chunk in reads.chunks_mut(PIPELINE_DEPTH * SLOTS_PER_REQUEST) {
        let queries = Vec::from_iter(
            chunk
                .iter()
                .map(|(slot, _)| SlotQuery::from(&sign_conflicts(plan, &slot.arrival)[0].0)),
        );
        let query_validator = async |index| {
            let connection = connect_validator(plan, index).await?;
            let parts = queries.chunks(SLOTS_PER_REQUEST);
            collect_statuses(parts.map(|queries| query_slots(&connection, queries))).await
        };
        let replies = join_all(committee.iter_indexes().map(query_validator)).await;
        for (position, (slot, operation)) in chunk.iter_mut().enumerate() {
            let statuses = replies.iter().flatten().map(|statuses| &statuses[position]);
            let (applied, unapplied): (Vec<_>, Vec<_>) =
                statuses.partition(|status| matches!(status, SlotStatus::Applied));
            if applied.len() >= committee.get_quorum() {
                **operation = Some(build_certificate_lookup(plan, slot));
            } else if unapplied.len() >= committee.get_quorum() {
                **operation = None;
            }
        }
    }
}

/// Submitting a transfer for an applied `slot` fetches its certificate.
fn build_certificate_lookup(plan: &Plan, slot: &AttackedSlot) -> Operation {
    let (transfer, _) = sign_conflicts(plan, &slot.arrival).swap_remove(0);
    Operation::Submit { transfer, notify_spendable: false }
}

/// Replaces `operation` with the one that follows from `reply`, or leaves it to be resent.
fn advance_slot(
    plan: &Plan,
    recorder: &mut Recorder<'_>,
    slot: &mut AttackedSlot,
    (operation, outcome): (&mut Option<Operation>, &mut SlotOutcome),
    reply: Reply,
) {
    match reply {
        Reply::Account(state) => {
            let is_applied =
                state.next_sequence > plan.get_attacked_slot(slot.arrival.sender).sequence;
            *operation = is_applied.then(|| build_certificate_lookup(plan, slot));
            if is_applied {
                *outcome = SlotOutcome::Unidentified(Some(state.balance));
            }
        }
        Reply::Outcome(Outcome::Final(certified) | Outcome::Superseded(certified)) => {
            record_transfer(plan, recorder, slot, certified.get_transfer());
            if let Some(history) = recorder.get_history() {
                history.record_certificates(certified.get_record());
            }
            (*operation, *outcome) = (None, SlotOutcome::Recorded);
        }
        Reply::Outcome(Outcome::Pending(PendingReason::OutcomeUnknown)) => {
            // A gateway may have returned the certificate before validators pruned it.
            let certified_position =
                sign_conflicts(plan, &slot.arrival).iter().position(|(signed, _)| {
                    slot.certified.contains(&signed.transfer.compute_id(plan.network.get_id()))
                });
            *operation = None;
            if let Some(position) = slot.certifiable_position.or(certified_position) {
                record_pruned_transfer(plan, recorder, slot, position);
                *outcome = SlotOutcome::Recorded;
            } else if *outcome == SlotOutcome::Open {
                *outcome = SlotOutcome::Unidentified(None);
            }
        }
        _ => (),
    }
}

fn record_pruned_transfer(
    plan: &Plan,
    recorder: &mut Recorder<'_>,
    slot: &mut AttackedSlot,
    position: usize,
) {
    let (signed, _) = sign_conflicts(plan, &slot.arrival).swap_remove(position);
    record_transfer(plan, recorder, slot, &signed.transfer);
    recorder.measurements.warnings.insert(PRUNED_CERTIFICATE_WARNING.into());
}

fn record_transfer(
    plan: &Plan,
    recorder: &mut Recorder<'_>,
    slot: &mut AttackedSlot,
    transfer: &Transfer,
) {
    slot.add_certified(transfer.compute_id(plan.network.get_id()));
    recorder.record_certified(transfer, plan.get_time());
    let mut conflicts = sign_conflicts(plan, &slot.arrival).into_iter();
    if let Some((_, Some(account))) = conflicts.find(|(signed, _)| signed.transfer == *transfer) {
        plan.sender_states.add_certified_credit(account, transfer.get_total());
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;
    use crate::generator::schedule::Arrival;

    fn create_plan() -> Plan {
        crate::generator::tests::create_plan(
            "{ name = 'equivocation', kind = 'equivocation', rate = 1 }",
        )
    }

    fn create_slot() -> AttackedSlot {
        AttackedSlot {
            arrival: Arrival { source: 0, time: Duration::ZERO, sender: 0 },
            locked_count: 0,
            is_conflict_visible: false,
            certifiable_position: None,
            is_uncertifiable: false,
            certified: Vec::new(),
        }
    }

    #[test]
    fn pruned_slot_is_resolved_by_the_certificate_that_a_gateway_returned() {
        let (plan, mut slot) = (create_plan(), create_slot());
        let mut recorder = Recorder::new(&plan);
        let mut expected = recorder.measurements.ledger.clone();
        let mut look_up_certificate = |slot: &mut AttackedSlot| {
            let (mut operation, mut outcome) = (None, SlotOutcome::Open);
            let reply = Reply::Outcome(Outcome::Pending(PendingReason::OutcomeUnknown));
            advance_slot(&plan, &mut recorder, slot, (&mut operation, &mut outcome), reply);
            outcome
        };
        assert_eq!(look_up_certificate(&mut slot), SlotOutcome::Unidentified(None));

        let transfer = sign_conflicts(&plan, &slot.arrival).swap_remove(1).0.transfer;
        slot.add_certified(transfer.compute_id(plan.network.get_id()));
        assert_eq!(look_up_certificate(&mut slot), SlotOutcome::Recorded);
        expected.apply_transfer(&transfer);
        assert_eq!(recorder.measurements.ledger, expected);
    }

    #[test]
    fn balance_identifies_only_a_signed_transfer_that_the_votes_permit() {
        let (plan, mut slot) = (create_plan(), create_slot());
        plan.sender_states.add_certified_credit(0, Amount(1000));
        let funds = plan.sender_states.get_initial_state(0).0 + 1000;
        let first = sign_conflicts(&plan, &slot.arrival)[0].0.transfer.get_total().0;
        let find_positions = |slot: &AttackedSlot| {
            [0, first - 1, first, first + 1, first + 2]
                .map(|debit| find_debited_position(&plan, slot, Amount(funds - debit)))
        };
        assert_eq!(find_positions(&slot), [None, None, Some(0), Some(1), None]);
        slot.is_uncertifiable = true;
        assert_eq!(find_positions(&slot), [None; 5]);
    }

    #[test]
    #[should_panic(expected = "known issue: a shard knows only its own credits")]
    fn known_issue_credit_of_another_shard_hides_a_pruned_transfer() {
        let (plan, slot) = (create_plan(), create_slot());
        let amount = sign_conflicts(&plan, &slot.arrival)[0].0.transfer.get_total().0;
        let balance = Amount(plan.sender_states.get_certified_funds(0) - amount + 1000);
        let position = find_debited_position(&plan, &slot, balance);
        assert_eq!(position, Some(0), "known issue: a shard knows only its own credits");
    }

    #[test]
    fn unchanged_balance_identifies_a_payment_to_the_sender_itself() {
        let (mut plan, slot) = (create_plan(), create_slot());
        while sign_conflicts(&plan, &slot.arrival)[0].1 != Some(slot.arrival.sender) {
            plan.traffic_seed += 1;
        }
        let funds = plan.sender_states.get_certified_funds(slot.arrival.sender);
        let amount = sign_conflicts(&plan, &slot.arrival)[0].0.transfer.get_total().0;
        let positions =
            [0, amount].map(|debit| find_debited_position(&plan, &slot, Amount(funds - debit)));
        assert_eq!(positions, [Some(0), None]);
    }

    #[tokio::test(start_paused = true)]
    async fn lost_quorum_is_a_violation_in_the_measurements() {
        let (plan, slot) = (create_plan(), create_slot());
        let mut recorder = Recorder::new(&plan);
        resolve_slots(&plan, &mut recorder, &mut [slot]).await.unwrap();
        let measurements = recorder.finish().unwrap();
        assert_eq!(measurements.equivocation.slots, 1);
        assert!(measurements.violations[0].contains("1 attacked slots are unresolved"));
    }

    #[tokio::test(start_paused = true)]
    async fn delays_of_a_slow_validator_overlap_and_a_silent_one_times_out() {
        for (last_delay_s, expected) in [(4, (Some(3), 4)), (60, (None, 9))] {
            let requests = [4, 4, last_delay_s].into_iter().map(async |delay_s| {
                sleep(Duration::from_secs(delay_s)).await;
                Some(vec![SlotStatus::Applied])
            });
            let start_time = tokio::time::Instant::now();
            let status_count = collect_statuses(requests).await.map(|statuses| statuses.len());
            assert_eq!((status_count, start_time.elapsed().as_secs()), expected);
        }
    }

    #[test]
    fn timeout_missing_proof_or_partial_application_prevents_convergence() {
        let network = TestNetwork::new(4, &[10, 10]);
        let proof =
            EquivocationProof([1, 2].map(|amount| network.sign_transfer(0, 0, &[(1, amount)])));
        let applied = &[SlotStatus::Applied][..];
        let proven = &[SlotStatus::Open { lock: None, proof: Some(proof.into()) }][..];
        let unproven = &[SlotStatus::Open { lock: None, proof: None }][..];
        for (replies, expected) in [
            ([Some(applied), Some(applied)], true),
            ([Some(proven), Some(proven)], true),
            ([Some(proven), None], false),
            ([Some(proven), Some(unproven)], false),
            ([Some(proven), Some(applied)], false),
        ] {
            assert_eq!(have_converged(replies.into_iter()), expected, "{replies:?}");
        }
    }
}
