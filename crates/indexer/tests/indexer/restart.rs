//! Restarts on the same, a partial, a lost and a foreign data directory.

use std::{fs, time::Duration};

use quorumpay_indexer_client::ClientError;
use quorumpay_protocol::testing::TestNetwork;

use crate::support::{Fixture, MERCHANT};

#[tokio::test(flavor = "multi_thread")]
async fn cursor_survives_a_restart_and_a_rebuild_of_the_indexes() {
    let mut fixture = Fixture::start();
    fixture.publish_entries(0, [fixture.certify_payments(1..=20)]).await;
    let cursor = fixture.read_feed(None).await.1.cursor;
    // This record stays in the buffers, and has two slots that the first one brought.
    fixture.publish_entries(0, [fixture.certify_payments(19..=25)]).await;
    let directory = fixture.config.data_directory.clone();
    for is_rebuilt in [false, true] {
        fixture.stop_indexer().await;
        if is_rebuilt {
            fs::remove_dir_all(directory.join("indexes")).unwrap();
        }
        fixture.restart_indexer();
        let (amounts, page) = fixture.read_feed(Some(&cursor)).await;
        assert_eq!((amounts, page.credit_count.0), ((21..=25).collect(), 25));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_of_a_lost_history_is_refused() {
    let mut fixture = Fixture::start();
    let [first, second] = [1..=20, 21..=40].map(|senders| fixture.certify_payments(senders));
    fixture.publish_entries(0, [first.clone()]).await;
    let cursor = fixture.read_feed(None).await.1.cursor;
    fixture.stop_indexer().await;
    // The old indexes are put beside a new log.
    fixture.swap_volume("data/indexes");
    fixture.reset_store();
    fixture.archives[0].lock().entries.clear();
    fixture.restart_indexer();
    fixture.stop_indexer().await;
    fixture.swap_volume("data/indexes");
    let message = format!("{:#}", fixture.open_indexer().err().unwrap());
    assert!(message.contains("delete `indexes`"), "{message}");

    fixture.reset_store();
    fixture.restart_indexer();
    fixture.publish_entries(0, [second, first]).await;
    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    let error = client.read_feed(&address, Some(&cursor), 1, Duration::ZERO).await.unwrap_err();
    assert!(
        matches!(&error, ClientError::Problem { status: 409, code, .. } if code == "unknown_cursor"),
        "{error}"
    );
    assert_eq!(fixture.read_feed(None).await.1.credit_count.0, 40);
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_in_use_or_of_another_network_is_refused() {
    let mut fixture = Fixture::start();
    let message = format!("{:#}", fixture.open_indexer().err().unwrap());
    assert!(message.contains("another process"), "{message}");
    fixture.stop_indexer().await;
    let network_id = fixture.keys.network.get_id().to_string();
    fixture.keys = TestNetwork::new(4, &[2]);
    let message = format!("{:#}", fixture.open_indexer().err().unwrap());
    assert!(message.contains(&format!("belongs to network {network_id}")), "{message}");
}
