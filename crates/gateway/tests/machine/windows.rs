//! The windows of the classes other than payments bound queues, and hold back nothing else.

use quorumpay_client::{Operation, Reply};
use quorumpay_protocol::{
    Amount, Sequence,
    access::SlotProof,
    preflight::{Predicate, Preflight},
    testing::TestNetwork,
};

use crate::simulation::{HONEST_CLIENT, Simulation};

#[test]
fn queries_that_wait_for_a_silent_validator_keep_their_rate() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms = [0, 0, 0, 9000];
    for sender in 0..3000 {
        let signed = simulation.cluster.test.sign_transfer(sender, 0, &[(1, 1)]);
        let (slot, proof) = (*signed.transfer.get_slot(), SlotProof::Transfer((&signed).into()));
        simulation
            .submit_operation(HONEST_CLIENT, Operation::QuerySlot { slot, proof, nonce: [7; 16] });
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    assert!(simulation.replies.values().all(|(_, reply)| matches!(reply, Reply::Slot(_))));
}

#[test]
fn step_of_corrected_preflights_on_a_long_route_is_not_shed() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms = [80; 4];
    let (key, balance) = (TestNetwork::derive_account_key(0), Amount(1));
    let predicate = Predicate::Unlocked { sequence: Sequence::ZERO, balance, is_exact: true };
    let preflight = Preflight::for_account([0; 16], (&key).into(), predicate);
    let signed = preflight.sign(simulation.cluster.test.network.get_id(), &key);
    for _ in 0..2000 {
        for _ in 0..10 {
            simulation.submit_operation(HONEST_CLIENT, Operation::Preflight(signed.clone()));
        }
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    assert!(simulation.replies.values().all(|(_, reply)| matches!(reply, Reply::Preflight(_))));
}
