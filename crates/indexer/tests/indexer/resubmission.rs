//! Records that the indexer has, and a quorum of validators may lack.

use quorumpay_protocol::ValidatorIndex;

use crate::support::{ArchiveEntry, Fixture, MERCHANT, wait_for_value, wait_until};

fn count_submissions(fixture: &Fixture, validator: usize, (_, record): &ArchiveEntry) -> usize {
    fixture.archives[validator].lock().submitted.iter().filter(|other| *other == record).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn record_of_one_source_is_submitted_across_a_restart_and_to_its_rebuilt_archive() {
    let mut fixture = Fixture::start();
    fixture.archives.iter().for_each(|archive| archive.lock().is_deferring = true);
    let entry = fixture.certify_payments([1]);
    fixture.publish_entries(0, [entry.clone()]).await;
    // `Deferred` is no confirmation.
    wait_until(|| (1..4).all(|validator| count_submissions(&fixture, validator, &entry) >= 2))
        .await;
    fixture.stop_indexer().await;
    fixture.archives.iter().for_each(|archive| archive.lock().submitted.clear());
    fixture.archives[0].lock().entries.clear();
    fixture.restart_indexer();
    wait_until(|| (0..4).all(|validator| count_submissions(&fixture, validator, &entry) >= 2))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn record_that_a_quorum_has_listed_is_not_submitted() {
    let fixture = Fixture::start();
    fixture.archives.iter().for_each(|archive| archive.lock().is_deferring = true);
    let [listed, unlisted] = [1, 2].map(|sender| fixture.certify_payments([sender]));
    for source in 0..3 {
        fixture.publish_entries(source, [listed.clone()]).await;
    }
    fixture.publish_entries(0, [unlisted.clone()]).await;
    let expected = vec![unlisted.1; 3];
    wait_until(|| fixture.archives[3].lock().submitted.ends_with(&expected)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn newest_record_of_a_source_precedes_older_and_exported_ones_in_every_round() {
    let mut fixture = Fixture::start();
    fixture.archives.iter().for_each(|archive| archive.lock().is_deferring = true);
    // A batch holds only one of these.
    let payrolls = Vec::from_iter((0..16).map(|sequence| {
        fixture.certify_batch(&[fixture.keys.sign_transfer(2, sequence, &[(3, 1); 4096])])
    }));
    let entry = fixture.certify_payments([1]);
    fixture.publish_entries(1, payrolls[..8].to_vec()).await;
    fixture.publish_entries(1, [entry.clone()]).await;
    fixture.stop_indexer().await;
    fixture.archives[0].lock().entries = payrolls[8..].to_vec();
    fixture.export_archive().await;
    fixture.archives[0].lock().entries.clear();
    fixture.config.exports = vec![fixture.build_store_config("export")];
    fixture.restart_indexer();
    wait_for_value(200, async || fixture.get_route(2, "transfers/15").await.0).await;
    fixture.archives[3].lock().submitted.clear();
    // A round has at most three records.
    wait_until(|| fixture.archives[3].lock().submitted.len() >= 9).await;
    assert!(count_submissions(&fixture, 3, &entry) >= 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn record_expires_only_after_a_quorum_has_applied_it() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.config.retention_s = 1.try_into().ok();
    fixture.restart_indexer();
    fixture.archives.iter().for_each(|archive| archive.lock().is_deferring = true);
    let entry = fixture.certify_payments([1]);
    fixture.publish_entries(0, [entry.clone()]).await;
    let has_expired = async || fixture.read_feed(None).await.0.is_empty();
    // Each round takes as long as the retention.
    let is_overdue = async || count_submissions(&fixture, 3, &entry) >= 4 || has_expired().await;
    wait_for_value(true, is_overdue).await;
    assert!(!has_expired().await);
    fixture.archives.iter().for_each(|archive| archive.lock().is_deferring = false);
    wait_for_value(true, has_expired).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn large_backlog_expires_only_as_far_as_a_checkpoint_includes_it() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    for archive in &fixture.archives {
        archive.lock().is_deferring = true;
        archive.lock().fetch_limit = Some(usize::MAX);
    }
    fixture.append_payments(0..5);
    // The checkpoint includes only one of these transfers.
    let checkpoint = fixture.archives[0].lock().checkpoint.clone();
    let transfers =
        [4, 5].map(|number| fixture.keys.sign_transfer(1, number, &[(MERCHANT, number + 1)]));
    fixture.append_everywhere(&[fixture.certify_batch(&transfers)]);
    fixture.append_payments(6..16_400);
    fixture.archives.iter().for_each(|archive| archive.lock().checkpoint.clone_from(&checkpoint));
    fixture.archives[1..].iter().for_each(|archive| archive.lock().entries.clear());
    fixture.config.sources = Some([ValidatorIndex(0)].into());
    fixture.config.buffered_payments = None;
    fixture.restart_indexer();
    fixture.publish_entries(0, []).await;
    fixture.stop_indexer().await;
    fixture.config.retention_s = 1.try_into().ok();
    fixture.restart_indexer();
    wait_for_value(410, async || fixture.get_route(1, "transfers/4").await.0).await;
    assert_eq!(fixture.get_route(1, "transfers/5").await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_of_validators_outside_the_sources_settle_records() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    for archive in &fixture.archives {
        // No submission confirms a record.
        archive.lock().is_deferring = true;
        archive.lock().fetch_limit = Some(usize::MAX);
    }
    fixture.config.sources = Some([ValidatorIndex(0)].into());
    fixture.append_payments(0..600);
    fixture.restart_indexer();
    fixture.publish_entries(0, []).await;
    fixture.stop_indexer().await;
    fixture.config.retention_s = 1.try_into().ok();
    fixture.restart_indexer();
    wait_for_value(410, async || fixture.get_route(1, "transfers/599").await.0).await;

    // Only two validators have this one.
    let entry = fixture.certify_payments([2]);
    fixture.archives[1].lock().entries.push(entry.clone());
    fixture.publish_entries(0, [entry.clone()]).await;
    wait_until(|| count_submissions(&fixture, 3, &entry) >= 4).await;
    assert_eq!(fixture.get_route(2, "transfers/0").await.0, 200);
    assert!(fixture.archives[1..].iter().all(|archive| archive.lock().fetched_count == 0));
}
