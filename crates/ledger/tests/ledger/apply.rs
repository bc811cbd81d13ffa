use std::{sync::Barrier, thread};

use quorumpay_ledger::{RecordConverter, RecordImporter, RecordSource};
use quorumpay_protocol::{message::ApplyResult, testing::TestNetwork};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

#[test]
fn any_delivery_order_with_duplicates_gives_the_same_state_and_supply() {
    let balances = [1000, 300, 0, 7];
    let network = TestNetwork::new(4, &balances);
    for seed in 0..100 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut model = Model::new(&balances, 10);
        let mut transfers: Vec<_> =
            (0..60).map(|_| model.generate_transfer(&network, &mut rng)).collect();
        // Each transfer is certified in two batches, and each batch is delivered twice.
        transfers.extend(transfers.clone());
        transfers.shuffle(&mut rng);
        let mut records: Vec<_> = (transfers.chunks(rng.random_range(1..8)))
            .map(|batch| certify_batch(&network, batch))
            .collect();
        records.extend(records.clone());
        records.shuffle(&mut rng);

        let mut ledger = create_ledger(&network);
        for record in &records {
            let result = ledger.apply_record(record, RecordSource::Live);
            assert!(!matches!(result, ApplyResult::Declined | ApplyResult::Invalid), "seed {seed}");
            let supply = ledger.get_accounts().compute_audit_page(0, 0, None).balance_sum;
            assert_eq!(supply.0, balances.iter().sum::<u64>(), "seed {seed}");
        }
        assert_eq!(read_states(&ledger, 10), model.states, "seed {seed}");
        let counts = ledger.get_counts();
        assert_eq!((counts.applied_transfers, counts.deferred_transfers), (60, 0), "seed {seed}");

        // The archive is in causal order, and each of its records verifies alone.
        let mut follower = create_ledger(&network);
        for entry in ledger.take_changes().records {
            let converter = RecordConverter::new(ledger.get_accounts());
            let exported = converter.export_record(&entry.payload).unwrap();
            let (record, prepared) = RecordImporter::default()
                .import_record(&follower.get_accounts().create_finder(), &exported)
                .unwrap();
            assert_eq!(record, converter.expand_record(&entry.payload).unwrap(), "seed {seed}");
            let record = record.verify(&network.network).unwrap();
            let result = follower.apply_prepared_record(&record, prepared, RecordSource::CatchUp);
            assert_eq!(
                result,
                ApplyResult::Applied(quorumpay_protocol::RecordId(entry.id)),
                "seed {seed}"
            );
        }
        assert_eq!(
            follower.get_log().get_archive_cursor(),
            ledger.get_log().get_archive_cursor(),
            "seed {seed}"
        );
    }
}

#[test]
fn certificate_waits_for_its_funding() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    let spend = [network.sign_transfer(1, 0, &[(2, 70)])];
    let get_balances =
        |ledger: &_| read_states(ledger, 3).iter().map(|s| s.balance.0).collect::<Vec<_>>();
    assert!(matches!(apply_batch(&network, &mut ledger, &spend), ApplyResult::Deferred(_)));
    apply_batch(&network, &mut ledger, &[network.sign_transfer(0, 0, &[(1, 69)])]);
    assert_eq!(get_balances(&ledger), [31, 69, 0]);
    apply_batch(&network, &mut ledger, &[network.sign_transfer(0, 1, &[(1, 1)])]);
    assert_eq!(get_balances(&ledger), [30, 0, 70]);
    assert!(matches!(apply_batch(&network, &mut ledger, &spend), ApplyResult::Duplicate(_)));
}

#[test]
fn validator_that_is_far_behind_declines_live_records_but_not_catch_up() {
    let network = TestNetwork::new(4, &[100; 30]);
    let mut ledger = create_ledger(&network);
    let transfers: Vec<_> =
        (0..30).map(|i| network.sign_transfer(i, u64::from(i > 0), &[(0, 1)])).collect();
    let record = certify_batch(&network, &transfers);
    assert_eq!(ledger.apply_record(&record, RecordSource::Live), ApplyResult::Declined);
    assert!(ledger.get_log().get_changes().is_empty());
    assert!(matches!(
        ledger.apply_record(&record, RecordSource::CatchUp),
        ApplyResult::Deferred(_)
    ));
    assert_eq!(
        (ledger.get_counts().applied_transfers, ledger.get_counts().deferred_transfers),
        (1, 29)
    );
}

#[test]
fn long_gap_splits_a_bounded_number_of_live_records() {
    let network = TestNetwork::new(4, &[1000; 3]);
    let mut ledger = create_ledger(&network);
    let sign_transfer = |sender, sequence| network.sign_transfer(sender, sequence, &[(2, 1)]);
    // Each record has one transfer that waits for slot 0 of account 1.
    let mut deliver = |sequence| {
        let transfers = [sign_transfer(0, sequence), sign_transfer(1, sequence + 1)];
        apply_batch(&network, &mut ledger, &transfers)
    };
    assert_eq!((0..100).position(|sequence| deliver(sequence) == ApplyResult::Declined), Some(32));
    let blocked: Vec<_> = (40..50).map(|sequence| sign_transfer(1, sequence).transfer).collect();
    assert!(ledger.is_far_behind(blocked.iter()));

    apply_batch(&network, &mut ledger, &[sign_transfer(1, 0)]);
    let result = apply_batch(&network, &mut ledger, &[sign_transfer(0, 32), sign_transfer(1, 34)]);
    assert!(matches!(result, ApplyResult::Deferred(_)), "{result:?}");
    assert!(!ledger.is_far_behind(blocked.iter()));
}

#[test]
fn deferred_set_is_bounded() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    let mut deliver = |sequence| {
        let record = certify_batch(&network, &[network.sign_transfer(0, sequence, &[(1, 1)])]);
        ledger.apply_record(&record, RecordSource::CatchUp)
    };
    assert!((1..2000).any(|sequence| deliver(sequence) == ApplyResult::Declined));
    assert!(matches!(deliver(0), ApplyResult::Applied(_)));
    assert_eq!(read_states(&ledger, 2)[1].balance.0, 100);
}

#[test]
fn first_transfer_of_an_opened_account_is_imported_before_its_opening_is_applied() {
    let network = TestNetwork::new(4, &[100]);
    let mut ledger = create_ledger(&network);
    for (sender, sequence, outputs) in [(0, 0, (1, 9)), (1, 0, (0, 1)), (1, 1, (0, 1))] {
        apply_batch(&network, &mut ledger, &[network.sign_transfer(sender, sequence, &[outputs])]);
    }
    let converter = RecordConverter::new(ledger.get_accounts());
    let finder = create_ledger(&network).get_accounts().create_finder();
    let is_imported = ledger.take_changes().records.into_iter().map(|entry| {
        let exported = converter.export_record(&entry.payload).unwrap();
        RecordImporter::default().import_record(&finder, &exported).is_ok()
    });
    assert_eq!(Vec::from_iter(is_imported), [true, true, false]);
}

#[test]
fn concurrent_read_sees_all_of_a_transfers_changes_to_an_account_or_none() {
    const TRANSFER_COUNT: u64 = 300;
    let network = TestNetwork::new(4, &[1000, 0]);
    let outputs = [(1, 1), (0, 5), (1, 1), (0, 5), (1, 1)];
    let records =
        Vec::from_iter((0..TRANSFER_COUNT).map(|sequence| {
            certify_batch(&network, &[network.sign_transfer(0, sequence, &outputs)])
        }));
    let addresses = [0, 1].map(TestNetwork::derive_address);
    for _ in 0..100 {
        let mut ledger = create_ledger(&network);
        let (finder, barrier) = (ledger.get_accounts().create_finder(), Barrier::new(2));
        thread::scope(|scope| {
            let writer = scope.spawn(|| {
                barrier.wait();
                for record in &records {
                    ledger.apply_record(record, RecordSource::Live);
                }
            });
            barrier.wait();
            while !writer.is_finished() {
                let views = finder.read_accounts(&addresses);
                let [sender, recipient] = [0, 1].map(|index| views[index].unwrap().state);
                assert_eq!(sender.balance.0, 1000 - 3 * sender.next_sequence.0);
                assert_eq!(recipient.credit_count % 3, 0);
            }
        });
        assert_eq!(ledger.get_counts().applied_transfers, TRANSFER_COUNT);
    }
}
