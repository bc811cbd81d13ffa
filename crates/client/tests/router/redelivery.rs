//! The upload of a certificate that a failed gateway may not have delivered.

use quorumpay_client::{Operation, RouterEvent};
use quorumpay_protocol::{
    Amount, Sequence,
    preflight::{Predicate, Preflight},
    testing::TestNetwork,
};

use crate::model::{Fault, Model};

fn submit_payment(model: &mut Model, sequence: u64) -> usize {
    let transfer = TestNetwork::new(4, &[1]).sign_transfer(0, sequence, &[(1, 1)]);
    model.submit_operation(Operation::Submit { transfer, notify_spendable: false })
}

/// Returns a model whose gateway 0 has just returned the certificate of sequence 0.
fn certify_predecessor() -> Model {
    let mut model = Model::with_config(|config| config.home_gateway = Some(0));
    model.is_certifying = true;
    submit_payment(&mut model, 0);
    model.run_until_idle();
    model
}

fn kill_home_gateway(model: &mut Model) {
    model.gateways[0].fault = Some(Fault::Paused);
    model.queue_event(model.now, RouterEvent::Disconnected(0));
}

/// Stalls the validators for `millis`, and returns the uploaded sequences once all operations have ended.
fn list_uploads_after_stall(model: &mut Model, millis: u64) -> Vec<u64> {
    let capacity = std::mem::take(&mut model.capacity);
    model.run_load(0, millis);
    model.capacity = capacity;
    model.run_until_idle();
    assert!(model.result_times.iter().all(Option::is_some));
    model.uploaded_slots.iter().map(|slot| slot.sequence.0).collect()
}

#[test]
fn gap_gets_its_predecessor_uploaded_once_after_a_disconnection() {
    for submission_delay_millis in [0, 2000] {
        let mut model = certify_predecessor();
        kill_home_gateway(&mut model);
        model.run_load(0, submission_delay_millis);
        model.lacks_certificates = true;
        submit_payment(&mut model, 1);
        assert_eq!(list_uploads_after_stall(&mut model, 150), [0]);
        model.lacks_certificates = false;
        submit_payment(&mut model, 2);
        assert_eq!(list_uploads_after_stall(&mut model, 1000), [0]);
    }
}

#[test]
fn gap_gets_its_predecessor_uploaded_after_a_silence() {
    let mut model = certify_predecessor();
    (model.gateways[0].fault, model.lacks_certificates) = (Some(Fault::Paused), true);
    submit_payment(&mut model, 1);
    assert_eq!(list_uploads_after_stall(&mut model, 800), [0]);
}

#[test]
fn gap_without_a_kept_certificate_ends_only_the_submission_of_a_wallet() {
    let mut model = certify_predecessor();
    model.lacks_certificates = true;
    let transfer = TestNetwork::new(4, &[1]).sign_transfer(0, 1, &[(1, 1)]);
    model.submit_wallet_operation(Operation::Submit { transfer, notify_spendable: false });
    model.run_load(0, 50);
    assert_eq!(model.router.get_open_count(), 0);
    submit_payment(&mut model, 1);
    model.run_load(0, 2000);
    assert_eq!(model.router.get_open_count(), 1);
}

#[test]
fn stall_of_the_validators_alone_causes_no_upload() {
    let mut model = certify_predecessor();
    submit_payment(&mut model, 1);
    assert!(list_uploads_after_stall(&mut model, 3500).is_empty());
}

#[test]
fn disconnection_and_a_stall_cause_no_upload() {
    let mut model = certify_predecessor();
    kill_home_gateway(&mut model);
    submit_payment(&mut model, 1);
    assert!(list_uploads_after_stall(&mut model, 1000).is_empty());
}

#[test]
fn gaps_of_many_senders_and_long_transfers_are_closed_together() {
    const SENDER_COUNT: usize = 50;
    let test = TestNetwork::new(4, &[1]);
    let submit_payments = |model: &mut Model, sequence| {
        for sender in 0..SENDER_COUNT {
            let outputs = vec![(SENDER_COUNT, 1); 1 + 2 * sender];
            let transfer = test.sign_transfer(sender, sequence, &outputs);
            model.submit_operation(Operation::Submit { transfer, notify_spendable: false });
        }
    };
    let mut model = certify_predecessor();
    submit_payments(&mut model, 1);
    model.run_until_idle();
    kill_home_gateway(&mut model);
    model.lacks_certificates = true;
    submit_payments(&mut model, 2);
    model.run_load(0, 200);
    assert_eq!((model.uploaded_slots.len(), model.router.get_open_count()), (SENDER_COUNT, 0));
}

#[test]
fn refused_preflight_gets_the_predecessor_of_its_slot_uploaded() {
    let mut model = certify_predecessor();
    kill_home_gateway(&mut model);
    model.lacks_certificates = true;
    let predicate =
        Predicate::Unlocked { sequence: Sequence(1), balance: Amount(1), is_exact: false };
    let preflight = Preflight::for_account([0; 16], TestNetwork::derive_address(0), predicate);
    model.submit_operation(Operation::Preflight(preflight.into()));
    model.run_until_idle();
    assert_eq!(model.uploaded_slots.len(), 1);
}
