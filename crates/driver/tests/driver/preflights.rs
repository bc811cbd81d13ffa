//! Preflights against seven validators: f = 2 and q = 5. A round trip takes 2 ms.

use quorumpay_driver::{DriverConfig, Failure, Operation, Reply, Verifier, verify_operations};
use quorumpay_protocol::{
    AccountState, Amount, OpeningFee, Sequence,
    access::AccessError,
    codec,
    message::{Request, Response},
    preflight::{
        Predicate, Preflight, PreflightLeaf, PreflightProof, SignedPreflight, VerifiedPreflight,
    },
    testing::TestNetwork,
};
use quorumpay_testkit::{Cluster, byzantine::PreflightMutation};

use crate::{behavior::Behavior, simulation::*};

const ABSENT_ACCOUNT: usize = 9999;

fn build_unlocked(sequence: u64, balance: u64, is_exact: bool) -> Predicate {
    Predicate::Unlocked { sequence: Sequence(sequence), balance: Amount(balance), is_exact }
}

fn build_preflight(account: usize, predicate: Predicate, recipients: &[usize]) -> Preflight {
    Preflight {
        recipients: recipients.iter().copied().map(TestNetwork::derive_address).collect(),
        ..Preflight::for_account([7; 16], TestNetwork::derive_address(account), predicate)
    }
}

impl Simulation {
    fn submit_preflight(&mut self, account: usize, preflight: &Preflight) -> usize {
        let key = TestNetwork::derive_account_key(account);
        let signed = preflight.clone().sign(self.cluster.test.network.get_id(), &key);
        self.submit_operation(Operation::Preflight(signed))
    }

    fn verify_preflight(&self, tag: usize, preflight: &Preflight) -> VerifiedPreflight {
        let Reply::Preflight(proof) = self.get_reply(tag) else { panic!("{tag} has no proof") };
        proof.verify(self.cluster.test.network.get_committee(), preflight).unwrap()
    }

    /// Returns the proven predicate of account 0, and the number of batches that it took.
    fn prove_predicate(&mut self, predicate: Predicate) -> (Option<Predicate>, usize) {
        let (preflight, first_request) = (build_preflight(0, predicate, &[]), self.requests.len());
        let tag = self.submit_preflight(0, &preflight);
        self.run_until_idle();
        let mut requests =
            Vec::from_iter(self.requests[first_request..].iter().map(|(_, each)| each));
        requests.dedup();
        (self.verify_preflight(tag, &preflight).predicate, requests.len())
    }
}

#[test]
fn preflights_of_one_tick_cost_each_validator_one_signature() {
    let mut simulation = Simulation::new(40);
    let preflights = Vec::from_iter((0..500).map(|account| {
        let recipient = if account % 20 == 0 { ABSENT_ACCOUNT } else { account + 1 };
        let preflight = build_preflight(account, build_unlocked(0, 5, false), &[recipient]);
        (simulation.submit_preflight(account, &preflight), preflight)
    }));
    simulation.run_until_idle();
    assert_eq!(simulation.count_requests(|_| true), 30);
    for (tag, preflight) in &preflights {
        let verified = simulation.verify_preflight(*tag, preflight);
        assert_eq!(verified.predicate, preflight.get_predicate());
        assert_eq!(verified.existence, [(preflight.recipients[0], tag % 20 != 0)]);
        assert_eq!(simulation.get_latency(*tag), to_duration(2));
        assert!(codec::get_encoded_length(&simulation.get_reply(*tag)) < 2250);
    }
}

#[test]
fn unresolved_prefix_costs_one_round_trip_and_repeated_misses_end_the_truncation() {
    let config = DriverConfig { truncates_addresses: true, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(4, config);
    // Returns whether the predicate is proven, and the numbers of prefixed and of full requests.
    let mut run_preflight = |account| {
        let preflight = build_preflight(account, build_unlocked(0, 1, false), &[ABSENT_ACCOUNT]);
        simulation.requests.clear();
        let tag = simulation.submit_preflight(account, &preflight);
        simulation.run_for(100);
        let prefixed_count = simulation.count_requests(|request| {
            matches!(request, Request::PrefixedPreflight(each) if each.count_omitted_bytes() > 0)
        });
        let full_count = simulation.count_requests(|each| matches!(each, Request::Preflight(_)));
        let predicate = simulation.verify_preflight(tag, &preflight).predicate;
        (predicate == preflight.get_predicate(), prefixed_count, full_count)
    };
    assert_eq!(run_preflight(0), (true, 4, 0));
    for _ in 0..4 {
        assert_eq!(run_preflight(ABSENT_ACCOUNT), (false, 4, 4));
    }
    assert_eq!(run_preflight(0), (true, 0, 4));
}

#[test]
fn max_balance_awaits_a_distant_validator_while_at_most_f_refuse() {
    let mut simulation = Simulation::new(4);
    simulation.apply_transfer(1..4, &simulation.sign_transfer(0, 0, &[(1, 1)]));
    simulation.set_round_trip(3..4, 300);
    let bound = Predicate::MaxBalance(Amount(INITIAL_BALANCE - 1));
    for _ in 0..5 {
        assert_eq!(simulation.prove_predicate(bound).0, Some(bound));
    }
}

/// Validator 0 lags and refuses the bound, so the proof needs validator 3, which replies after `SLOW_REPLY_TIMEOUT`.
#[test]
#[should_panic(expected = "known issue: MaxBalance has no proof at a round trip of 700 ms")]
fn known_issue_max_balance_lacks_its_proof_if_a_needed_validator_is_slow() {
    let bound = Predicate::MaxBalance(Amount(INITIAL_BALANCE - 1));
    let prove_bound = |round_trip_ms| {
        let mut simulation = Simulation::new(4);
        simulation.apply_transfer(1..4, &simulation.sign_transfer(0, 0, &[(1, 1)]));
        simulation.set_round_trip(3..4, round_trip_ms);
        simulation.prove_predicate(bound).0
    };
    assert_eq!(prove_bound(300), Some(bound));
    assert_eq!(
        prove_bound(700),
        Some(bound),
        "known issue: MaxBalance has no proof at a round trip of 700 ms"
    );
}

#[test]
fn wrong_balance_is_corrected_in_the_next_batch() {
    let mut simulation = Simulation::new(7);
    let exact = build_unlocked(0, INITIAL_BALANCE, true);
    assert_eq!(simulation.prove_predicate(exact), (Some(exact), 1));
    for guess in [build_unlocked(0, 0, true), build_unlocked(0, INITIAL_BALANCE + 1, false)] {
        assert_eq!(simulation.prove_predicate(guess), (Some(exact), 2));
    }
    let state = AccountState { balance: Amount(INITIAL_BALANCE), ..AccountState::default() };
    let guess = Predicate::State(AccountState::default());
    assert_eq!(simulation.prove_predicate(guess), (Some(Predicate::State(state)), 2));
}

#[test]
fn account_that_keeps_receiving_credits_gets_a_lower_bound() {
    let mut simulation = Simulation::new(7);
    let preflight = build_preflight(0, build_unlocked(0, 0, true), &[]);
    let tag = simulation.submit_preflight(0, &preflight);
    for sender in 1..30 {
        simulation.run_for(1);
        simulation.apply_transfer(0..7, &simulation.sign_transfer(sender, 0, &[(0, 1)]));
    }
    let predicate = simulation.verify_preflight(tag, &preflight).predicate;
    assert!(
        matches!(predicate, Some(Predicate::Unlocked { balance, is_exact: false, .. }) if balance.0 > INITIAL_BALANCE),
        "{predicate:?}"
    );
}

#[test]
fn displayed_state_spares_most_validators() {
    let mut simulation = Simulation::new(40);
    let state = AccountState { balance: Amount(INITIAL_BALANCE), ..AccountState::default() };
    let (predicate, _) = simulation.prove_predicate(Predicate::State(AccountState::default()));
    assert_eq!(predicate, Some(Predicate::State(state)));
    assert_eq!(simulation.count_requests(|each| matches!(each, Request::Preflight(_))), 17);
    assert_eq!(simulation.count_requests(|_| true), 17 + 4);
}

#[test]
fn existence_needs_an_honest_validator_and_absence_a_quorum() {
    for byzantine_count in [0, 13] {
        let mut simulation = Simulation::new(40);
        let (network, mutation) =
            (simulation.cluster.test.network.clone(), PreflightMutation::AcceptAll);
        (0..byzantine_count).for_each(|byzantine_validator| {
            simulation.cluster.set_mutation(byzantine_validator, mutation.clone())
        });
        simulation.set_round_trip(byzantine_count..40, 4);
        let preflights = [1, ABSENT_ACCOUNT].map(|account| {
            let preflight =
                Preflight::for_recipients([7; 16], vec![TestNetwork::derive_address(account)]);
            (simulation.submit_preflight(0, &preflight), preflight)
        });
        simulation.run_until_idle();
        for ((tag, preflight), (exists, count)) in preflights.iter().zip([(true, 14), (false, 27)])
        {
            assert_eq!(simulation.verify_preflight(*tag, preflight).existence[0].1, exists);
            let Reply::Preflight(proof) = simulation.get_reply(*tag) else { panic!("no proof") };
            assert_eq!(proof.answers.len(), count);
            let fewer = &proof.answers[..count - 1];
            let repeated = fewer.iter().chain(fewer.last());
            for answers in [fewer.iter().cloned().collect(), repeated.cloned().collect()] {
                let changed = PreflightProof { answers, ..proof.clone() };
                assert_eq!(changed.verify(network.get_committee(), preflight), None);
            }
        }
    }
}

#[test]
fn wrong_guess_of_a_partial_batch_is_corrected_by_a_quorum() {
    let mut simulation = Simulation::new(40);
    for index in 0..40 {
        simulation.cluster.get_node(index).interceptor =
            Some(Box::new(|_, response| match response {
                Response::Accounts(states) => {
                    Some(Response::Accounts(vec![AccountState::default(); states.len()]))
                }
                response => Some(response),
            }));
    }
    let state = AccountState { balance: Amount(INITIAL_BALANCE), ..AccountState::default() };
    let result = simulation.prove_predicate(Predicate::State(AccountState::default()));
    assert_eq!(result, (Some(Predicate::State(state)), 3));
}

/// Reads account 0 for `read_count` clients while its balance differs between the validators, and keeps growing.
fn read_changing_account(simulation: &mut Simulation, read_count: u8) -> Vec<(usize, Preflight)> {
    for sender in 1..7 {
        simulation.apply_transfer(sender..7, &simulation.sign_transfer(sender, 0, &[(0, 1)]));
    }
    let reads = Vec::from_iter((0..read_count).map(|index| {
        let address = TestNetwork::derive_address(0);
        let preflight = Preflight::for_state([index; 16], address, Sequence::ZERO);
        (simulation.submit_preflight(0, &preflight), preflight)
    }));
    for sender in 7..50 {
        simulation.run_for(1);
        simulation.apply_transfer(0..7, &simulation.sign_transfer(sender, 0, &[(0, 1)]));
    }
    reads
}

#[test]
fn changing_state_is_a_median_of_reports_that_byzantine_validators_cannot_move() {
    let mut simulation = Simulation::new(7);
    (0..2).for_each(|byzantine_validator| {
        simulation.cluster.set_mutation(byzantine_validator, PreflightMutation::AcceptAll)
    });
    for (tag, preflight) in read_changing_account(&mut simulation, 5) {
        let predicate = simulation.verify_preflight(tag, &preflight).predicate;
        let Some(Predicate::State(state)) = predicate else { panic!("{predicate:?}") };
        assert!((INITIAL_BALANCE..INITIAL_BALANCE + 50).contains(&state.balance.0), "{state:?}");
    }
    assert_eq!(simulation.count_requests(|each| matches!(each, Request::Read(_))), 0);
}

#[test]
fn gateway_can_neither_change_nor_omit_a_report() {
    let mut simulation = Simulation::new(7);
    let reads = read_changing_account(&mut simulation, 3);
    let committee = simulation.cluster.test.network.get_committee();
    let [proof, other] = [0, 1].map(|index| match simulation.get_reply(reads[index].0) {
        Reply::Preflight(proof) => proof,
        reply => panic!("unexpected {reply:?}"),
    });
    let is_valid = |change: &dyn Fn(&mut PreflightLeaf)| {
        let mut changed: PreflightProof = codec::decode(&codec::encode(&proof)).unwrap();
        change(&mut changed.leaf);
        changed.verify(committee, &reads[0].1).is_some()
    };
    assert!(is_valid(&|_| {}));
    assert!(!is_valid(&|leaf| leaf.reports = None));
    assert!(!is_valid(&|leaf| leaf.reports.clone_from(&other.leaf.reports)));
    assert!(!is_valid(&|leaf| drop(leaf.reports.as_mut().unwrap().reports.pop())));
    assert!(!is_valid(&|leaf| leaf.reports.as_mut().unwrap().reports[2].state.balance.0 += 1));
}

#[test]
fn hints_that_differ_from_the_signed_reports_are_left_out() {
    let mut simulation = Simulation::new(7);
    simulation.cluster.get_node(0).interceptor = Some(Box::new(|_, mut response| {
        if let Response::Preflight(reply) = &mut response {
            reply.hints[0].1.state.balance.0 += 1;
        }
        Some(response)
    }));
    let state = AccountState { balance: Amount(INITIAL_BALANCE), ..AccountState::default() };
    let result = simulation.prove_predicate(Predicate::Report(Sequence::ZERO));
    assert_eq!(result, (Some(Predicate::State(state)), 1));
    assert_eq!(simulation.prove_predicate(Predicate::Report(Sequence(1))).0, None);
}

#[test]
fn final_transfer_is_not_hidden_by_byzantine_validators() {
    for is_applied in [false, true] {
        let mut simulation = Simulation::new(7);
        let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
        // With the Byzantine validators' votes, three honest ones are a certificate.
        match is_applied {
            true => simulation.apply_transfer(2..5, &transfer),
            false => simulation.lock_transfer(2..5, &transfer),
        }
        (0..2).for_each(|byzantine_validator| {
            simulation.cluster.set_mutation(byzantine_validator, PreflightMutation::AcceptAll)
        });
        assert_eq!(simulation.prove_predicate(build_unlocked(0, 1, false)), (None, 1));
    }
}

#[test]
fn single_lock_is_shown_within_a_budget_of_its_validator() {
    let mut simulation = Simulation::new(7);
    simulation.lock_transfer(3..4, &simulation.sign_transfer(0, 0, &[(1, 1)]));
    let preflight = build_preflight(0, build_unlocked(0, 1, false), &[]);
    let tags = Vec::from_iter((0..100).map(|_| simulation.submit_preflight(0, &preflight)));
    simulation.run_until_idle();
    let is_refused =
        |tag: &usize| simulation.verify_preflight(*tag, &preflight).predicate.is_none();
    let refused_tags = Vec::from_iter(tags.into_iter().filter(is_refused));
    assert!(refused_tags.starts_with(&[0, 1]) && refused_tags.len() <= 17, "{refused_tags:?}");
}

#[test]
fn fast_byzantine_validators_neither_prevent_a_proof_nor_lower_its_balance() {
    for hint in [0, u64::MAX] {
        let mut simulation = Simulation::new(7);
        for byzantine_validator in 0..2 {
            simulation
                .cluster
                .set_mutation(byzantine_validator, PreflightMutation::RefuseAccounts(Amount(hint)));
        }
        simulation.set_round_trip(5..7, 200);
        let (predicate, _) = simulation.prove_predicate(build_unlocked(0, 0, true));
        assert_eq!(predicate, Some(build_unlocked(0, INITIAL_BALANCE, true)), "{hint}");
    }
}

#[test]
fn forged_answers_are_left_out() {
    let mut simulation = Simulation::new(7);
    simulation.set_behavior(0..2, Behavior::ForgeSignatures);
    simulation.set_round_trip(2..7, 10);
    let predicate = build_unlocked(0, 1, false);
    assert_eq!(simulation.prove_predicate(predicate), (Some(predicate), 1));
}

#[test]
fn delivery_is_proven_only_by_a_quorum() {
    let mut simulation = Simulation::new(7);
    let transfer = simulation.sign_transfer(0, 0, &[(1, 1)]);
    let predicate = Predicate::MinSequence(Sequence(1));
    simulation.apply_transfer(0..4, &transfer);
    assert_eq!(simulation.prove_predicate(predicate).0, None);
    simulation.apply_transfer(6..7, &transfer);
    assert_eq!(simulation.prove_predicate(predicate).0, Some(predicate));
}

#[test]
fn delay_causes_no_second_request() {
    let mut simulation = Simulation::new(7);
    simulation.set_behavior(0..3, Behavior::Silent);
    let tag = simulation.submit_preflight(0, &build_preflight(0, build_unlocked(0, 1, false), &[]));
    simulation.run_until_idle();
    assert_eq!(simulation.get_reply(tag), Reply::Failed(Failure::NoQuorum));
    assert_eq!(simulation.count_requests(|request| matches!(request, Request::Preflight(_))), 7);
}

#[test]
fn slot_needs_the_signature_of_its_account() {
    let test = TestNetwork::new(4, &[1]);
    let (id, preflight) =
        (test.network.get_id(), build_preflight(0, build_unlocked(3, 1, false), &[]));
    let sign = |each: &Preflight, account| {
        each.clone().sign(id, &TestNetwork::derive_account_key(account))
    };
    let other_slot = sign(&build_preflight(0, build_unlocked(2, 1, false), &[]), 0).signature;
    let operations = [
        preflight.clone().into(),
        sign(&preflight, 0),
        sign(&preflight, 1),
        build_preflight(0, Predicate::MinSequence(Sequence(3)), &[1]).into(),
        SignedPreflight { preflight, signature: other_slot },
    ];
    let operations = operations.into_iter().map(Operation::Preflight).enumerate().collect();
    let (valid, invalid) = verify_operations(&test.network, to_duration(0), operations);
    assert_eq!(Vec::from_iter(valid.iter().map(|(tag, _)| *tag)), [1, 3]);
    let expected = Reply::Failed(Failure::InvalidProof(AccessError::InvalidSignature));
    assert!(invalid.into_iter().all(|each| each.reply.build_certificate() == expected));
}

#[test]
fn recipients_wait_for_a_fee_that_more_than_f_validators_state() {
    let test = TestNetwork::new(7, &[100; 2]).with_opening_fee(Amount(10), 1);
    let (network, cluster) = (test.network.clone(), Cluster::start(test));
    let mut simulation = Simulation::from_cluster(cluster, DriverConfig::default());
    // The first quorum has two Byzantine validators, and one validator that has already changed its fee.
    for (validator, amount) in [(0, 999), (1, 999), (2, 20)] {
        let fee = OpeningFee { amount: Amount(amount), ..*network.get_opening_fee() };
        let mutation = PreflightMutation::ReplaceRecipients(validator < 2, fee);
        simulation.cluster.set_mutation(validator, mutation);
    }
    simulation.set_round_trip(5..7, 300);
    let recipients = [0, ABSENT_ACCOUNT].map(TestNetwork::derive_address);
    let preflight = Preflight::for_recipients([7; 16], recipients.into());
    let tag = simulation.submit_preflight(0, &preflight);
    simulation.run_until_idle();
    let verified = simulation.verify_preflight(tag, &preflight);
    assert_eq!(verified.opening_fee, Some(*network.get_opening_fee()));
    assert_eq!(verified.existence, [(recipients[0], true), (recipients[1], false)]);

    // A gateway cannot change the fee in the answers.
    let Reply::Preflight(mut proof) = simulation.get_reply(tag) else { panic!("no proof") };
    let (verifier, operation) = (Verifier::new(network), Operation::Preflight(preflight.into()));
    assert!(verifier.verify_reply(&operation, Reply::Preflight(proof.clone())).is_some());
    let mut answers = proof.answers.to_vec();
    answers.iter_mut().for_each(|answer| answer.body.opening_fee.amount = Amount(999));
    proof.answers = answers.into_iter().collect();
    assert!(verifier.verify_reply(&operation, Reply::Preflight(proof)).is_none());
}
