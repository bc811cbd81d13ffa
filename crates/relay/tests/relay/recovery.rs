//! The start-up check, and recovery from an empty disk.

use std::time::Duration;

use quorumpay_protocol::{
    Incarnation, SignedTransfer,
    message::{Request, Response, SlotStatus},
    recovery::Phase,
};
use quorumpay_testkit::byzantine::{
    IdListMutation, ReportMutation, ResponseMutator, corrupt_signature,
};
use quorumpay_validator::MAX_RECENT_LOCK_AGE;

use crate::cluster::Cluster;

const SECOND: Duration = Duration::from_secs(1);
const LOCK_COUNT: usize = 200;

fn wipe_validator(cluster: &mut Cluster, index: usize) {
    cluster.stop_validator(index);
    cluster.nodes[index].data.wipe();
    cluster.nodes[index].archive.wipe();
    cluster.start_validator(index);
    assert_eq!(cluster.get_status(index).phase, Phase::Recovering);
}

#[track_caller]
fn wait_until_active(cluster: &mut Cluster, timeout: Duration, index: usize) {
    cluster.wait_until(timeout, |cluster| cluster.get_status(index).phase == Phase::Active);
}

#[test]
fn forty_validators_become_active() {
    let mut cluster = Cluster::start(40);
    cluster.wait_until(SECOND, |cluster| {
        cluster.relays.iter().all(|host| host.as_ref().unwrap().relay.is_validator_active())
    });
}

#[test]
fn start_up_check_waits_for_enough_peers() {
    let mut cluster = Cluster::start(4);
    (0..3).for_each(|index| cluster.stop_validator(index));
    cluster.start_validator(0);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_status(0).phase, Phase::Checking);
    assert!(!cluster.get_relay(0).is_validator_active());
    cluster.start_validator(1);
    wait_until_active(&mut cluster, SECOND / 10, 0);
}

#[test]
fn wiped_validator_recovers_records_and_locks_with_one_fetch_of_each_record() {
    let mut cluster = Cluster::start(7);
    cluster.apply_records(0..7, &cluster.build_records(1, 0..5000, 1));
    let transfer = cluster.test.sign_transfer(2, 0, &[(0, 1)]);
    cluster.lock_transfers(0..7, std::slice::from_ref(&transfer));
    wipe_validator(&mut cluster, 0);
    wait_until_active(&mut cluster, SECOND, 0);
    let status = cluster.get_status(0);
    assert_eq!((status.applied_count, status.incarnation), (5000, Incarnation(2)));
    let slot = *transfer.transfer.get_slot();
    let expected = SlotStatus::Open { lock: Some(Box::new(transfer)), proof: None };
    assert_eq!(cluster.get_slot_status(0, &slot), expected);
    assert_eq!(cluster.served_counts.values().sum::<usize>(), 5000);
}

#[test]
fn recovery_fetches_each_record_once_when_catch_up_is_stuck() {
    let mut cluster = Cluster::start(7);
    cluster.apply_records(0..7, &cluster.build_records(1, 0..600, 1));
    cluster.nodes[0].relay_interceptor = Some(Box::new(|request, response| {
        (!matches!(request, Request::ListRecords { .. })).then_some(response)
    }));
    wipe_validator(&mut cluster, 0);
    wait_until_active(&mut cluster, 3 * SECOND, 0);
    assert_eq!(
        (cluster.get_status(0).applied_count, cluster.served_counts.values().sum::<usize>()),
        (600, 600)
    );
}

#[test]
fn recovery_completes_despite_stalling_and_lying_reporters() {
    let mut cluster = Cluster::start(13);
    cluster.apply_records(0..13, &cluster.build_records(1, 0..100, 1));
    cluster.nodes[1].interceptor = Some(Box::new(|_, _| None));
    cluster.nodes[2].interceptor = Some(Box::new(|_, mut response| {
        if matches!(response, Response::Report(_)) {
            corrupt_signature(&mut response, 0);
        }
        Some(response)
    }));
    cluster.set_mutation(3, IdListMutation::CorruptIds);
    wipe_validator(&mut cluster, 0);
    wait_until_active(&mut cluster, 3 * SECOND, 0);
    assert_eq!(cluster.get_status(0).applied_count, 100);
}

#[test]
fn recovery_without_catch_up_completes_despite_withheld_and_corrupt_records() {
    let mut cluster = Cluster::start(13);
    cluster.apply_records(0..13, &cluster.build_records(1, 0..600, 1));
    cluster.nodes[0].relay_interceptor = Some(Box::new(|request, response| {
        (!matches!(request, Request::ListRecords { .. })).then_some(response)
    }));
    cluster.nodes[1].interceptor = Some(Box::new(|request, response| {
        (!matches!(request, Request::FetchCompactRecords(_))).then_some(response)
    }));
    for index in [2, 3] {
        cluster.nodes[index].interceptor = Some(Box::new(|_, mut response| {
            if let Response::CompactRecords(records) = &mut response {
                records.iter_mut().for_each(|record| record.0.truncate(9));
            }
            Some(response)
        }));
    }
    wipe_validator(&mut cluster, 0);
    wait_until_active(&mut cluster, 3 * SECOND, 0);
    assert_eq!(cluster.get_status(0).applied_count, 600);
}

#[test]
fn recovery_completes_after_the_signer_of_a_false_page_is_repaired() {
    let mut cluster = Cluster::start(4);
    cluster.apply_records(0..4, &cluster.build_records(1, 0..10, 1));
    let announcement =
        ResponseMutator::for_validator(&cluster.test, 0).sign_statement(&(), Incarnation(1));
    let announcements = vec![announcement];
    cluster.set_mutation(
        3,
        ReportMutation::Replace { next: None, record_count: 1 << 40, announcements },
    );
    wipe_validator(&mut cluster, 0);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.get_status(0).phase, Phase::Recovering);

    cluster.nodes[3].interceptor = None;
    wait_until_active(&mut cluster, 12 * SECOND, 0);
}

#[test]
fn every_validator_is_wiped_in_turn() {
    let mut cluster = Cluster::start(4);
    for index in 0..4 {
        let sequences = 10 * index as u64..10 * (index as u64 + 1);
        cluster.apply_records(0..4, &cluster.build_records(1, sequences, 1));
        wipe_validator(&mut cluster, index);
        wait_until_active(&mut cluster, 3 * SECOND, index);
    }
    cluster.wait_until_applied(SECOND, 0..4, 40);
}

#[test]
fn stalled_recovery_names_the_peers_that_it_waits_for_and_keeps_its_adopted_pages() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[1].settings.report_page_length = 1;
    cluster.stop_validator(1);
    cluster.start_validator(1);
    cluster.run_for(Duration::from_millis(200));
    (0..3).for_each(|index| drop(cluster.stop_relay(index)));
    cluster.lock_transfers(
        1..2,
        &[1, 2].map(|sender| cluster.test.sign_transfer(sender, 0, &[(0, 1)])),
    );
    cluster.apply_records(1..2, &cluster.build_records(3, 0..1, 1));
    cluster.nodes[1].interceptor = Some(Box::new(|request, response| {
        (!matches!(request, Request::ListRecords { .. })).then_some(response)
    }));
    cluster.nodes[2].interceptor = Some(Box::new(|request, response| {
        (!matches!(request, Request::Report { start: 0, .. })).then_some(response)
    }));
    cluster.stop_validator(3);
    cluster.nodes[3].data.wipe();
    cluster.start_validator(3);
    cluster.run_for(Duration::from_secs(25));

    let expected = "a report from validators [2], reported records from validators [1]";
    assert_eq!(cluster.get_relay(3).describe_recovery_wait(), expected);
    let starts = cluster.requests.iter().filter_map(|sent| match sent.request {
        Request::Report { start, .. } if sent.validator == 1 => Some(start),
        _ => None,
    });
    assert_eq!(Vec::from_iter(starts), [u32::MAX, u32::MAX, 0, 2, 2, 2]);
}

/// Returns a cluster whose validators have archived `LOCK_COUNT` locks, and report two per page.
fn start_with_long_reports(validator_count: usize) -> (Cluster, Vec<SignedTransfer>) {
    let mut cluster = Cluster::start(validator_count);
    for index in 0..validator_count {
        cluster.nodes[index].settings.report_page_length = 2;
        cluster.stop_validator(index);
        cluster.start_validator(index);
        wait_until_active(&mut cluster, SECOND, index);
    }
    (0..validator_count).for_each(|index| drop(cluster.stop_relay(index)));
    let sign_transfer = |sender| cluster.test.sign_transfer(sender, 0, &[(0, 1)]);
    let transfers = Vec::from_iter((0..LOCK_COUNT).map(sign_transfer));
    cluster.lock_transfers(0..validator_count, &transfers);
    cluster.run_for(MAX_RECENT_LOCK_AGE + SECOND);
    (cluster, transfers)
}

#[test]
fn long_report_is_pipelined_and_has_no_entry_pages_for_single_payments() {
    let (mut cluster, _) = start_with_long_reports(4);
    wipe_validator(&mut cluster, 0);
    cluster.start_relay(0, &Default::default());
    // A page at a time would wait for a commit, which takes up to 10 ms.
    wait_until_active(&mut cluster, Duration::from_millis(5) * (LOCK_COUNT / 2) as u32, 0);
    assert_eq!(cluster.get_status(0).lock_count, LOCK_COUNT as u64);
    let starts = cluster.requests.iter().filter_map(|sent| match sent.request {
        Request::Report { start, .. } if sent.validator == 1 && start != u32::MAX => Some(start),
        Request::ReportEntries { .. } => panic!("validator {} has entry pages", sent.validator),
        _ => None,
    });
    assert_eq!(Vec::from_iter(starts), Vec::from_iter((0..LOCK_COUNT as u32).step_by(2)));
}

#[test]
fn forged_signature_in_one_report_neither_is_stored_nor_hides_the_lock_in_others() {
    for byzantine_validator in 1..7 {
        let (mut cluster, transfers) = start_with_long_reports(7);
        let mutator = ResponseMutator::for_validator(&cluster.test, byzantine_validator);
        cluster.nodes[byzantine_validator].interceptor =
            Some(Box::new(move |request, mut response| {
                if let (Request::Report { challenge, .. }, Response::Report(page)) =
                    (request, &mut response)
                {
                    page.body.locks.iter_mut().for_each(|lock| lock.signature[0] ^= 1);
                    **page = mutator.sign_statement(challenge, page.body.clone());
                }
                Some(response)
            }));
        wipe_validator(&mut cluster, 0);
        cluster.start_relay(0, &Default::default());
        wait_until_active(&mut cluster, 3 * SECOND, 0);
        for signed in transfers {
            let status = cluster.get_slot_status(0, signed.transfer.get_slot());
            assert_eq!(status, SlotStatus::Open { lock: Some(signed.into()), proof: None });
        }
    }
}
