//! A pending transfer whose slot is used, after the validators have pruned its certificate.

use quorumpay_client::{Outcome, PendingReason};
use quorumpay_protocol::{Amount, Sequence, testing::TestNetwork};
use quorumpay_testkit::byzantine::ReadMutation::ReplaceSequences;
use quorumpay_wallet::*;

use crate::{
    devices::{Machine, open_device, pay_key},
    model::*,
};

/// Returns a wallet that has not learned that "signed" is final, and has "queued" behind it.
fn prune_pending_transfer() -> (Model, WalletMachine<MemoryStore>) {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut machine = model.open_machine(store.clone()).unwrap();
    let signed = model.sign_payments(&mut machine, &[build_payment("signed", 60)]);
    model.submit_transfer(signed);
    model.is_pruned = true;
    let mut machine = model.open_machine(store).unwrap();
    machine.enqueue(&[build_payment("queued", 1)]).unwrap();
    (model, machine)
}

#[test]
fn indexer_supplies_the_receipt() {
    let (mut model, mut machine) = prune_pending_transfer();
    assert!(matches!(model.run_machine(&mut machine)[..], [(_, Ok(_)), (_, Ok(_))]));
    assert_eq!(model.get_paid_memos(), ["signed", "queued"]);
}

#[test]
fn without_an_indexer_the_payment_is_never_repeated_and_resolves_later() {
    let (mut model, mut machine) = prune_pending_transfer();
    model.has_indexer = false;
    let results = model.run_machine(&mut machine);
    assert!(matches!(
        results[..],
        [(_, Err(WalletError::Indeterminate(_))), (_, Err(WalletError::Blocked(_)))]
    ));
    assert_eq!(machine.list_unfinished().len(), 2);
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    let Progress { next_sequence, proven_balance, missing_transfer_count, .. } =
        machine.get_progress();
    assert_eq!(
        (next_sequence, proven_balance, missing_transfer_count),
        (Sequence(1), Amount(40), 1)
    );
    let payments = [build_payment("signed", 60), build_payment("queued", 1)];
    assert_eq!(machine.enqueue(&payments[..1]).unwrap(), [PaymentStatus::Indeterminate]);
    assert_eq!(model.get_paid_memos(), ["signed"]);

    machine.import_certificate(&model.certified[&0]).unwrap();
    let statuses = machine.enqueue(&payments).unwrap();
    assert!(matches!(statuses[..], [PaymentStatus::Final(_), PaymentStatus::Unfinished]));
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["signed", "queued"]);
}

#[test]
fn imported_key_is_restored_without_any_certificate() {
    let (mut model, _) = prune_pending_transfer();
    let mut machine = model.open_machine(create_store(KeyOrigin::Imported)).unwrap();
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    let Progress { restore, next_sequence, missing_transfer_count, .. } = machine.get_progress();
    assert_eq!(
        (restore, next_sequence, missing_transfer_count),
        (RestoreState::NotNeeded, Sequence(1), 1)
    );
}

#[test]
fn gateway_indexer_and_f_validators_cannot_close_a_slot() {
    let mut model = Model::new(100);
    let mut machine = model.open_machine(create_store(KeyOrigin::Generated)).unwrap();
    let signed = model.sign_payments(&mut machine, &[build_payment("a", 1)]);
    let mut forged = model.cluster.test.certify_transfer(&signed);
    forged.proof.votes = forged.proof.votes[..2].into();
    (0..2).for_each(|index| model.cluster.set_mutation(index, ReplaceSequences(Sequence(1))));
    for _ in 0..40 {
        model.now = model.now.max(machine.get_next_timeout().unwrap());
        let Effects { action, results } = machine.poll(model.now).unwrap();
        assert!(results.is_empty());
        let result = match action.unwrap() {
            Action::Submit(..) => {
                ActionResult::Submit(Outcome::Pending(PendingReason::OutcomeUnknown))
            }
            Action::FetchCertificates(_) => ActionResult::FetchCertificates(vec![forged.clone()]),
            action => model.perform_action(action),
        };
        machine.handle_result(model.now, result);
    }
    assert!(matches!(model.run_machine(&mut machine)[..], [(_, Ok(_))]));
}

#[test]
fn indexer_outage_ends_no_payment_even_in_a_restore() {
    let (mut model, mut machine) = prune_pending_transfer();
    model.is_indexer_down = true;
    assert!(model.run_machine(&mut machine).is_empty());
    machine.request_restore(RestorePolicy::AllValidators);
    assert!(model.run_machine(&mut machine).is_empty());
    model.is_indexer_down = false;
    assert!(matches!(model.run_machine(&mut machine)[..], [(_, Ok(_)), (_, Ok(_))]));
}

#[test]
fn accepting_missing_history_ends_the_wait_for_an_indexer() {
    let (mut model, mut machine) = prune_pending_transfer();
    model.is_indexer_down = true;
    model.run_machine(&mut machine);
    machine.accept_missing_history();
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_))), (_, Ok(_))]));
    assert_eq!(model.get_paid_memos(), ["signed", "queued"]);
}

#[test]
fn unknown_outcome_on_one_route_and_silence_on_another_end_no_payment() {
    let (mut model, mut machine) = prune_pending_transfer();
    (model.is_pruned, model.has_indexer) = (false, false);
    let mut reasons =
        [PendingReason::OutcomeUnknown, PendingReason::Unreachable].into_iter().cycle();
    for _ in 0..40 {
        model.now = model.now.max(machine.get_next_timeout().unwrap());
        let Effects { action, results } = machine.poll(model.now).unwrap();
        assert!(results.is_empty());
        let mut result = match action.unwrap() {
            Action::Submit(..) => ActionResult::Submit(Outcome::Pending(reasons.next().unwrap())),
            action => model.perform_action(action),
        };
        // A state query through a gateway returns no certificate.
        if let ActionResult::QueryState(replies) = &mut result {
            replies.values_mut().for_each(|reply| reply.certificate = None);
        }
        machine.handle_result(model.now, result);
    }
    assert!(matches!(model.run_machine(&mut machine)[..], [(_, Ok(_)), (_, Ok(_))]));
}

/// Returns the store of a device with the unsigned or proposed payment "a". Another device has paid "b"
/// in that slot, and no server has its certificate.
fn store_payment_behind_other_device(is_proposed: bool) -> (Model, MemoryStore, Machine) {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut first = open_device(&mut model, store.clone(), 0);
    let mut second = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
    match is_proposed {
        true => model.propose_payment(&mut first, &build_payment("a", 1), 0..0),
        false => drop(first.enqueue(&[build_payment("a", 1)]).unwrap()),
    }
    pay_key(&mut model, &mut second, "b").unwrap();
    (model.is_pruned, model.has_indexer) = (true, false);
    (model, store, first)
}

#[test]
fn indeterminate_payment_is_not_made_without_another_call() {
    for (is_proposed, is_reopened) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut model, store, mut machine) = store_payment_behind_other_device(is_proposed);
        let error = model.run_machine(&mut machine).remove(0).1.unwrap_err();
        assert_eq!(matches!(error, WalletError::Indeterminate(_)), is_proposed);
        if is_reopened {
            machine = model.open_machine(store).unwrap();
        }
        model.has_indexer = true;
        machine.request_restore(RestorePolicy::AllValidators);
        model.run_machine(&mut machine);
        machine.import_certificate(&model.certified[&0]).unwrap();
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos().contains(&"a"), !is_proposed);
        machine.enqueue(&[build_payment("a", 1)]).unwrap();
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos(), ["b", "a"]);
    }
}

#[test]
fn repeated_call_for_a_blocked_payment_returns_after_a_restart() {
    let (mut model, store, mut machine) = store_payment_behind_other_device(false);
    model.run_machine(&mut machine);
    let statuses = model.open_machine(store).unwrap().enqueue(&[build_payment("a", 1)]).unwrap();
    assert_eq!(statuses, [PaymentStatus::Blocked]);
}

#[test]
fn call_during_a_restore_returns_if_its_payment_stays_blocked() {
    let (mut model, _, mut machine) = store_payment_behind_other_device(false);
    machine.request_restore(RestorePolicy::AllValidators);
    assert!(matches!(model.run_machine(&mut machine)[..], [(_, Err(_))]));
}

#[test]
fn cancellation_fails_if_an_unknown_transfer_may_have_made_the_payment() {
    for is_indexer_down in [false, true] {
        let (mut model, _, mut machine) = store_payment_behind_other_device(false);
        model.is_indexer_down = is_indexer_down;
        model.run_machine(&mut machine);
        model.check_copies(&mut machine);
        let result = machine.cancel_payments(&["a".parse().unwrap()]);
        assert!(matches!(result, Err(WalletError::Indeterminate(_))));
        assert_eq!(machine.list_unfinished(), []);
    }
}

/// A cancellation's check runs between two steps of an agreement, and finds that the slot is used.
#[test]
fn accepting_the_missing_history_leaves_no_transfer_for_a_closed_slot() {
    for has_transfer in [false, true] {
        let (mut model, key) =
            (Model::new(100), AccountKey::External(TestNetwork::derive_address(0)));
        let mut other = open_device(&mut model, create_store(KeyOrigin::Generated), 1);
        let (network, store) =
            (model.cluster.test.network.clone(), create_store(KeyOrigin::Generated));
        let mut machine = WalletMachine::open(network, key, store, [0; 32]).unwrap();
        machine.require_agreement();
        machine.enqueue(&[build_payment("a", 1)]).unwrap();
        let mut is_last_step = false;
        while !is_last_step {
            let action = machine.poll(model.now).unwrap().action.unwrap();
            is_last_step = matches!(&action, Action::Propose { proposal, .. }
                if proposal.transfer.is_some() == has_transfer);
            machine.handle_result(model.now, model.perform_action(action));
        }
        pay_key(&mut model, &mut other, "b").unwrap();
        (model.is_pruned, model.is_indexer_down) = (true, true);
        machine.prepare_cancellation(&["unused".parse().unwrap()]).unwrap();
        while machine.is_checking_copies() {
            model.run_actions(&mut machine, 1).unwrap();
        }

        model.now = machine.get_next_timeout().unwrap();
        let action = machine.poll(model.now).unwrap().action.unwrap();
        machine.accept_missing_history();
        machine.poll(model.now).unwrap();
        machine.handle_result(model.now, model.perform_action(action));
        machine.enqueue(&[build_payment("c", 1)]).unwrap();
        model.run_actions(&mut machine, 60).unwrap();
        assert_eq!(model.get_paid_memos().last(), Some(&"c"), "has_transfer={has_transfer}");
        assert_eq!(model.get_paid_memos().iter().filter(|memo| **memo == "a").count(), 1);
    }
}
