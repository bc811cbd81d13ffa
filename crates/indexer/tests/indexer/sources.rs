//! Sources that overlap, omit, stall, lie, or lose their archive.

use quorumpay_client::{get_delegation_path, sign_delegation, write_delegation_file};
use quorumpay_protocol::{EncodedRecord, Network, Record};
use quorumpay_service::load_key_file;
use quorumpay_testkit::SlowLink;

use crate::support::{Fixture, MERCHANT, TIMEOUT, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn slot_in_several_records_and_sources_is_indexed_once() {
    let fixture = Fixture::start();
    let entries = [1..3, 2..40, 30..50, 1..50].map(|senders| fixture.certify_payments(senders));
    fixture.publish_entries(0, entries.clone()).await;
    fixture.publish_entries(1, [fixture.certify_payments([5, 50, 50, 49])]).await;
    fixture.publish_entries(2, entries.into_iter().rev()).await;
    let (amounts, page) = fixture.read_feed(None).await;
    assert_eq!((amounts, page.credit_count.0), ((1..=50).collect(), 50));
    assert_eq!(fixture.archives[2].lock().fetched_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_honest_source_outweighs_omission_stalls_and_forgery() {
    let fixture = Fixture::start();
    let entries: Vec<_> = (1..=30).map(|sender| fixture.certify_payments([sender])).collect();
    fixture.archives[0].lock().is_withholding = true;
    fixture.archives[0].lock().entries = entries.clone();
    let mut forged = entries[1].1.decode().unwrap();
    forged.transfers[0] = fixture.keys.sign_transfer(2, 0, &[(MERCHANT, 999)]).transfer;
    let forged_id =
        forged.clone().compute_hashes(fixture.keys.network.get_id()).unwrap().compute_id();
    fixture.archives[1].lock().entries = vec![(forged_id, forged.encode())];
    wait_until(|| fixture.archives[0].lock().fetched_count > 0).await;
    wait_until(|| fixture.archives[1].lock().fetched_count > 1).await;
    fixture.publish_entries(2, entries[..1].to_vec()).await;
    fixture.publish_entries(3, entries).await;
    assert_eq!(fixture.read_feed(None).await.0, Vec::from_iter(1..=30));
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_does_not_pass_a_record_that_was_not_delivered() {
    let fixture = Fixture::start();
    let (id, record) = fixture.certify_payments([1]);
    let decoded = record.decode().unwrap();
    let lies = [
        EncodedRecord(vec![0xff; 9]),
        Record { votes: decoded.votes[..2].into(), ..decoded }.encode(),
        fixture.certify_payments([2]).1,
    ];
    for (archive, lie) in fixture.archives.iter().zip(lies) {
        archive.lock().entries = vec![(id, lie)];
        wait_until(|| archive.lock().fetched_count > 1).await;
        assert_eq!(archive.lock().list_start, 0);
    }
    assert!(fixture.read_feed(None).await.0.is_empty());
    fixture.archives[2].lock().entries.clear();
    fixture.publish_entries(2, [(id, record)]).await;
    assert_eq!(fixture.read_feed(None).await.0, [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rebuilt_archive_is_listed_from_its_start() {
    let fixture = Fixture::start();
    fixture.publish_entries(0, [[1], [2]].map(|senders| fixture.certify_payments(senders))).await;
    let cursor = fixture.read_feed(None).await.1.cursor;
    // The new payments lie before the old cursor.
    let rebuilt = [[3], [4], [2], [1]].map(|senders| fixture.certify_payments(senders));
    fixture.archives[0].lock().entries = rebuilt.into();
    fixture.publish_entries(0, []).await;
    let (amounts, page) = fixture.read_feed(Some(&cursor)).await;
    assert_eq!((amounts, page.credit_count.0), (vec![3, 4], 4));
    wait_until(|| fixture.readiness.get_not_ready_reason().is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_that_is_rebuilt_between_a_list_and_its_fetch_is_listed_again() {
    let fixture = Fixture::start();
    let (lost_id, _) = fixture.certify_payments([1]);
    let entry = fixture.certify_payments([2]);
    fixture.archives[0].lock().entries = vec![(lost_id, entry.1.clone())];
    wait_until(|| fixture.archives[0].lock().fetched_count > 0).await;
    fixture.archives[0].lock().entries.clear();
    fixture.publish_entries(0, [entry]).await;
    assert_eq!(fixture.read_feed(None).await.0, [2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn record_that_outlasts_the_request_timeout_is_fetched_once() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    let entry = fixture.certify_payments(1..=1000);
    let link = SlowLink::new(entry.1.0.len() as u32 / 6);
    let mut file = fixture.keys.network.get_file().clone();
    for validator in &mut file.validators {
        validator.endpoint = link.start_proxy(validator.endpoint.parse().unwrap()).to_string();
    }
    fixture.keys.network = Network::new(file).unwrap().into();
    fixture.restart_indexer();
    fixture.publish_entries(0, [entry]).await;
    assert_eq!(fixture.archives[0].lock().fetched_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn renewed_delegation_is_used_without_a_restart() {
    let fixture = Fixture::start();
    let (keys, key_path) = (&fixture.keys, &fixture.config.key);
    let public_key = load_key_file(key_path).unwrap().get_public_key();
    let renewed = sign_delegation(
        keys.network.get_committee(),
        &keys.validator_keys[0],
        public_key,
        100 * TIMEOUT,
    )
    .unwrap();
    write_delegation_file(&get_delegation_path(key_path), &renewed).unwrap();
    fixture.archives[0].lock().is_rejecting = true;
    wait_until(|| fixture.archives[0].lock().delegation_expiry == renewed.body.expires_at).await;
}

#[test]
fn indexer_whose_store_operations_hang_is_not_ready() {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(2).max_blocking_threads(1).enable_all().build().unwrap().block_on(
        async {
            let fixture = Fixture::start();
            wait_until(|| fixture.readiness.get_not_ready_reason().is_none()).await;
            let (unblock, blocked) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || blocked.recv());
            wait_until(|| fixture.readiness.get_not_ready_reason().is_some()).await;
            drop(unblock);
            wait_until(|| fixture.readiness.get_not_ready_reason().is_none()).await;
        },
    );
}
