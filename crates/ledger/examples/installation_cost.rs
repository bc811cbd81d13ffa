//! Measures the work of installing a checkpoint, without the network and the disk: first into an empty
//! ledger, and then a newer one in which every account has changed.
//!
//! `cargo run --release -p quorumpay-ledger --example installation_cost -- 40000000`

use std::time::Instant;

use quorumpay_ledger::{Ledger, LoadError};
use quorumpay_protocol::{
    AccountState, Address, Amount, CheckpointRank, Domain, Sequence,
    checkpoint::{CHUNK_ROWS, EncodedRows, Row},
    testing::TestNetwork,
};

fn measure_step<T>(name: &str, step: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = step();
    println!("{name:<12} {:.1?}", start_time.elapsed());
    result
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let account_count: u64 = std::env::args().nth(1).ok_or("expected an account count")?.parse()?;
    let test = TestNetwork::new(4, &[1]);
    let mut ledger = Ledger::from_genesis(test.network.clone(), &test.genesis[..])?;
    for sequence in [1, 2] {
        let state = AccountState {
            balance: Amount(1 << 32),
            next_sequence: Sequence(sequence),
            credit_count: 2,
        };
        let build_row =
            |index: u64| Row { address: Address(Domain::Row.hash(&[&index.to_le_bytes()])), state };
        let chunks = (0..account_count)
            .step_by(CHUNK_ROWS)
            .map(|start| Vec::from_iter((start..account_count).take(CHUNK_ROWS).map(build_row)));
        let chunks = Vec::from_iter(chunks);
        measure_step("verification", || {
            chunks.iter().try_for_each(|rows| EncodedRows::new(rows).compute_root().map(drop))
        })?;
        measure_step("installation", || {
            let rank = CheckpointRank(sequence * account_count);
            let read_record = |_| unreachable!("no transfer is beyond the cut");
            let plan = ledger.plan_installation::<LoadError>(rank, chunks.into_iter(), read_record);
            plan.map(|plan| ledger.install_checkpoint(plan))
        })?;
        let base_row_count = (sequence - 1) * account_count;
        measure_step("snapshot", || while ledger.continue_snapshot(base_row_count).is_some() {});
        ledger.take_changes();
    }
    Ok(())
}
