//! A payee's certificate of one output, when the payer hides the others.

use quorumpay_protocol::{
    Amount, PaymentCertificate,
    message::{ApplyResult, Request, Response},
    recovery::{Phase, RecoveryInput},
};

use crate::support::Cluster;

fn apply_payment(cluster: &mut Cluster, index: usize, payment: &PaymentCertificate) -> ApplyResult {
    match cluster.send_request(index, Request::ApplyPayment(payment.clone().into())) {
        Response::Applied(results) if results.len() == 1 => results[0],
        response => panic!("{response:?}"),
    }
}

#[test]
fn transfer_of_either_kind_is_found_in_a_lock_or_in_an_equivocation_proof() {
    for sender in [0, 2] {
        let mut cluster = Cluster::start(7, 3);
        let [paid, conflict] =
            [5, 6].map(|amount| cluster.test.sign_transfer(sender, 0, &[(8, 1), (9, amount)]));
        let certificate = cluster.test.certify_transfer(&paid);
        let id =
            certificate.to_record().unwrap().verify(&cluster.test.network).unwrap().compute_id();
        let payment = certificate.extract_payment(1).unwrap();
        cluster.collect_votes(&[0, 1], &paid);
        cluster.restart_node(1);
        cluster.collect_votes(&[2, 3], &conflict);
        cluster.submit_proof(2, [conflict, paid]);

        let mut inflated = payment.clone();
        inflated.output.amount = Amount(6);
        for index in 0..4 {
            assert_eq!(apply_payment(&mut cluster, index, &inflated), ApplyResult::Invalid);
        }
        for index in 0..3 {
            assert_eq!(apply_payment(&mut cluster, index, &payment), ApplyResult::Applied(id));
            cluster.restart_node(index);
            assert_eq!(apply_payment(&mut cluster, index, &payment), ApplyResult::Duplicate(id));
            assert_eq!(cluster.get_status(index).account_count, 5);
        }
        for index in 3..5 {
            assert_eq!(apply_payment(&mut cluster, index, &payment), ApplyResult::Declined);
            assert_eq!(cluster.get_status(index).applied_count, 0);
        }
    }
}

/// Recovers both honest voters of a transfer, and returns whether its payment certificate then applies.
/// In each recovery, the liar reports two other transfers, before or after the honest reporters.
fn apply_payment_after_recoveries(amounts: [u64; 3], is_liar_first: [bool; 2]) -> bool {
    let mut cluster = Cluster::start(4, 1);
    let [paid, second, third] =
        amounts.map(|amount| cluster.test.sign_transfer(0, 0, &[(8, 1), (9, amount)]));
    cluster.collect_votes(&[0, 1], &paid);
    cluster.collect_votes(&[2], &third);
    for (subject, is_liar_first) in is_liar_first.into_iter().enumerate() {
        let reporters = [1 - subject, 2];
        cluster.wipe_and_start_second_round(subject, &reporters);
        if !is_liar_first {
            cluster.deliver_reports(subject, &reporters);
        }
        let mut page = cluster.fetch_page(subject, 3, 0).body;
        page.locks = vec![second.clone(), third.clone()];
        let (challenge, _) = cluster.get_challenge(subject);
        let page = cluster.forge_statement(3, &challenge, page);
        cluster.submit_input(subject, RecoveryInput::Page(page.into()));
        cluster.deliver_reports(subject, &reporters);
        assert_eq!(cluster.get_phase(subject), Phase::Active);
    }
    let payment = cluster.test.certify_transfer(&paid).extract_payment(1).unwrap();
    (0..3).any(|index| apply_payment(&mut cluster, index, &payment).get_applied_id().is_some())
}

#[test]
fn recoveries_keep_the_first_reported_transfer_for_its_payment_certificate() {
    assert!(apply_payment_after_recoveries([5, 6, 7], [false, false]));
}

#[test]
#[should_panic(expected = "known issue: an abstention keeps only two transfers")]
fn known_issue_recoveries_drop_the_transfer_of_a_payment_certificate() {
    // No preference by order or by content may pass.
    let results = [[5, 6, 7], [6, 7, 5], [7, 5, 6]].map(|amounts| {
        [[true, true], [true, false], [false, true]]
            .map(|is_liar_first| apply_payment_after_recoveries(amounts, is_liar_first))
    });
    assert_eq!(results, [[true; 3]; 3], "known issue: an abstention keeps only two transfers");
}
