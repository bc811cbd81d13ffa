//! The retention and the account filter.

use std::{fs, time::Duration};

use quorumpay_indexer_client::ClientError;
use quorumpay_protocol::CertificateFile;
use serde_json::json;

use crate::support::{Fixture, MERCHANT, wait_for_value};

#[tokio::test(flavor = "multi_thread")]
async fn cursor_expires_only_if_it_would_skip_a_payment() {
    let mut fixture = Fixture::start();
    let mut cursors = vec![fixture.read_feed(None).await.1.cursor];
    for senders in [1..=20, 21..=70] {
        fixture.publish_entries(0, [fixture.certify_payments(senders)]).await;
        cursors.push(fixture.read_feed(None).await.1.cursor);
    }
    let unrelated = fixture.keys.sign_transfer(1, 1, &[(2, 1); 100]);
    fixture.publish_entries(0, [fixture.certify_batch(&[unrelated])]).await;
    fixture.expire_payments().await;
    cursors.push(fixture.read_feed(None).await.1.cursor);
    fixture.publish_entries(0, [fixture.certify_payments(71..=80)]).await;

    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    for cursor in &cursors[..2] {
        let error = client.read_feed(&address, Some(cursor), 1, Duration::ZERO).await.unwrap_err();
        assert!(matches!(error, ClientError::Problem { status: 410, .. }), "{error}");
    }
    for cursor in [Some(&*cursors[2]), Some(&*cursors[3]), None] {
        let (amounts, page) = fixture.read_feed(cursor).await;
        assert_eq!((amounts, page.credit_count.0), ((71..=80).collect(), 80));
        assert_eq!(page.gap.unwrap().expired_credit_count.0, 70);
    }
    assert_eq!(fixture.get_route(MERCHANT, "counts").await.1["credit_count"], "80");
    let history = fixture.get_route(MERCHANT, "history").await.1;
    assert_eq!(
        (history["entries"].as_array().unwrap().len(), &history["cursor"]),
        (10, &json!(null))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_transfer_is_gone_and_is_never_indexed_again() {
    let mut fixture = Fixture::start();
    fixture.publish_entries(0, [fixture.certify_payments(1..=20)]).await;
    fixture.expire_payments().await;
    assert_eq!(fixture.get_route(1, "transfers/0").await.0, 410);

    // The new indexes lack the expired slots, as the old ones do after a compaction.
    fixture.stop_indexer().await;
    fs::remove_dir_all(fixture.config.data_directory.join("indexes")).unwrap();
    fixture.restart_indexer();
    fixture.publish_entries(1, [fixture.certify_payments(10..=22)]).await;
    let (amounts, page) = fixture.read_feed(None).await;
    assert_eq!((amounts, page.credit_count.0), (vec![21, 22], 22));
    let counts = fixture.get_route(10, "counts").await.1;
    assert_eq!([&counts["next_sequence"], &counts["gap"]["expired_transfer_count"]], ["1", "1"]);
    assert_eq!(fixture.get_route(10, "transfers/0").await.1["code"], "not_retained");
    assert_eq!(fixture.get_route(10, "transfers/1").await.0, 404);
}

#[tokio::test(flavor = "multi_thread")]
async fn filter_keeps_the_certificates_of_its_accounts_and_cannot_be_widened() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.config.accounts =
        Some([7, MERCHANT].map(|account| fixture.format_address(account)).into());
    fixture.restart_indexer();
    let sign = |sender| {
        let recipient = if sender % 30 == 0 { MERCHANT } else { 500 };
        fixture.keys.sign_transfer(sender, 0, &[(501, 1), (recipient, sender as u64)])
    };
    let batches = [1..=100, 101..=110].map(|senders| Vec::from_iter(senders.map(sign)));
    fixture.publish_entries(0, batches.iter().map(|batch| fixture.certify_batch(batch))).await;

    assert_eq!(fixture.read_feed(None).await.0, [30, 60, 90]);
    let network = fixture.keys.network.clone();
    for sender in [7, 8, 90] {
        let id = batches[0][sender - 1].transfer.compute_id(network.get_id());
        let response =
            reqwest::get(fixture.get_url(&format!("/v1/transfers/{id}/certificate"))).await;
        let file = CertificateFile::decode(&response.unwrap().bytes().await.unwrap());
        assert_eq!(
            file.ok().map(|file| file.verify(&network).unwrap()),
            (sender != 8).then_some(id)
        );
    }
    let id = batches[0][7].transfer.compute_id(network.get_id());
    for (account, expected_status) in [(8, 410), (7, 404)] {
        let path = format!("/v1/transfers/{id}?account={}", fixture.format_address(account));
        assert_eq!(reqwest::get(fixture.get_url(&path)).await.unwrap().status(), expected_status);
    }
    for route in ["feed", "history", "counts", "transfers/0"] {
        assert_eq!(fixture.get_route(8, route).await.0, 410, "{route}");
    }

    fixture.stop_indexer().await;
    for accounts in [Some(vec![fixture.format_address(8)]), None] {
        fixture.config.accounts = accounts;
        let message = format!("{:#}", fixture.open_indexer().err().unwrap());
        assert!(message.contains("empty `data_directory`"), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transfer_is_indexed_after_a_later_one_of_its_sender_has_expired() {
    let mut fixture = Fixture::start();
    let entries = [0, 1, 2, 3].map(|sequence| {
        fixture.certify_batch(&[fixture.keys.sign_transfer(
            1,
            sequence,
            &[(MERCHANT, sequence + 1)],
        )])
    });
    fixture.publish_entries(0, [entries[2].clone()]).await;
    fixture.expire_payments().await;
    assert_eq!(fixture.get_route(1, "transfers/1").await.0, 404);
    fixture.publish_entries(1, entries).await;
    let (amounts, page) = fixture.read_feed(None).await;
    assert_eq!((amounts, page.credit_count.0), (vec![1, 2, 4], 4));
    let page =
        fixture.create_client().read_history(&fixture.format_address(1), None, 9).await.unwrap();
    itertools::assert_equal(page.entries.iter().map(|entry| entry.payment.sequence.0), [3, 1, 0]);
    assert_eq!(page.gap.unwrap().expired_transfer_count.0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledgment_states_whether_the_indexer_has_accounts() {
    for is_filtered in [false, true] {
        let mut fixture = Fixture::start();
        fixture.stop_indexer().await;
        fixture.config.accounts = is_filtered.then(|| vec![fixture.format_address(7)]);
        fixture.append_payments(0..3);
        fixture.restart_indexer();
        for archive in &fixture.archives {
            wait_for_value(3, async || archive.lock().acknowledged_count).await;
            assert_eq!(archive.lock().last_acknowledgment.unwrap().is_filtered, is_filtered);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an expired id gets 404")]
async fn known_issue_expired_id_is_not_told_from_an_unknown_one() {
    let mut fixture = Fixture::start();
    let signed = fixture.keys.sign_transfer(1, 0, &[(MERCHANT, 1)]);
    let path =
        format!("/v1/transfers/{}", signed.transfer.compute_id(fixture.keys.network.get_id()));
    fixture.publish_entries(0, [fixture.certify_batch(&[signed])]).await;
    assert_eq!(reqwest::get(fixture.get_url(&path)).await.unwrap().status(), 200);
    fixture.expire_payments().await;
    let status = reqwest::get(fixture.get_url(&path)).await.unwrap().status().as_u16();
    assert!(matches!(status, 404 | 410));
    assert_eq!(status, 410, "known issue: an expired id gets 404");
}
