//! Measures the ledger's work for each transfer, which one thread of a validator has to do.
//!
//! Arguments: `ACCOUNTS TRANSFERS_PER_BATCH`. Signatures are not verified, and nothing is written.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use quorumpay_ledger::{HashedBatch, Ledger, PrecheckResult, RecordImporter, RecordSource};
use quorumpay_protocol::{
    Address, Amount, Batch, BatchTree, Memo, Network, Output, Sequence, SignedTransfer, Slot,
    Transfer, genesis::write_genesis, message::ApplyResult, testing::TestNetwork,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TRANSFERS_PER_PATH: usize = 2_000_000;

fn make_address(account: usize) -> Address {
    Address(bytemuck::cast([account as u64; 4]))
}

/// Returns the result of `work`, and adds its duration to `total`.
fn measure<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = work();
    *total += start_time.elapsed();
    result
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<usize> =
        std::env::args().skip(1).map(|word| word.parse()).collect::<Result<_, _>>()?;
    let [account_count, batch_length] = arguments[..] else {
        return Err("expected ACCOUNTS TRANSFERS_PER_BATCH".into());
    };
    let (test, mut genesis) = (TestNetwork::new(40, &[1]), Vec::new());
    let accounts = (0..account_count).map(|account| (make_address(account), Amount(1 << 36)));
    let mut file = test.network.get_file().clone();
    file.genesis = write_genesis(accounts, &mut genesis)?;
    let network = Arc::new(Network::new(file)?);
    let mut ledger = Ledger::from_genesis(network.clone(), &genesis[..])?;

    let (mut sequences, mut random) = (vec![0; account_count], ChaCha8Rng::seed_from_u64(1));
    let mut draw_batch = |first: usize| -> Vec<SignedTransfer> {
        let draw_transfer = |number: usize| {
            // A prime multiplier scatters the senders, and repeats none within a batch.
            let sender = number * 2_654_435_761 % account_count;
            let slot = Slot { sender: make_address(sender), sequence: Sequence(sequences[sender]) };
            sequences[sender] += 1;
            let recipient = make_address(random.random_range(0..account_count));
            let output = Output { recipient, amount: Amount(1_000_000), memo: Memo::default() };
            let transfer = Transfer::new(slot, [output]).expect("the amount is positive");
            SignedTransfer { transfer, signature: [0; 64] }
        };
        (first..first + batch_length).map(draw_transfer).collect()
    };
    let mut record = test.certify_batch(&draw_batch(0));
    ledger.apply_record(&record.clone().compute_hashes(network.get_id())?, RecordSource::CatchUp);

    // As in a validator, a preparation must not load the accounts into the TLB of the ledger's thread.
    let ((jobs, job_receiver), (import_sender, imports)) = (mpsc::channel(), mpsc::channel());
    thread::spawn(move || {
        job_receiver.iter().try_for_each(|(finder, compact)| {
            import_sender.send(RecordImporter::default().import_record(&finder, &compact)).ok()
        })
    });

    let ((batches, batch_receiver), (precheck_sender, prechecks)) =
        (mpsc::channel(), mpsc::channel());
    let finder = ledger.get_accounts().create_finder();
    thread::spawn(move || {
        batch_receiver.iter().try_for_each(|batch: Arc<Batch>| {
            precheck_sender.send(PrecheckResult::new(&finder, &batch)).ok()
        })
    });

    let [mut lock, mut apply, mut catch_up] = [Duration::ZERO; 3];
    let mut firsts = (batch_length..).step_by(batch_length);
    for first in firsts.by_ref().take(TRANSFERS_PER_PATH / batch_length) {
        let hashed_batch =
            HashedBatch::new(Arc::new(Batch { transfers: draw_batch(first) }), network.get_id());
        let tree = BatchTree::build(&hashed_batch.ids);
        batches.send(hashed_batch.batch.clone())?;
        let precheck = prechecks.recv()?;
        measure(&mut lock, || ledger.lock_batch(&hashed_batch, &precheck, Duration::ZERO));
        let (prepared, indexes, votes) = (&precheck.prepared, &record.indexes, &record.votes);
        let live = measure(&mut apply, || {
            ledger.apply_batch(&hashed_batch, prepared, &tree, indexes, votes)
        });
        assert!(matches!(live, ApplyResult::Applied(_)));
        ledger.take_changes();
    }
    for first in firsts.take(TRANSFERS_PER_PATH / batch_length) {
        let batch = draw_batch(first);
        record.transfers = batch.into_iter().map(|signed| signed.transfer).collect();
        let compact = record.encode_compact(&vec![true; 2 * batch_length]);
        jobs.send((ledger.get_accounts().create_finder(), compact))?;
        let (imported, prepared) = imports.recv()??;
        let hashed = imported.compute_hashes(network.get_id())?;
        let late = measure(&mut catch_up, || {
            ledger.apply_prepared_record(&hashed, prepared, RecordSource::CatchUp)
        });
        assert!(matches!(late, ApplyResult::Applied(_)));
        ledger.take_changes();
    }
    for (name, total) in [("lock", lock), ("apply", apply), ("catch-up", catch_up)] {
        println!("{name}: {:.0} ns", total.as_secs_f64() * 1e9 / TRANSFERS_PER_PATH as f64);
    }
    Ok(())
}
