//! Pages, long polls, certificates and invalid requests.

use std::time::Duration;

use quorumpay_indexer::http::build_openapi_document;
use quorumpay_indexer_client::{
    ClientError,
    schema::{Direction, FinalTransfer},
};
use quorumpay_protocol::{CertificateFile, TransferId};
use serde_json::Value;

use crate::support::{Fixture, MERCHANT, TIMEOUT, wait_for_value, wait_until};

async fn fetch_body(fixture: &Fixture, path: &str) -> (u16, Vec<u8>) {
    let response = reqwest::get(fixture.get_url(path)).await.unwrap();
    (response.status().as_u16(), response.bytes().await.unwrap().into())
}

#[test]
fn openapi_document_is_current() {
    expect_test::expect_file!["../../../../docs/reference/indexer-openapi.json"]
        .assert_eq(&build_openapi_document());
}

#[tokio::test(flavor = "multi_thread")]
async fn history_is_the_same_for_every_page_length() {
    let fixture = Fixture::start();
    let (mut entries, mut expected) = (Vec::new(), Vec::new());
    for sequence in 0..9 {
        let amount = 10 * sequence;
        let outputs = [(1, amount + 1), (MERCHANT, amount + 2), (2, amount + 3)];
        entries.push(fixture.certify_batch(&[
            fixture.keys.sign_transfer(MERCHANT, sequence, &outputs),
            fixture.keys.sign_transfer(1, sequence, &[(2, 500), (MERCHANT, amount + 4)]),
        ]));
        let (debit, credit) = (Direction::Debit, Direction::Credit);
        let rows = [(debit, 1), (debit, 2), (credit, 2), (debit, 3), (credit, 4)];
        expected.extend(rows.map(|(direction, offset)| (direction, amount + offset)));
    }
    expected.reverse();
    fixture.publish_entries(0, entries).await;
    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    for limit in [1, 2, 3, 7, 44, 45, 1000] {
        let (mut actual, mut cursor) = (Vec::new(), None);
        while actual.is_empty() || cursor.is_some() {
            let page = client.read_history(&address, cursor.as_deref(), limit).await.unwrap();
            assert_eq!(page.entries.len(), limit.min(expected.len() - actual.len()));
            actual.extend(page.entries.iter().map(|row| (row.direction, row.payment.amount.0.0)));
            cursor = page.cursor;
        }
        assert_eq!(actual, expected, "limit {limit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn certified_pages_are_bounded_share_votes_and_hide_other_outputs() {
    let fixture = Fixture::start();
    let network = &fixture.keys.network;
    let salaries = fixture.keys.sign_transfer(1, 1, &[[(MERCHANT, 1), (2, 1)]; 1500].concat());
    let debit = fixture.keys.sign_transfer(MERCHANT, 0, &[(2, 1); 4096]);
    let entries = [fixture.certify_payments(1..71), fixture.certify_batch(&[salaries, debit])];
    fixture.publish_entries(0, entries).await;
    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    let (mut lengths, mut cursor) = (Vec::new(), None);
    while lengths.is_empty() || cursor.is_some() {
        let page = client.read_certified_history(&address, cursor.as_deref(), 1000).await.unwrap();
        let mut vote_lists = Vec::new();
        for (index, entry) in page.entries.iter().enumerate() {
            let is_debit = entry.direction == Direction::Debit;
            assert_eq!(entry.certificate_file.is_none(), is_debit && index > 0);
            let Some(mut file) = entry.decode_certificate().unwrap() else { continue };
            let proof = match (&mut file, is_debit) {
                (CertificateFile::Transfer(whole), true) => &mut whole.proof,
                (CertificateFile::Payment(single), false) => {
                    assert_eq!(single.output_index, entry.payment.output_index);
                    &mut single.proof
                }
                _ => panic!("entry {index} has the wrong kind of certificate"),
            };
            vote_lists.extend(Some(proof.votes.clone()).filter(|votes| !votes.is_empty()));
            proof.votes = vote_lists.last().unwrap().clone();
            assert_eq!(file.verify(network), Ok(TransferId(entry.payment.transfer_id.0)));
        }
        assert!(vote_lists.len() <= 2);
        lengths.push(page.entries.len());
        cursor = page.cursor;
    }
    assert_eq!(lengths.iter().sum::<usize>(), 4096 + 1500 + 70);
    // That page has the whole debit, and credits until it is full.
    assert!(lengths[4] < 1000, "{lengths:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn long_poll_ends_with_a_credit_of_its_account() {
    let fixture = Fixture::start();
    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    let start = client.read_feed(&address, None, 10, Duration::from_millis(1)).await.unwrap();
    assert!(start.payments.is_empty());
    let poll = client.read_feed(&address, Some(&start.cursor), 10, TIMEOUT / 2);
    let (page, ()) = tokio::join!(poll, async {
        let other = fixture.keys.sign_transfer(MERCHANT, 0, &[(2, 1)]);
        fixture.publish_entries(0, [fixture.certify_batch(&[other])]).await;
        fixture.publish_entries(0, [fixture.certify_payments([7])]).await;
    });
    assert_eq!(page.unwrap().payments[0].sender, fixture.format_address(7));
}

#[tokio::test(flavor = "multi_thread")]
async fn lookups_return_certificates_that_verify() {
    let fixture = Fixture::start();
    let network = &fixture.keys.network;
    let sign = |sender| fixture.keys.sign_transfer(sender, 3, &[(1, 5), (MERCHANT, 6)]);
    let transfers: Vec<_> = (0..70).map(sign).collect();
    fixture.publish_entries(0, [fixture.certify_batch(&transfers)]).await;
    for sender in [0, 31, 32, 69] {
        let id = transfers[sender].transfer.compute_id(network.get_id());
        let by_slot = format!("/v1/accounts/{}/transfers/3", fixture.format_address(sender));
        for path in [format!("/v1/transfers/{id}"), by_slot] {
            let found: FinalTransfer =
                serde_json::from_slice(&fetch_body(&fixture, &path).await.1).unwrap();
            assert_eq!(found.certificate.unwrap().parse(network).unwrap().verify(network), Ok(id));
        }
        for query in ["", "?output_index=1"] {
            let path = format!("/v1/transfers/{id}/certificate{query}");
            let file = CertificateFile::decode(&fetch_body(&fixture, &path).await.1).unwrap();
            assert_eq!(file.verify(network), Ok(id));
            let is_payment =
                matches!(file, CertificateFile::Payment(found) if found.output.amount.0 == 6);
            assert_eq!(is_payment, !query.is_empty());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_requests_get_problems_that_name_the_cause() {
    let fixture = Fixture::start();
    fixture.publish_entries(0, [fixture.certify_payments([1])]).await;
    let transfer = fixture.keys.sign_transfer(1, 0, &[(MERCHANT, 1)]).transfer;
    let id = transfer.compute_id(fixture.keys.network.get_id());
    let mut similar_id: TransferId = id;
    similar_id.0[31] ^= 1;
    let cursor = fixture.read_feed(None).await.1.cursor;
    let account = format!("/v1/accounts/{}", fixture.format_address(1));
    let cases = [
        ("/v1/accounts/qpt1typo/feed".into(), 400, "checksum"),
        (format!("{account}/feed?limit=0"), 400, "limit: 0"),
        (format!("{account}/history?limit=1001"), 400, "limit: 1001"),
        (format!("{account}/feed?wait_ms=30001"), 400, "wait_ms: 30001"),
        (format!("{account}/feed?after=1"), 400, "after"),
        (format!("{account}/feed?cursor=null"), 400, "malformed"),
        (format!("{account}/history?cursor={cursor}"), 400, "another route"),
        (format!("{account}/feed?cursor={cursor}"), 409, "another account"),
        (format!("{account}/transfers/1"), 404, "not indexed"),
        (format!("{account}/transfers/-1"), 400, "-1"),
        (format!("/v1/transfers/{similar_id}"), 404, "not indexed"),
        (format!("/v1/transfers/{id}/certificate?output_index=1"), 404, "has 1 outputs"),
        ("/v1/feed".into(), 404, "openapi.json"),
    ];
    for (path, expected_status, expected_detail) in cases {
        let (status, body) = fetch_body(&fixture, &path).await;
        let problem: Value = serde_json::from_slice(&body).unwrap();
        assert_eq!(status, expected_status, "{path}: {problem}");
        assert!(problem["detail"].as_str().unwrap().contains(expected_detail), "{path}: {problem}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_are_not_current_while_a_quorum_of_archives_is_unread() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    // A Byzantine validator and a validator that lags show empty archives, which is enough for `/ready`.
    for archive in &fixture.archives[..2] {
        archive.lock().entries.push(fixture.certify_payments([1]));
        archive.lock().is_withholding = true;
    }
    fixture.readiness.set_not_ready("stopped");
    fixture.restart_indexer();
    wait_until(|| fixture.readiness.get_not_ready_reason().is_none()).await;
    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    assert!(!client.read_history(&address, None, 1).await.unwrap().is_current);
    assert!(!fixture.read_feed(None).await.1.is_current);

    fixture.archives[0].lock().is_withholding = false;
    // After a slow commit, the indexer must list the other archives again before a page is current.
    wait_for_value(true, async || {
        let page = client.read_history(&address, None, 1).await.unwrap();
        assert!(!page.is_current || page.entries.len() == 1, "a current page lacks the payment");
        page.is_current && fixture.read_feed(None).await.1.is_current
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lookups_and_counts_are_charged_for_their_work() {
    let mut fixture = Fixture::start();
    let sign =
        |sequence, count| fixture.keys.sign_transfer(1, sequence, &vec![(MERCHANT, 1); count]);
    let record = fixture.certify_batch(&[sign(0, 1), sign(1, 4096), sign(2, 4096)]);
    fixture.publish_entries(0, [record]).await;
    fixture.stop_indexer().await;
    // Two steps of a count per second, of the three that the merchant needs.
    fixture.config.http.max_client_rate = 10.try_into().ok();
    fixture.restart_indexer();
    let [sender, merchant] = [1, MERCHANT].map(|account| fixture.format_address(account));
    for (sequence, expected_status) in [(0, 200), (1, 413)] {
        let path = format!("/v1/accounts/{sender}/transfers/{sequence}");
        assert_eq!(fetch_body(&fixture, &path).await.0, expected_status);
    }
    let page = fixture.create_client().read_certified_history(&merchant, None, 1).await;
    assert!(matches!(page, Err(ClientError::Problem { status: 413, .. })), "{page:?}");
    let read_counts = async |address| {
        let counts = fixture.create_client().read_counts(address).await.unwrap();
        (counts.next_sequence.0, counts.credit_count.0)
    };
    assert_eq!((read_counts(&sender).await, read_counts(&merchant).await), ((3, 0), (0, 8193)));
    fixture.publish_entries(0, [fixture.certify_payments([2])]).await;
    assert_eq!(read_counts(&merchant).await, (0, 8194));
}

#[tokio::test(flavor = "multi_thread")]
async fn long_poll_is_not_current_after_the_sources_have_failed_during_its_wait() {
    let fixture = Fixture::start();
    wait_for_value(true, async || fixture.read_feed(None).await.1.is_current).await;
    fixture.archives.iter().for_each(|archive| archive.lock().is_rejecting = true);
    assert_eq!(fixture.get_route(MERCHANT, "feed?wait_ms=10000").await.1["is_current"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn history_page_that_exceeds_the_burst_by_one_operation_is_too_large() {
    let mut fixture = Fixture::start();
    let transfer = fixture.keys.sign_transfer(1, 0, &vec![(MERCHANT, 1); 4096]);
    fixture.publish_entries(0, [fixture.certify_batch(&[transfer])]).await;
    for (rate, expected_status) in [(40, 413), (41, 200)] {
        fixture.stop_indexer().await;
        fixture.config.http.max_client_rate = std::num::NonZeroU32::new(rate);
        fixture.restart_indexer();
        let path = format!("/v1/accounts/{}/history?certificates=true", fixture.format_address(1));
        assert_eq!(fetch_body(&fixture, &path).await.0, expected_status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_route_refuses_an_unknown_parameter() {
    assert_eq!(Fixture::start().get_route(MERCHANT, "counts?extra=1").await.0, 400);
}

#[tokio::test(flavor = "multi_thread")]
async fn slot_route_refuses_an_unknown_parameter() {
    let (status, _) = Fixture::start().get_route(MERCHANT, "transfers/0?extra=1").await;
    assert_eq!(status, 400);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellations_and_confirmed_transfers_are_listed_and_certified() {
    let mut fixture = Fixture::start();
    let keys = &fixture.keys;
    let confirmed = keys.sign_transfer(MERCHANT, 1, &[(1, 5)]);
    let decisions = [
        keys.sign_cancellation(MERCHANT, 0),
        keys.sign_confirmation(MERCHANT, &confirmed),
        keys.sign_cancellation(MERCHANT, 2),
    ];
    let network = keys.network.clone();
    let ids = decisions.each_ref().map(|decision| decision.compute_id(network.get_id()));
    let entries = decisions.map(|decision| {
        let record = keys.certify_decision(decision);
        (record.clone().verify(&network).unwrap().compute_id(), record.encode())
    });
    fixture.publish_entries(0, entries).await;
    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    assert_eq!(client.read_counts(&address).await.unwrap().next_sequence.0, 3);
    for (sequence, id) in ids.into_iter().enumerate() {
        let (_, body) =
            fetch_body(&fixture, &format!("/v1/accounts/{address}/transfers/{sequence}")).await;
        let found: FinalTransfer = serde_json::from_slice(&body).unwrap();
        assert_eq!(found.certificate.unwrap().parse(&network).unwrap().verify(&network), Ok(id));
        let (_, file) = fetch_body(&fixture, &format!("/v1/transfers/{id}/certificate")).await;
        assert_eq!(CertificateFile::decode(&file).unwrap().verify(&network), Ok(id));
        let path = format!("/v1/transfers/{id}/certificate?output_index=0");
        assert_eq!(fetch_body(&fixture, &path).await.0, if sequence == 1 { 200 } else { 404 });
    }

    let page = client.read_certified_history(&address, None, 9).await.unwrap();
    let listed = page.cancellations.iter().map(|each| {
        let id = each.decode_certificate().unwrap().unwrap().verify(&network).unwrap();
        (each.entry_index, each.sequence.0, id)
    });
    assert_eq!(
        (page.entries.len(), Vec::from_iter(listed)),
        (1, vec![(0, 2, ids[2]), (1, 0, ids[0])])
    );
    let first = client.read_history(&address, None, 1).await.unwrap();
    let second = client.read_history(&address, first.cursor.as_deref(), 1).await.unwrap();
    assert_eq!((first.entries.len(), first.cancellations.len(), second.entries.len()), (0, 1, 1));

    fixture.expire_payments().await;
    let counts = fixture.create_client().read_counts(&address).await.unwrap();
    assert_eq!((counts.next_sequence.0, counts.gap.unwrap().expired_transfer_count.0), (3, 3));
}
