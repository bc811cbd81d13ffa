//! How devices choose a transfer. The model asserts that no slot gets two.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_client::Failure;
use quorumpay_protocol::{
    Amount, NetworkId, Seed, Sequence, Slot, Transfer,
    limits::MAX_OUTPUTS,
    message::{Request, Response},
    proposal::{
        Ballot, MAX_PAUSE, PauseRequest, Proposal, ProposalTerms, ProposedTransfer,
        get_device_number,
    },
    testing::TestNetwork,
};
use quorumpay_testkit::{Cluster, byzantine::ResponseMutator};
use quorumpay_validator::OpeningAllowance;
use quorumpay_wallet::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{devices::*, model::*, openings::build_payment_to};

#[test]
fn interleaved_devices_pay_once_despite_byzantine_validators_restarts_and_lost_messages() {
    for seed in 0..60 {
        let (mut model, mut random) = (Model::new(100), StdRng::seed_from_u64(seed));
        for index in 2..4 {
            let mutator = ResponseMutator::for_validator(&model.cluster.test, index);
            model.cluster.get_node(index).interceptor =
                Some(Box::new(move |request, response| match request {
                    Request::Propose(_) => mutator.forge_response(request),
                    _ => Some(response),
                }));
        }
        let stores = [(); 3].map(|()| create_store(KeyOrigin::Generated));
        let mut devices =
            [0, 1, 2].map(|index| open_device(&mut model, stores[index].clone(), index as u8));
        let payments = ["0", "1", "2"].map(|key| [build_equal_payment(key)]);
        for (device, payment) in devices.iter_mut().zip(&payments) {
            device.enqueue(payment).unwrap();
        }
        let mut actions = [None, None, None];
        for _ in 0..60 {
            let index = random.random_range(0..3);
            let device = &mut devices[index];
            if let Some(action) = actions[index].take() {
                model.reachable =
                    [0..5, 2..7, 0..5, 2..7, 0..2, 4..7][random.random_range(0..6)].clone();
                let result = model.perform_action(action);
                device.handle_result(model.now, result);
            }
            model.now = model.now.max(device.get_next_timeout().unwrap_or_default());
            actions[index] = device.poll(model.now).unwrap().action;
            if random.random_ratio(1, 12) {
                (*device, actions[index]) =
                    (model.open_machine(stores[index].clone()).unwrap(), None);
            }
        }
        model.set_down_count(0);
        model.apply_certificates();
        let mut sequences = [0, 1, 2].map(|index| {
            let mut device = model.open_machine(stores[index].clone()).unwrap();
            model.run_actions(&mut device, 40).unwrap();
            match device.read_statuses(&payments[index]).unwrap().remove(0) {
                PaymentStatus::Final(receipt) => receipt.certificate.transfer.get_slot().sequence.0,
                status => panic!("seed {seed}: {status:?}"),
            }
        });
        sequences.sort_unstable();
        assert_eq!((sequences, model.certified.len()), ([0, 1, 2], 3), "seed {seed}");
    }
}

#[test]
fn proposed_payment_outlasts_its_timeout_and_another_device_completes_it() {
    let (mut model, [mut first, mut second]) = create_devices();
    let payment = build_payment("a", 1);
    model.propose_payment(&mut first, &payment, 0..1);
    assert!(first.list_unfinished()[0].is_signed);
    second.enqueue(&[build_equal_payment("b")]).unwrap();
    let receipt = model.run_machine(&mut second).remove(0).1.unwrap();
    assert_eq!(*receipt.certificate, model.certified[&1]);
    model.now += Duration::from_hours(1);
    let receipt = model.run_machine(&mut first).remove(0).1.unwrap();
    assert_eq!(*receipt.certificate, model.certified[&0]);
    assert_eq!(model.get_paid_memos(), ["a", "a"]);
}

#[test]
fn payment_is_not_sent_while_too_few_validators_answer_proposals() {
    let (mut model, [mut device, _]) = create_devices();
    (0..3).for_each(|index| ignore_proposals(&mut model, index));
    device
        .enqueue_with_deadline(&build_payment("a", 1), model.now + Duration::from_secs(1))
        .unwrap();
    let results = model.run_actions(&mut device, 100).unwrap();
    assert!(matches!(results[..], [(_, Err(WalletError::Unavailable(Some(_))))]), "{results:?}");
    assert!(model.sent.is_empty());
}

fn ignore_proposals(model: &mut Model, index: usize) {
    model.cluster.get_node(index).interceptor = Some(Box::new(|request, response| {
        (!matches!(request, Request::Propose(_))).then_some(response)
    }));
}

fn restore_device(model: &mut Model, number: u8) -> Machine {
    let mut machine = model.open_machine(create_store(KeyOrigin::Imported)).unwrap();
    machine.set_device(number).unwrap();
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    machine
}

#[test]
fn restore_completes_the_proposal_of_a_lost_store_and_does_not_repeat_it() {
    for number in [0, 2] {
        let (mut model, [mut lost, _]) = create_devices();
        model.propose_payment(&mut lost, &build_payment("a", 1), 6..7);
        let mut restored = restore_device(&mut model, number);
        let repeat = pay_key(&mut model, &mut restored, "a");
        assert!(matches!(repeat, Err(WalletError::PossibleRepeat { .. })), "{repeat:?}");
        pay_key(&mut model, &mut restored, "b").unwrap();
        assert_eq!(model.get_paid_memos(), ["a", "b"]);
    }
}

#[test]
fn restore_is_unconfirmed_unless_every_validator_shows_its_proposal() {
    for (balance, expected) in
        [(100, RestoreState::Unconfirmed { reply_count: 6 }), (0, RestoreState::NotNeeded)]
    {
        let mut model = Model::new(balance);
        ignore_proposals(&mut model, 6);
        assert_eq!(restore_device(&mut model, 0).get_progress().restore, expected);
    }
}

#[test]
fn backup_stops_at_the_proposal_of_its_newer_copy() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut original = open_device(&mut model, store.clone(), 0);
    let mut backup = model.open_machine(store.copy_contents()).unwrap();
    model.propose_payment(&mut original, &build_payment("a", 1), 0..1);
    assert!(matches!(pay_key(&mut model, &mut backup, "a"), Err(WalletError::Indeterminate(_))));
    backup.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut backup);
    assert!(matches!(
        pay_key(&mut model, &mut backup, "a"),
        Err(WalletError::PossibleRepeat { .. })
    ));
    assert_eq!(model.get_paid_memos(), ["a"]);
}

#[test]
fn signer_error_does_not_free_the_key_of_a_proposed_payment() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    open_device(&mut model, store.clone(), 0);
    let key = AccountKey::External(TestNetwork::derive_address(0));
    let mut device =
        WalletMachine::open(model.cluster.test.network.clone(), key, store, [9; 32]).unwrap();
    device.enqueue(&[build_payment("a", 1)]).unwrap();
    while let Some(action) = device.poll(model.now).unwrap().action {
        let result = match action {
            Action::Sign(_) => ActionResult::Sign(Err("the HSM is down".into())),
            action => model.perform_action(action),
        };
        device.handle_result(model.now, result);
    }
    assert!(device.list_unfinished()[0].is_signed);
    model.run_machine(&mut device).remove(0).1.unwrap();
    assert_eq!(model.get_paid_memos(), ["a"]);
}

#[test]
fn gateway_cannot_alter_a_report() {
    let (mut model, [mut first, mut second]) = create_devices();
    model.propose_payment(&mut first, &build_payment("a", 1), 0..3);
    second.enqueue(&[build_payment("b", 1)]).unwrap();
    model.set_down_count(2);
    for alteration in 0..6 {
        let proposal = loop {
            model.now = model.now.max(second.get_next_timeout().unwrap());
            match second.poll(model.now).unwrap().action.unwrap() {
                Action::Propose { proposal, .. } => break proposal,
                action => {
                    let result = model.perform_action(action);
                    second.handle_result(model.now, result);
                }
            }
        };
        assert_eq!(proposal.transfer, None, "before alteration {alteration}");
        let mut report = model.submit_proposal(proposal);
        report.transfer = None;
        match alteration {
            2 => report.states.retain(|state| state.body.accepted.is_none()),
            3 => report.states.iter_mut().for_each(|state| state.body.accepted = None),
            4 => report.states = vec![report.states[4].clone(); 5],
            _ => {}
        }
        // The first ballot may be below that of the other device.
        let result = (alteration > 0).then_some(report).ok_or(Failure::Unreachable);
        second.handle_result(model.now, ActionResult::Propose(result));
    }
    model.run_machine(&mut second);
    assert_eq!(model.get_paid_memos(), ["a", "b"]);
}

#[test]
fn pending_transfer_of_0_3_is_sent_only_if_it_is_chosen() {
    const PROPOSAL_KEY: u8 = 16;
    for has_competitor in [true, false] {
        // The acceptors of another model leave no state in this one, and 0.3.0 stores no proposal.
        let (mut old_model, mut store) = (Model::new(100), create_store(KeyOrigin::Generated));
        let mut old = open_device(&mut old_model, store.clone(), 0);
        let pending = old_model.sign_payments(&mut old, &[build_payment("a", 1)]);
        assert!(store.read_value(&[PROPOSAL_KEY]).unwrap().is_some());
        store.commit_batch(&WriteBatch::from_iter([(vec![PROPOSAL_KEY], None)])).unwrap();

        let (mut model, [_, mut second]) = create_devices();
        if has_competitor {
            let in_transit = model.sign_payments(&mut second, &[build_payment("b", 1)]);
            model.sent.insert(0, in_transit.transfer);
        }
        let mut upgraded = model.open_machine(store).unwrap();
        let receipt = model.run_machine(&mut upgraded).remove(0).1.unwrap();
        assert_eq!(receipt.certificate.transfer == pending.transfer, !has_competitor);
        assert_eq!(model.get_paid_memos(), ["b", "a"][usize::from(!has_competitor)..]);
    }
}

#[test]
fn shed_second_phase_is_repeated_without_a_first_phase() {
    let rejections: [fn() -> ActionResult; 2] = [
        || ActionResult::Propose(Err(Failure::Overloaded)),
        || ActionResult::Failed(RequestError::new("overloaded", "the budget is exhausted")),
    ];
    for build_rejection in rejections {
        let (mut model, [mut first, mut second]) = create_devices();
        model.propose_payment(&mut first, &build_payment("a", 1), 0..VALIDATOR_COUNT);
        second.enqueue(&[build_payment("b", 1)]).unwrap();
        // The gateway sheds the proposal that follows each first phase.
        let mut is_overloaded = false;
        for _ in 0..40 {
            model.now = model.now.max(second.get_next_timeout().unwrap_or_default());
            let Some(action) = second.poll(model.now).unwrap().action else { break };
            let is_first_phase =
                matches!(&action, Action::Propose { proposal, .. } if proposal.transfer.is_none());
            let result = if is_overloaded && matches!(action, Action::Propose { .. }) {
                build_rejection()
            } else {
                model.perform_action(action)
            };
            is_overloaded = is_first_phase;
            second.handle_result(model.now, result);
        }
        assert_eq!(model.get_paid_memos(), ["a", "b"]);
    }
}

/// Returns a network with an opening fee, whose first `allowance_count` validators have an allowance.
fn start_with_allowances(allowance_count: usize, balances: &[u64]) -> Model {
    let test = TestNetwork::new(VALIDATOR_COUNT, balances).with_opening_fee(Amount(10), 2);
    Model::from_cluster(Cluster::start_with_settings(test, |index, settings| {
        let burst_count = (index < allowance_count).into();
        settings.opening_allowance = OpeningAllowance::new(burst_count, Duration::from_hours(1));
    }))
}

/// Returns device 1 with the payment "b", after device 0 has proposed "a" without its opening fee.
fn propose_without_fee(allowance_count: usize) -> (Model, Machine) {
    let mut model = start_with_allowances(allowance_count, &[100, 1]);
    let mut device = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    let slot = Slot { sender: device.get_address(), sequence: Sequence::ZERO };
    let outputs = vec![build_payment_to(10, "a", 1).output];
    let transfer = Some(ProposedTransfer::new_payment(
        Transfer::new_randomized(slot, outputs, Seed::default()).unwrap(),
    ));
    let ballot = Ballot { round: 1, nonce: [0; 16] };
    model.submit_proposal(Proposal {
        slot,
        ballot,
        transfer,
        openings: None,
        terms: ProposalTerms::default(),
    });
    device.enqueue(&[build_payment("b", 1)]).unwrap();
    (model, device)
}

#[test]
fn refused_proposal_blocks_no_other_device() {
    for (allowance_count, expected) in [(0, &["b"][..]), (2, &["b"]), (7, &["a", "b"])] {
        let (mut model, mut device) = propose_without_fee(allowance_count);
        model.run_actions(&mut device, 100).unwrap();
        assert_eq!(model.get_paid_memos(), expected, "{allowance_count} allowances");
    }
}

fn open_device_without_fee() -> Machine {
    let network_without_fee = TestNetwork::new(VALIDATOR_COUNT, &[100, 1]).network;
    let (key, store) = (TestNetwork::derive_account_key(0), create_store(KeyOrigin::Generated));
    let mut device = WalletMachine::open(network_without_fee, key, store, [99; 32]).unwrap();
    device.set_device(0).unwrap();
    device
}

#[test]
fn allowance_of_one_validator_blocks_neither_a_payment_nor_a_restore() {
    let mut model = start_with_allowances(1, &[100, 1]);
    let mut outdated = open_device_without_fee();
    outdated.enqueue(&[build_payment_to(10, "a", 1)]).unwrap();
    // Both of its first phases fail. It would then read the fee.
    model.run_actions(&mut outdated, 4).unwrap();
    let mut restored = restore_device(&mut model, 1);
    assert_eq!(restored.get_progress().restore, RestoreState::NotNeeded);
    model.set_down_count(2);
    restored.enqueue(&[build_payment("b", 1)]).unwrap();
    model.run_machine(&mut restored);
    assert_eq!(model.get_paid_memos(), ["b"]);
}

#[test]
fn payment_that_arrives_during_the_first_phase_is_not_proposed_without_its_fee() {
    for is_replacement in [false, true] {
        let mut model = start_with_allowances(1, &[100, 1]);
        let mut device = open_device_without_fee();
        model.check_copies(&mut device);
        let first = build_payment("a", 1);
        device.enqueue(std::slice::from_ref(&first)).unwrap();
        let first_phase = loop {
            match device.poll(model.now).unwrap().action.unwrap() {
                action @ Action::Propose { .. } => break action,
                action => device.handle_result(model.now, model.perform_action(action)),
            }
        };
        if is_replacement {
            device.prepare_cancellation(&[first.key]).unwrap();
        }
        device.enqueue(&[build_payment_to(10, "late", 1)]).unwrap();
        assert!(device.poll(model.now).unwrap().action.is_none());
        device.handle_result(model.now, model.perform_action(first_phase));
        model.run_machine(&mut device);
        model.run_machine(&mut device);
        let (payments, fee) = model.certified.values().last().unwrap().transfer.split_opening_fee();
        assert_eq!((payments[0].memo.as_bytes(), fee.0), (&b"late"[..], 10), "{is_replacement}");
    }
}

/// A gateway then forwards their votes to the others.
#[test]
fn proposal_that_more_than_f_allowances_admit_is_signed() {
    let (mut model, mut device) = propose_without_fee(3);
    model.run_machine(&mut device);
    assert_eq!(
        model.sent[&0].expect_payment().get_outputs(),
        [build_payment_to(10, "a", 1).output]
    );
}

#[test]
fn abandoned_proposals_do_not_block_a_large_payroll() {
    let mut model = start_with_allowances(0, &[&[5000; 200][..], &[1 << 50]].concat());
    let mut reserved_bytes = 1 << 19;
    for sender in 1..200 {
        let key = TestNetwork::derive_account_key(sender);
        let proposal = Proposal {
            slot: Slot { sender: (&key).into(), sequence: Sequence::ZERO },
            ballot: Ballot { round: 1, nonce: [0; 16] },
            transfer: None,
            openings: None,
            terms: ProposalTerms { reserved_bytes, ..ProposalTerms::default() },
        };
        let request =
            Request::Propose(proposal.sign(model.cluster.test.network.get_id(), &key).into());
        let responses = Vec::from_iter(
            (0..VALIDATOR_COUNT)
                .map(|index| model.cluster.send_intercepted_request(index, request.clone())),
        );
        reserved_bytes >>= u32::from(responses[0] == Some(Response::Acceptor(Default::default())));
    }
    assert_eq!(reserved_bytes, 512);
    let mut device = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    let payments =
        Vec::from_iter((300..320).map(|index| build_payment_to(index, &format!("{index:064}"), 1)));
    device.enqueue(&payments).unwrap();
    let results = model.run_actions(&mut device, 100).unwrap();
    assert!(results.iter().all(|(_, result)| result.is_ok()), "{results:?}");
    assert_eq!((results.len(), model.certified.len()), (20, 7));
    let payments =
        Vec::from_iter((0..MAX_OUTPUTS).map(|index| build_payment(&index.to_string(), 1)));
    device.enqueue(&payments).unwrap();
    let results = model.run_actions(&mut device, 3 * MAX_OUTPUTS).unwrap();
    assert_eq!(results.iter().filter(|(_, result)| result.is_ok()).count(), MAX_OUTPUTS);
}

/// Runs 40 actions of `slow`, while `busy` pays before each of its proposals arrives.
fn run_beside_busy_device(model: &mut Model, slow: &mut Machine, busy: &mut Machine) {
    for index in 0..40 {
        model.now = model.now.max(slow.get_next_timeout().unwrap_or_default());
        let Some(action) = slow.poll(model.now).unwrap().action else { break };
        if matches!(action, Action::Propose { .. }) {
            pay_key(model, busy, &format!("busy{index}")).unwrap();
        }
        let result = model.perform_action(action);
        slow.handle_result(model.now, result);
    }
}

#[test]
fn restore_searches_only_one_slot_of_a_busy_device() {
    let (mut model, [mut busy, _]) = create_devices();
    let mut slow = model.open_machine(create_store(KeyOrigin::Imported)).unwrap();
    slow.set_device(2).unwrap();
    slow.request_restore(RestorePolicy::AllValidators);
    run_beside_busy_device(&mut model, &mut slow, &mut busy);
    assert_eq!(slow.get_progress().restore, RestoreState::NotNeeded);
}

/// Lets each of `devices` pay without a break for `duration`. Each round of actions takes 20 ms.
fn pay_continuously(model: &mut Model, devices: &mut [Machine], duration: Duration) {
    let end_time = model.now + duration;
    while model.now < end_time {
        model.now += Duration::from_millis(20);
        for device in &mut *devices {
            if device.get_progress().unfinished_count == 0 {
                device.enqueue(&[build_payment(&format!("{}", model.now.as_micros()), 1)]).unwrap();
            }
            if let Some(action) = device.poll(model.now).unwrap().action {
                let result = model.perform_action(action);
                device.handle_result(model.now, result);
            }
        }
    }
}

/// Runs up to `action_count` actions of `slow`, until it has no work. The `busy` devices can pay more than
/// twice while each of its requests, and each response, is in transit.
fn run_slow_device(
    model: &mut Model,
    slow: &mut Machine,
    busy: &mut [Machine],
    action_count: usize,
) {
    const LATENCY: Duration = Duration::from_millis(250);
    for _ in 0..action_count {
        let delay = slow.get_next_timeout().unwrap_or_default().saturating_sub(model.now);
        pay_continuously(model, busy, delay);
        let Some(action) = slow.poll(model.now).unwrap().action else { break };
        pay_continuously(model, busy, LATENCY);
        let result = model.perform_action(action);
        pay_continuously(model, busy, LATENCY);
        slow.handle_result(model.now, result);
    }
}

fn open_busy_devices(model: &mut Model, count: u8) -> Vec<Machine> {
    Vec::from_iter(
        (0..count).map(|number| open_device(model, create_store(KeyOrigin::Generated), number)),
    )
}

#[test]
fn busy_devices_do_not_starve_a_payment() {
    for busy_count in 1..=3 {
        let mut model = Model::new(10_000);
        let mut busy = open_busy_devices(&mut model, busy_count);
        let mut slow = open_device(&mut model, create_store(KeyOrigin::Generated), 9);
        for key in ["a", "b"] {
            slow.enqueue(&[build_payment(key, 1)]).unwrap();
            run_slow_device(&mut model, &mut slow, &mut busy, 40);
            let paid_count = model.get_paid_memos().iter().filter(|memo| **memo == key).count();
            assert_eq!(paid_count, 1, "{busy_count} busy devices");
        }
    }
}

#[test]
fn each_of_12_busy_devices_pays_within_30_slots() {
    let mut model = Model::new(10_000);
    let mut devices = open_busy_devices(&mut model, 12);
    while model.certified.len() < 30 {
        model.now += Duration::from_millis(200);
        pay_continuously(&mut model, &mut devices, Duration::from_millis(20));
    }
    let numbers = model.certified.values().filter_map(|each| get_device_number(&each.transfer));
    assert_eq!(BTreeSet::from_iter(numbers), BTreeSet::from_iter(0..12));
}

#[test]
fn busy_devices_do_not_starve_a_restore() {
    for busy_count in 1..=3 {
        let mut model = Model::new(10_000);
        let mut busy = open_busy_devices(&mut model, busy_count);
        let mut slow = model.open_machine(create_store(KeyOrigin::Imported)).unwrap();
        slow.set_device(9).unwrap();
        slow.request_restore(RestorePolicy::AllValidators);
        run_slow_device(&mut model, &mut slow, &mut busy, 40);
        assert_eq!(
            slow.get_progress().restore,
            RestoreState::NotNeeded,
            "{busy_count} busy devices"
        );
    }
}

#[test]
fn replayed_request_of_a_crashed_device_causes_one_pause() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let address = open_device(&mut model, store.clone(), 0).get_address();
    let request = Proposal {
        slot: Slot { sender: address, sequence: Sequence::ZERO },
        ballot: Ballot { round: 0, nonce: [1; 16] },
        transfer: None,
        openings: None,
        terms: ProposalTerms { pause_ms: 3000, ..ProposalTerms::default() },
    };
    let durations_s = ["a", "b"].map(|key| {
        model.submit_proposal(request.clone());
        let (mut device, start_time) = (model.open_machine(store.clone()).unwrap(), model.now);
        model.sign_payments(&mut device, &[build_payment(key, 1)]);
        let duration = model.now - start_time;
        model.run_machine(&mut device).remove(0).1.unwrap();
        duration.as_secs()
    });
    assert_eq!(durations_s, [3, 0]);
}

/// Makes validator 0 report the requests that `list_requests` returns for the sequence of each proposal.
fn falsify_pause_requests(
    model: &mut Model,
    mut list_requests: impl FnMut(Sequence) -> Vec<PauseRequest> + Send + 'static,
) {
    model.cluster.get_node(0).interceptor = Some(Box::new(move |request, mut response| {
        if let (Request::Propose(signed), Response::Acceptor(report)) = (request, &mut response)
            && !report.states.is_empty()
        {
            report.pause_requests = list_requests(signed.proposal.slot.sequence);
        }
        Some(response)
    }));
}

fn sign_pause_request(network_id: &NetworkId, device: u8, sequence: Sequence) -> PauseRequest {
    let key = TestNetwork::derive_account_key(0);
    let proposal = Proposal {
        slot: Slot { sender: (&key).into(), sequence },
        ballot: Ballot { round: 1, nonce: [device; 16] },
        transfer: None,
        openings: None,
        terms: ProposalTerms { pause_ms: 8000, ..ProposalTerms::default() },
    };
    PauseRequest { sequence, header: proposal.sign(network_id, &key).compute_header(network_id) }
}

#[test]
fn byzantine_validator_cannot_hide_a_request_behind_a_later_one() {
    let mut model = Model::new(10_000);
    let network_id = *model.cluster.test.network.get_id();
    falsify_pause_requests(&mut model, move |sequence| {
        vec![sign_pause_request(&network_id, 0, sequence)]
    });
    let mut busy = open_busy_devices(&mut model, 1);
    let mut slow = open_device(&mut model, create_store(KeyOrigin::Generated), 9);
    slow.enqueue(&[build_payment("a", 1)]).unwrap();
    run_slow_device(&mut model, &mut slow, &mut busy, 40);
    assert!(model.get_paid_memos().contains(&"a"));
}

#[test]
fn saved_requests_cause_one_pause_per_device_and_20_s_per_payment() {
    for (device_count, expected_s) in [(1, 8), (17, 20)] {
        let (mut model, [mut device, _]) = create_devices();
        for index in 0..17 {
            pay_key(&mut model, &mut device, &index.to_string()).unwrap();
        }
        let network_id = *model.cluster.test.network.get_id();
        let mut saved = (0..17).map(move |index| {
            sign_pause_request(&network_id, 1 + index % device_count, Sequence(index.into()))
        });
        falsify_pause_requests(&mut model, move |_| Vec::from_iter(saved.next()));
        let start_time = model.now;
        model.sign_payments(&mut device, &[build_payment("a", 1)]);
        assert_eq!((model.now - start_time).as_secs(), expected_s);
    }
}

#[test]
fn gateway_of_a_busy_device_cannot_hide_a_request() {
    let mut model = Model::new(10_000);
    model.device_without_requests = Some(0);
    let mut busy = open_busy_devices(&mut model, 1);
    let mut slow = open_device(&mut model, create_store(KeyOrigin::Generated), 9);
    slow.enqueue(&[build_payment("a", 1)]).unwrap();
    run_slow_device(&mut model, &mut slow, &mut busy, 40);
    assert!(model.get_paid_memos().contains(&"a"));
}

#[test]
#[should_panic(expected = "known issue: no route reports a request for a pause")]
fn known_issue_only_gateway_of_both_devices_removes_each_request() {
    let mut model = Model::new(10_000);
    for node in &mut model.cluster.nodes {
        node.interceptor = Some(Box::new(|_, mut response| {
            if let Response::Acceptor(report) = &mut response {
                report.pause_requests.clear();
            }
            Some(response)
        }));
    }
    let mut busy = open_busy_devices(&mut model, 1);
    let mut slow = open_device(&mut model, create_store(KeyOrigin::Generated), 9);
    slow.enqueue(&[build_payment("a", 1)]).unwrap();
    run_slow_device(&mut model, &mut slow, &mut busy, 40);
    assert!(
        model.get_paid_memos().contains(&"a"),
        "known issue: no route reports a request for a pause"
    );
}

#[test]
fn report_keeps_the_longest_active_request_of_many_devices() {
    for (other_pause_ms, delay_s) in [(1000, 0), (9000, 10)] {
        let (mut model, [device, _]) = create_devices();
        let build_request = |number, round, pause_ms| Proposal {
            slot: Slot { sender: device.get_address(), sequence: Sequence::ZERO },
            ballot: Ballot { round, nonce: [number; 16] },
            transfer: None,
            openings: None,
            terms: ProposalTerms { pause_ms, ..ProposalTerms::default() },
        };
        for number in 10..20 {
            model.submit_proposal(build_request(number, 2, other_pause_ms));
        }
        model.cluster.now += Duration::from_secs(delay_s);
        let requests = model.submit_proposal(build_request(9, 1, 5000)).pause_requests;
        assert!(requests.iter().any(|each| each.get_device_number() == 9), "delay_s = {delay_s}");
    }
}

#[test]
fn copies_of_one_request_do_not_fill_a_report() {
    let (mut model, [device, _]) = create_devices();
    let [short, long] = [1, 2].map(|number| Proposal {
        slot: Slot { sender: device.get_address(), sequence: Sequence::ZERO },
        ballot: Ballot { round: 1, nonce: [number; 16] },
        transfer: None,
        openings: None,
        terms: ProposalTerms { pause_ms: u16::from(number) * 1000, ..ProposalTerms::default() },
    });
    let request = model.submit_proposal(short).pause_requests[0];
    let mut report = model.submit_proposal(long.clone());
    assert!(report.verify(&model.cluster.test.network, &long, 1));
    report.pause_requests = vec![request; 8];
    assert!(!report.verify(&model.cluster.test.network, &long, 1));
}

#[test]
fn payroll_shrinks_its_transfer_until_the_upload_fits_a_pause() {
    const UPLOAD_TIME_PER_OUTPUT: Duration = Duration::from_millis(30);
    let mut model = Model::new(10_000);
    let mut devices = open_busy_devices(&mut model, 2);
    let [slow, other] = &mut devices[..] else { unreachable!() };
    slow.enqueue(&Vec::from_iter((0..1000).map(|row| build_payment(&row.to_string(), 1)))).unwrap();
    for index in 0..40 {
        model.now = model.now.max(slow.get_next_timeout().unwrap_or_default());
        let Some(action) = slow.poll(model.now).unwrap().action else { break };
        if let Action::Propose { proposal: Proposal { transfer: Some(transfer), .. }, .. } = &action
        {
            let upload_time = UPLOAD_TIME_PER_OUTPUT * transfer.count_outputs() as u32;
            model.now += upload_time;
            if upload_time > MAX_PAUSE {
                other.enqueue(&[build_payment(&format!("other{index}"), 1)]).unwrap();
                model.run_actions(other, 300).unwrap().remove(0).1.unwrap();
            }
        }
        slow.handle_result(model.now, model.perform_action(action));
    }
    assert_eq!(slow.get_progress().unfinished_count, 0);
}

#[test]
fn devices_sign_one_transfer_after_more_than_f_disk_losses() {
    let (mut model, [mut first, mut second]) = create_devices();
    model.reachable = 0..5;
    let chosen = model.sign_payments(&mut first, &[build_payment("a", 1)]);
    (2..5).for_each(|index| model.cluster.replace_disks(index, &[]));
    model.reachable = 2..7;
    let signed = model.sign_payments(&mut second, &[build_payment("b", 1)]);
    assert_eq!(signed, chosen);
}

#[test]
#[should_panic(expected = "known issue: no ballot has a transfer of 0.3.0")]
fn known_issue_device_misses_a_transfer_that_0_3_has_sent() {
    let (mut model, [mut device, _]) = create_devices();
    let sent = model.cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    model.cluster.lock_transfers(5..7, std::slice::from_ref(&sent));
    model.set_down_count(2);
    let signed = model.sign_payments(&mut device, &[build_payment("a", 1)]);
    assert_eq!(signed, sent, "known issue: no ballot has a transfer of 0.3.0");
}

#[test]
#[should_panic(expected = "known issue: a full list hides a request for a pause")]
fn known_issue_gateway_hides_a_request_behind_those_of_eight_devices() {
    let (mut model, [device, _]) = create_devices();
    let proposal = Proposal {
        slot: Slot { sender: device.get_address(), sequence: Sequence::ZERO },
        ballot: Ballot { round: 1, nonce: [9; 16] },
        transfer: None,
        openings: None,
        terms: ProposalTerms { pause_ms: 9000, ..ProposalTerms::default() },
    };
    let (mut report, network) =
        (model.submit_proposal(proposal.clone()), &model.cluster.test.network);
    assert!(report.verify(network, &proposal, VALIDATOR_COUNT));
    report.pause_requests = Vec::from_iter(
        (0..8).map(|number| sign_pause_request(network.get_id(), number, Sequence::ZERO)),
    );
    assert!(
        !report.verify(network, &proposal, 1),
        "known issue: a full list hides a request for a pause"
    );
}
