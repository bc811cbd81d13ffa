//! A store and its copy run at the same time, and neither makes a payment that the other has cancelled.

use quorumpay_wallet::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{devices::*, model::*};

const SEED_COUNT: u64 = 150;
const STEP_COUNT: usize = 100;

/// Returns an open store that has paid and then stored `keys`, and its open copy with `copy_identity`.
fn open_copies(
    model: &mut Model,
    keys: &[&str],
    is_reopened: bool,
    copy_identity: u8,
) -> [(MemoryStore, Machine); 2] {
    let store = create_store(KeyOrigin::Generated).copy_with_identity(vec![1]);
    let mut original = model.open_machine(store.clone()).unwrap();
    pay_key(model, &mut original, "earlier").unwrap();
    original.enqueue(&Vec::from_iter(keys.iter().map(|key| build_payment(key, 1)))).unwrap();
    original.commit_changes().unwrap();
    if is_reopened {
        original = model.open_machine(store.clone()).unwrap();
    }
    let copy = store.copy_with_identity(vec![copy_identity]);
    [(store, original), (copy.clone(), model.open_machine(copy).unwrap())]
}

#[test]
fn running_copy_makes_no_cancelled_payment() {
    for (copy_identity, action_count) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
        let mut model = Model::new(100).with_agreement();
        let [(_, mut original), (_, mut copy)] =
            open_copies(&mut model, &["a"], false, copy_identity);
        // The copy finds the slot undecided, and its connection then stalls.
        model.run_actions(&mut copy, action_count).unwrap();
        model.cancel_payments(&mut original, &["a"]).unwrap();
        model.run_machine(&mut copy);
        assert_eq!(model.get_paid_memos(), ["earlier"], "{copy_identity}, {action_count}");
        assert!(copy.is_possibly_cancelled(&"a".parse().unwrap()));
    }
}

#[test]
fn original_that_has_stayed_open_makes_no_payment_that_its_copy_has_cancelled() {
    for mut model in [Model::new(100), Model::new(100).with_agreement()] {
        let [(_, mut original), (_, mut copy)] = open_copies(&mut model, &["a"], false, 2);
        model.cancel_payments(&mut copy, &["a"]).unwrap();
        model.run_machine(&mut original);
        assert_eq!(model.get_paid_memos(), ["earlier"]);
        pay_key(&mut model, &mut original, "a").unwrap();
    }
}

#[test]
fn cancellations_of_a_device_that_has_never_paid_block_no_new_payment() {
    let mut model = Model::new(100);
    let [(_, mut original), _] = open_copies(&mut model, &[], false, 2);
    let mut other = model.open_default(create_store(KeyOrigin::Imported));
    defaults::restore_wallet(&mut model, &mut other);
    model.certified.values().for_each(|each| other.import_certificate(each).unwrap());
    for key in ["a", "b", "c"] {
        other.enqueue(&[build_payment(key, 1)]).unwrap();
        model.cancel_payments(&mut other, &[key]).unwrap();
    }
    assert!(model.certified.values().rev().take(3).all(|each| each.transfer.is_cancellation()));
    original.enqueue(&[build_payment("new", 1)]).unwrap();
    model.run_actions(&mut original, 40).unwrap();
    assert_eq!(model.get_paid_memos(), ["earlier", "new"]);
}

#[test]
#[should_panic(expected = "known issue: an open store takes the cancellation for a fence")]
fn known_issue_open_original_makes_a_payment_that_its_snapshot_has_cancelled() {
    let mut model = Model::new(100);
    let [(_, mut original), (_, mut snapshot)] = open_copies(&mut model, &["a"], false, 1);
    model.cancel_payments(&mut snapshot, &["a"]).unwrap();
    model.run_machine(&mut original);
    assert_eq!(
        model.get_paid_memos(),
        ["earlier"],
        "known issue: an open store takes the cancellation for a fence"
    );
}

#[test]
fn store_keeps_its_other_payments_whichever_step_of_its_cancellation_fails() {
    for (failure_index, is_performed, is_reopened) in
        (0..10).flat_map(|index| [(index, true, true), (index, true, false), (index, false, false)])
    {
        let mut model = Model::new(100).with_agreement();
        let [(store, mut machine), _] = open_copies(&mut model, &["a", "b"], true, 2);
        machine.prepare_cancellation(&["a".parse().unwrap()]).unwrap();
        model.run_actions(&mut machine, failure_index).unwrap();
        model.now = model.now.max(machine.get_next_timeout().unwrap_or_default());
        if let Some(action) = machine.poll(model.now).unwrap().action {
            if is_performed {
                model.perform_action(action);
            }
            let error = RequestError::new("unreachable", "the response is lost");
            machine.handle_result(model.now, ActionResult::Failed(error));
        }
        if is_reopened {
            machine = model.open_machine(store).unwrap();
        }
        model.run_actions(&mut machine, 40).unwrap();
        assert_eq!(model.get_paid_memos(), ["earlier", "b"], "failure_index={failure_index}");
    }
}

/// Interleaves the requests and responses of both stores, each of which may cancel. Returns how many payments a store
/// has reported as cancelled.
fn run_seed(seed: u64, copy_number: Option<u8>) -> usize {
    const KEYS: [&str; 2] = ["a", "b"];
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut model = Model::new(100);
    model.requires_agreement = random.random();
    let mut copies = open_copies(&mut model, &KEYS, random.random(), 2);
    if let Some(number) = copy_number {
        copies[1].1.set_device(number).unwrap();
    }
    let (mut actions, mut responses) = ([None, None], [None, None]);
    let cancellation_steps = [random.random_range(0..6), random.random_range(0..12)];
    let (first_index, mut results) = (random.random_range(0..2), Vec::new());
    for step in 0..STEP_COUNT {
        for (key_index, key) in KEYS.into_iter().enumerate() {
            if cancellation_steps[key_index] == step {
                let machine = &mut copies[(first_index + key_index) % 2].1;
                machine.prepare_cancellation(&[key.parse().unwrap()]).unwrap();
                machine.commit_changes().unwrap();
            }
        }
        let index = random.random_range(0..2);
        let (store, machine) = &mut copies[index];
        if random.random_ratio(1, 40) {
            *machine = model.open_machine(store.clone()).unwrap();
            (actions[index], responses[index]) = (None, None);
        }
        responses[index] = responses[index].take().or_else(|| {
            let response = model.perform_action(actions[index].take()?);
            let error = RequestError::new("unreachable", "the response is lost");
            Some(if random.random_ratio(1, 10) { ActionResult::Failed(error) } else { response })
        });
        if let Some(response) = responses[index].take_if(|_| random.random_ratio(3, 4)) {
            machine.handle_result(model.now, response);
        }
        model.now = model.now.max(machine.get_next_timeout().unwrap_or_default());
        let effects = machine.poll(model.now).unwrap();
        results.extend(effects.results);
        // A new action replaces the one in flight.
        if effects.action.is_some() {
            (actions[index], responses[index]) = (effects.action, None);
        }
    }
    for (index, (_, machine)) in copies.iter_mut().enumerate() {
        let response = actions[index].take().map(|action| model.perform_action(action));
        if let Some(response) = responses[index].take().or(response) {
            machine.handle_result(model.now, response);
        }
        results.extend(model.run_actions(machine, 60).unwrap());
    }
    let is_cancelled = |key: &&str| {
        results.iter().any(|(result_key, result)| {
            result_key.as_str() == *key && matches!(result, Err(WalletError::Cancelled(_)))
        })
    };
    for key in KEYS {
        let paid_count = model.get_paid_memos().into_iter().filter(|memo| *memo == key).count();
        assert!(paid_count <= usize::from(!is_cancelled(&key)), "seed={seed}, key={key}");
    }
    KEYS.into_iter().filter(is_cancelled).count()
}

#[test]
fn no_interleaving_of_two_copies_makes_a_cancelled_payment() {
    let cancelled_count: usize = (0..SEED_COUNT).map(|seed| run_seed(seed, None)).sum();
    assert!(cancelled_count > SEED_COUNT as usize / 2, "{cancelled_count}");
}

#[test]
fn no_interleaving_with_a_numbered_copy_makes_a_cancelled_payment() {
    let cancelled_count: usize = (0..SEED_COUNT).map(|seed| run_seed(seed, Some(2))).sum();
    assert!(cancelled_count > SEED_COUNT as usize / 2, "{cancelled_count}");
}
