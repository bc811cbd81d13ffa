//! Finds out what became of each attacked slot, so that the generator's ledger is exact.
//!
//! A relay completes a lock unless it sees a conflict, and it may do so at any time. So the
//! validators first get the equivocation proof of each slot whose conflict may be hidden. A relay
//! still completes a transfer that a quorum has locked, so the generator completes those itself.
//! After that the set of applied slots no longer changes, and each needs a verified certificate or,
//! if validators have pruned it, verified votes that exclude every other transfer.
//!
//! This requires every validator's locks, so it starts after all recoveries. A stopped validator may
//! hold the last lock of a quorum, and a recovering one adds locks by adopting those of its peers.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use quorumpay_client::{Operation, Outcome, PendingReason, Reply, Route, ValidatorConnection};
use quorumpay_protocol::{
    EquivocationProof, Sequence, SignedTransfer, ValidatorIndex,
    access::SlotQuery,
    message::{Request, Response, SlotStatus},
};
use tokio::time::{sleep, timeout};

use super::{
    Plan,
    connections::Connections,
    equivocation::{AttackedSlot, sign_conflicts},
    recorder::Recorder,
};

/// Slots per request. With a lock and a proof each, the reply stays below the list size target.
const SLOTS_PER_REQUEST: usize = 512;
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
    slots, so the audit expects the only transfer that each slot's votes permit";

pub async fn resolve_slots(
    plan: &Plan,
    recorder: &mut Recorder<'_>,
    slots: &mut [AttackedSlot],
) -> Result<()> {
    plan.has_pending_faults.subscribe().wait_for(|is_pending| !is_pending).await?;
    let quorum = plan.network.get_committee().get_quorum();
    let mut unresolved: Vec<_> = (slots.iter_mut())
        .filter(|slot| !slot.is_conflict_visible || slot.locked_count < quorum)
        .collect();
    let mut connections = Connections::default();
    connections.open_pipeline(plan, Route::Direct, None);
    if !unresolved.is_empty() && !stabilize_slots(plan, &mut connections, &mut unresolved).await {
        let warning = format!("relays may still complete attacked slots after {MAX_SCANS} scans");
        recorder.measurements.warnings.insert(warning);
    }
    if let Err(violation) = apply_completed(plan, &mut connections, recorder, slots).await {
        recorder.measurements.add_violation(violation.to_string());
    }
    for slot in slots {
        let counts = &mut recorder.measurements.equivocation;
        counts.slots += 1;
        counts.locked_at_quorum += u64::from(slot.locked_count >= quorum);
        counts.certified_once += u64::from(slot.certified.len() == 1);
        if slot.certified.len() > 1 {
            counts.certified_twice += 1;
            let violation =
                format!("{:?} is certified twice", plan.get_attacked_slot(slot.arrival.sender));
            recorder.measurements.add_violation(violation);
        }
    }
    Ok(())
}

/// Submits proofs and quorum locks until a scan shows that no relay can complete any of `slots`.
/// Returns false if none of [`MAX_SCANS`] does.
async fn stabilize_slots(
    plan: &Plan,
    connections: &mut Connections,
    slots: &mut [&mut AttackedSlot],
) -> bool {
    for scan_index in 0..MAX_SCANS {
        let scan = count_locks_and_submit_proofs(plan, slots).await;
        // The first scan may precede queued vote requests, or the end of a Byzantine behavior.
        if scan_index > 0 && scan.is_converged && scan.quorum_locks.is_empty() {
            return true;
        }
        submit_transfers(connections, &scan.quorum_locks).await;
        sleep(COMPLETION_TIME).await;
    }
    false
}

struct Scan {
    /// The transfers that a quorum has locked.
    quorum_locks: Vec<SignedTransfer>,
    /// Whether a quorum is reachable, and the honest validators among it [`have_converged`].
    is_converged: bool,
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
    let connect =
        async |index| Some((connect_validator(plan, index).await?, byzantine.contains(&index)));
    let connections = join_all(plan.network.get_committee().iter_indexes().map(connect)).await;
    let mut connections: Vec<_> = connections.into_iter().flatten().collect();
    let mut is_converged = connections.len() >= quorum;
    for chunk in slots.chunks_mut(SLOTS_PER_REQUEST) {
        let proofs = Vec::from_iter(chunk.iter().map(|slot| {
            let conflicts = sign_conflicts(plan, &slot.arrival);
            EquivocationProof([0, 1].map(|position| conflicts[position].0.clone()))
        }));
        let queries = Vec::from_iter(proofs.iter().map(|proof| SlotQuery::from(&proof.0[0])));
        let visits = connections.drain(..).map(async |(connection, is_byzantine)| {
            let statuses = timeout(
                REQUEST_TIMEOUT,
                query_slots_and_submit_proofs(&connection, &queries, &proofs),
            );
            (statuses.await.ok().flatten(), (connection, is_byzantine))
        });
        let results = join_all(visits).await;
        let honest = results.iter().filter(|(_, (_, is_byzantine))| !is_byzantine);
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
    Scan { quorum_locks, is_converged }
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

/// Adds each slot that a quorum shows as applied to the ledger, from its certificate. Fails if a
/// slot stays unresolved.
async fn apply_completed(
    plan: &Plan,
    connections: &mut Connections,
    recorder: &mut Recorder<'_>,
    slots: &mut [AttackedSlot],
) -> Result<()> {
    for chunk in slots.chunks_mut(OPERATIONS_PER_ROUND) {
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
                    "{outstanding_count} attacked slots are unresolved: no quorum of validators answers, or \
                     the certificate is pruned and the collected votes do not identify its transfer"
                ),
            }
            connections.flush();
            while outstanding_count > 0 {
                for completion in connections.receive().await {
                    outstanding_count -= 1;
                    let position = completion.tag as usize;
                    let (slot, operation) = (&mut chunk[position], &mut operations[position]);
                    advance_slot(plan, recorder, slot, operation, completion.reply);
                }
            }
            replace_failed_reads(plan, chunk, &mut operations).await;
        }
    }
    Ok(())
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
    for chunk in reads.chunks_mut(SLOTS_PER_REQUEST) {
        let queries = Vec::from_iter(
            chunk
                .iter()
                .map(|(slot, _)| SlotQuery::from(&sign_conflicts(plan, &slot.arrival)[0].0)),
        );
        let query_validator = async |index| {
            let connection = connect_validator(plan, index).await?;
            timeout(REQUEST_TIMEOUT, query_slots(&connection, &queries)).await.ok()?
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
    operation: &mut Option<Operation>,
    reply: Reply,
) {
    match reply {
        Reply::Account(state) => {
            let is_applied =
                state.next_sequence > plan.get_attacked_slot(slot.arrival.sender).sequence;
            *operation = is_applied.then(|| build_certificate_lookup(plan, slot));
        }
        Reply::Outcome(Outcome::Final(certified) | Outcome::Superseded(certified)) => {
            slot.add_certified(certified.get_id());
            recorder.record_certified(certified.get_transfer(), plan.get_time());
            if let Some(history) = recorder.get_history() {
                history.record_certificates(certified.get_record());
            }
            *operation = None;
        }
        Reply::Outcome(Outcome::Pending(PendingReason::OutcomeUnknown)) => {
            let conflicts = sign_conflicts(plan, &slot.arrival);
            // A gateway may have returned the certificate before validators pruned it.
            let certified_position = conflicts.iter().position(|(signed, _)| {
                slot.certified.contains(&signed.transfer.compute_id(plan.network.get_id()))
            });
            let Some(position) = slot.certifiable_position.or(certified_position) else { return };
            let (signed, _) = &conflicts[position];
            slot.add_certified(signed.transfer.compute_id(plan.network.get_id()));
            recorder.record_certified(&signed.transfer, plan.get_time());
            recorder.measurements.warnings.insert(PRUNED_CERTIFICATE_WARNING.into());
            *operation = None;
        }
        _ => (),
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Instant};

    use quorumpay_protocol::testing::TestNetwork;

    use super::*;
    use crate::{
        accounts::Accounts,
        generator::{Partition, SenderOwners, SenderStates, schedule::Arrival},
        workload::Workload,
    };

    fn create_plan() -> Plan {
        let workload = Workload::from_toml(
            "name = 'test'\nseed = 1\nvalidators = 4\naccounts = 100\nduration_s = 1\n\
             traffic = [{ name = 'equivocation', kind = 'equivocation', rate = 1 }]",
        )
        .unwrap();
        let directory = tempfile::tempdir().unwrap();
        let accounts = Accounts::open_or_create(&workload, &directory.path().join("genesis"));
        let (accounts, shard) = (Arc::new(accounts.unwrap()), Partition::ALL);
        // No validator listens at its endpoints.
        let network = TestNetwork::new(4, &[10]).network;
        Plan {
            sender_states: SenderStates::new(&workload, accounts.clone(), shard, None),
            owners: SenderOwners::assign(&workload, &network, &accounts, shard),
            workload,
            network,
            accounts,
            shard,
            traffic_seed: 1,
            audit_seed: 1,
            used_sender_counts: Default::default(),
            start: Instant::now(),
            get_byzantine: Box::new(Vec::new),
            has_pending_faults: Default::default(),
            history: None,
            progress: Default::default(),
        }
    }

    fn create_slot() -> AttackedSlot {
        AttackedSlot {
            arrival: Arrival { source: 0, time: Duration::ZERO, sender: 0 },
            locked_count: 0,
            is_conflict_visible: false,
            certifiable_position: None,
            certified: Vec::new(),
        }
    }

    #[test]
    fn pruned_slot_is_resolved_by_the_certificate_that_a_gateway_returned() {
        let (plan, mut slot) = (create_plan(), create_slot());
        let mut recorder = Recorder::new(&plan);
        let mut expected = recorder.measurements.ledger.clone();
        let mut operation = Some(build_certificate_lookup(&plan, &slot));
        let create_reply = || Reply::Outcome(Outcome::Pending(PendingReason::OutcomeUnknown));
        advance_slot(&plan, &mut recorder, &mut slot, &mut operation, create_reply());
        assert!(operation.is_some());

        let transfer = sign_conflicts(&plan, &slot.arrival).swap_remove(1).0.transfer;
        slot.add_certified(transfer.compute_id(plan.network.get_id()));
        advance_slot(&plan, &mut recorder, &mut slot, &mut operation, create_reply());
        expected.apply_transfer(&transfer);
        assert!(operation.is_none());
        assert_eq!(recorder.measurements.ledger, expected);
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
