//! Preparations whose rows change before the ledger uses them.

use std::time::Duration;

use quorumpay_ledger::{PreparedTransfers, RecordSource, mark_invalid_recipients};
use quorumpay_protocol::{
    Address, Amount, Memo, Output, Sequence, SignedTransfer, Slot, Transfer,
    message::RefusalReason::{Applied, Conflict},
    testing::TestNetwork,
};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

#[test]
fn each_transfer_of_a_prepared_batch_is_decided_on_the_present_state() {
    let network = TestNetwork::new(4, &[100; 6]);
    let mut ledger = create_ledger(&network);
    let pay = |sender, sequence, amount| network.sign_transfer(sender, sequence, &[(5, amount)]);
    let several_outputs = network.sign_transfer(4, 0, &[(5, 1), (9, 1)]);
    let transfers = [pay(0, 0, 1), pay(1, 0, 1), pay(2, 1, 1), pay(3, 0, 1), several_outputs];
    let hashed = hash_batch(&ledger, &transfers);
    let precheck = ledger.precheck_batch(&hashed.batch);

    vote_on(&mut ledger, &[pay(0, 0, 2)]);
    apply_batch(&network, &mut ledger, &[pay(1, 0, 100), pay(2, 0, 1)]);
    let (refused, reasons) = ledger.lock_batch(&hashed, &precheck, Duration::ZERO);
    assert_eq!((Vec::from_iter(refused.iter()), reasons), (vec![0, 1], vec![Conflict, Applied]));
    assert_eq!(ledger.get_counts().locks, 4);
}

#[test]
fn records_prepared_at_any_earlier_time_give_the_same_state() {
    let balances = [1000, 300, 0, 7];
    let network = TestNetwork::new(4, &balances);
    for seed in 0..100 {
        let (mut rng, mut model) = (ChaCha8Rng::seed_from_u64(seed), Model::new(&balances, 10));
        let mut records = Vec::from_iter((0..20).map(|_| {
            let transfers = [(); 3].map(|()| model.generate_transfer(&network, &mut rng));
            certify_batch(&network, &transfers)
        }));
        records.extend(records.clone());
        records.chunks_mut(4).for_each(|chunk| chunk.shuffle(&mut rng));

        let (mut ledger, mut pending) = (create_ledger(&network), Vec::new());
        for (offset, record) in records.iter().enumerate() {
            let finder = ledger.get_accounts().create_finder();
            for _ in 0..2 {
                pending.push((record, PreparedTransfers::new(&finder, &record.record.transfers)));
            }
            if rng.random_bool(0.3) || offset + 1 == records.len() {
                for (record, prepared) in pending.drain(..) {
                    ledger.apply_prepared_record(record, prepared, RecordSource::CatchUp);
                }
            }
        }
        assert_eq!(read_states(&ledger, 10), model.states, "seed {seed}");
    }
}

#[test]
fn account_with_an_invalid_key_stays_refused_although_it_exists() {
    let network = TestNetwork::new(4, &[100; 4]);
    let mut ledger = create_ledger(&network);
    let pay = |sender: Address, recipient, amount| {
        let output = Output { recipient, amount: Amount(amount), memo: Memo::default() };
        let transfer = Transfer::new(Slot { sender, sequence: Sequence::ZERO }, [output]).unwrap();
        SignedTransfer { transfer, signature: [0; 64] }
    };
    let [first, second, payer, valid] = [0, 1, 2, 3].map(TestNetwork::derive_address);
    // Anyone can sign for the key of small order, so its account can have a debit.
    let (no_point, small_order) = (Address([2; 32]), Address([0; 32]));
    let openings =
        [pay(first, no_point, 5), pay(second, small_order, 5), pay(small_order, first, 1)];
    apply_batch(&network, &mut ledger, &openings);

    let transfers = [valid, no_point, first, small_order].map(|recipient| pay(payer, recipient, 1));
    let hashed = hash_batch(&ledger, &transfers);
    for _ in 0..2 {
        let mut precheck = ledger.precheck_batch(&hashed.batch);
        let finder = ledger.get_accounts().create_finder();
        mark_invalid_recipients(&finder, &mut [(&hashed.batch, &mut precheck)]);
        assert_eq!(Vec::from_iter(precheck.small_order_indexes.iter()), [1, 3]);
    }
}

#[test]
fn slot_is_used_from_its_lock_to_its_debit_although_the_lock_is_archived() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    let finder = ledger.get_accounts().create_finder();
    let is_used =
        || finder.read_accounts([&TestNetwork::derive_address(0)])[0].unwrap().is_slot_used;
    let transfers = [network.sign_transfer(0, 0, &[(0, 1)])];
    assert!(!is_used());
    vote_on(&mut ledger, &transfers);
    assert!(is_used());
    ledger.archive_old_locks(Duration::from_secs(60));
    assert!(is_used());
    apply_batch(&network, &mut ledger, &transfers);
    assert!(!is_used());
}
