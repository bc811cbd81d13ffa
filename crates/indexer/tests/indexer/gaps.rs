//! Gaps after the sources have pruned records.

use quorumpay_protocol::{CheckpointRank, ValidatorIndex};

use crate::support::{Fixture, MERCHANT, wait_for_value};

/// Returns a stopped indexer, and sources that have pruned six of nine payments.
async fn start_pruned_sources() -> Fixture {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.append_payments(0..9);
    (0..4).for_each(|source| fixture.prune_archive(source, 6));
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn returning_source_reduces_the_gap_and_history_stays_newest_first() {
    for is_filtered in [false, true] {
        let mut fixture = start_pruned_sources().await;
        fixture.config.accounts = is_filtered.then(|| vec![fixture.format_address(MERCHANT)]);
        fixture.prune_archive(3, 2);
        fixture.archives[3].lock().is_rejecting = true;
        fixture.restart_indexer();
        fixture.wait_for_credits(3, 6).await;
        fixture.archives[3].lock().is_rejecting = false;
        fixture.wait_for_credits(7, 2).await;
        let address = fixture.format_address(MERCHANT);
        let entries =
            fixture.create_client().read_history(&address, None, 4).await.unwrap().entries;
        itertools::assert_equal(entries.iter().map(|entry| entry.payment.amount.0.0), [9, 8, 7, 6]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sources_that_withhold_chunks_do_not_delay_the_comparison() {
    // The sources are asked in a random order, and each that withholds would take 50 s.
    for honest_source in [0, 1, 2, 3, 0, 1] {
        let mut fixture = start_pruned_sources().await;
        for (source, archive) in fixture.archives.iter().enumerate() {
            archive.lock().is_withholding_chunks = source != honest_source;
        }
        fixture.restart_indexer();
        fixture.wait_for_credits(3, 6).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn claim_of_a_removed_source_is_ignored() {
    let mut fixture = start_pruned_sources().await;
    fixture.archives[3].lock().pruned.1 = CheckpointRank(1 << 60);
    fixture.config.sources = Some([ValidatorIndex(3)].into());
    fixture.restart_indexer();
    fixture.publish_entries(3, []).await;
    fixture.stop_indexer().await;
    fixture.config.sources = Some([ValidatorIndex(0)].into());
    fixture.restart_indexer();
    fixture.wait_for_credits(3, 6).await;
    wait_for_value(true, async || fixture.read_feed(None).await.1.is_current).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gap_is_stated_if_one_of_two_sources_hides_its_omission() {
    let mut fixture = start_pruned_sources().await;
    *fixture.archives[1].lock() = Default::default();
    fixture.config.sources = Some([0, 1].map(ValidatorIndex).into());
    fixture.restart_indexer();
    fixture.wait_for_credits(3, 6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_source_fills_a_filtered_gap_with_a_payment_dated_after_the_checkpoint() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.append_everywhere(&[
        fixture.certify_at(5000, &[fixture.keys.sign_transfer(1, 0, &[(MERCHANT, 1)])])
    ]);
    fixture.prune_archive(0, 1);
    fixture.config.accounts = Some(vec![fixture.format_address(MERCHANT)]);
    for (source, credit_count) in [(0, 0), (1, 1)] {
        fixture.config.sources = Some([ValidatorIndex(source)].into());
        fixture.restart_indexer();
        fixture.wait_for_credits(credit_count, 1 - credit_count).await;
        wait_for_value(true, async || fixture.read_feed(None).await.1.is_current).await;
        fixture.stop_indexer().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoint_that_lacks_expired_payments_does_not_reduce_a_gap() {
    let mut fixture = start_pruned_sources().await;
    fixture.config.accounts =
        Some([1, MERCHANT].map(|account| fixture.format_address(account)).into());
    fixture.config.retention_s = 1.try_into().ok();
    fixture.restart_indexer();
    fixture.wait_for_credits(3, 6).await;
    let stale_checkpoints = Vec::from_iter((9..13).map(|sequence| {
        let checkpoint = fixture.archives[0].lock().checkpoint.clone();
        fixture.append_payments(sequence..sequence + 1);
        checkpoint
    }));
    fixture.wait_for_credits(7, 6).await;
    wait_for_value(true, async || fixture.read_feed(None).await.0.is_empty()).await;
    fixture.stop_indexer().await;
    fixture.archives.iter().for_each(|archive| archive.lock().checkpoint = None);
    fixture.restart_indexer();
    fixture.publish_entries(0, [fixture.certify_payments([2])]).await;
    let has_expired = async || fixture.read_feed(None).await.0.is_empty();
    for checkpoint in stale_checkpoints.into_iter().take(3) {
        fixture.archives[0].lock().chunk_request_count = 0;
        fixture.archives[0].lock().checkpoint = checkpoint;
        let is_downloaded = || fixture.archives[0].lock().chunk_request_count > 0;
        wait_for_value(true, async || is_downloaded() || has_expired().await).await;
    }
    // The retention continues after the comparison.
    wait_for_value(true, has_expired).await;
    assert_eq!(fixture.read_feed(None).await.1.gap.unwrap().missing_credit_count.0, 6);
}
