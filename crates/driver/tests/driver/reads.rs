//! Quorum reads and wallet queries.

use std::time::Duration;

use quorumpay_driver::{Failure, Operation, Reply, SlotReport, Verifier};
use quorumpay_protocol::{
    AccountState, Amount, Certificate, Sequence, Slot,
    access::{AccessError, SlotProof},
    message::{Rejection, Request, Response, SlotState},
    testing::TestNetwork,
};
use quorumpay_testkit::byzantine::ReadMutation;

use crate::{behavior::Behavior, simulation::Simulation};

fn submit_read(simulation: &mut Simulation, account: usize, min_sequence: u64) -> usize {
    let address = TestNetwork::derive_address(account);
    simulation.submit_operation(Operation::Read { address, min_sequence: Sequence(min_sequence) })
}

fn create_state(balance: u64, next_sequence: u64) -> AccountState {
    AccountState {
        balance: Amount(balance),
        next_sequence: Sequence(next_sequence),
        credit_count: 0,
    }
}

#[test]
fn reads_share_a_request_and_thirteen_faulty_validators_change_nothing() {
    for behavior in [Behavior::FalseReads(0), Behavior::FalseReads(u64::MAX), Behavior::Silent] {
        let mut simulation = Simulation::new(40);
        simulation.apply_transfer(0..40, &simulation.sign_transfer(0, 0, &[(1, 10)]));
        simulation.set_behavior(0..13, behavior);
        let tags = [(0, 0), (0, 1), (1, 0)].map(|(a, min)| submit_read(&mut simulation, a, min));
        simulation.run_until_idle();
        let recipient = AccountState { credit_count: 1, ..create_state(1010, 0) };
        let expected = [create_state(990, 1), create_state(990, 1), recipient].map(Reply::Account);
        assert_eq!(tags.map(|tag| simulation.get_reply(tag)), expected, "{behavior:?}");
        assert!(
            simulation.count_requests(|request| matches!(request, Request::ReadAccounts(_))) <= 40
        );
    }
}

#[test]
fn read_waits_for_its_minimum_sequence() {
    let mut simulation = Simulation::new(4);
    let (reached, unreached) =
        (submit_read(&mut simulation, 0, 1), submit_read(&mut simulation, 0, 2));
    simulation.run_for(100);
    simulation.apply_transfer(0..3, &simulation.sign_transfer(0, 0, &[(1, 10)]));
    simulation.run_until_idle();
    assert_eq!(simulation.get_reply(reached), Reply::Account(create_state(990, 1)));
    assert_eq!(simulation.get_reply(unreached), Reply::Failed(Failure::SequenceNotReached));
}

#[test]
fn read_fails_without_a_quorum() {
    let mut simulation = Simulation::new(4);
    simulation.disconnect_validators(0..2);
    let tag = submit_read(&mut simulation, 0, 0);
    simulation.run_until_idle();
    assert_eq!(simulation.get_reply(tag), Reply::Failed(Failure::NoQuorum));
}

#[test]
fn signed_read_waits_for_a_quorum_at_its_sequence() {
    let mut simulation = Simulation::new(4);
    simulation.set_behavior(0..1, Behavior::FalseReads(5));
    simulation.set_round_trip(3..4, 30);
    let address = TestNetwork::derive_address(0);
    let tag = simulation.submit_operation(Operation::ReadSigned {
        address,
        sequence: Sequence::ZERO,
        nonce: [7; 16],
    });
    simulation.run_until_idle();
    let Reply::SignedAccounts(replies) = simulation.get_reply(tag) else { panic!("no replies") };
    let sequences: Vec<_> =
        replies.iter().map(|reply| reply.body.accounts[0].next_sequence).collect();
    assert_eq!(sequences, [5, 0, 0, 0].map(Sequence));
}

#[test]
fn slot_query_counts_replies_and_returns_only_genuine_transfers() {
    let mut simulation = Simulation::new(7);
    let [locked, mut forged] = [1, 2].map(|n| simulation.sign_transfer(0, 0, &[(1, n)]));
    forged.signature[0] ^= 1;
    simulation.cluster.set_mutation(0, ReadMutation::ReplaceLocks(forged.into()));
    simulation.set_behavior(1..2, Behavior::Silent);
    simulation.lock_transfer(5..7, &locked);
    simulation.set_round_trip(5..7, 400);
    let (slot, proof) = (*locked.transfer.get_slot(), SlotProof::Transfer((&locked).into()));
    let tag = simulation.submit_operation(Operation::QuerySlot { slot, proof, nonce: [7; 16] });
    simulation.run_until_idle();
    let Reply::Slot(report) = simulation.get_reply(tag) else { panic!("no report") };
    let locked_count = report.states.iter().filter(|state| state.body == SlotState::Locked).count();
    assert_eq!((report.reply_count, report.applied_count, report.gap_count), (6, 0, 0));
    assert_eq!((locked_count, report.transfers), (3, vec![locked]));
}

#[test]
fn slot_query_shows_no_conflict_if_a_quorum_has_locked_one_transfer() {
    for (lock_count, expected_count) in [(2, 2), (3, 1)] {
        let mut simulation = Simulation::new(4);
        let transfers = [1, 2].map(|n| simulation.sign_transfer(0, 0, &[(1, n)]));
        simulation.lock_transfer(0..lock_count, &transfers[0]);
        simulation.lock_transfer(3..4, &transfers[1]);
        simulation.set_round_trip(1..2, 400);
        let (slot, proof) =
            (*transfers[0].transfer.get_slot(), SlotProof::Transfer((&transfers[0]).into()));
        let tag = simulation.submit_operation(Operation::QuerySlot { slot, proof, nonce: [7; 16] });
        simulation.run_until_idle();
        let Reply::Slot(report) = simulation.get_reply(tag) else { panic!("no report") };
        assert_eq!(report.transfers, transfers[..expected_count]);
    }
}

#[test]
fn gateway_cannot_hide_a_lock() {
    let mut simulation = Simulation::new(4);
    let locked = simulation.sign_transfer(0, 0, &[(1, 1)]);
    let (slot, proof) = (*locked.transfer.get_slot(), SlotProof::Transfer((&locked).into()));
    let query_states = |simulation: &mut Simulation, nonce| {
        let tag = simulation.submit_operation(Operation::QuerySlot { slot, proof, nonce });
        simulation.run_until_idle();
        let Reply::Slot(report) = simulation.get_reply(tag) else { panic!("no report") };
        report.states
    };
    let replayed = query_states(&mut simulation, [1; 16]);
    simulation.lock_transfer(0..2, &locked);
    let genuine = query_states(&mut simulation, [2; 16]);
    let (mut omitted, mut altered) = (genuine.clone(), genuine.clone());
    omitted.retain(|state| state.body == SlotState::Unlocked);
    altered.iter_mut().for_each(|state| state.body = SlotState::Unlocked);
    let repeated = [omitted.clone(), omitted.clone()].concat();

    let verifier = Verifier::new(simulation.cluster.test.network.clone());
    let operation = Operation::QuerySlot { slot, proof, nonce: [2; 16] };
    let verdicts = [genuine, replayed, omitted, altered, repeated].map(|states| {
        verifier.verify_reply(&operation, Reply::Slot(SlotReport::new(states, vec![]))).is_some()
    });
    assert_eq!(verdicts, [true, false, false, false, false]);
}

#[test]
fn signed_read_replaces_a_forged_signature_with_a_slow_reply() {
    let mut simulation = Simulation::new(4);
    simulation.cluster.nodes[0].interceptor = Some(Box::new(|_, mut response| {
        if let Response::Read(reply) = &mut response {
            reply.signature[0] ^= 1;
        }
        Some(response)
    }));
    // Longer than a query waits for a reply that its quorum does not need.
    simulation.set_round_trip(3..4, 1200);
    let (address, sequence) = (TestNetwork::derive_address(0), Sequence::ZERO);
    let tag =
        simulation.submit_operation(Operation::ReadSigned { address, sequence, nonce: [7; 16] });
    simulation.run_until_idle();
    let Reply::SignedAccounts(replies) = simulation.get_reply(tag) else { panic!("no replies") };
    assert_eq!(replies.iter().map(|reply| reply.signer.0).collect::<Vec<_>>(), [1, 2, 3]);
}

/// Validators verify the proofs of an unlisted gateway again, and one may have expired by then.
#[test]
fn rejected_slot_proofs_do_not_delay_another_query() {
    let mut simulation = Simulation::new(4);
    let transfers =
        Vec::from_iter((0..21).map(|sender| simulation.sign_transfer(sender, 0, &[(1, 1)])));
    for node in &mut simulation.cluster.nodes {
        node.interceptor = Some(Box::new(|request, response| match request {
            Request::QuerySignedSlotDetails { nonce: [0, ..], .. } => {
                let error = AccessError::Expired { expires_at: 1, now: 1 };
                Some(Response::Rejected(Rejection::InvalidProof(error)))
            }
            _ => Some(response),
        }));
    }
    for (index, signed) in transfers.iter().enumerate() {
        let (slot, proof) = (*signed.transfer.get_slot(), SlotProof::Transfer(signed.into()));
        simulation.submit_operation(Operation::QuerySlot {
            slot,
            proof,
            nonce: [u8::from(index == 20); 16],
        });
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    assert_eq!(simulation.get_latency(20).as_millis(), 2);
    assert!(matches!(simulation.get_reply(20), Reply::Slot(_)));
}

/// Returns the reply to a slot query with the nonce `[nonce; 16]` that is signed at `time`.
fn query_slot_at(simulation: &mut Simulation, nonce: u8, time: Duration) -> Reply<Certificate> {
    let (key, sequence) = (TestNetwork::derive_account_key(0), Sequence::ZERO);
    let proof = SlotProof::sign(simulation.cluster.test.network.get_id(), &key, sequence, time);
    let slot = Slot { sender: (&key).into(), sequence };
    let tag = simulation.submit_operation(Operation::QuerySlot { slot, proof, nonce: [nonce; 16] });
    simulation.run_for(2500);
    simulation.get_reply(tag).clone()
}

/// Makes the validators check each query, as for an unlisted gateway, with these clock offsets in minutes.
fn simulate_clock_offsets(offsets: &[i64]) -> Simulation {
    let mut simulation = Simulation::new(offsets.len());
    for (node, offset) in simulation.cluster.nodes.iter_mut().zip(offsets) {
        let time = Duration::from_secs(simulation.now.as_secs().saturating_add_signed(60 * offset));
        node.interceptor = Some(Box::new(move |request, response| {
            let Request::QuerySignedSlotDetails { query, .. } = request else {
                return Some(response);
            };
            let rejection = query.proof?.check_expiry(time).err().map(Rejection::InvalidProof);
            Some(rejection.map_or(response, Response::Rejected))
        }));
    }
    simulation
}

#[test]
fn slot_query_reaches_a_quorum_whose_clocks_differ_by_a_day() {
    // Validator 0 states a false time, and validator 1 answers too late.
    let mut simulation = simulate_clock_offsets(&[1 << 40, 0, 0, 60, 70, -720, 720]);
    simulation.set_round_trip(1..2, 60_000);
    let (mut time, mut retry_count) = (simulation.now, 0);
    let report = loop {
        match query_slot_at(&mut simulation, 1, time) {
            Reply::Slot(report) => break report,
            Reply::Failed(Failure::InvalidProof(error)) if retry_count < 3 => {
                (time, retry_count) = (error.get_verifier_time().unwrap(), retry_count + 1);
            }
            reply => panic!("unexpected {reply:?} after {retry_count} retries"),
        }
    };
    assert_eq!(report.states.len(), 5);
}

#[test]
fn query_that_is_about_to_expire_does_not_serve_a_validator() {
    // The query for the time of validator 0 has one minute left at validator 1.
    let mut simulation = simulate_clock_offsets(&[31, 60, 0, 0]);
    let start = simulation.now;
    for (signed_minutes, expected_minutes) in [(0, 31), (31, 60)] {
        let reply = query_slot_at(&mut simulation, 1, start + Duration::from_mins(signed_minutes));
        let Reply::Failed(Failure::InvalidProof(error)) = reply else {
            panic!("unexpected {reply:?}")
        };
        assert_eq!(error.get_verifier_time(), Some(start + Duration::from_mins(expected_minutes)));
    }
}

#[test]
fn query_for_another_time_continues_only_its_own_valid_slot_query() {
    let mut simulation = simulate_clock_offsets(&[-60; 4]);
    let (start, validator_time) = (simulation.now, simulation.now - Duration::from_hours(1));
    let is_answered =
        |simulation: &mut Simulation, nonce, time| match query_slot_at(simulation, nonce, time) {
            Reply::Slot(_) => true,
            Reply::Failed(Failure::InvalidProof(_)) => false,
            reply => panic!("unexpected {reply:?}"),
        };
    assert!(!is_answered(&mut simulation, 1, start) && !is_answered(&mut simulation, 2, start));
    assert!(!is_answered(&mut simulation, 3, validator_time));
    assert!(is_answered(&mut simulation, 1, validator_time));
    assert!(!is_answered(&mut simulation, 1, validator_time));
    simulation.now += Duration::from_mins(30);
    assert!(!is_answered(&mut simulation, 2, validator_time));
}

/// Lets validator 0 recover from the others, which all have a lock of account 0.
#[test]
fn withheld_account_neither_fails_nor_delays_the_reads_of_others() {
    let mut simulation = Simulation::new(4);
    simulation.lock_transfer(1..4, &simulation.sign_transfer(0, 0, &[(1, 10)]));
    simulation.cluster.replace_disks(0, &[]);
    simulation.disconnect_validators(3..4);
    // Two equal replies would decide the read of the withheld account.
    simulation.apply_transfer(1..2, &simulation.sign_transfer(2, 0, &[(0, 10)]));
    let (address, sequence) = (TestNetwork::derive_address(0), Sequence::ZERO);
    let tags = [(); 20].map(|()| {
        simulation.submit_operation(Operation::ReadSigned { address, sequence, nonce: [7; 16] });
        simulation.run_for(5);
        let tags = [0, 1].map(|account| submit_read(&mut simulation, account, 0));
        simulation.run_for(45);
        tags
    });
    simulation.run_until_idle();
    for [withheld, other] in tags {
        assert_eq!(simulation.get_reply(withheld), Reply::Failed(Failure::NoQuorum));
        assert_eq!(simulation.get_reply(other), Reply::Account(create_state(1000, 0)));
        assert!(
            simulation.get_latency(other).as_millis() <= 10,
            "{:?}",
            simulation.get_latency(other)
        );
    }
}

#[test]
fn unsupported_query_is_not_repeated_and_fails_once_no_quorum_supports_it() {
    for unsupported_count in [1, 2] {
        let mut simulation = Simulation::new(4);
        simulation.set_behavior(0..unsupported_count, Behavior::Reject(Rejection::Unsupported));
        // No validator has reached this sequence, so the query awaits all of them.
        let (address, sequence) = (TestNetwork::derive_address(0), Sequence(1));
        let tag = simulation.submit_operation(Operation::ReadSigned {
            address,
            sequence,
            nonce: [7; 16],
        });
        simulation.run_until_idle();
        let reply = simulation.get_reply(tag);
        match unsupported_count {
            1 => assert!(matches!(reply, Reply::SignedAccounts(_)), "{reply:?}"),
            _ => assert_eq!(reply, Reply::Failed(Failure::Unsupported)),
        }
        assert_eq!(simulation.count_requests(|request| matches!(request, Request::Read(_))), 4);
    }
}
