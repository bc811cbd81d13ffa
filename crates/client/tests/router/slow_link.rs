//! Large requests and replies at 256 kbit/s.

use std::time::Duration;

use quorumpay_client::{Failure, Operation, Reply, RouterEvent, stream::FrameBuilder};
use quorumpay_protocol::{
    AccountState, Sequence, Signed, Slot, ValidatorIndex,
    access::SlotProof,
    limits::{MAX_OUTPUTS, MAX_SIGNED_READ_ADDRESSES},
    message::{ReadReply, ReadRequest},
    testing::TestNetwork,
};

use crate::model::{Fault, Model};

fn create_slow_model() -> Model {
    let mut model = Model::with_config(|config| {
        (config.timeout, config.home_gateway) = (Duration::from_secs(2), Some(0));
    });
    (model.bytes_per_milli, model.one_way_millis) = (32, 50);
    model.submit_read();
    model.run_until_idle();
    model
}

#[test]
fn payroll_is_uploaded_once_although_that_outlasts_the_timeout() {
    for is_concurrent in [false, true] {
        let mut model = create_slow_model();
        for output_count in [MAX_OUTPUTS, MAX_OUTPUTS, 1] {
            model.submit_transfer(0, output_count);
            if !is_concurrent {
                model.run_until_idle();
            }
        }
        model.run_until_idle();
        assert!((8000..20_000).contains(&model.compute_percentile(1..4, 100)));
        assert_eq!(model.count_sends(), 3);
    }
}

#[test]
fn large_request_does_not_delay_the_detection_of_a_silent_gateway() {
    let mut model = create_slow_model();
    (model.bytes_per_milli, model.gateways[0].fault) = (u64::MAX, Some(Fault::Paused));
    let tag = model.submit_transfer(0, MAX_OUTPUTS);
    model.run_until_idle();
    assert!(model.get_latency(tag) < 1000);
}

#[test]
fn large_request_expires_on_time_once_it_has_arrived() {
    let mut model = create_slow_model();
    (model.bytes_per_milli, model.capacity) = (u64::MAX, 0);
    let tag = model.submit_transfer(0, MAX_OUTPUTS);
    model.run_until_idle();
    assert!(model.now - model.submit_times[tag] < 2100);
}

#[test]
fn large_reply_is_requested_once() {
    let mut model = create_slow_model();
    let test = TestNetwork::new(4, &[1]);
    let transfer = test.sign_transfer(0, 0, &[(1, 1); MAX_OUTPUTS]);
    let (slot, proof) = (*transfer.transfer.get_slot(), SlotProof::Transfer((&transfer).into()));
    model.sign_slot_report(slot);
    model.slot_report.transfers.push(transfer);
    let tag = model.submit_operation(Operation::QuerySlot { slot, proof, nonce: [0; 16] });
    model.run_until_idle();
    assert!((4000..6000).contains(&model.get_latency(tag)));
    assert!(model.gateways[1..].iter().all(|gateway| !gateway.is_open));
}

#[test]
fn large_signed_read_is_requested_once() {
    let (mut model, test) = (create_slow_model(), TestNetwork::new(4, &[1]));
    model.bytes_per_milli = 16;
    let addresses = (0..MAX_SIGNED_READ_ADDRESSES).map(TestNetwork::derive_address).collect();
    let request = ReadRequest { nonce: [0; 16], addresses };
    let account = AccountState {
        next_sequence: Sequence(1 << 40),
        credit_count: u64::MAX,
        ..Default::default()
    };
    for (signer, key) in (0..).map(ValidatorIndex).zip(&test.validator_keys) {
        let reply = ReadReply { accounts: vec![account; MAX_SIGNED_READ_ADDRESSES] };
        let committee = test.network.get_committee();
        model.signed_reads.push(Signed::sign(
            committee,
            signer,
            key,
            &request.compute_hash(),
            reply,
        ));
    }
    let tag = model.submit_operation(Operation::ReadSignedBatch(request));
    model.run_until_idle();
    let latency = model.get_latency(tag);
    assert!((6000..7000).contains(&latency), "{latency}");
}

/// Returns the latency of a slot query whose first gateway only causes an event every 200 ms.
fn query_despite_events(build_event: impl Fn() -> RouterEvent) -> u64 {
    let mut model = Model::with_config(|config| config.home_gateway = Some(0));
    model.submit_read();
    model.run_until_idle();
    model.gateways[0].fault = Some(Fault::Paused);
    for delay in (0..100_000).step_by(200) {
        model.queue_event(model.now + delay, build_event());
    }
    let key = TestNetwork::derive_account_key(0);
    let slot = Slot { sender: (&key).into(), sequence: Sequence::ZERO };
    let proof = SlotProof::sign(model.network.get_id(), &key, slot.sequence, Duration::ZERO);
    model.sign_slot_report(slot);
    let tag = model.submit_operation(Operation::QuerySlot { slot, proof, nonce: [0; 16] });
    model.run_until_idle();
    model.get_latency(tag)
}

#[test]
fn unrelated_frames_do_not_count_as_a_large_reply() {
    let latency = query_despite_events(|| {
        let mut builder = FrameBuilder::default();
        builder.push_replies([(1 << 40, Reply::Failed(Failure::NoQuorum))]);
        RouterEvent::Frame(0, builder.take_frames().remove(0))
    });
    assert!(latency < 4000, "{latency}");
}

#[test]
fn endless_frame_does_not_hold_an_operation_at_its_first_gateway() {
    let latency = query_despite_events(|| RouterEvent::Progress(0));
    assert!(latency < 14_000, "{latency}");
}
