//! Owners, claims and fences of stores with default options.

use quorumpay_protocol::{Randomness, Seed, proposal::get_device_number};
use quorumpay_wallet::{SlotAccess::*, *};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    devices::{defaults::*, *},
    model::*,
    preflights::trace_payment,
};

const AGREEMENT: [&str; 4] = ["preflight", "propose", "propose", "submit"];
const FENCE: [&str; 6] = ["preflight", "expiry", "expiry", "propose", "propose", "expiry"];

fn trace_key(model: &mut Model, machine: &mut Machine, key: &str) -> Vec<&'static str> {
    let mut names = trace_payment(model, machine, build_payment(key, 1));
    // Whether the previous certificate is due for delivery depends on the other phone's delays.
    names.retain(|name| *name != "deliver");
    names
}

fn count_cancellations(model: &Model) -> usize {
    model.certified.values().filter(|each| each.transfer.is_cancellation()).count()
}

/// Runs a state query, and follows the other stores' transfers.
fn refresh_access(model: &mut Model, machine: &mut Machine) -> SlotAccess {
    machine.request_state_query();
    model.run_machine(machine);
    machine.get_slot_access()
}

/// Certifies a transfer with `random_bytes` that no store has built.
fn certify_other_transfer(model: &mut Model, keys: &[&str], random_bytes: Seed) {
    model.submit_transfer(sign_batch_without_agreement(model, keys, random_bytes));
}

#[test]
fn phone_fences_an_owner_and_owns_the_slot_after_its_fourth_transfer() {
    let (mut model, [mut first, mut second]) = open_phones();
    assert_eq!([first.get_slot_access(), second.get_slot_access()], [Owned, Foreign]);
    assert_eq!(trace_key(&mut model, &mut second, "a"), [&FENCE[..], &AGREEMENT].concat());
    for key in ["b", "c", "d"] {
        assert_eq!(refresh_access(&mut model, &mut first), Shared, "{key}");
        assert_eq!(trace_key(&mut model, &mut second, key), AGREEMENT, "{key}");
    }
    assert_eq!(trace_key(&mut model, &mut second, "e"), ["submit"]);
    assert_eq!(refresh_access(&mut model, &mut first), Foreign);
    pay_key(&mut model, &mut first, "f").unwrap();
    // The former owner signs for a used slot, and then follows.
    pay_key(&mut model, &mut second, "g").unwrap();
    assert_eq!(model.get_paid_memos(), ["a", "b", "c", "d", "e", "f", "g"]);
    assert_eq!(count_cancellations(&model), 2);
}

#[test]
fn batch_claims_the_next_slot_too() {
    let (mut model, [mut first, mut second]) = open_phones();
    first.enqueue(&[build_payment("a", 1), build_payment("b", 1)]).unwrap();
    model.run_machine(&mut first);
    assert!(matches!(model.certified[&0].transfer.get_randomness(), Randomness::Seed(_)));
    assert_eq!(
        [first.get_slot_access(), refresh_access(&mut model, &mut second)],
        [Owned, Foreign]
    );
}

#[test]
fn fence_completes_or_cancels_the_transfer_of_an_owner() {
    for lock_count in 0..=VALIDATOR_COUNT {
        let (mut model, [mut first, mut second]) = open_phones();
        let signed = model.sign_payments(&mut first, &[build_payment("a", 1)]);
        second.enqueue(&[build_payment("b", 1)]).unwrap();
        // The locks follow the preflight.
        model.run_actions(&mut second, 1).unwrap();
        model.reachable = 0..lock_count;
        model.submit_transfer(signed);
        model.set_down_count(0);
        model.run_actions(&mut second, 40).unwrap();
        model.run_machine(&mut first);
        let expected = if lock_count <= VALIDATOR_COUNT - QUORUM { ["b", "a"] } else { ["a", "b"] };
        assert_eq!(model.get_paid_memos(), expected, "lock_count={lock_count}");
    }
}

#[test]
fn unfunded_payment_and_restore_fence_nothing() {
    let (mut model, [_, mut second]) = open_phones();
    second.enqueue(&[build_payment("a", 1001)]).unwrap();
    let results = model.run_machine(&mut second);
    assert!(matches!(results[..], [(_, Err(WalletError::InsufficientFunds { .. }))]));
    restore_wallet(&mut model, &mut second);
    assert!(model.certified.is_empty() && !second.is_revoking());
}

#[test]
fn agreeing_store_fences_but_never_claims() {
    for has_number in [false, true] {
        let (mut model, [mut first, mut second]) = open_phones();
        pay_key(&mut model, &mut first, "a").unwrap();
        match has_number {
            true => second.set_device(200).unwrap(),
            false => second.require_agreement(),
        }
        for key in ["b", "c", "d", "e", "f"] {
            pay_key(&mut model, &mut second, key).unwrap();
            assert_eq!(second.get_slot_access(), Shared, "{key}");
        }
        assert_eq!(count_cancellations(&model), 1);
    }
}

#[test]
fn outdated_copy_owns_no_slot_of_its_original() {
    let (mut model, [store, _]) = create_phones();
    let mut copy = model.open_default(store.copy_contents());
    let mut original = model.open_default(store);
    pay_key(&mut model, &mut original, "a").unwrap();
    assert_eq!(refresh_access(&mut model, &mut copy), Foreign);
    restore_wallet(&mut model, &mut copy);
    assert_eq!([original.get_slot_access(), copy.get_slot_access()], [Owned, Foreign]);
    model.sign_payments(&mut original, &[build_payment("b", 1)]);
    pay_key(&mut model, &mut copy, "c").unwrap();
    model.run_machine(&mut original);
    assert_eq!(model.get_paid_memos(), ["a", "c", "b"]);
}

#[test]
fn copy_that_completes_the_claim_of_its_original_is_no_owner() {
    let (mut model, [store, _]) = create_phones();
    let mut copy = model.open_default(store.copy_contents());
    let signed = model.sign_payments(&mut model.open_default(store), &[build_payment("a", 1)]);
    model.reachable = 0..QUORUM - 1;
    model.submit_transfer(signed);
    model.set_down_count(0);
    restore_wallet(&mut model, &mut copy);
    assert_eq!((model.get_paid_memos(), copy.get_slot_access()), (vec!["a"], Foreign));
}

#[test]
fn slot_is_foreign_until_its_missing_predecessor_is_imported() {
    let (mut model, [mut first, _]) = open_phones();
    certify_other_transfer(&mut model, &["a"], [1; _]);
    (model.is_pruned, model.has_indexer) = (true, false);
    assert_eq!(refresh_access(&mut model, &mut first), Foreign);
    first.import_certificate(&model.certified[&0]).unwrap();
    assert_eq!(first.get_slot_access(), Shared);
}

#[test]
fn random_bytes_of_an_earlier_release_give_no_store_a_slot() {
    let build_bytes =
        |number, marker| std::array::from_fn(|index| *[number, marker].get(index).unwrap_or(&0xff));
    for (number, marker, keys, expected) in [
        (200, 0xde, ["a"].as_slice(), Foreign),
        (1, 0xde, &["a"], Shared),
        (15, 0xde, &["a"], Shared),
        (200, 0xdf, &["a"], Shared),
        (200, 0xde, &["a", "b"], Shared),
    ] {
        let (mut model, [mut first, _]) = open_phones();
        certify_other_transfer(&mut model, keys, build_bytes(number, marker));
        assert_eq!(refresh_access(&mut model, &mut first), expected, "{number} {marker} {keys:?}");
        pay_key(&mut model, &mut first, "c").unwrap();
    }
}

/// The model fails the test if two transfers are sent for one slot.
#[test]
fn three_phones_pay_each_key_once_in_any_interleaving() {
    for seed in 0..20 {
        let (mut model, [first, second]) = create_phones();
        let (stores, mut random) =
            ([first, second, create_store(KeyOrigin::Imported)], StdRng::seed_from_u64(seed));
        let mut phones = stores.clone().map(|store| model.open_default(store));
        restore_wallet(&mut model, &mut phones[2]);
        let keys = Vec::from_iter((10..40).map(|number| format!("order-{number}")));
        let mut index = 0;
        for key in &keys {
            // Runs of one phone lead to claims.
            if random.random_ratio(1, 5) {
                index = random.random_range(0..3);
            }
            phones[index].enqueue(&[build_payment(key, 1)]).unwrap();
            for _ in 0..random.random_range(1..16) {
                let next = if random.random() { index } else { random.random_range(0..3) };
                let down_count =
                    random.random_range(0..=QUORUM) * usize::from(random.random_ratio(1, 5));
                model.set_down_count(down_count);
                model.apply_certificates();
                model.run_actions(&mut phones[next], 1).unwrap();
                if random.random_ratio(1, 30) {
                    phones[next].commit_changes().unwrap();
                    phones[next] = model.open_default(stores[next].clone());
                }
            }
        }
        model.set_down_count(0);
        model.apply_certificates();
        for phone in &mut phones {
            model.run_actions(phone, 200).unwrap();
            // A fence before an opening blocks the stored payments, and the application repeats them.
            assert_eq!(phone.list_failed(), [], "seed={seed}");
            for blocked in phone.list_unfinished() {
                assert!(phone.is_possibly_cancelled(&blocked.payment.key), "seed={seed}");
                assert_eq!(phone.enqueue(&[blocked.payment]).unwrap(), [PaymentStatus::Unfinished]);
            }
            model.run_actions(phone, 200).unwrap();
        }
        let mut paid = model.get_paid_memos();
        paid.sort_unstable();
        assert_eq!(paid, keys, "seed={seed}");
    }
}

/// The copy is taken before the first transfer, while one is signed, and after it.
#[test]
fn copy_of_an_owner_fences_and_never_signs_a_second_transfer() {
    for (action_count, is_copy_first) in (0..3).flat_map(|count| [(count, false), (count, true)]) {
        let (mut model, [store, _]) = create_phones();
        let mut original = model.open_default(store.clone());
        if action_count > 0 {
            original.enqueue(&[build_payment("first", 1)]).unwrap();
            match action_count {
                1 => drop(model.sign_payments(&mut original, &[])),
                _ => drop(model.run_machine(&mut original)),
            }
        }
        let mut copy = model.open_default(store.copy_with_identity(vec![1]));
        model.run_machine(&mut copy);
        model.run_machine(&mut original);
        assert_eq!([original.get_slot_access(), copy.get_slot_access()], [Owned, Foreign]);
        let signed = model.sign_payments(&mut original, &[build_payment("a", 1)]);
        model.reachable = 0..if is_copy_first { 0 } else { 3 };
        model.submit_transfer(signed);
        model.set_down_count(0);
        copy.enqueue(&[build_payment("b", 1)]).unwrap();
        model.run_machine(&mut copy);
        model.run_machine(&mut original);
        let (expected, outdated) = if is_copy_first { ("b", original) } else { ("a", copy) };
        assert_eq!(model.get_paid_memos().last(), Some(&expected));
        assert_eq!(outdated.get_progress().restore, RestoreState::Needed);
    }
}

#[test]
fn moved_store_fences_once_and_owns_the_slot_again() {
    let (mut model, [store, _]) = create_phones();
    let moved = store.copy_with_identity(vec![1]);
    for key in ["a", "b", "c", "d"] {
        let mut machine = model.open_default(moved.clone());
        pay_key(&mut model, &mut machine, key).unwrap();
    }
    assert_eq!(
        (count_cancellations(&model), model.open_default(moved).get_slot_access()),
        (1, Owned)
    );
}

#[test]
fn busy_owner_leaves_a_slot_shared_for_a_slower_device() {
    let (mut model, [mut owner, mut other]) = open_phones();
    other.enqueue(&[build_payment("other", 1)]).unwrap();
    let mut in_flight = None;
    // The owner makes a transfer during each request of the other device.
    for index in 0..300 {
        owner.enqueue(&[build_payment(&index.to_string(), 1)]).unwrap();
        model.now += std::time::Duration::from_millis(10);
        for _ in 0..2 {
            if let Some(action) = owner.poll(model.now).unwrap().action {
                owner.handle_result(model.now, model.perform_action(action));
            }
        }
        if let Some(action) = in_flight.take() {
            other.handle_result(model.now, model.perform_action(action));
        }
        in_flight = other.poll(model.now).unwrap().action;
    }
    assert!(model.get_paid_memos().contains(&"other"));
}

#[test]
fn chosen_number_is_stored_before_the_first_state_query() {
    let (mut model, [store, _]) = create_phones();
    let mut machine = model.open_default(store.clone());
    machine.set_device(5).unwrap();
    machine.commit_changes().unwrap();
    let mut machine = model.open_default(store);
    assert_eq!(trace_key(&mut model, &mut machine, "a"), AGREEMENT);
    assert_eq!(get_device_number(&model.certified[&0].transfer), Some(5));
}

#[test]
#[should_panic(expected = "two transfers for one slot")]
fn known_issue_undetected_copy_of_an_owner_signs_a_second_transfer() {
    let (mut model, [store, _]) = create_phones();
    let mut copies = [store.copy_contents(), store].map(|store| model.open_default(store));
    pay_simultaneously(&mut model, &mut copies, [&["a"], &["b"]]);
}
