//! Measures what an equivocation costs the ledger: time on its thread, memory, and time at a restart.
//!
//! Argument: `ACCOUNTS`, of which each equivocates. Signatures are not verified, and nothing is written.

use std::{
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use quorumpay_ledger::{HashedBatch, Ledger, LedgerLoader};
use quorumpay_protocol::{
    Address, Amount, Batch, Memo, Network, Output, Sequence, SignedTransfer, Slot, Transfer,
    genesis::write_genesis, testing::TestNetwork,
};

/// The equivocations between two housekeeping steps, at 5,000 per second.
const ROUND_LENGTH: usize = 1250;

fn make_address(account: usize) -> Address {
    Address(bytemuck::cast([account as u64; 4]))
}

fn build_transfer(sender: usize, amount: u64) -> SignedTransfer {
    let slot = Slot { sender: make_address(sender), sequence: Sequence::ZERO };
    let output =
        Output { recipient: make_address(0), amount: Amount(amount), memo: Memo::default() };
    SignedTransfer {
        transfer: Transfer::new(slot, [output]).expect("the amount is positive"),
        signature: [0; 64],
    }
}

fn read_resident_bytes() -> Result<f64, Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let kibibytes = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1);
    Ok(1024.0 * kibibytes.ok_or("/proc/self/status has no RssAnon")?.parse::<f64>()?)
}

fn main() -> Result<(), Box<dyn Error>> {
    let account_count: usize = std::env::args().nth(1).ok_or("expected ACCOUNTS")?.parse()?;
    let (mut file, mut genesis) =
        (TestNetwork::new(4, &[1]).network.get_file().clone(), Vec::new());
    file.genesis = write_genesis(
        (0..account_count).map(|account| (make_address(account), Amount(2))),
        &mut genesis,
    )?;
    let network = Arc::new(Network::new(file)?);
    let mut ledger = Ledger::from_genesis(network.clone(), &genesis[..])?;

    let (initial_bytes, [mut archive_time, mut proof_time]) =
        (read_resident_bytes()?, [Duration::ZERO; 2]);
    for first in (0..account_count).step_by(ROUND_LENGTH) {
        // A prime multiplier scatters the senders.
        let senders = (first..account_count)
            .take(ROUND_LENGTH)
            .map(|number| number * 2_654_435_761 % account_count);
        for sender in senders.clone() {
            let batch = Arc::new(Batch { transfers: vec![build_transfer(sender, 1)] });
            let precheck = ledger.precheck_batch(&batch);
            ledger.lock_batch(
                &HashedBatch::new(batch, network.get_id()),
                &precheck,
                Duration::ZERO,
            );
        }
        let conflicts: Vec<_> = senders.map(|sender| vec![build_transfer(sender, 2)]).collect();
        let start_time = Instant::now();
        while ledger.archive_old_locks(Duration::MAX) {}
        archive_time += start_time.elapsed();
        let start_time = Instant::now();
        conflicts.into_iter().for_each(|transfers| ledger.store_proof(transfers));
        proof_time += start_time.elapsed();
        ledger.take_changes();
    }
    println!(
        "memory: {:.1} bytes",
        (read_resident_bytes()? - initial_bytes) / account_count as f64
    );

    ledger.start_snapshot();
    let chunks: Vec<_> = std::iter::from_fn(|| ledger.continue_snapshot(0)).collect();
    let mut loader = LedgerLoader::new(Ledger::from_genesis(network, &genesis[..])?, u64::MAX);
    let start_time = Instant::now();
    chunks.iter().try_for_each(|chunk| loader.load_snapshot_chunk(chunk))?;
    for (name, total) in
        [("archive", archive_time), ("proof", proof_time), ("load", start_time.elapsed())]
    {
        println!("{name}: {:.0} ns", total.as_secs_f64() * 1e9 / account_count as f64);
    }
    assert_eq!(loader.finish_replay()?.get_counts().proofs, account_count as u64);
    Ok(())
}
