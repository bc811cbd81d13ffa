//! A payee's certificate of one output, when the payer hides the others.

use quorumpay_protocol::{
    Amount, PaymentCertificate,
    message::{ApplyResult, Request, Response},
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
        let id = certificate.to_record().unwrap().verify(&cluster.test.network).unwrap().compute_id();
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
