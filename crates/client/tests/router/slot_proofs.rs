//! Slot queries that a gateway answers with `InvalidProof`.

use std::time::Duration;

use quorumpay_client::{GatewayRanking, Operation};
use quorumpay_protocol::{Sequence, Slot, access::SlotProof, testing::TestNetwork};

use crate::model::{Fault, Model};

/// Queries sequence 0 with a proof for `sequence` that is `age` old, while the account's first
/// gateway refuses every proof. Returns whether the query got a report.
fn run_query(sequence: u64, age: Duration) -> bool {
    let (mut model, key) = (Model::new(), TestNetwork::derive_account_key(0));
    let slot = Slot { sender: TestNetwork::derive_address(0), sequence: Sequence(0) };
    let proof = SlotProof::sign(model.network.get_id(), &key, Sequence(sequence), Duration::ZERO);
    let first_gateway = GatewayRanking::new(&model.network).get_first(&slot.sender).unwrap();
    model.gateways[first_gateway].fault = Some(Fault::RefusesProofs);
    model.sign_slot_report(slot);
    model.now = age.as_millis() as u64;
    let tag = model.submit_operation(Operation::QuerySlot { slot, proof, nonce: [0; 16] });
    model.run_until_idle();
    model.result_times[tag].is_some()
}

#[test]
fn refusal_of_a_proof_is_terminal_only_if_the_client_confirms_it() {
    assert!(run_query(0, Duration::ZERO));
    assert!(!run_query(1, Duration::ZERO));
    assert!(!run_query(0, Duration::from_hours(1)));
}
