//! One test for each rule of recovery. Each follows the schedule with which the model certifies two
//! transfers, `a` and `b`, for one slot when that rule is removed (journal/recovery-model.md).

use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, Incarnation, RecordId, ValidatorIndex,
    message::{Rejection, Request, Response},
    recovery::{Challenge, Phase, RecoveryInput, RecoveryTask, ReportPage, ReportStep},
};
use quorumpay_validator::{RequestSource, Role};

use crate::support::{BALANCE, Cluster, build_vote_request};

/// More locked accounts than one page of a report holds.
const MULTI_PAGE_ACCOUNT_COUNT: usize = 4200;

/// Locks every account except 0 at `index`, so that its report has two pages.
fn lock_other_accounts(cluster: &mut Cluster, index: usize) {
    let accounts = 1..MULTI_PAGE_ACCOUNT_COUNT;
    let transfers: Vec<_> = accounts.map(|account| cluster.sign_transfer(account, 1)).collect();
    for batch in transfers.chunks(MULTI_PAGE_ACCOUNT_COUNT / 2) {
        let response = cluster.send_request(index, build_vote_request(batch.to_vec()));
        assert!(matches!(response, Response::Vote(reply) if reply.reasons.is_empty()));
    }
}

#[test]
fn forgotten_vote_is_incompatible_with_later_votes() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &a);
    assert_eq!(cluster.wipe_and_recover(0, &[1, 2]), Incarnation(2));
    cluster.collect_votes(&[1], &a);
    cluster.collect_votes(&[0, 2], &b);

    assert!(cluster.assemble_certificate(&b).is_some());
    assert_eq!(cluster.assemble_certificate(&a), None);
}

#[test]
fn watermark_covers_a_recorded_announcement() {
    let mut cluster = Cluster::start(4, 1);
    let [a, _] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &a);
    cluster.wipe_and_start_second_round(0, &[2]);
    let image = cluster.nodes[1].data.save_image();
    cluster.deliver_reports(0, &[1]);
    cluster.nodes[1].data.load_image(&image);
    cluster.restart_node(1);

    assert_eq!(cluster.get_phase(1), Phase::Recovering);
    assert_eq!(cluster.request_vote(1, &a), None);
}

#[test]
fn recovery_applies_the_archive_of_each_reporter() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0, 2], &a);
    cluster.apply_certificate(2, &a);
    cluster.wipe_and_start_second_round(0, &[1]);
    cluster.deliver_reports(0, &[1, 3]);
    let page = cluster.fetch_page(0, 2, 0);
    assert_eq!(page.body.locks, []);
    cluster.submit_input(0, RecoveryInput::Page(page));
    assert_eq!(cluster.get_phase(0), Phase::Recovering);

    cluster.deliver_reports(0, &[2]);
    assert_eq!((cluster.get_phase(0), cluster.get_status(0).applied_count), (Phase::Active, 1));
    assert_eq!(cluster.request_vote(0, &b), None);
}

#[test]
fn relay_cannot_substitute_the_record_ids_of_a_report() {
    let mut cluster = Cluster::start(4, 2);
    cluster.shorten_request_interval();
    let (a, other) = (cluster.sign_transfer(0, 1), cluster.sign_transfer(1, 1));
    cluster.collect_votes(&[0, 2], &a);
    cluster.collect_votes(&[1, 2], &other);
    cluster.apply_certificate(2, &a);
    cluster.apply_certificate(1, &other);
    cluster.wipe_and_start_second_round(0, &[1]);
    cluster.deliver_reports(0, &[1, 3]);

    // The id in validator 2's archive is not applied, and that in validator 1's has another chain hash.
    for source in [2, 1] {
        let page = cluster.fetch_page(0, 2, 0);
        cluster.submit_input(0, RecoveryInput::Page(page));
        let ids: Vec<RecordId> = match cluster.send_request(
            source,
            Request::ListRecords {
                start: ArchivePosition::ZERO,
                limit: 1,
                checkpoint: CheckpointRank::ZERO,
            },
        ) {
            Response::RecordIds(list) => list.ids,
            response => panic!("expected record ids, got {response:?}"),
        };
        cluster.submit_input(
            0,
            RecoveryInput::Chain { reporter: ValidatorIndex(2), start: ArchivePosition::ZERO, ids },
        );
        assert_eq!(cluster.get_phase(0), Phase::Recovering);
    }
}

#[test]
fn pages_signed_out_of_order_do_not_hide_an_applied_slot() {
    let mut cluster = Cluster::start(4, MULTI_PAGE_ACCOUNT_COUNT);
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0, 2], &a);
    lock_other_accounts(&mut cluster, 2);
    cluster.wipe_and_start_second_round(0, &[1]);
    cluster.deliver_reports(0, &[1, 3]);

    // Without the lock on `a`, the first page ends one account later.
    let last_start = cluster.fetch_page(0, 2, 0).body.next.unwrap() + 1;
    let last_page = cluster.fetch_page(0, 2, last_start);
    cluster.apply_certificate(2, &a);
    let first_page = cluster.fetch_page(0, 2, 0);
    assert_eq!(first_page.body.next, Some(last_start));
    cluster.submit_input(0, RecoveryInput::Page(first_page));
    cluster.submit_input(0, RecoveryInput::Page(last_page));
    assert_eq!(cluster.get_phase(0), Phase::Recovering);

    cluster.recover_node(0, &[2]);
    assert_eq!(cluster.request_vote(0, &b), None);
}

#[test]
fn recovered_validator_adopts_the_views_of_its_reporters() {
    let mut cluster = Cluster::start(4, 1);
    let [a, _] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &a);
    cluster.wipe_and_recover(0, &[1, 2]);
    cluster.wipe_and_recover(1, &[0, 2]);

    let vote = cluster.request_vote(1, &a).unwrap();
    assert_eq!(vote.body.view.get_incarnation(ValidatorIndex(0)), Incarnation(2));
    assert_eq!(cluster.assemble_certificate(&a), None);
}

#[test]
fn superseded_report_is_requested_again() {
    let mut cluster = Cluster::start(7, 1);
    let [a, _] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &a);
    cluster.wipe_and_start_second_round(0, &[1, 2]);
    cluster.deliver_reports(0, &[1]);
    cluster.wipe_and_recover(1, &[2, 3, 4]);
    cluster.collect_votes(&[1, 4], &a);
    assert!(cluster.assemble_certificate(&a).is_some());

    cluster.deliver_reports(0, &[2, 3, 5, 6]);
    assert_eq!(cluster.find_step(0, 1), Some(ReportStep::Page { start: 0 }));
    cluster.recover_node(0, &[1]);
    assert_eq!(cluster.get_status(0).lock_count, 1);
}

#[test]
fn superseded_confirmation_is_requested_again() {
    let mut cluster = Cluster::start(7, 1);
    let announcement = cluster.wipe_and_announce(0, &[1, 2]);
    cluster.deliver_reports(0, &[1]);
    cluster.wipe_and_recover(1, &[2, 3, 4]);

    cluster.deliver_reports(0, &[2, 3, 5, 6]);
    assert_eq!(cluster.get_status(0).incarnation, announcement.body);
    assert!(cluster.find_step(0, 1).is_some());
}

#[test]
fn page_without_the_announcement_or_of_another_challenge_confirms_nothing() {
    let mut cluster = Cluster::start(4, 1);
    let announcement = cluster.wipe_and_announce(0, &[1, 2]);
    cluster.deliver_reports(0, &[2, 3]);
    let (current, announcements) = cluster.get_challenge(0);
    let other = Challenge { nonce: [0; 16], ..current };
    for (challenge, announcements) in [(current, Vec::new()), (other, announcements)] {
        let (start, checkpoint) = (ReportPage::CONFIRMATION_START, CheckpointRank::ZERO);
        let request = Request::Report { challenge, announcements, start, checkpoint };
        let Response::Report(page) = cluster.send_request(1, request) else {
            panic!("expected a page")
        };
        cluster.submit_input(0, RecoveryInput::Page(page));
        assert_eq!(cluster.get_status(0).incarnation, announcement.body);
    }
}

#[test]
fn attestation_of_a_recovering_validator_does_not_count() {
    let mut cluster = Cluster::start(4, 1);
    cluster.replace_host(0);
    cluster.recover_node(0, &[1, 2]);
    cluster.wipe_and_start_second_round(1, &[2]);
    cluster.replace_host(0);
    cluster.deliver_attestations(0, &[1]);
    assert!(matches!(cluster.get_task(0), RecoveryTask::Attest { .. }));

    let attestation = cluster.fetch_attestation(0, 2);
    cluster.submit_input(0, attestation);
    cluster.deliver_attestations(0, &[2]);
    assert_eq!(cluster.forge_confirmations(0).body, Incarnation(2000));
}

/// Replaced hosts that are started again attest from their old states.
#[test]
fn outdated_attestations_do_not_make_a_recovery_reuse_an_incarnation() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.replace_host(0);
    cluster.recover_node(0, &[1, 2]);
    cluster.collect_votes(&[0], &a);
    cluster.replace_host(0);
    cluster.shorten_request_interval();
    for attester in 1..4 {
        let attestation = cluster.forge_attestation(0, attester, None);
        cluster.submit_input(0, attestation);
    }
    for _ in 0..3 {
        cluster.now += std::time::Duration::from_secs(1);
        cluster.deliver_attestations(0, &[1, 2]);
        cluster.deliver_reports(0, &[1, 2, 3]);
    }
    cluster.collect_votes(&[1], &a);
    cluster.collect_votes(&[0, 2], &b);

    assert!(cluster.assemble_certificate(&b).is_some());
    assert_eq!(cluster.assemble_certificate(&a), None);
}

#[test]
fn recovering_validator_signs_no_report() {
    let mut cluster = Cluster::start(4, 1);
    let [a, _] = cluster.sign_equivocation();
    cluster.collect_votes(&[0, 2], &a);
    cluster.wipe_node(2);
    cluster.wipe_and_start_second_round(0, &[1]);

    assert_eq!(cluster.request_page(0, 2, 0), Response::Rejected(Rejection::NotActive));
}

/// Validator 0 abstains, and is then the only source of `a` for validator 1, which voted for it.
fn check_that_abstention_is_inherited(has_decoy_proof: bool) {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0, 1], &a);
    cluster.collect_votes(&[2], &b);
    cluster.wipe_node(0);
    if has_decoy_proof {
        cluster.submit_proof(0, [1, 2].map(|excess| cluster.sign_transfer(0, BALANCE + excess)));
    }
    cluster.recover_node(0, &[1, 2]);
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    cluster.wipe_and_recover(1, &[0, 2]);

    assert!(cluster.assemble_certificate(&a).is_some());
    for voter in [0, 1] {
        assert_eq!(cluster.request_vote(voter, &a).or(cluster.request_vote(voter, &b)), None);
    }
}

#[test]
fn abstaining_validator_reports_both_transfers() {
    check_that_abstention_is_inherited(false);
}

#[test]
fn proof_of_two_overdrafts_does_not_replace_the_evidence_of_an_abstention() {
    check_that_abstention_is_inherited(true);
}

#[test]
fn page_with_a_forged_lock_is_ignored() {
    let mut cluster = Cluster::start(4, 1);
    let [mut forged, genuine] = cluster.sign_equivocation();
    forged.signature = genuine.signature;
    cluster.wipe_and_start_second_round(0, &[1]);
    let (challenge, _) = cluster.get_challenge(0);
    let mut page = cluster.fetch_page(0, 3, 0).body;
    page.locks.push(forged);
    let page = cluster.forge_statement(3, &challenge, page);
    cluster.submit_input(0, RecoveryInput::Page(page.into()));
    assert_eq!(cluster.get_status(0).lock_count, 0);

    cluster.recover_node(0, &[1, 2]);
    assert!(cluster.request_vote(0, &genuine).is_some());
}

#[test]
fn pages_of_one_report_have_one_incarnation() {
    let mut cluster = Cluster::start(7, MULTI_PAGE_ACCOUNT_COUNT);
    let [a, _] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &a);
    lock_other_accounts(&mut cluster, 1);
    cluster.wipe_and_start_second_round(0, &[1, 2]);
    let first_page = cluster.fetch_page(0, 1, 0);
    let last_start = first_page.body.next.unwrap();
    cluster.submit_input(0, RecoveryInput::Page(first_page));
    cluster.wipe_and_recover(1, &[2, 3, 4]);
    cluster.collect_votes(&[1], &a);

    let last_page = cluster.fetch_page(0, 1, last_start);
    cluster.submit_input(0, RecoveryInput::Page(last_page));
    assert_eq!(cluster.find_step(0, 1), Some(ReportStep::Page { start: 0 }));
}

/// Leaves validator 0 in incarnation 1000 of a new attempt, after an abandoned announcement of
/// incarnation 2000. Returns the request that shows the abandoned one.
fn abandon_higher_announcement(cluster: &mut Cluster) -> Request {
    cluster.replace_host(0);
    let first = cluster.wipe_and_start_second_round(0, &[2]);
    cluster.wipe_node(0);
    let attestation = cluster.forge_attestation(0, 3, Some(first));
    cluster.submit_input(0, attestation);
    cluster.deliver_attestations(0, &[2]);
    let abandoned = cluster.forge_confirmations(0);
    assert_eq!(abandoned.body, Incarnation(2000));
    assert_eq!(cluster.wipe_and_start_second_round(0, &[2]).body, Incarnation(1000));
    Request::Announce(vec![abandoned])
}

#[test]
fn higher_own_incarnation_in_a_report_starts_a_new_attempt() {
    let mut cluster = Cluster::start(4, 1);
    let announce = abandon_higher_announcement(&mut cluster);
    cluster.send_request(1, announce);
    cluster.deliver_reports(0, &[1, 2, 3]);

    assert!(matches!(cluster.get_task(0), RecoveryTask::Attest { .. }));
    assert_eq!(cluster.recover_node(0, &[1, 2]), Incarnation(3000));
}

#[test]
fn higher_own_announcement_stops_an_active_validator() {
    let mut cluster = Cluster::start(4, 1);
    let announce = abandon_higher_announcement(&mut cluster);
    assert_eq!(cluster.recover_node(0, &[1, 2]), Incarnation(1000));
    cluster.send_request(0, announce);

    assert_eq!(cluster.request_vote(0, &cluster.sign_transfer(0, 1)), None);
    assert_eq!(cluster.recover_node(0, &[1, 2]), Incarnation(3000));
}

#[test]
fn attestation_of_an_earlier_attempt_does_not_count() {
    let mut cluster = Cluster::start(4, 1);
    cluster.wipe_node(0);
    let stale = [1, 2].map(|attester| cluster.fetch_attestation(0, attester));
    cluster.recover_node(0, &[1, 2]);
    cluster.wipe_node(0);
    for attestation in stale {
        cluster.submit_input(0, attestation);
    }
    cluster.deliver_attestations(0, &[]);

    assert!(matches!(cluster.get_task(0), RecoveryTask::Attest { .. }));
}

#[test]
fn restart_does_not_end_a_recovery() {
    let mut cluster = Cluster::start(4, 1);
    let image = cluster.nodes[0].data.save_image();
    cluster.collect_votes(&[0], &cluster.sign_transfer(0, 1));
    cluster.nodes[0].data.load_image(&image);
    cluster.restart_node(0);
    cluster.deliver_attestations(0, &[1]);
    cluster.restart_node(0);

    assert_eq!(cluster.get_phase(0), Phase::Recovering);
}

#[test]
fn report_omits_locks_that_follow_its_first_page() {
    let mut cluster = Cluster::start(4, 3);
    cluster.shorten_request_interval();
    let [early, late, recent] = [0, 1, 2].map(|account| cluster.sign_transfer(account, 1));
    cluster.collect_votes(&[2], &early);
    cluster.replace_host(0);
    let announcement = cluster.wipe_and_start_second_round(0, &[1]);
    assert_eq!(cluster.fetch_page(0, 2, 0).body.locks, std::slice::from_ref(&early));
    cluster.collect_votes(&[2], &late);
    // The subject catches up for a minute between two pages.
    cluster.now += 12 * quorumpay_validator::MAX_RECENT_LOCK_AGE;
    cluster.collect_votes(&[2], &recent);
    assert_eq!(cluster.fetch_page(0, 2, 0).body.locks, std::slice::from_ref(&early));

    // The next attempt differs only in its challenge, and has a later cutoff.
    assert_eq!(cluster.wipe_and_start_second_round(0, &[1]), announcement);
    let expected = [early, late, recent];
    assert_eq!(cluster.fetch_page(0, 2, 0).body.locks, expected);
    cluster.restart_node(2);
    cluster.deliver_attestations(2, &[1]);
    assert_eq!(cluster.fetch_page(0, 2, 0).body.locks, expected);
}

#[test]
fn report_requested_before_the_announcement_does_not_hide_later_locks() {
    let mut cluster = Cluster::start(4, 1);
    cluster.shorten_request_interval();
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &a);
    cluster.wipe_node(0);
    let (challenge, announcements) = cluster.get_challenge(0);
    let response = cluster.send_request(
        2,
        Request::Report { challenge, announcements, start: 0, checkpoint: CheckpointRank::ZERO },
    );
    assert!(matches!(response, Response::Report(page) if page.body.locks.is_empty()));
    cluster.collect_votes(&[2], &a);
    cluster.recover_node(0, &[1, 2]);

    assert!(cluster.assemble_certificate(&a).is_some());
    assert_eq!(cluster.request_vote(0, &b), None);
}

#[test]
fn reporter_that_recovers_without_a_restart_lists_the_locks_that_it_adopted() {
    let mut cluster = Cluster::start(7, 1);
    cluster.shorten_request_interval();
    let [a, _] = cluster.sign_equivocation();
    cluster.collect_votes(&[2], &a);
    cluster.wipe_and_start_second_round(0, &[1, 2]);
    assert_eq!(cluster.fetch_page(0, 1, 0).body.locks, []);
    let announcement = cluster.forge_statement(1, &(), Incarnation(1));
    cluster.send_request(1, Request::Announce(vec![announcement]));
    cluster.recover_node(1, &[2, 3, 4]);

    assert_eq!(cluster.fetch_page(0, 1, 0).body.locks, [a]);
}

#[test]
fn another_client_cannot_move_the_cutoff_of_a_report() {
    let mut cluster = Cluster::start(4, 1);
    cluster.shorten_request_interval();
    cluster.wipe_and_start_second_round(0, &[1]);
    assert_eq!(cluster.fetch_page(0, 2, 0).body.locks, []);
    cluster.collect_votes(&[2], &cluster.sign_transfer(0, 1));
    let (mut challenge, announcements) = cluster.get_challenge(0);
    challenge.nonce[0] ^= 1;
    let client = RequestSource::new(9, Role::Delegate);
    cluster.exchange_requests(
        2,
        vec![(
            client,
            Request::Report {
                challenge,
                announcements,
                start: 0,
                checkpoint: CheckpointRank::ZERO,
            },
        )],
    );
    assert_eq!(cluster.fetch_page(0, 2, 0).body.locks, []);
}

/// The validator has the same log, attestations and reported locks as if only its watermark were lost.
#[test]
fn logged_lock_yields_to_a_reported_lock_that_a_duplicate_has_certified() {
    let (mut cluster, mut copies) = (Cluster::start(4, 1), Cluster::start(4, 1));
    let [a, b] = cluster.sign_equivocation();
    // This vote is lost in transit.
    copies.collect_votes(&[0], &a);
    cluster.collect_votes(&[1], &a);
    cluster.collect_votes(&[0, 2], &b);
    assert!(cluster.assemble_certificate(&b).is_some());

    std::mem::swap(&mut cluster.nodes[0], &mut copies.nodes[0]);
    cluster.nodes[0].watermark.wipe();
    cluster.restart_node(0);
    cluster.recover_node(0, &[1, 2]);
    (0..2).for_each(|voter| _ = cluster.request_vote(voter, &a));
    assert_eq!(cluster.assemble_certificate(&a), None);
}
