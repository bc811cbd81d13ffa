//! The fixed set of seeds that every change must pass.

use quorumpay_simulator::{run_seed, run_seeds};

#[test]
fn fixed_seeds_pass_and_reach_every_counted_situation() {
    let coverage = run_seeds(0..500).unwrap_or_else(|failure| panic!("{failure}")).coverage;
    let unreached: Vec<_> = coverage.iter().filter(|(_, count)| *count == 0).collect();
    assert!(unreached.is_empty(), "no seed reached {unreached:?}");
}

#[test]
fn seed_determines_the_trace() {
    let run_all = || Vec::from_iter((0..10).map(|seed| run_seed(seed).unwrap()));
    let reports = run_all();
    assert_eq!(reports, run_all());
    assert!(reports.windows(2).all(|pair| pair[0].trace_hash != pair[1].trace_hash));
}

#[test]
fn merged_report_depends_on_the_seeds_and_not_on_the_thread_count() {
    let run_on_pool = |thread_count, seeds| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| run_seeds(seeds)).unwrap()
    };
    let report = run_on_pool(1, 0..4);
    assert_eq!(report, run_on_pool(3, 0..4));
    assert_ne!(report.trace_hash, run_on_pool(3, 0..3).trace_hash);
}

/// A wallet with an empty queue decides a revoked slot, stores a payment, and restarts before the slot is closed.
#[test]
fn own_cancellation_blocks_no_payment_that_was_stored_during_the_revocation() {
    run_seeds(7_906..7_907).unwrap_or_else(|failure| panic!("{failure}"));
}
