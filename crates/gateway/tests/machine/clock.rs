//! A correction of the system clock, which the machine's monotonic time does not follow.

use std::time::Duration;

use quorumpay_client::{Operation, Reply};
use quorumpay_protocol::{Address, Sequence, Slot, access::SlotProof, testing::TestNetwork};

use crate::simulation::{HONEST_CLIENT, Simulation};

#[test]
fn signed_query_is_checked_against_the_corrected_clock() {
    let mut simulation = Simulation::new();
    let (key, corrected_time) =
        (TestNetwork::derive_account_key(0), simulation.now + Duration::from_hours(48));
    let slot = Slot { sender: Address::from(&key), sequence: Sequence::ZERO };
    let proof = SlotProof::sign(
        simulation.cluster.test.network.get_id(),
        &key,
        slot.sequence,
        corrected_time,
    );
    let are_answered = [simulation.now, corrected_time].map(|unix_time| {
        simulation.machine.set_unix_time(unix_time);
        let tag = simulation
            .submit_operation(HONEST_CLIENT, Operation::QuerySlot { slot, proof, nonce: [0; 16] });
        simulation.run_until_idle();
        matches!(simulation.replies[&tag].1, Reply::Slot(_))
    });
    assert_eq!(are_answered, [false, true]);
}
