//! Validators delete the records that checkpoints cover, and others install those checkpoints.

use std::{ops::Range, sync::Arc, time::Duration};

use quorumpay_protocol::{
    AccountState, Acknowledgment, ArchivePosition, EquivocationProof, Record, Sequence,
    SignedTransfer, StoreId, StoreVersion,
    access::SlotQuery,
    checkpoint::{CHUNK_ROWS, Row, SyncInput},
    message::{ApplyResult, Envelope, Rejection, Request, Response, SlotStatus},
    recovery::{Phase, RecoveryInput},
    testing::TestNetwork,
};
use quorumpay_storage::Disk;
use quorumpay_testkit::{
    Role,
    byzantine::{ChunkMutation, PruningMutation},
    run_until_idle,
};
use quorumpay_validator::{
    Action, Commit, Consumer, Effect, Event, IncomingRequest, LedgerStore, LossPolicy, OpenError,
    RequestSource, Validator, ValidatorComponents,
};

use crate::cluster::{ACCOUNT_COUNT, Cluster};

const INTERVAL: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(8);
const GENESIS_BALANCE: u64 = 1 << 40;
/// The sender of [`add_checkpoints`].
const BUSY_ACCOUNT: usize = 9;

/// Starts validators that delete each record as soon as they may.
pub fn start_cluster(validator_count: usize, account_count: usize) -> Cluster {
    let mut cluster = Cluster::start_with_accounts(validator_count, account_count);
    for index in 0..validator_count {
        let settings = &mut cluster.nodes[index].settings;
        settings.checkpoint_interval = INTERVAL;
        (settings.archive_limit_bytes, settings.snapshot_interval_bytes) = (Some(1), 1);
        cluster.stop_validator(index);
        cluster.start_validator(index);
        wait_until_active(&mut cluster, index);
    }
    cluster
}

#[track_caller]
pub fn wait_until_active(cluster: &mut Cluster, index: usize) {
    cluster.wait_until(TIMEOUT, |cluster| cluster.get_status(index).phase == Phase::Active);
}

pub fn wipe_validator(cluster: &mut Cluster, index: usize) {
    cluster.stop_validator(index);
    cluster.nodes[index].data.wipe();
    cluster.nodes[index].archive.wipe();
    cluster.start_validator(index);
}

/// Returns the newest checkpoint that a validator includes, and the last one that it has installed.
pub fn get_ranks(cluster: &mut Cluster, index: usize) -> (u64, u64) {
    let table = cluster.nodes[index].get_components().validator.get_ledger().get_checkpoints();
    (table.get_newest().0, table.get_last_installation().checkpoint.0)
}

/// Returns the state of the first accounts of the genesis, and of the first one after those.
fn read_states(cluster: &mut Cluster, index: usize) -> Vec<AccountState> {
    let addresses = Vec::from_iter((0..=ACCOUNT_COUNT).map(TestNetwork::derive_address));
    let ledger = cluster.nodes[index].get_components().validator.get_ledger();
    ledger.get_accounts().read_states(&addresses)
}

pub fn add_records(cluster: &mut Cluster, validators: Range<usize>, record_count: u64) {
    let first = read_states(cluster, validators.start)[BUSY_ACCOUNT].next_sequence.0;
    cluster.apply_records(
        validators,
        &cluster.build_records(BUSY_ACCOUNT, first..first + record_count, 1),
    );
}

/// Has `validators` certify `checkpoint_count` checkpoints, each after three new records.
pub fn add_checkpoints(cluster: &mut Cluster, validators: Range<usize>, checkpoint_count: usize) {
    for _ in 0..checkpoint_count {
        add_records(cluster, validators.clone(), 3);
        let applied_count = cluster.get_status(validators.start).applied_count;
        cluster.wait_until(4 * TIMEOUT, |cluster| {
            validators.clone().all(|index| get_ranks(cluster, index).0 == applied_count)
        });
        validators.clone().for_each(|index| prune_archive(cluster, index));
    }
}

pub fn prune_archive(cluster: &mut Cluster, index: usize) {
    // The reply follows a commit.
    cluster.send_request(index, Role::Gateway, Request::GetStatus);
    let retention = cluster.nodes[index].get_components().maintenance.get_retention();
    while retention.prune_segment().unwrap() {}
}

pub fn get_archive_start(cluster: &mut Cluster, index: usize) -> u64 {
    let request = Request::ListRecords {
        start: ArchivePosition::ZERO,
        limit: 0,
        checkpoint: Default::default(),
    };
    match cluster.send_request(index, Role::Delegate, request) {
        Response::RecordIds(list) => list.start.position.0,
        response => panic!("validator {index}: {response:?}"),
    }
}

pub fn query_slot(cluster: &mut Cluster, index: usize, transfer: &SignedTransfer) -> SlotStatus {
    match cluster.send_request(index, Role::Gateway, Request::QuerySlots(vec![transfer.into()])) {
        Response::Slots(mut statuses) => statuses.remove(0),
        response => panic!("validator {index}: {response:?}"),
    }
}

fn certify_payment(
    cluster: &Cluster,
    sender: usize,
    sequence: u64,
    output: (usize, u64),
) -> Record {
    cluster.test.certify_batch(&[cluster.test.sign_transfer(sender, sequence, &[output])])
}

#[track_caller]
fn assert_convergence(cluster: &mut Cluster, applied_count: u64) {
    cluster.wait_until_applied(TIMEOUT, 0..cluster.nodes.len(), applied_count);
    let expected = read_states(cluster, 0);
    (1..cluster.nodes.len()).for_each(|index| assert_eq!(read_states(cluster, index), expected));
}

#[test]
fn pruning_ends_at_the_second_newest_checkpoint_and_needs_an_exceeded_limit() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    cluster.nodes[1].settings.archive_limit_bytes = Some(10_000);
    cluster.stop_validator(1);
    cluster.start_validator(1);
    for expected in [0, 3, 6] {
        add_checkpoints(&mut cluster, 0..4, 1);
        assert_eq!([0, 1].map(|index| get_archive_start(&mut cluster, index)), [expected, 0]);
    }
}

#[test]
fn records_that_a_consumer_lacks_stay_until_the_disk_is_nearly_full() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    let consumer = add_consumer(&mut cluster, "export");
    acknowledge_records(&consumer, 2, false);
    add_checkpoints(&mut cluster, 0..4, 3);
    assert_eq!(get_archive_start(&mut cluster, 0), 2);

    let disk = &cluster.nodes[0].archive;
    disk.set_capacity(Some(disk.get_used_bytes() + 200));
    prune_archive(&mut cluster, 0);
    assert!((3..=6).contains(&get_archive_start(&mut cluster, 0)));
}

#[test]
fn one_pruning_step_deletes_all_small_segments_above_the_limit() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    cluster.nodes[0].settings.archive_limit_bytes = Some(10_000);
    restart_validator(&mut cluster, 0);
    let consumer = add_consumer(&mut cluster, "export");
    add_records(&mut cluster, 0..4, 60);
    add_checkpoints(&mut cluster, 0..4, 2);
    assert_eq!(get_archive_start(&mut cluster, 0), 0);

    acknowledge_records(&consumer, 60, false);
    let retention = cluster.nodes[0].get_components().maintenance.get_retention();
    assert_eq!([(); 2].map(|()| retention.prune_segment().unwrap()), [true, false]);
    assert!((30..60).contains(&get_archive_start(&mut cluster, 0)));
}

/// Fills the archive disk of validator 0, and restarts it with `limit_bytes`.
fn fill_disk_with_history(snapshot_interval_bytes: u64, limit_bytes: Option<u64>) -> Cluster {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    let settings = &mut cluster.nodes[0].settings;
    (settings.archive_limit_bytes, settings.snapshot_interval_bytes) =
        (Some(1 << 15), snapshot_interval_bytes);
    settings.min_free_bytes = 4000;
    restart_validator(&mut cluster, 0);
    // Only an explicit limit gives segments this small.
    add_records(&mut cluster, 0..4, 40);
    add_checkpoints(&mut cluster, 0..4, 2);
    cluster.nodes[0].settings.archive_limit_bytes = limit_bytes;
    let disk = &cluster.nodes[0].archive;
    disk.set_capacity(Some(disk.get_used_bytes()));
    restart_validator(&mut cluster, 0);
    cluster
}

pub fn restart_validator(cluster: &mut Cluster, index: usize) {
    cluster.stop_validator(index);
    cluster.start_validator(index);
    wait_until_active(cluster, index);
}

/// Returns whether validator 0 has pruned a record, and whether its disk is full.
fn prune_and_check_disk(cluster: &mut Cluster) -> (bool, bool) {
    prune_archive(cluster, 0);
    (get_archive_start(cluster, 0) > 0, cluster.get_status(0).is_disk_full)
}

#[test]
fn by_default_a_full_disk_keeps_all_records_until_a_consumer_acknowledges_them() {
    let mut cluster = fill_disk_with_history(1, None);
    assert_eq!(prune_and_check_disk(&mut cluster), (false, true));
    let consumer = add_consumer(&mut cluster, "export");
    assert_eq!(prune_and_check_disk(&mut cluster), (false, true));

    acknowledge_records(&consumer, 20, false);
    assert_eq!(prune_and_check_disk(&mut cluster), (true, false));
    assert!(get_archive_start(&mut cluster, 0) <= 20);
}

fn add_consumer(cluster: &mut Cluster, name: &str) -> Arc<Consumer> {
    cluster.nodes[0].get_components().maintenance.get_retention().add_consumer(name).unwrap()
}

pub fn acknowledge_records(consumer: &Consumer, end: u64, is_filtered: bool) {
    let (version, end) = (StoreVersion::new(StoreId::new([1; 16])), Some(ArchivePosition(end)));
    consumer.handle_acknowledgment(Acknowledgment { version, end, is_filtered }).unwrap();
}

#[test]
fn filtered_consumer_keeps_its_unread_records_and_alone_permits_no_pruning() {
    let mut cluster = fill_disk_with_history(1, None);
    let indexer = add_consumer(&mut cluster, "indexer");
    acknowledge_records(&indexer, 20, true);
    assert_eq!(prune_and_check_disk(&mut cluster), (false, true));

    acknowledge_records(&indexer, 0, true);
    acknowledge_records(&add_consumer(&mut cluster, "export"), 1000, false);
    assert_eq!(prune_and_check_disk(&mut cluster), (false, true));

    acknowledge_records(&indexer, 20, true);
    assert_eq!(prune_and_check_disk(&mut cluster), (true, false));
    assert!(get_archive_start(&mut cluster, 0) <= 20);
}

#[test]
fn explicit_limit_frees_a_disk_that_unacknowledged_records_have_filled() {
    for has_consumer in [false, true] {
        // Pruning also needs a snapshot, and none is due.
        let mut cluster = fill_disk_with_history(1 << 30, Some(10_000));
        if has_consumer {
            add_consumer(&mut cluster, "export");
        }
        assert_eq!(prune_and_check_disk(&mut cluster), (true, false));
    }
}

#[test]
fn pruning_on_a_nearly_full_disk_leaves_room_for_the_next_checkpoint() {
    let mut cluster = start_cluster(4, 200);
    cluster.nodes[0].settings.min_free_bytes = 100;
    cluster.stop_validator(0);
    cluster.start_validator(0);
    add_consumer(&mut cluster, "export");
    add_records(&mut cluster, 0..4, 200);
    add_checkpoints(&mut cluster, 0..4, 2);

    // This is 50 times `min_free_bytes`, and less than the 200 addresses of a checkpoint.
    let disk = &cluster.nodes[0].archive;
    disk.set_capacity(Some(disk.get_used_bytes() + 5000));
    prune_archive(&mut cluster, 0);
    add_checkpoints(&mut cluster, 0..4, 2);
    assert_eq!(get_ranks(&mut cluster, 0), (212, 0));
}

/// Gives validator 0 prunable records, `archive_limit_bytes`, and too little space for a checkpoint.
fn start_without_checkpoint_space(archive_limit_bytes: u64) -> Cluster {
    let mut cluster = start_cluster(4, 2000);
    let settings = &mut cluster.nodes[0].settings;
    (settings.min_free_bytes, settings.archive_limit_bytes) = (100, Some(archive_limit_bytes));
    restart_validator(&mut cluster, 0);
    add_consumer(&mut cluster, "export");
    add_records(&mut cluster, 0..4, 200);
    add_checkpoints(&mut cluster, 0..4, 2);

    // This is more than a quarter of the archives, and less than the 2000 addresses of a checkpoint.
    let disk = &cluster.nodes[0].archive;
    disk.set_capacity(Some(disk.get_used_bytes() + 60_000));
    prune_archive(&mut cluster, 0);
    cluster
}

#[test]
fn history_that_is_smaller_than_four_checkpoints_is_pruned_to_fit_the_next_one() {
    let mut cluster = start_without_checkpoint_space(1);
    add_checkpoints(&mut cluster, 0..4, 2);
    assert_eq!(get_ranks(&mut cluster, 0), (212, 0));
}

#[test]
#[should_panic(expected = "known issue: archives within their limit keep a checkpoint's space")]
fn known_issue_explicit_limit_on_an_undersized_volume_stops_checkpoints() {
    let mut cluster = start_without_checkpoint_space(200_000);
    add_records(&mut cluster, 0..4, 3);
    cluster.run_for(4 * TIMEOUT);
    assert_eq!(get_ranks(&mut cluster, 1).0, 209);
    assert_eq!(
        get_ranks(&mut cluster, 0).0,
        209,
        "known issue: archives within their limit keep a checkpoint's space"
    );
}

#[test]
fn uncertified_rows_are_deleted_if_the_disk_is_full_or_the_next_checkpoint_does_not_fit() {
    let has_uncertified_rows = |cluster: &mut Cluster| {
        let names = cluster.nodes[0].archive.list_files().unwrap();
        names.iter().any(|name| name.starts_with("checkpoint.") && name.ends_with(".tmp"))
    };
    for free_bytes in [0, 60_000] {
        let mut cluster = start_cluster(4, 2000);
        cluster.nodes[0].settings.min_free_bytes = 100;
        restart_validator(&mut cluster, 0);
        for node in &mut cluster.nodes {
            node.interceptor = Some(Box::new(|_, mut response| {
                if let Response::CheckpointProgress(progress) = &mut response {
                    progress.vote = None;
                }
                Some(response)
            }));
        }
        add_records(&mut cluster, 0..4, 3);
        cluster.run_for(TIMEOUT);
        assert!(has_uncertified_rows(&mut cluster));

        let disk = &cluster.nodes[0].archive;
        disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
        cluster.wait_until(TIMEOUT, |cluster| !has_uncertified_rows(cluster));
        cluster.wait_until(TIMEOUT, |cluster| !cluster.get_status(0).is_disk_full);
        if free_bytes > 0 {
            cluster.nodes.iter_mut().for_each(|node| node.interceptor = None);
            add_checkpoints(&mut cluster, 0..4, 1);
        }
    }
}

#[test]
fn every_validator_is_wiped_in_turn_and_no_balance_or_lock_is_lost() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    let dormant = ACCOUNT_COUNT;
    cluster.apply_records(0..4, &[certify_payment(&cluster, 1, 0, (dormant, 7))]);
    let conflicting = [3, 4].map(|recipient| cluster.test.sign_transfer(2, 0, &[(recipient, 1)]));
    cluster.lock_transfers(0..2, &conflicting[..1]);
    cluster.lock_transfers(2..4, &conflicting[1..]);
    let proof = EquivocationProof(conflicting.clone());
    cluster.send_request(0, Role::Gateway, Request::SubmitProofs(vec![proof]));
    let status = query_slot(&mut cluster, 0, &conflicting[0]);
    add_checkpoints(&mut cluster, 0..4, 4);
    assert_eq!(query_slot(&mut cluster, 0, &conflicting[0]), status);

    for index in 0..4 {
        wipe_validator(&mut cluster, index);
        wait_until_active(&mut cluster, index);
        assert_eq!(get_ranks(&mut cluster, index), (13, 13));
        let status = query_slot(&mut cluster, index, &conflicting[0]);
        assert!(matches!(status, SlotStatus::Open { proof: Some(_), .. }), "{status:?}");
    }
    let payment = [cluster.test.sign_transfer(dormant, 0, &[(5, 7)])];
    cluster.lock_transfers(0..4, &payment);
    cluster.apply_records(0..1, &[cluster.test.certify_batch(&payment)]);
    assert_convergence(&mut cluster, 14);
    assert_eq!(read_states(&mut cluster, 0)[5].balance.0, GENESIS_BALANCE + 7);
}

#[test]
fn emptied_account_keeps_its_sequence_and_its_pruned_certificate_is_not_applied_again() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    let emptying = [cluster.test.sign_transfer(1, 0, &[(2, GENESIS_BALANCE)])];
    let record = cluster.test.certify_batch(&emptying);
    cluster.apply_records(0..4, std::slice::from_ref(&record));
    add_checkpoints(&mut cluster, 0..4, 2);
    wipe_validator(&mut cluster, 3);
    wait_until_active(&mut cluster, 3);
    cluster.apply_records(0..4, &[certify_payment(&cluster, 2, 0, (1, GENESIS_BALANCE))]);

    // Validator 0 has pruned the record, and validator 3 has never had it.
    for index in [0, 3] {
        let response =
            cluster.send_request(index, Role::Gateway, Request::Apply(vec![record.encode()]));
        assert!(
            matches!(&response, Response::Applied(results) if matches!(results[..], [ApplyResult::Duplicate(_)]))
        );
        let lookup = Request::GetCertificate(SlotQuery::from(&emptying[0]));
        assert_eq!(cluster.send_request(index, Role::Public, lookup), Response::Certificate(None));
        assert_eq!(query_slot(&mut cluster, index, &emptying[0]), SlotStatus::Applied);
        assert_eq!(read_states(&mut cluster, index)[1].balance.0, GENESIS_BALANCE);
    }
}

#[test]
fn installation_keeps_open_locks_and_the_transfers_that_only_this_validator_has() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    let cursors = cluster.stop_relay(3);
    cluster.nodes[3].interceptor = Some(Box::new(|_, _| None));
    let [open, passed] = [1, 2].map(|sender| cluster.test.sign_transfer(sender, 0, &[(0, 1)]));
    cluster.lock_transfers(3..4, &[open.clone(), passed.clone()]);
    let unique = [
        certify_payment(&cluster, 3, 0, (ACCOUNT_COUNT, 5)),
        certify_payment(&cluster, ACCOUNT_COUNT, 0, (0, 2)),
    ];
    cluster.apply_records(3..4, &unique);
    let deferred = certify_payment(&cluster, 2, 1, (3, 1));
    cluster.send_request(3, Role::Gateway, Request::Apply(vec![deferred.encode()]));
    add_records(&mut cluster, 0..4, 1);
    cluster.apply_records(0..3, &[cluster.test.certify_batch(std::slice::from_ref(&passed))]);
    add_checkpoints(&mut cluster, 0..3, 2);

    cluster.start_relay(3, &cursors);
    cluster.wait_until(TIMEOUT, |cluster| get_ranks(cluster, 3) == (8, 8));
    cluster.nodes[3].machine.power_cycle();
    cluster.stop_validator(3);
    cluster.start_validator(3);
    wait_until_active(&mut cluster, 3);
    let status = cluster.get_status(3);
    assert_eq!((status.incarnation.0, status.applied_count, status.lock_count), (0, 11, 1));
    let expected = SlotStatus::Open { lock: Some(open.clone().into()), proof: None };
    assert_eq!(query_slot(&mut cluster, 3, &open), expected);
    cluster.nodes[3].interceptor = None;
    // Its relay also completes the open lock.
    cluster.wait_until_applied(4 * TIMEOUT, 0..4, 12);
    assert_convergence(&mut cluster, 12);
}

/// Starts a download at validator 3 without its relay, and returns the request with the only chunk.
fn start_download(cluster: &mut Cluster) -> Request {
    cluster.stop_relay(3);
    add_checkpoints(cluster, 0..3, 1);
    let Response::Checkpoints(listed) =
        cluster.send_request(0, Role::Public, Request::ListCheckpoints)
    else {
        panic!("validator 0 lists no checkpoint");
    };
    let request = Request::FetchChunk { root: listed[0].checkpoint.root, index: 0 };
    let Response::Chunk(Some(chunk)) = cluster.send_request(0, Role::Delegate, request) else {
        panic!("validator 0 serves no chunk");
    };
    cluster.send_request(3, Role::Relay, Request::Sync(SyncInput::Start(listed[0].clone())));
    Request::Sync(SyncInput::Chunk(chunk))
}

fn submit_request(validator: &mut Validator, now: Duration, role: Role, body: Request) {
    let (source, envelope) =
        (RequestSource::new(role as u64, role), Envelope { id: u64::MAX, body });
    validator.handle_event(now, Event::Request(IncomingRequest::new(source, envelope, 0)));
}

/// Runs steps and jobs, and drops replies, until a commit starts or no work is due at `now`.
fn poll_commit(validator: &mut Validator, now: Duration) -> Option<Commit> {
    loop {
        match validator.poll_effect(now) {
            Some(Effect::Commit(commit)) => return Some(commit),
            Some(Effect::Action(Action::Job(job))) => {
                validator.handle_event(now, Event::Completed(job.run()))
            }
            Some(Effect::Action(Action::Reply(_))) => {}
            None if validator.run_step(now) => {}
            None => return None,
        }
    }
}

#[test]
fn installation_waits_for_a_running_commit_with_a_record_beyond_the_checkpoint() {
    for is_logged_first in [true, false] {
        let mut cluster = start_cluster(4, ACCOUNT_COUNT);
        // The first commit must not start a snapshot, which would postpone the installation.
        cluster.nodes[3].settings.snapshot_interval_bytes = 1 << 30;
        restart_validator(&mut cluster, 3);
        let chunk_request = start_download(&mut cluster);
        let record = certify_payment(&cluster, 3, 0, (0, 5));
        let mut now = cluster.nodes[3].get_time() + INTERVAL / 20;
        let ValidatorComponents { validator, store, .. } = cluster.nodes[3].get_components();
        submit_request(validator, now, Role::Gateway, Request::Apply(vec![record.encode()]));
        let logged = store.write_frame(poll_commit(validator, now).unwrap(), |_| false).unwrap();
        now += INTERVAL / 20;
        if is_logged_first {
            validator.handle_event(now, Event::Logged);
        }
        submit_request(validator, now, Role::Relay, chunk_request);
        let mut next_commit = poll_commit(validator, now);
        if !is_logged_first {
            validator.handle_event(now, Event::Logged);
            next_commit = poll_commit(validator, now);
        }
        store.finish_commit(logged, |_| false).unwrap();
        validator.handle_event(now, Event::Committed);
        next_commit.or_else(|| poll_commit(validator, now)).unwrap();
        assert_eq!(validator.get_status().applied_count, 4, "is_logged_first: {is_logged_first}");
        assert_eq!(get_ranks(&mut cluster, 3), (3, 3));
    }
}

#[test]
fn requests_are_rejected_while_an_installation_waits_for_space() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    cluster.stop_validator(3);
    cluster.nodes[3].settings.min_free_bytes = 1000;
    cluster.start_validator(3);
    wait_until_active(&mut cluster, 3);
    let chunk_request = start_download(&mut cluster);

    let source = RequestSource::new(0, Role::Relay);
    let (data, now) = (cluster.nodes[3].data.clone(), cluster.nodes[3].get_time() + INTERVAL / 4);
    let components = cluster.nodes[3].get_components();
    let ValidatorComponents { validator, store, maintenance, .. } = components;
    submit_request(validator, now, Role::Relay, chunk_request);
    let commit = poll_commit(validator, now).expect("the chunk starts an installation");
    maintenance.start_snapshot(store.commit(commit).unwrap().snapshot.unwrap()).unwrap();
    validator.handle_event(now, Event::Committed);
    let request_status = |components: &mut ValidatorComponents, now| {
        let envelope = Envelope { id: 0, body: Request::GetStatus };
        let request = IncomingRequest::new(source, envelope, 0);
        run_until_idle(components, now).unwrap();
        components.validator.handle_event(now, Event::Request(request));
        let mut replies = run_until_idle(components, now + INTERVAL).unwrap().into_iter();
        replies.find(|reply| reply.response.id == 0).map(|reply| reply.response.body)
    };
    data.set_capacity(Some(data.get_used_bytes()));
    assert_eq!(request_status(components, now), Some(Response::Rejected(Rejection::DiskFull)));

    data.set_capacity(None);
    let ValidatorComponents { validator, maintenance, .. } = components;
    while let Some(chunk) = validator.continue_snapshot(maintenance.get_base_row_count()) {
        maintenance.write_snapshot(Some(&chunk)).unwrap();
    }
    validator.handle_event(now, maintenance.write_snapshot(None).unwrap().unwrap());
    let response = request_status(components, now + INTERVAL);
    assert!(
        matches!(response, Some(Response::Status(ref status)) if status.applied_count == 3),
        "{response:?}"
    );
}

#[test]
fn installation_waits_for_room_for_its_snapshot_and_the_validator_answers_meanwhile() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    cluster.stop_validator(3);
    let outputs = Vec::from_iter((1000..3000).map(|recipient| (recipient, 1)));
    let record = cluster.test.certify_batch(&[cluster.test.sign_transfer(1, 0, &outputs)]);
    cluster.apply_records(0..3, &[record]);
    add_checkpoints(&mut cluster, 0..3, 3);
    let node = &mut cluster.nodes[3];
    (node.settings.min_free_bytes, node.settings.snapshot_interval_bytes) = (1000, 1 << 30);
    cluster.start_validator(3);
    let node = &mut cluster.nodes[3];
    while node.get_components().maintenance.prepare_files().unwrap() {}
    node.data.set_capacity(Some(node.data.get_used_bytes() + 50_000));

    cluster.wait_until(TIMEOUT, |cluster| cluster.get_status(3).is_disk_full);
    let response = cluster.send_request(3, Role::Public, Request::GetStatus);
    assert!(matches!(response, Response::Status(status) if status.applied_count == 0));
    cluster.nodes[3].data.set_capacity(None);
    assert_convergence(&mut cluster, 10);
}

#[test]
fn log_without_the_snapshot_of_its_installation_starts_a_recovery() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    add_checkpoints(&mut cluster, 0..4, 2);
    cluster.nodes[3].settings.snapshot_interval_bytes = 1 << 30;
    wipe_validator(&mut cluster, 3);
    wait_until_active(&mut cluster, 3);
    add_records(&mut cluster, 0..4, 1);
    cluster.run_for(Duration::from_millis(100));
    cluster.stop_validator(3);
    let disk = &cluster.nodes[3].data;
    for name in disk.list_files().unwrap().iter().filter(|name| name.starts_with("snapshot.")) {
        disk.remove_file(name).unwrap();
    }
    let (node, test) = (&cluster.nodes[3], &cluster.test);
    let expected = node.archive.save_image();
    let (network, settings) = (test.network.clone(), node.settings.clone());
    let (open_genesis, disks) = (|| Ok(&test.genesis[..]), node.get_disks());
    let result =
        LedgerStore::open(network, open_genesis, &disks, settings, LossPolicy::Refuse, [0; 32]);
    assert!(matches!(result, Err(OpenError::Incomplete { .. })));
    assert!(node.archive.save_image() == expected, "the standby has modified the archives");
    let error = disks.create_backup(std::sync::Arc::new(node.machine.create_disk())).unwrap_err();
    assert!(error.to_string().contains("whose snapshot is missing"), "{error}");
    cluster.start_validator(3);
    assert_eq!(cluster.get_status(3).phase, Phase::Recovering);
    assert_convergence(&mut cluster, 7);
}

#[test]
fn one_honest_source_suffices_when_the_others_serve_wrong_chunks_or_none() {
    let mut cluster = start_cluster(4, 2 * CHUNK_ROWS + 1);
    add_checkpoints(&mut cluster, 0..4, 2);
    for mutation in ChunkMutation::ALL.map(Some).into_iter().chain([None]) {
        for index in 0..2 {
            let mut mutate = mutation.map(|mutation| {
                cluster.set_mutation(index, mutation);
                cluster.nodes[index].interceptor.take().unwrap()
            });
            // Without a mutation, the source stalls.
            cluster.nodes[index].interceptor =
                Some(Box::new(move |request, response| match request {
                    Request::FetchChunk { .. } => mutate.as_mut()?(request, response),
                    _ => Some(response),
                }));
        }
        cluster.requests.clear();
        wipe_validator(&mut cluster, 3);
        wait_until_active(&mut cluster, 3);
        assert_convergence(&mut cluster, 6);
        let mut fetches = cluster
            .requests
            .iter()
            .filter(|sent| matches!(sent.request, Request::FetchChunk { .. }));
        assert!(fetches.any(|sent| sent.validator < 2), "{mutation:?}");
    }
}

#[test]
fn download_moves_to_a_newer_checkpoint_when_its_own_is_deleted() {
    let mut cluster = start_cluster(4, CHUNK_ROWS + 1);
    add_checkpoints(&mut cluster, 0..4, 2);
    for node in &mut cluster.nodes[..3] {
        node.interceptor = Some(Box::new(|request, response| {
            (!matches!(request, Request::FetchChunk { index: 1, .. })).then_some(response)
        }));
    }
    wipe_validator(&mut cluster, 3);
    cluster.wait_until(TIMEOUT, |cluster| cluster.get_statistics(3).missing_chunk_count == 1);
    add_checkpoints(&mut cluster, 0..3, 2);
    assert_eq!(
        (cluster.get_status(3).phase, cluster.get_status(3).applied_count),
        (Phase::Recovering, 0)
    );

    // Until its restart, each source still serves the deleted file.
    (0..3).for_each(|index| restart_validator(&mut cluster, index));
    cluster.nodes.iter_mut().for_each(|node| node.interceptor = None);
    wait_until_active(&mut cluster, 3);
    assert_eq!(get_ranks(&mut cluster, 3), (12, 12));
}

#[test]
fn false_claim_of_pruning_causes_no_download() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    let cursors = cluster.stop_relay(3);
    add_checkpoints(&mut cluster, 0..3, 1);
    cluster.set_mutation(0, PruningMutation);
    cluster.start_relay(3, &cursors);
    cluster.run_for(TIMEOUT);
    assert_convergence(&mut cluster, 3);
    assert!(
        !cluster.requests.iter().any(|sent| matches!(sent.request, Request::FetchChunk { .. }))
    );
}

#[test]
fn validator_that_has_every_transfer_of_a_download_installs_nothing() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    let cursors = cluster.stop_relay(3);
    add_checkpoints(&mut cluster, 0..3, 2);
    add_records(&mut cluster, 3..4, 6);
    cluster.start_relay(3, &cursors);
    cluster.wait_until(TIMEOUT, |cluster| get_ranks(cluster, 3) == (6, 0));
    add_records(&mut cluster, 0..1, 1);
    assert_convergence(&mut cluster, 7);
}

#[test]
fn recovery_reads_only_the_records_after_the_checkpoint_even_if_nothing_is_pruned() {
    for history_length in [100, 1000] {
        let mut cluster = start_cluster(4, ACCOUNT_COUNT);
        for node in &mut cluster.nodes {
            node.get_components().maintenance.get_retention().add_consumer("export").unwrap();
        }
        add_records(&mut cluster, 0..4, history_length);
        add_checkpoints(&mut cluster, 0..4, 4);
        add_records(&mut cluster, 0..4, 5);
        cluster.served_counts.clear();
        wipe_validator(&mut cluster, 3);
        wait_until_active(&mut cluster, 3);
        assert_convergence(&mut cluster, history_length + 17);
        assert_eq!(get_archive_start(&mut cluster, 0), 0);
        let chains = cluster.requests.iter().map(|sent| match &sent.request {
            Request::Recover(RecoveryInput::Chain { ids, .. }) => ids.len(),
            _ => 0,
        });
        assert_eq!(chains.max(), Some(5), "after {history_length} records");
    }
}

#[test]
fn records_that_are_pruned_between_their_list_and_their_fetch_start_a_download() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    for node in &mut cluster.nodes[..3] {
        node.interceptor = Some(Box::new(|request, response| {
            (!matches!(request, Request::FetchCompactRecords(_))).then_some(response)
        }));
    }
    add_checkpoints(&mut cluster, 0..3, 2);
    assert_eq!(cluster.get_statistics(3).missing_record_count, 6);
    cluster.nodes.iter_mut().for_each(|node| node.interceptor = None);
    cluster.wait_until(2 * TIMEOUT, |cluster| get_ranks(cluster, 3) == (6, 6));
}

#[test]
fn newer_checkpoint_that_only_a_faulty_validator_holds_does_not_delay_a_download() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    add_checkpoints(&mut cluster, 0..4, 2);
    let state = AccountState { next_sequence: Sequence(1 << 30), ..AccountState::default() };
    let withheld =
        cluster.test.certify_rows(&[Row { address: TestNetwork::derive_address(0), state }]);
    cluster.nodes[0].interceptor = Some(Box::new(move |_, response| match response {
        Response::Checkpoints(_) => Some(Response::Checkpoints(vec![withheld.clone()])),
        _ => Some(response),
    }));
    wipe_validator(&mut cluster, 3);
    wait_until_active(&mut cluster, 3);
    assert_eq!(get_ranks(&mut cluster, 3), (6, 6));
}

#[test]
fn repeated_start_keeps_the_chunks_of_a_download() {
    let mut cluster = start_cluster(4, CHUNK_ROWS + 1);
    cluster.stop_relay(3);
    add_checkpoints(&mut cluster, 0..3, 1);
    let Response::Checkpoints(listed) =
        cluster.send_request(0, Role::Public, Request::ListCheckpoints)
    else {
        panic!("validator 0 lists no checkpoint");
    };
    for index in 0..2 {
        let request = Request::FetchChunk { root: listed[0].checkpoint.root, index };
        let Response::Chunk(Some(chunk)) = cluster.send_request(0, Role::Delegate, request) else {
            panic!("validator 0 lacks chunk {index}");
        };
        for input in [SyncInput::Start(listed[0].clone()), SyncInput::Chunk(chunk)] {
            cluster.send_request(3, Role::Relay, Request::Sync(input));
        }
    }
    assert_eq!(get_ranks(&mut cluster, 3), (3, 3));
}

#[test]
fn abandoned_download_is_removed_without_another_request() {
    let mut cluster = start_cluster(4, 4);
    cluster.stop_relay(3);
    let state = AccountState { next_sequence: Sequence(1), ..AccountState::default() };
    let certificate =
        cluster.test.certify_rows(&[Row { address: TestNetwork::derive_address(0), state }]);
    cluster.send_request(3, Role::Relay, Request::Sync(SyncInput::Start(certificate)));
    for is_kept in [true, false] {
        cluster.now += Duration::from_secs(70);
        cluster.get_node(3).poll_replies();
        let names = cluster.nodes[3].archive.save_image();
        assert_eq!(names.contains_key("checkpoint.0.tmp"), is_kept);
    }
}

#[test]
#[should_panic(expected = "known issue: an explicit limit deletes the only certificate")]
fn known_issue_explicit_limit_deletes_the_only_copies_of_a_certificate() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    let transfers = [cluster.test.sign_transfer(1, 0, &[(2, 1)])];
    cluster.apply_records(0..4, &[cluster.test.certify_batch(&transfers)]);
    let has_certificate = |cluster: &mut Cluster| {
        (0..4).any(|index| {
            let lookup = Request::GetCertificate(SlotQuery::from(&transfers[0]));
            matches!(
                cluster.send_request(index, Role::Public, lookup),
                Response::Certificate(Some(_))
            )
        })
    };
    assert!(has_certificate(&mut cluster));
    add_checkpoints(&mut cluster, 0..4, 2);
    assert!(
        has_certificate(&mut cluster),
        "known issue: an explicit limit deletes the only certificate"
    );
}

#[test]
fn interrupted_download_is_removed_from_a_full_disk() {
    let mut cluster = start_cluster(4, 4);
    cluster.stop_relay(3);
    let state = AccountState { next_sequence: Sequence(1), ..AccountState::default() };
    let certificate =
        cluster.test.certify_rows(&[Row { address: TestNetwork::derive_address(0), state }]);
    cluster.send_request(3, Role::Relay, Request::Sync(SyncInput::Start(certificate)));
    cluster.stop_validator(3);
    cluster.start_validator(3);
    for is_full in [false, true] {
        let disk = cluster.nodes[3].archive.clone();
        disk.set_capacity(is_full.then(|| disk.get_used_bytes()));
        cluster.now += Duration::from_secs(1);
        cluster.get_node(3).poll_replies();
        assert_eq!(disk.save_image().contains_key("checkpoint.download.tmp"), !is_full);
    }
}
