//! Payments that end behind an unfinished one.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use quorumpay_wallet::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::*;

/// Counts the written entries.
#[derive(Clone)]
struct CountingStore(MemoryStore, Arc<AtomicUsize>);

impl Store for CountingStore {
    fn get_identity(&self) -> Option<Vec<u8>> {
        self.0.get_identity()
    }

    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.0.read_value(key)
    }

    fn commit_batch(&mut self, batch: &WriteBatch) -> io::Result<()> {
        self.1.fetch_add(batch.len(), Relaxed);
        self.0.commit_batch(batch)
    }
}

/// The payment leaves the queue at once, and is reported after the wallet's next transfer.
fn remove_payment(machine: &mut WalletMachine<impl Store>, key: IdempotencyKey) {
    let result = machine.cancel_payments(&[key]);
    assert!(matches!(result, Err(WalletError::CancellationUnconfirmed(_))), "{result:?}");
    machine.commit_changes().unwrap();
}

#[test]
fn cancellations_write_entries_in_proportion_to_their_number_and_keep_the_order() {
    let (mut model, mut random) = (Model::new(1000), ChaCha8Rng::seed_from_u64(1));
    let store = CountingStore(create_store(KeyOrigin::Generated), Arc::default());
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.check_copies(&mut machine);
    let mut expected = Vec::from_iter((0..400).map(|index| build_payment(&index.to_string(), 1)));
    machine.enqueue(&expected).unwrap();
    machine.commit_changes().unwrap();
    store.1.store(0, Relaxed);
    for cancelled_count in 1..=350 {
        let cancelled = expected.remove(random.random_range(0..expected.len()));
        remove_payment(&mut machine, cancelled.key);
        assert!(store.1.load(Relaxed) <= 12 * cancelled_count, "{:?} entries", store.1);
        let reopened = model.open_machine(store.0.copy_contents()).unwrap();
        assert!(reopened.iter_unfinished().eq(&expected));
    }
    let mut machine = model.open_machine(store).unwrap();
    model.run_machine(&mut machine);
    assert_eq!(
        model.get_paid_memos(),
        Vec::from_iter(expected.iter().map(|each| each.key.as_str()))
    );
}

#[test]
fn transfer_whose_payments_have_gaps_resolves_after_an_import() {
    let (mut model, store) = (Model::new(100), create_store(KeyOrigin::Generated));
    let mut machine = model.open_machine(store.clone()).unwrap();
    model.check_copies(&mut machine);
    let [first, cancelled, second, third] = ["a", "b", "c", "d"].map(|key| build_payment(key, 1));
    machine.enqueue(&[first.clone(), cancelled.clone(), second.clone(), third.clone()]).unwrap();
    remove_payment(&mut machine, cancelled.key);
    let (mut machine, payments) =
        (model.open_machine(store.clone()).unwrap(), [first, second, third]);
    let signed = model.sign_payments(&mut machine, &payments);
    let sequence = signed.transfer.get_slot().sequence.0;
    model.submit_transfer(signed);
    (model.is_pruned, model.has_indexer) = (true, false);

    let mut machine = model.open_machine(store).unwrap();
    machine.request_restore(RestorePolicy::AllValidators);
    model.run_machine(&mut machine);
    machine.import_certificate(&model.certified[&sequence]).unwrap();
    for (index, status) in machine.read_statuses(&payments).unwrap().into_iter().enumerate() {
        assert!(matches!(status, PaymentStatus::Final(receipt) if receipt.output_index == index));
    }
}
