//! Cheap requests cause bounded work at validators, and no class takes the share of another.

use std::time::Duration;

use quorumpay_client::{Operation, Outcome, Reply};
use quorumpay_gateway::ClientId;
use quorumpay_protocol::{
    Sequence, access::SlotProof, codec::get_encoded_length, limits::MAX_OUTPUTS, message::Request,
    testing::TestNetwork,
};

use crate::simulation::{ACCOUNT_COUNT, HONEST_CLIENT, Simulation, build_submission};

const FLOODING_CLIENT: ClientId = ClientId(1);
/// One and a half times the latency without other traffic: a batching delay and a round trip.
const MAX_LATENCY: Duration = Duration::from_millis(11);

pub fn build_read(account: usize, min_sequence: u64) -> Operation {
    let address = TestNetwork::derive_address(account);
    Operation::Read { address, min_sequence: Sequence(min_sequence) }
}

pub fn check_payment_latency(simulation: &Simulation, tags: &[usize]) {
    let latency = simulation.get_max_final_latency(tags);
    assert!(latency <= MAX_LATENCY, "a payment took {latency:?}");
}

#[test]
fn unfunded_future_sequences_stay_within_the_restricted_share() {
    let mut simulation = Simulation::new();
    let tags = simulation.run_load(1000, |simulation, time_ms| {
        for sequence in 1..=20 {
            let transfer =
                simulation.cluster.test.sign_transfer(ACCOUNT_COUNT + time_ms, sequence, &[(1, 1)]);
            simulation.submit_operation(FLOODING_CLIENT, build_submission(transfer));
        }
    });
    simulation.run_until_idle();
    // Of 20,000: that share is under 7,000 in the 1.4 s of the load, the queueing time and one burst.
    // The others are retries of those that precede the restriction.
    let refused_count = simulation.count_requested_votes(0) - tags.len();
    assert!(refused_count <= 9000, "{refused_count} votes on future sequences");
    check_payment_latency(&simulation, &tags);
}

#[test]
fn read_queue_holds_only_what_its_budget_admits_before_the_timeout() {
    let (mut simulation, read) = (Simulation::new(), build_read(0, 0));
    let reads = (0..300_000).map(|tag| (tag, read.clone()));
    simulation.machine.submit_operations(simulation.now, FLOODING_CLIENT, reads);
    simulation.machine.poll(simulation.now);
    // 300 ms of 250,000 reads per second.
    let open_count = simulation.machine.get_open_count();
    assert!((75_000..80_000).contains(&open_count), "{open_count} reads are not shed");
}

#[test]
fn queue_that_expires_during_a_pause_is_shed_in_bounded_polls() {
    let (mut simulation, read) = (Simulation::new(), build_read(0, 0));
    let reads = (0..70_000).map(|tag| (tag, read.clone()));
    simulation.machine.submit_operations(simulation.now, FLOODING_CLIENT, reads);
    let resume_time = simulation.now + Duration::from_secs(1);
    while simulation.machine.get_open_count() > 0 {
        let shed_count = simulation.machine.poll(resume_time).completions.len();
        assert!((1..=16_384).contains(&shed_count), "one poll shed {shed_count} reads");
    }
}

#[test]
fn reads_with_an_unreachable_min_sequence_stay_within_the_restricted_share() {
    let (mut simulation, read) = (Simulation::new(), build_read(0, u64::MAX));
    let tags = simulation.run_load(1000, |simulation, _| {
        for _ in 0..200 {
            simulation.submit_operation(FLOODING_CLIENT, read.clone());
        }
    });
    simulation.run_until_idle();
    let read_count = simulation.sum_requests(0, |request| match request {
        Request::ReadAccounts(addresses) => addresses.len(),
        _ => 0,
    });
    // Of 200,000: that share is 22,000 reads in 1.4 s. The others are retries, or precede the restriction.
    assert!(read_count <= 35_000, "{read_count} addresses were read");
    check_payment_latency(&simulation, &tags);
}

#[test]
fn queries_for_a_slot_with_two_maximum_transfers_are_charged_for_their_replies() {
    let mut simulation = Simulation::new();
    let [first, second] = [1, 2]
        .map(|amount| simulation.cluster.test.sign_transfer(0, 0, &[(1, amount); MAX_OUTPUTS]));
    let (slot, proof) = (*first.transfer.get_slot(), SlotProof::Transfer((&first).into()));
    simulation.cluster.lock_transfers(0..2, &[first]);
    simulation.cluster.lock_transfers(2..4, &[second]);
    let tags = simulation.run_load(2000, |simulation, time_ms| {
        if time_ms % 5 == 0 {
            simulation.submit_operation(
                FLOODING_CLIENT,
                Operation::QuerySlot { slot, proof, nonce: [7; 16] },
            );
        }
    });
    simulation.run_until_idle();
    let query_count = simulation.sum_requests(0, |request| {
        matches!(request, Request::QuerySignedSlotDetails { .. }).into()
    });
    assert!(query_count <= 16, "{query_count} of 400 queries were sent");
    // Two queries precede the restriction, and each reply occupies a validator for 7 ms.
    assert!(simulation.get_max_final_latency(&tags) <= MAX_LATENCY + Duration::from_millis(14));
}

#[test]
fn shedding_one_class_sheds_no_other() {
    for flooded_index in 0..5 {
        let mut simulation = Simulation::new();
        let test = &simulation.cluster.test;
        let [certified, payment, restricted, mut forged] =
            [0, 1, 2, 3].map(|sender| test.sign_transfer(sender, 0, &[(9, 1); 100]));
        forged.signature[0] ^= 1;
        let (address, sequence) = (TestNetwork::derive_address(4), Sequence::ZERO);
        // Each class has its own client. The forgery restricts the last.
        let operations = [
            Operation::SubmitCertificate(test.certify_transfer(&certified).into()),
            build_submission(payment),
            build_read(4, 0),
            Operation::ReadSigned { address, sequence, nonce: [7; 16] },
            build_submission(restricted),
        ];
        simulation.submit_operation(ClientId(4), build_submission(forged));
        simulation.run_for(10);
        let mut submit_in_class = |index: usize| {
            simulation.submit_operation(ClientId(index as u64), operations[index].clone())
        };
        // Each exceeds the 8 MiB of a queue that one client can fill.
        let flood_count = [2000, 3000, 210_000, 4500, 3000][flooded_index];
        let flood_tags = Vec::from_iter((0..flood_count).map(|_| submit_in_class(flooded_index)));
        let tags =
            Vec::from_iter((0..5).filter(|index| *index != flooded_index).map(submit_in_class));
        simulation.run_until_idle();
        let overloaded = operations[flooded_index].to_overloaded_reply().build_certificate();
        assert_eq!(simulation.replies[&flood_tags[flood_count - 1]].1, overloaded);
        for (latency, reply) in tags.iter().map(|tag| &simulation.replies[tag]) {
            let is_served = matches!(
                reply,
                Reply::Acknowledged
                    | Reply::Outcome(Outcome::Final(_))
                    | Reply::Account(_)
                    | Reply::SignedAccounts(_)
            );
            assert!(is_served, "flooded_index {flooded_index}: {reply:?} after {latency:?}");
        }
    }
}

#[test]
fn unreachable_reads_do_not_take_the_retries_of_another_client() {
    let (mut simulation, read) = (Simulation::new(), build_read(0, u64::MAX));
    let mut tags = Vec::new();
    simulation.run_load(2000, |simulation, time_ms| {
        (0..2).for_each(|_| {
            simulation.submit_operation(FLOODING_CLIENT, read.clone());
        });
        // The account pays 30 ms after the read.
        if (1000..1900).contains(&time_ms) && time_ms % 20 == 0 {
            tags.push(
                simulation.submit_operation(HONEST_CLIENT, build_read(1000 + time_ms + 30, 1)),
            );
        }
    });
    simulation.run_until_idle();
    assert_eq!(
        tags.iter().filter(|tag| matches!(simulation.replies[tag].1, Reply::Account(_))).count(),
        tags.len()
    );
}

#[test]
fn future_sequences_on_new_connections_stay_within_the_restricted_share() {
    let mut simulation = Simulation::new();
    let tags = simulation.run_load(1000, |simulation, time_ms| {
        for sequence in (1..=2000).filter(|_| time_ms % 100 == 0) {
            let transfer =
                simulation.cluster.test.sign_transfer(ACCOUNT_COUNT + time_ms, sequence, &[(1, 1)]);
            simulation.submit_operation(ClientId(1 + time_ms as u64), build_submission(transfer));
        }
    });
    simulation.run_until_idle();
    let refused_count = simulation.count_requested_votes(0) - tags.len();
    // Of 20,000: the restricted share, and the first batch of each connection with its retries.
    assert!(refused_count <= 10_000, "{refused_count} votes on future sequences");
    check_payment_latency(&simulation, &tags);
}

#[test]
fn maximum_transfers_with_future_sequences_stay_within_the_restricted_share() {
    let mut simulation = Simulation::new();
    let template =
        simulation.cluster.test.sign_transfer(ACCOUNT_COUNT, 1, &[(1, 1); MAX_OUTPUTS]).transfer;
    let key = TestNetwork::derive_account_key(ACCOUNT_COUNT);
    for sequence in 1..=40 {
        let slot =
            quorumpay_protocol::Slot { sequence: Sequence(sequence), ..*template.get_slot() };
        let transfer = TestNetwork::build_transfer(
            ACCOUNT_COUNT,
            slot,
            template.expect_payment().get_outputs().to_vec(),
        );
        let transfer = transfer.sign(simulation.cluster.test.network.get_id(), &key);
        simulation.submit_operation(FLOODING_CLIENT, build_submission(transfer));
    }
    let tags = simulation.run_load(2000, |_, _| {});
    simulation.run_until_idle();
    let refused_count = simulation.count_requested_votes(0)
        - simulation.cluster.get_status(0).applied_count as usize;
    // A payment may share its batch with one of them.
    assert!(simulation.get_max_final_latency(&tags[50..]) <= 2 * MAX_LATENCY);
    assert!(refused_count <= 40, "{refused_count} votes on future sequences");
}

#[test]
fn query_flood_excludes_no_wallet_from_any_number_of_addresses() {
    // Each offers 5,000 queries per second, of which 2,000 are admitted.
    for (source_count, connection_count) in [(1, 1000), (1, 5000), (1000, 1000)] {
        let (mut simulation, mut tags) = (Simulation::new(), Vec::new());
        let (address, sequence) = (TestNetwork::derive_address(4), Sequence::ZERO);
        let read = Operation::ReadSigned { address, sequence, nonce: [7; 16] };
        for time_ms in (0..3000).step_by(10) {
            for index in (5 * time_ms..5 * (time_ms + 10)).map(|index| index % connection_count) {
                let client = ClientId::new(1 + index % source_count, index);
                simulation.submit_operation(client, read.clone());
            }
            if time_ms >= 1000 && time_ms % 330 == 0 {
                tags.push(simulation.submit_operation(HONEST_CLIENT, read.clone()));
            }
            simulation.run_for(10);
        }
        simulation.run_until_idle();
        let is_served =
            |tag: &&usize| matches!(simulation.replies[tag].1, Reply::SignedAccounts(_));
        let served_count = tags.iter().filter(is_served).count();
        // Among 1,000 addresses with similar rates, the wallet can expect only its share.
        let min_count = if source_count == 1 { tags.len() } else { 1 };
        assert!(served_count >= min_count, "{source_count} sources: {served_count} reads");
    }
}

#[test]
fn replies_with_a_large_conflicting_transfer_are_bounded_by_bytes() {
    for (is_applied, distinct_count) in [(true, 1), (false, 1), (true, 100), (false, 100)] {
        let mut simulation = Simulation::new();
        let large = [simulation.cluster.test.sign_transfer(0, 0, &[(1, 1); MAX_OUTPUTS])];
        if is_applied {
            simulation
                .cluster
                .apply_records(0..4, &[simulation.cluster.test.certify_batch(&large)]);
        } else {
            simulation.cluster.lock_transfers(0..4, &large);
        }
        let submit_conflict = |simulation: &mut Simulation, client, amount| {
            let transfer = simulation.cluster.test.sign_transfer(0, 0, &[(1, amount)]);
            simulation.submit_operation(client, build_submission(transfer))
        };
        for index in 0..100 {
            submit_conflict(&mut simulation, FLOODING_CLIENT, 1 + index % distinct_count);
        }
        simulation.run_for(1000);
        let byte_count: usize =
            simulation.replies.values().map(|(_, reply)| get_encoded_length(reply)).sum();
        assert!(byte_count < 9 << 20, "{byte_count} bytes of replies in one second");
        let tag = submit_conflict(&mut simulation, HONEST_CLIENT, 999);
        simulation.run_until_idle();
        assert!(matches!(
            simulation.replies[&tag].1,
            Reply::Outcome(Outcome::Superseded(_) | Outcome::Refused(_))
        ));
    }
}

#[test]
fn failed_queries_for_large_slots_restrict_their_client_to_a_few_at_once() {
    let mut simulation = Simulation::new();
    let test = &simulation.cluster.test;
    let transfers =
        Vec::from_iter((0..20).map(|sender| test.sign_transfer(sender, 0, &[(1, 1); 500])));
    simulation.cluster.lock_transfers(0..4, &transfers);
    simulation.queueing_delays_ms = [0, 0, 2500, 2500];
    for transfers in [&transfers[..1], &transfers] {
        for signed in transfers {
            let (slot, proof) = (*signed.transfer.get_slot(), SlotProof::Transfer(signed.into()));
            simulation.submit_operation(
                FLOODING_CLIENT,
                Operation::QuerySlot { slot, proof, nonce: [7; 16] },
            );
        }
        simulation.run_for(2100);
    }
    let query_count = simulation.sum_requests(0, |request| {
        matches!(request, Request::QuerySignedSlotDetails { .. }).into()
    });
    assert_eq!(query_count, 1 + 4);
}

#[test]
fn deferred_requests_are_cancelled_only_if_long_replies_fill_the_window_or_are_late() {
    for (query_count, output_count, delay_ms, expected) in
        [(200, 200, 100, true), (2, 200, 1500, true), (20, 200, 100, false), (200, 1, 1500, false)]
    {
        let mut simulation = Simulation::new();
        simulation.queueing_delays_ms = [delay_ms; 4];
        for sender in 0..query_count {
            let signed =
                simulation.cluster.test.sign_transfer(sender, 0, &vec![(1, 1); output_count]);
            let (slot, proof) =
                (*signed.transfer.get_slot(), SlotProof::Transfer((&signed).into()));
            simulation.cluster.lock_transfers(0..4, &[signed]);
            simulation.submit_operation(
                FLOODING_CLIENT,
                Operation::QuerySlot { slot, proof, nonce: [7; 16] },
            );
        }
        simulation.run_until_idle();
        let count =
            simulation.sum_requests(0, |request| (*request == Request::CancelDeferred).into());
        assert_eq!(count > 0, expected, "{query_count} queries for {output_count} outputs");
    }
}

#[test]
fn short_connections_of_one_address_stay_within_the_restricted_share() {
    let mut simulation = Simulation::new();
    let tags = simulation.run_load(1000, |simulation, time_ms| {
        for sequence in 1..=20 {
            let transfer =
                simulation.cluster.test.sign_transfer(ACCOUNT_COUNT + time_ms, sequence, &[(1, 1)]);
            simulation
                .submit_operation(ClientId::new(1, time_ms as u64), build_submission(transfer));
        }
    });
    simulation.run_until_idle();
    simulation.get_max_final_latency(&tags);
    let refused_count = simulation.count_requested_votes(0) - tags.len();
    assert!(refused_count <= 10_000, "votes on {refused_count} future sequences");
}

#[test]
fn new_wallets_pay_from_the_address_of_a_reconnecting_flood() {
    let (mut simulation, mut tags) = (Simulation::new(), Vec::new());
    for index in 0..80 {
        let [flooder, wallet] = [0, 1000].map(|offset| ClientId::new(1, offset + index as u64));
        let test = &simulation.cluster.test;
        let unfunded = test.sign_transfer(ACCOUNT_COUNT + index, 1, &[(1, 1); MAX_OUTPUTS]);
        let payment = test.sign_transfer(index, 0, &[(1, 1)]);
        simulation.submit_operation(flooder, build_submission(unfunded));
        tags.push(simulation.submit_operation(wallet, build_submission(payment)));
        simulation.run_for(25);
    }
    simulation.run_until_idle();
    let is_final =
        |tag: &&usize| matches!(simulation.replies[tag].1, Reply::Outcome(Outcome::Final(_)));
    assert_eq!(tags[30..].iter().filter(is_final).count(), 50);
}

#[test]
fn reconnecting_client_leaves_large_replies_for_other_sources_and_for_queries() {
    let (mut simulation, mut tags) = (Simulation::new(), Vec::new());
    let test = &simulation.cluster.test;
    let [applied, locked] =
        [0, 2].map(|sender| test.sign_transfer(sender, 0, &[(1, 1); MAX_OUTPUTS]));
    let [replayed, other] =
        [1, 2].map(|amount| build_submission(test.sign_transfer(0, 0, &[(1, amount)])));
    let (slot, proof) = (*locked.transfer.get_slot(), SlotProof::Transfer((&locked).into()));
    simulation.cluster.apply_records(0..4, &[test.certify_batch(&[applied])]);
    simulation.cluster.lock_transfers(0..4, &[locked]);
    for index in 0..400 {
        simulation.submit_operation(ClientId::new(1, index), replayed.clone());
        if index % 100 == 50 {
            let query = Operation::QuerySlot { slot, proof, nonce: [7; 16] };
            tags.push(simulation.submit_operation(ClientId::new(1, 1000 + index), query));
            tags.push(simulation.submit_operation(ClientId::new(2, index), other.clone()));
        }
        simulation.run_for(5);
    }
    simulation.run_until_idle();
    let is_served = |tag: &&usize| {
        matches!(simulation.replies[tag].1, Reply::Slot(_) | Reply::Outcome(Outcome::Superseded(_)))
    };
    assert_eq!(tags.iter().filter(is_served).count(), tags.len());
}

#[test]
fn large_replies_to_new_connections_are_bounded_by_bytes() {
    let mut simulation = Simulation::new();
    let test = &simulation.cluster.test;
    let [large, short] =
        [MAX_OUTPUTS, 1].map(|count| test.sign_transfer(0, 0, &vec![(1, 1); count]));
    simulation.cluster.apply_records(0..4, &[test.certify_batch(&[large])]);
    for client in 0..200 {
        simulation.submit_operation(ClientId(client), build_submission(short.clone()));
    }
    simulation.run_until_idle();
    let byte_count: usize =
        simulation.replies.values().map(|(_, reply)| get_encoded_length(reply)).sum();
    assert!((1 << 20..5 << 20).contains(&byte_count), "{byte_count} bytes of replies");
}

#[test]
fn flood_of_deliveries_sheds_no_certificate_of_another_client() {
    let shed_counts = [false, true].map(|is_replay| {
        let (mut simulation, mut tags) = (Simulation::new(), Vec::new());
        let test = &simulation.cluster.test;
        let transfers = [0, 2].map(|sender| test.sign_transfer(sender, 0, &[(1, 1)]));
        let [mut flood, certificate] = (transfers.each_ref())
            .map(|transfer| Operation::SubmitCertificate(test.certify_transfer(transfer).into()));
        if is_replay {
            flood = Operation::Submit { transfer: transfers[0].clone(), notify_spendable: true };
        }
        for time_ms in 0..2000 {
            for _ in 0..3 {
                simulation.submit_operation(FLOODING_CLIENT, flood.clone());
            }
            // A wallet delivers its certificates together.
            if time_ms % 97 == 0 {
                tags.extend(
                    [(); 8]
                        .map(|()| simulation.submit_operation(HONEST_CLIENT, certificate.clone())),
                );
            }
            simulation.run_for(1);
        }
        simulation.run_until_idle();
        tags.iter().filter(|tag| simulation.replies[tag].1 != Reply::Acknowledged).count()
    });
    assert_eq!(shed_counts, [0, 0]);
}

#[test]
#[should_panic(expected = "known issue: the users of one client are restricted together")]
fn known_issue_one_user_restricts_the_others_behind_its_proxy() {
    let mut simulation = Simulation::new();
    let [applied, superseded] = [MAX_OUTPUTS, 1]
        .map(|count| simulation.cluster.test.sign_transfer(0, 0, &vec![(1, 1); count]));
    simulation.submit_operation(FLOODING_CLIENT, build_submission(applied));
    simulation.run_until_idle();
    let mut tags = simulation.run_load(1000, |simulation, time_ms| {
        if time_ms % 50 == 0 {
            simulation.submit_operation(HONEST_CLIENT, build_submission(superseded.clone()));
        }
    });
    simulation.run_until_idle();
    tags.retain(|tag| simulation.replies[tag].1 == Reply::Outcome(Outcome::Overloaded));
    assert_eq!(tags.len(), 0, "known issue: the users of one client are restricted together");
}

#[test]
fn flood_of_replays_sheds_no_spendable_reply_of_another_client() {
    let (mut simulation, mut tags) = (Simulation::new(), Vec::new());
    let [flood, replay] = [0, 2].map(|sender| Operation::Submit {
        transfer: simulation.cluster.test.sign_transfer(sender, 0, &[(1, 1)]),
        notify_spendable: true,
    });
    for step in 0..400 {
        for _ in 0..15 {
            simulation.submit_operation(FLOODING_CLIENT, flood.clone());
        }
        if step % 20 == 0 {
            tags.extend((0..8).map(|_| simulation.submit_operation(HONEST_CLIENT, replay.clone())));
        }
        simulation.run_for(5);
    }
    simulation.run_until_idle();
    tags.retain(|tag| simulation.replies[tag].1 != Reply::Spendable);
    assert_eq!(tags.len(), 0, "resubmissions without `Spendable`");
}

#[test]
fn new_backend_gets_its_rate_at_the_address_of_a_reconnecting_flood() {
    let (mut simulation, mut tags) = (Simulation::new(), Vec::new());
    for time_ms in 0..1000 {
        for sequence in 1..=20 {
            let transfer =
                simulation.cluster.test.sign_transfer(ACCOUNT_COUNT + time_ms, sequence, &[(1, 1)]);
            simulation.submit_operation(ClientId(1 + time_ms as u64), build_submission(transfer));
        }
        let payment_count = match time_ms {
            ..500 => 0,
            500 => 1000,
            _ => 10,
        };
        tags.extend((0..payment_count).map(|_| simulation.submit_payment()));
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    let latency = simulation.get_max_final_latency(&tags);
    assert!(latency <= Duration::from_millis(100), "a payment took {latency:?}");
}
