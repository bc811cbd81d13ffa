//! How devices choose a transfer. The model asserts that no slot gets two.

use std::time::Duration;

use quorumpay_client::Failure;
use quorumpay_protocol::{message::Request, testing::TestNetwork};
use quorumpay_testkit::byzantine::ResponseMutator;
use quorumpay_wallet::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{devices::*, model::*};

#[test]
fn interleaved_devices_pay_once_despite_liars_restarts_and_lost_messages() {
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
        let payment = [build_payment("a", 1)];
        for device in &mut devices {
            device.enqueue(&payment).unwrap();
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
        let mut sequences = stores.map(|store| {
            let mut device = model.open_machine(store).unwrap();
            model.run_actions(&mut device, 40).unwrap();
            match device.read_statuses(&payment).unwrap().remove(0) {
                PaymentStatus::Final(receipt) => receipt.certificate.transfer.get_slot().sequence.0,
                status => panic!("seed {seed}: {status:?}"),
            }
        });
        sequences.sort_unstable();
        assert_eq!((sequences, model.certified.len()), ([0, 1, 2], 3), "seed {seed}");
    }
}

#[test]
fn proposed_payment_neither_expires_nor_is_cancelled_and_another_device_completes_it() {
    let (mut model, [mut first, mut second]) = create_devices();
    let payment = build_payment("a", 1);
    model.propose_payment(&mut first, &payment, 0..1);
    assert!(matches!(first.cancel_payments(&[payment.key]), Err(WalletError::AlreadySigned(_))));
    let receipt = pay_key(&mut model, &mut second, "a").unwrap();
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
    assert!(matches!(results[..], [(_, Err(WalletError::NotSent(Some(_))))]), "{results:?}");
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
