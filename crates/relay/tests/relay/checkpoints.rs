//! Validators agree on a cut, and their relays certify its checkpoint.

use std::{ops::Range, time::Duration};

use quorumpay_protocol::{
    AccountState, Batch, Incarnation, Record,
    checkpoint::{Checkpoint, CheckpointProgress, Row},
    message::{Envelope, Request, Response},
    recovery::Phase,
    testing::TestNetwork,
};
use quorumpay_testkit::{
    RequestSource, Role,
    byzantine::{CheckpointMutation, IdListMutation, ResponseMutator},
};
use quorumpay_validator::{Action, Effect};

use crate::cluster::{ACCOUNT_COUNT, Cluster};

const INTERVAL: Duration = Duration::from_secs(6);
const TURN: Duration = Duration::from_secs(3);
const PUBLISHING_DELAY: Duration = Duration::from_secs(1);
/// Accounts outside the genesis.
const NEW_ACCOUNTS: [usize; 2] = [ACCOUNT_COUNT, ACCOUNT_COUNT + 1];

fn start_cluster(validator_count: usize) -> Cluster {
    start_cluster_with_interval(validator_count, INTERVAL)
}

fn start_cluster_with_interval(validator_count: usize, interval: Duration) -> Cluster {
    configure_cluster(Cluster::start(validator_count), interval)
}

fn configure_cluster(mut cluster: Cluster, interval: Duration) -> Cluster {
    let validator_count = cluster.nodes.len();
    for index in 0..validator_count {
        cluster.nodes[index].settings.checkpoint_interval = interval;
        restart_validator(&mut cluster, index);
    }
    cluster.apply_records(0..validator_count, &[certify_payment(&cluster, 0, 0, 1)]);
    cluster
}

fn restart_validator(cluster: &mut Cluster, index: usize) {
    cluster.stop_validator(index);
    cluster.start_validator(index);
    cluster.wait_until(TURN, |cluster| cluster.get_status(index).phase == Phase::Active);
}

fn certify_payment(cluster: &Cluster, sender: usize, sequence: u64, recipient: usize) -> Record {
    cluster.test.certify_batch(&[cluster.test.sign_transfer(sender, sequence, &[(recipient, 5)])])
}

/// Runs until just after the start of the next interval, and returns the first publisher of that turn.
fn run_to_next_interval(cluster: &mut Cluster) -> usize {
    let start_s = (cluster.now.as_secs() + 1).next_multiple_of(INTERVAL.as_secs());
    cluster.run_for(Duration::from_secs(start_s) + Duration::from_millis(10) - cluster.now);
    let turn_number = (start_s / TURN.as_secs()) as usize;
    (turn_number + turn_number / 43) % cluster.nodes.len()
}

fn get_newest(cluster: &mut Cluster, index: usize) -> Option<Checkpoint> {
    match cluster.send_request(index, Role::Public, Request::ListCheckpoints) {
        Response::Checkpoints(certificates) => certificates.first().map(|newest| {
            newest.verify(cluster.test.network.get_committee()).unwrap();
            newest.checkpoint
        }),
        response => panic!("validator {index}: {response:?}"),
    }
}

fn get_progress(cluster: &mut Cluster, index: usize) -> CheckpointProgress {
    match cluster.send_request(index, Role::Delegate, Request::GetCheckpointProgress) {
        Response::CheckpointProgress(progress) => *progress,
        response => panic!("validator {index}: {response:?}"),
    }
}

fn read_rows(cluster: &mut Cluster, index: usize) -> Vec<Row> {
    let mut addresses = Vec::from_iter((0..=NEW_ACCOUNTS[1]).map(TestNetwork::derive_address));
    addresses.sort();
    let states = cluster.nodes[index]
        .get_components()
        .validator
        .get_ledger()
        .get_accounts()
        .read_states(&addresses);
    let rows = addresses.into_iter().zip(states).map(|(address, state)| Row { address, state });
    rows.filter(|row| row.state != AccountState::default()).collect()
}

#[track_caller]
fn assert_checkpoint(
    cluster: &mut Cluster,
    validators: impl IntoIterator<Item = usize>,
    rows: &[Row],
) {
    let expected = cluster.test.certify_rows(rows).checkpoint;
    for index in validators {
        let actual = get_newest(cluster, index).map(|newest| Checkpoint { time_s: 0, ..newest });
        assert_eq!(actual, Some(expected), "validator {index}");
        let request = Request::FetchChunk { root: expected.root, index: 0 };
        let Response::Chunk(Some(chunk)) = cluster.send_request(index, Role::Delegate, request)
        else {
            panic!("validator {index} serves no chunk");
        };
        assert_eq!(chunk.verify(&expected).unwrap().0, rows);
    }
}

/// Returns the validators at `offsets` from `publisher`.
fn list_successors(cluster: &Cluster, publisher: usize, offsets: Range<usize>) -> Vec<usize> {
    offsets.map(|offset| (publisher + offset) % cluster.nodes.len()).collect()
}

/// Makes `publisher` claim that its archive is `records`, and that it has applied `transfer_count`.
fn publish_records(
    cluster: &mut Cluster,
    publisher: usize,
    records: &[Record],
    transfer_count: u64,
) {
    let records = Vec::from_iter(records.iter().map(Record::encode));
    cluster.nodes[publisher].interceptor = Some(Box::new(move |_, mut response| {
        match &mut response {
            Response::CheckpointProgress(progress) => {
                let cut = progress.cut.as_mut()?;
                (cut.archive_end.0, cut.transfer_count) = (records.len() as u64, transfer_count);
            }
            Response::RecordIds(list) => list.ids.fill(Default::default()),
            Response::Records(fetched) => fetched.clone_from(&records),
            _ => {}
        }
        Some(response)
    }));
}

#[test]
fn checkpoint_is_the_state_of_the_publisher_although_no_signer_was_at_it() {
    let mut cluster = start_cluster(4);
    let publisher = run_to_next_interval(&mut cluster);
    let [first, second] = NEW_ACCOUNTS;
    let [funding, spending, later_funding, later_opening] =
        [(1, first), (first, 2), (3, first), (4, second)]
            .map(|(sender, recipient)| certify_payment(&cluster, sender, 0, recipient));
    // The others apply `funding` from another batch, and after a `spending` that `later_funding` has funded.
    let other_batch = [(1, first), (5, 6)]
        .map(|(sender, recipient)| cluster.test.sign_transfer(sender, 0, &[(recipient, 5)]));
    let other_order =
        [later_funding, spending.clone(), later_opening, cluster.test.certify_batch(&other_batch)];
    cluster.run_for(PUBLISHING_DELAY - Duration::from_millis(30));
    cluster.apply_records(publisher..publisher + 1, &[funding, spending]);
    let expected = read_rows(&mut cluster, publisher);
    for index in list_successors(&cluster, publisher, 1..4) {
        cluster.apply_records(index..index + 1, &other_order);
    }
    cluster.run_for(TURN - PUBLISHING_DELAY);
    assert_checkpoint(&mut cluster, 0..4, &expected);

    // The later transfers wait for the next interval, and an idle network then signs nothing more.
    run_to_next_interval(&mut cluster);
    assert_checkpoint(&mut cluster, 0..4, &expected);
    cluster.run_for(TURN);
    let (expected, newest) = (read_rows(&mut cluster, 0), get_newest(&mut cluster, 0));
    assert_checkpoint(&mut cluster, 0..4, &expected);
    cluster.requests.clear();
    cluster.run_for(2 * INTERVAL);
    assert_eq!(get_newest(&mut cluster, 0), newest);
    assert!(cluster.requests.iter().all(|sent| sent.request != Request::GetCheckpointProgress));
}

#[test]
fn exactly_a_quorum_certifies_in_the_first_turn_behind_13_stopped_publishers() {
    let mut cluster = start_cluster(40);
    let publisher = run_to_next_interval(&mut cluster);
    list_successors(&cluster, publisher, 0..13)
        .into_iter()
        .for_each(|index| cluster.stop_validator(index));
    let running = list_successors(&cluster, publisher, 13..40);
    cluster.apply_records(running[0]..running[0] + 1, &[certify_payment(&cluster, 1, 0, 2)]);
    cluster.run_for(TURN);
    let expected = read_rows(&mut cluster, running[0]);
    assert_checkpoint(&mut cluster, running, &expected);
}

#[test]
fn silent_publisher_does_not_cost_its_turn() {
    // The shortest interval with turns of 30 s. The cluster starts at a multiple of it.
    let interval = Duration::from_secs(60);
    for silent in 0..4 {
        let mut cluster = start_cluster_with_interval(4, interval);
        cluster.nodes[silent].interceptor = Some(Box::new(|_, _| None));
        cluster.run_for(interval + Duration::from_secs(20));
        let expected = read_rows(&mut cluster, 0);
        assert_checkpoint(&mut cluster, (0..4).filter(|index| *index != silent), &expected);
    }
}

#[test]
fn each_dishonest_publisher_costs_at_most_its_turn() {
    for mutation in CheckpointMutation::ALL {
        let mut cluster = start_cluster(7);
        let publisher = run_to_next_interval(&mut cluster);
        for index in list_successors(&cluster, publisher, 0..2) {
            cluster.set_mutation(index, (mutation, IdListMutation::Flood));
        }
        cluster.apply_records(0..7, &[certify_payment(&cluster, 1, 0, 2)]);
        cluster.run_for(3 * TURN);
        let (honest, expected) =
            (list_successors(&cluster, publisher, 2..7), read_rows(&mut cluster, 0));
        assert_checkpoint(&mut cluster, honest.clone(), &expected);
        for index in honest {
            let names = cluster.nodes[index].get_disks().archive.list_files().unwrap();
            assert!(!names.iter().any(|name| name.ends_with(".tmp")), "{mutation:?}: {names:?}");
        }
    }
}

#[test]
fn cut_is_signed_only_if_it_is_funded_applied_and_includes_the_base() {
    // The indexes of the published records, the transfer count, and whether the cut is signed.
    let cases: [(&[usize], u64, bool); 5] =
        [(&[0], 2, true), (&[1], 2, false), (&[2], 2, false), (&[0], 1, false), (&[], 0, false)];
    for (indexes, transfer_count, is_signed) in cases {
        let mut cluster = start_cluster(4);
        let publisher = run_to_next_interval(&mut cluster);
        let records = [(1, NEW_ACCOUNTS[0]), (NEW_ACCOUNTS[0], 2), (3, 4)]
            .map(|(sender, recipient)| certify_payment(&cluster, sender, 0, recipient));
        let base_root = {
            let rows = read_rows(&mut cluster, 0);
            cluster.test.certify_rows(&rows).checkpoint.root
        };
        cluster.apply_records(0..4, &records[..2]);
        let published = Vec::from_iter(indexes.iter().map(|index| records[*index].clone()));
        publish_records(&mut cluster, publisher, &published, transfer_count);
        cluster.run_for(2 * PUBLISHING_DELAY);
        let CheckpointProgress { certificate, vote, .. } =
            get_progress(&mut cluster, (publisher + 1) % 4);
        let signed = certificate
            .map(|certificate| certificate.checkpoint)
            .or(vote.map(|vote| vote.checkpoint));
        assert_eq!(signed.is_some_and(|signed| signed.root != base_root), is_signed, "{indexes:?}");
    }
}

#[test]
fn signer_that_is_several_pages_of_ids_behind_at_the_start_of_the_turn_signs() {
    let mut cluster = start_cluster(4);
    let publisher = run_to_next_interval(&mut cluster);
    cluster.apply_records(publisher..publisher + 1, &cluster.build_records(1, 0..4200, 1));
    cluster.run_for(TURN);
    let expected = read_rows(&mut cluster, publisher);
    assert_checkpoint(&mut cluster, 0..4, &expected);
}

#[test]
fn recovered_validator_completes_the_quorum() {
    let mut cluster = start_cluster(4);
    cluster.nodes[0].wipe_disks();
    restart_validator(&mut cluster, 0);
    cluster.stop_validator(3);
    run_to_next_interval(&mut cluster);
    cluster.run_for(TURN);
    let expected = read_rows(&mut cluster, 1);
    assert_checkpoint(&mut cluster, 0..3, &expected);
}

#[test]
fn recovery_during_a_turn_ends_the_attempt() {
    let mut cluster = start_cluster(4);
    let index = (run_to_next_interval(&mut cluster) + 1) % 4;
    // A later announcement of its own makes a validator recover without a restart.
    let announcement =
        ResponseMutator::for_validator(&cluster.test, index).sign_statement(&(), Incarnation(1));
    cluster.send_request(index, Role::Public, Request::Announce(vec![announcement]));
    assert_eq!(cluster.get_status(index).phase, Phase::Recovering);
    cluster
        .wait_until(PUBLISHING_DELAY, |cluster| cluster.get_status(index).phase == Phase::Active);
    cluster.run_for(TURN);
    assert!(get_progress(&mut cluster, index).certificate.is_some());
    assert_eq!(get_newest(&mut cluster, index), None);
}

#[test]
fn validator_without_room_for_the_file_writes_none_and_keeps_voting() {
    let mut cluster = start_cluster(4);
    let node = &cluster.nodes[0];
    node.archive
        .set_capacity(Some(node.archive.get_used_bytes() + node.settings.min_free_bytes + 1000));
    run_to_next_interval(&mut cluster);
    cluster.run_for(TURN);
    assert_eq!((get_newest(&mut cluster, 0), cluster.get_status(0).is_disk_full), (None, false));
    assert!(get_progress(&mut cluster, 0).certificate.is_some());
}

fn get_newest_count(cluster: &mut Cluster, index: usize) -> u64 {
    get_newest(cluster, index).map_or(0, |newest| newest.transfer_count)
}

#[test]
fn checkpoint_from_clocks_that_were_ahead_gets_a_successor() {
    let mut cluster = start_cluster(4);
    cluster.clock_offsets.extend((0..4).map(|index| (index, Duration::from_hours(20))));
    cluster.run_for(INTERVAL + TURN);
    assert!(get_newest(&mut cluster, 0).unwrap().time_s > cluster.now.as_secs());

    cluster.clock_offsets.values_mut().for_each(|offset| *offset = Duration::ZERO);
    cluster.apply_records(0..4, &[certify_payment(&cluster, 1, 0, 2)]);
    cluster.run_for(INTERVAL + TURN);
    assert_eq!(get_newest_count(&mut cluster, 0), 2);
}

#[test]
fn validator_that_started_with_its_clock_ahead_signs_the_first_checkpoint() {
    let mut cluster = start_cluster(4);
    cluster.clock_offsets.insert(0, Duration::from_hours(20));
    restart_validator(&mut cluster, 0);
    cluster.clock_offsets.insert(0, Duration::ZERO);
    cluster.stop_validator(3);
    cluster.run_for(INTERVAL + TURN);
    assert_eq!(get_newest_count(&mut cluster, 0), 1);
}

#[test]
fn turn_keeps_its_length_when_accounts_are_opened_during_it() {
    // One more account lengthens the turns.
    let mut cluster = Cluster::start_with_accounts(4, (1 << 16) - 1);
    // By then, turns of the two lengths start in different seconds.
    cluster.run_for(5 * INTERVAL);
    let mut cluster = configure_cluster(cluster, INTERVAL);
    run_to_next_interval(&mut cluster);
    let start_s = cluster.now.as_secs();
    cluster.run_for(PUBLISHING_DELAY / 2);
    cluster.apply_records(0..4, &[certify_payment(&cluster, 1, 0, 1 << 16)]);
    cluster.run_for(TURN - PUBLISHING_DELAY / 2);
    let newest = get_newest(&mut cluster, 0).map(|newest| (newest.time_s, newest.row_count));
    assert_eq!(newest, Some((start_s, 1 << 16)));
}

#[test]
fn computation_that_outlasts_a_short_turn_at_every_validator_is_certified() {
    let mut cluster = start_cluster(4);
    cluster.step_intervals.extend((0..4).map(|index| (index, TURN / 6)));
    cluster.run_for(16 * TURN);
    assert_eq!([0, 1, 2, 3].map(|index| get_newest_count(&mut cluster, index)), [1; 4]);
}

#[test]
#[should_panic(expected = "known issue: lying publishers delay a checkpoint beyond its interval")]
fn known_issue_lying_publishers_delay_a_checkpoint_beyond_its_interval() {
    let mut cluster = start_cluster(7);
    let publisher = run_to_next_interval(&mut cluster);
    for index in list_successors(&cluster, publisher, 0..2) {
        publish_records(&mut cluster, index, &[], 0);
    }
    cluster.run_for(INTERVAL);
    assert_eq!(
        get_newest_count(&mut cluster, (publisher + 2) % 7),
        1,
        "known issue: lying publishers delay a checkpoint beyond its interval"
    );
}

#[test]
#[should_panic(expected = "known issue: a signer that is slower than a turn stops checkpoints")]
fn known_issue_required_signer_that_is_slower_than_a_turn_stops_checkpoints() {
    let mut cluster = start_cluster(4);
    cluster.stop_validator(3);
    cluster.step_intervals.insert(2, TURN / 2);
    cluster.run_for(16 * TURN);
    assert_eq!(
        get_newest_count(&mut cluster, 0),
        1,
        "known issue: a signer that is slower than a turn stops checkpoints"
    );
}

#[test]
#[should_panic(expected = "known issue: checkpoints need a quorum of synchronized clocks")]
fn known_issue_more_than_f_wrong_clocks_stop_checkpoints() {
    let mut cluster = start_cluster(4);
    cluster.clock_offsets.extend([2, 3].map(|index| (index, Duration::from_hours(1))));
    cluster.run_for(16 * TURN);
    assert_eq!(
        get_newest_count(&mut cluster, 0),
        1,
        "known issue: checkpoints need a quorum of synchronized clocks"
    );
}

/// Returns the time from the start of a turn until validator 0 holds its checkpoint.
fn measure_checkpoint_time(has_vote_backlog: bool) -> Duration {
    let mut cluster = start_cluster(4);
    run_to_next_interval(&mut cluster);
    if has_vote_backlog {
        let batch = Batch { transfers: vec![cluster.test.sign_transfer(1, 0, &[(0, 5)])] };
        let (node, body) = (&mut cluster.nodes[0], Request::Vote(batch.into()));
        node.submit_request(RequestSource::new(u64::MAX, Role::Gateway), Envelope { id: 0, body });
        let (now, validator) = (node.get_time(), &mut node.get_components().validator);
        while validator.run_step(now) {}
        // The verification never ends.
        assert!(matches!(validator.poll_effect(now), Some(Effect::Action(Action::Job(_)))));
    }
    let start_time = cluster.now;
    cluster.wait_until(TURN, |cluster| {
        let validator = &cluster.nodes[0].get_components().validator;
        validator.get_ledger().get_checkpoints().get_newest().0 > 0
    });
    cluster.now - start_time
}

#[test]
fn checkpoint_pauses_for_a_backlog_of_votes_and_still_ends_within_its_turn() {
    let [usual, delayed] = [false, true].map(measure_checkpoint_time);
    assert!((usual + TURN / 8..usual + TURN / 3).contains(&delayed), "{usual:?}, {delayed:?}");
}
