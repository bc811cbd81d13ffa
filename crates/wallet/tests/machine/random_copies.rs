//! A store and its copy take random steps in turn, like those of `quorumpay_model::backups`.

use std::time::Duration;

use quorumpay_wallet::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{devices::*, model::*};

const SEED_COUNT: u64 = 200;
const STEP_COUNT: usize = 30;
const EXPIRY: Duration = Duration::from_secs(6000);

/// Returns whether a store has reported the payment "a" as never made. No store may make it then.
fn run_seed(seed: u64) -> bool {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut is_funded = random.random_ratio(2, 3);
    let mut model = Model::new(if is_funded { 100 } else { 0 });
    model.requires_agreement = random.random();
    let mut other = model.open_default(create_store(KeyOrigin::Imported));
    defaults::restore_wallet(&mut model, &mut other);
    let mut stores = vec![create_store(KeyOrigin::Generated).copy_with_identity(vec![1])];
    let (mut machine, mut index) = (model.open_machine(stores[0].clone()).unwrap(), 0);
    if is_funded && random.random() {
        pay_key(&mut model, &mut machine, "earlier").unwrap();
    }
    let (payment, mut is_reported, mut steps) = (build_payment("a", 10), false, Vec::new());
    let keys = [payment.key.clone()];
    machine.enqueue(std::slice::from_ref(&payment)).unwrap();
    machine.commit_changes().unwrap();
    for step_index in 0..STEP_COUNT {
        let step = random.random_range(0..18);
        steps.push(step);
        let is_queued = machine.iter_unfinished().any(|each| *each == payment);
        match step {
            0 | 1 if stores.len() == 1 => stores.push(stores[0].copy_with_identity(vec![2])),
            0 | 1 => {
                index = random.random_range(0..2);
                machine = model.open_machine(stores[index].clone()).unwrap();
            }
            2 if !std::mem::replace(&mut is_funded, true) => model.credit_wallet(100),
            3 if is_funded => drop(pay_other_device(&mut model, &mut other, step_index)),
            4 => drop(machine.set_device(index as u8 + 1)),
            5 if is_queued => {
                let request = PaymentRequest { payment: payment.clone(), expires_at: Some(EXPIRY) };
                machine.enqueue_requests(&[request]).unwrap();
            }
            6 => model.now = model.now.max(EXPIRY),
            7 if is_queued => machine.prepare_cancellation(&keys).unwrap(),
            8 => drop(machine.enqueue(&[build_payment(&format!("own {step_index}"), 1)])),
            9 => model.distributes_certificates = random.random(),
            10 => {
                let listed = machine.export_unfinished().into_iter().map(|each| each.payment);
                drop(machine.enqueue(&Vec::from_iter(listed)));
            }
            11 => model.set_down_count([0, 0, 2, 3][random.random_range(0..4)]),
            12 if random.random() => machine.request_restore(RestorePolicy::AllValidators),
            _ => {
                let results = model.run_actions(&mut machine, random.random_range(1..8)).unwrap();
                // The original keeps its identity, so it learns of no report that needs no marker.
                is_reported |= results.iter().any(|(key, result)| {
                    *key == payment.key
                        && match result {
                            Err(WalletError::Cancelled(_) | WalletError::Expired(_)) => {
                                index == 0 || is_funded
                            }
                            Err(WalletError::InsufficientFunds { .. }) => index == 0,
                            _ => false,
                        }
                });
            }
        }
        machine.commit_changes().unwrap();
    }
    model.set_down_count(0);
    model.apply_certificates();
    if !is_funded {
        model.credit_wallet(100);
    }
    for store in stores {
        model.run_actions(&mut model.open_machine(store).unwrap(), 60).unwrap();
    }
    let paid_count = model.get_paid_memos().into_iter().filter(|memo| *memo == "a").count();
    assert!(
        paid_count <= usize::from(!is_reported),
        "seed={seed}, paid_count={paid_count}, steps={steps:?}"
    );
    is_reported
}

fn pay_other_device(
    model: &mut Model,
    other: &mut Machine,
    number: usize,
) -> Result<PaymentResults, WalletError> {
    other.enqueue(&[build_payment(&format!("other {number}"), 1)])?;
    model.run_actions(other, 40)
}

#[test]
fn no_copy_makes_a_payment_that_the_other_has_ended() {
    let reported_count = (0..SEED_COUNT).filter(|seed| run_seed(*seed)).count();
    assert!(reported_count > SEED_COUNT as usize / 4, "{reported_count}");
}
