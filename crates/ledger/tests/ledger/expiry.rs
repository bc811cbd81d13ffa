//! The storage of revocations, cancellations and confirmations.

use std::time::Duration;

use quorumpay_ledger::{
    AccountIndex, Ledger, LoadError, MAX_RECENT_LOCK_AGE, RecordSource, VerifiedExpiries,
};
use quorumpay_protocol::{
    AccountState, Amount, CheckpointRank, LockPosition, Sequence, Slot, Vote, VoteBody,
    checkpoint::Row,
    expiry::{Cancellation, Certified, ExpiryBatch, ExpiryRequest, SlotExpiry},
    message::RefusalReason,
    testing::TestNetwork,
};

use crate::{durability::rebuild_ledger, support::*};

fn store_request(ledger: &mut Ledger, request: ExpiryRequest) {
    let batch = ExpiryBatch::from(request);
    let ids = batch.compute_ids(ledger.get_network().get_id());
    let (small_order_indexes, endorsed_indexes) = Default::default();
    let verified =
        VerifiedExpiries { batch: batch.into(), ids, small_order_indexes, endorsed_indexes };
    assert_eq!(ledger.store_expiries(&verified, Duration::ZERO).1, []);
}

fn read_expiries(ledger: &Ledger, account_count: usize) -> Vec<SlotExpiry> {
    let read_expiry = |account| {
        let slot = Slot { sender: TestNetwork::derive_address(account), sequence: Sequence::ZERO };
        SlotExpiry::clone(&ledger.get_locks().get_expiry(&slot).unwrap_or_default())
    };
    (0..account_count).map(read_expiry).collect()
}

/// Account 0 is revoked, 1 is locked and cancelled, and 2 is revoked and confirmed.
fn create_expiring_ledger(network: &TestNetwork) -> Ledger {
    let mut ledger = create_ledger(network);
    let transfers = [1, 2].map(|sender| network.sign_transfer(sender, 0, &[(0, 1)]));
    vote_on(&mut ledger, &transfers[..1]);
    store_request(&mut ledger, network.sign_revocation(0, 0));
    store_request(&mut ledger, network.sign_cancellation(1, 0));
    store_request(&mut ledger, network.sign_revocation(2, 0));
    store_request(&mut ledger, network.sign_confirmation(2, &transfers[1]));
    ledger
}

#[test]
fn log_and_snapshot_keep_the_requests_that_were_open_at_its_start() {
    let network = TestNetwork::new(4, &[10; 3]);
    let mut ledger = create_expiring_ledger(&network);
    let expected = read_expiries(&ledger, 3);
    assert!(expected.iter().all(|expiry| !expiry.is_empty()));
    let mut log = vec![ledger.take_changes().log];
    ledger.start_snapshot();
    let record = network.certify_decision(network.sign_cancellation(1, 0));
    ledger.apply_record(&record.verify(&network.network).unwrap(), RecordSource::Live);
    log.push(ledger.take_changes().log);
    let chunks = Vec::from_iter(std::iter::from_fn(|| ledger.continue_snapshot(0)));

    let revoked = [0, 2].map(|sender| network.sign_transfer(sender, 0, &[(0, 1)]));
    for mut rebuilt in
        [rebuild_ledger(&network, &chunks, &[]), rebuild_ledger(&network, &[], &log[..1])]
    {
        assert_eq!((read_expiries(&rebuilt, 3), rebuilt.get_counts().locks), (expected.clone(), 2));
        assert_eq!(vote_on(&mut rebuilt, &revoked), [Some(RefusalReason::Conflict); 2]);
    }
    for rebuilt in
        [rebuild_ledger(&network, &chunks, &log[1..]), rebuild_ledger(&network, &[], &log)]
    {
        assert_eq!(read_expiries(&rebuilt, 3), read_expiries(&ledger, 3));
        assert_eq!(rebuilt.get_locks().get_expiry_count(), 2);
        assert_eq!(rebuilt.get_log().get_position(), ledger.get_log().get_position());
    }
}

#[test]
fn archiving_and_relocating_a_lock_keep_the_requests() {
    let network = TestNetwork::new(4, &[10; 3]);
    let mut ledger = create_expiring_ledger(&network);
    let expected = read_expiries(&ledger, 3);
    ledger.archive_old_locks(MAX_RECENT_LOCK_AGE);
    let (slots, _) = ledger.get_locks().list_slots_before(LockPosition(2), AccountIndex(0));
    assert_eq!(slots.len(), 2);
    for (account, positions) in slots {
        let signed = network.sign_transfer(account.0 as usize, 0, &[(0, 1)]);
        let id = signed.transfer.compute_id(network.network.get_id());
        ledger.relocate_slot(account, &[(positions[0], id, signed)]);
    }
    assert_eq!(ledger.get_locks().list_slots_before(LockPosition(2), AccountIndex(0)).0, []);
    assert_eq!(read_expiries(&ledger, 3), expected);
    let revoked = network.sign_transfer(2, 0, &[(0, 1)]);
    assert_eq!(vote_on(&mut ledger, &[revoked]), [Some(RefusalReason::Conflict)]);
}

#[test]
fn installation_keeps_the_requests_of_the_slots_that_stay_open() {
    let network = TestNetwork::new(4, &[10; 3]);
    let mut ledger = create_expiring_ledger(&network);
    let mut expected = read_expiries(&ledger, 3);
    let build_row = |account| Row {
        address: TestNetwork::derive_address(account),
        state: AccountState {
            balance: Amount(10),
            next_sequence: Sequence((account == 1).into()),
            credit_count: 0,
        },
    };
    let chunks = std::iter::once((0..3).map(build_row).collect());
    let plan = ledger.plan_installation::<LoadError>(CheckpointRank(1), chunks, |_| unreachable!());
    ledger.take_changes();
    ledger.install_checkpoint(plan.unwrap());
    let chunks = Vec::from_iter(std::iter::from_fn(|| ledger.continue_snapshot(0)));
    expected[1] = SlotExpiry::default();
    for ledger in [rebuild_ledger(&network, &chunks, &[]), ledger] {
        assert_eq!(read_expiries(&ledger, 3), expected);
        assert_eq!(ledger.get_locks().list_decisions(AccountIndex(0), 9).0.len(), 1);
    }
}

#[test]
fn cancellation_is_stored_without_its_proof_beyond_the_memory_bound() {
    const ACCOUNT_COUNT: usize = 3600;
    let network = TestNetwork::new(4, &[10; ACCOUNT_COUNT]);
    let mut ledger = create_ledger(&network);
    let ExpiryRequest::Cancellation(mut request) = network.sign_cancellation(0, 0) else {
        panic!()
    };
    let vote = Vote {
        body: VoteBody { timestamp_ms: u64::MAX, ..VoteBody::default() },
        ..request.revocation_proof.votes[0].clone()
    };
    request.revocation_proof.votes = vec![vote; 256].into();
    for account in 0..ACCOUNT_COUNT {
        request.slot.sender = TestNetwork::derive_address(account);
        store_request(&mut ledger, ExpiryRequest::Cancellation(request.clone()));
        ledger.take_changes();
    }
    let stored = read_expiries(&ledger, ACCOUNT_COUNT);
    assert!(stored.iter().all(|expiry| expiry.cancellation.is_some()));
    let proof_count = stored.iter().filter(|expiry| expiry.revocation_proof.is_some()).count();
    assert_eq!(proof_count, (64 << 20) / (12 + 256 * 78));
}

#[test]
fn deferred_cancellations_count_toward_the_bound_of_the_deferred_set() {
    let network = TestNetwork::new(4, &[10]);
    let mut ledger = create_ledger(&network);
    let ExpiryRequest::Cancellation(request) = network.sign_cancellation(0, 1) else { panic!() };
    let requests = (1..=80 * 512).map(|sequence| {
        let slot = Slot { sequence: Sequence(sequence), ..request.slot };
        ExpiryRequest::Cancellation(Cancellation { slot, ..request.clone() })
    });
    for batch in ExpiryBatch::split(requests) {
        let Certified::Record(record) = network.certify_expiries(&batch) else { panic!() };
        ledger.apply_record(&record.verify(&network.network).unwrap(), RecordSource::CatchUp);
    }
    assert!((30_000..33_000).contains(&ledger.get_counts().deferred_transfers));
}

#[test]
fn log_and_snapshot_keep_the_strongest_of_a_suspension_a_revocation_and_a_reinstatement() {
    let network = TestNetwork::new(4, &[10; 4]);
    let mut ledger = create_ledger(&network);
    (0..4).for_each(|sender| store_request(&mut ledger, network.sign_suspension(sender, 0)));
    store_request(&mut ledger, network.sign_proven_revocation(1, 0));
    store_request(&mut ledger, network.sign_suspension(1, 0));
    for sender in [2, 3] {
        let signed = network.sign_transfer(sender, 0, &[(0, 1)]);
        store_request(&mut ledger, network.build_reinstatement(sender, &signed));
    }
    let revocation = network.sign_revocation(3, 0);
    let ExpiryRequest::Revocation(revocation) = revocation else { panic!() };
    let reported = SlotExpiry { revocation: Some(revocation.signature), ..SlotExpiry::default() };
    ledger.adopt_expiries([(revocation.slot, reported)]);

    let log = [ledger.take_changes().log];
    ledger.start_snapshot();
    let chunks = Vec::from_iter(std::iter::from_fn(|| ledger.continue_snapshot(0)));
    for ledger in
        [rebuild_ledger(&network, &chunks, &[]), rebuild_ledger(&network, &[], &log), ledger]
    {
        let expiries = read_expiries(&ledger, 4);
        let flags =
            Vec::from_iter(expiries.iter().map(|each| (each.is_revoked(), each.is_reinstated)));
        assert_eq!(flags, [(false, false), (true, false), (false, true), (true, true)]);
        for (account, expiry) in expiries.iter().enumerate() {
            let slot =
                Slot { sender: TestNetwork::derive_address(account), sequence: Sequence::ZERO };
            assert!(expiry.revocation.is_some() && expiry.verify(&network.network, &slot));
        }
    }
}
