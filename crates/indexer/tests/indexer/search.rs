//! The search by reference and by date, and the daily totals.

use itertools::Itertools;
use quorumpay_indexer_client::schema::{Direction, HistoryEntry};
use quorumpay_protocol::{Amount, Memo, Output, Sequence, Slot, testing::TestNetwork};
use serde_json::{Value, json};

use crate::support::{Fixture, MERCHANT};

/// 2027-01-01T00:00:00Z.
const START_MS: u64 = 1_798_761_600_000;
const HOUR_MS: u64 = 3_600_000;

/// Indexes a transfer whose outputs have a recipient, an amount and a memo.
async fn publish_transfer(
    fixture: &Fixture,
    hour: u64,
    (sender, sequence): (usize, u64),
    outputs: &[(usize, u64, &str)],
) {
    let outputs = outputs.iter().map(|(recipient, amount, memo)| Output {
        recipient: TestNetwork::derive_address(*recipient),
        amount: Amount(*amount),
        memo: Memo::new(memo.as_bytes()).unwrap(),
    });
    let slot = Slot { sender: TestNetwork::derive_address(sender), sequence: Sequence(sequence) };
    let transfer = TestNetwork::build_transfer(sender, slot, outputs.collect());
    let signed =
        transfer.sign(fixture.keys.network.get_id(), &TestNetwork::derive_account_key(sender));
    fixture.publish_entries(0, [fixture.certify_at(START_MS + hour * HOUR_MS, &[signed])]).await;
}

/// Returns the items in the member `name` of all pages of the merchant's `route`.
async fn read_all(fixture: &Fixture, route: &str, name: &str) -> Vec<Value> {
    let (mut items, mut url) = (Vec::new(), route.to_owned());
    loop {
        let (status, page) = fixture.get_route(MERCHANT, &url).await;
        assert_eq!(status, 200, "{page}");
        items.extend(page[name].as_array().unwrap().clone());
        let Some(cursor) = page["cursor"].as_str() else { return items };
        url = format!("{route}&cursor={cursor}");
    }
}

async fn start_with_payments() -> Fixture {
    let fixture = Fixture::start();
    publish_transfer(&fixture, 30, (1, 0), &[(MERCHANT, 3, "order-1"), (2, 99, "order-1")]).await;
    publish_transfer(&fixture, 0, (2, 0), &[(MERCHANT, 1, "order-1")]).await;
    publish_transfer(&fixture, 23, (3, 0), &[(MERCHANT, 2, "order-12")]).await;
    publish_transfer(
        &fixture,
        48,
        (MERCHANT, 0),
        &[(1, 4, ""), (1, 5, "order-1"), (MERCHANT, 6, "é &")],
    )
    .await;
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn search_finds_exactly_the_payments_of_a_reference_and_of_dates() {
    let fixture = start_with_payments().await;
    // A debit is negative.
    let cases: [(&str, &[i64]); 8] = [
        ("", &[-6, 6, -5, -4, 3, 2, 1]),
        ("reference=order-1", &[-5, 3, 1]),
        ("reference=%C3%A9%20%26", &[-6, 6]),
        ("memo_hex=6f", &[]),
        ("reference=order-1&to=2027-01-02", &[3, 1]),
        ("from=2027-01-01&to=2027-01-01", &[2, 1]),
        ("from=2027-01-02&to=2027-01-02&utc_offset_minutes=60", &[3, 2]),
        ("from=2027-01-02T06:00:00Z&to=2027-01-02T23:59:59.999Z", &[3]),
    ];
    for ((query, expected), limit) in cases.into_iter().cartesian_product([1, 2, 100]) {
        let entries = read_all(&fixture, &format!("search?limit={limit}&{query}"), "entries").await;
        let amounts = entries.iter().map(|entry| {
            let amount: Amount = entry["amount"].as_str().unwrap().parse().unwrap();
            amount.0 as i64 * if entry["direction"] == "debit" { -1 } else { 1 }
        });
        assert_eq!(amounts.collect_vec(), expected, "{query}, limit {limit}");
    }
    let cursor = fixture.get_route(MERCHANT, "search?limit=1").await.1["cursor"].take();
    for (query, expected) in [
        ("from=31.01.2027".to_owned(), "from: expected a day"),
        ("from=2027-01-02&to=2027-01-01".into(), "precedes"),
        ("reference=".into(), "is empty"),
        (format!("reference={}", "x".repeat(65)), "65"),
        (format!("reference=x&cursor={}", cursor.as_str().unwrap()), "other parameters"),
    ] {
        let (status, problem) = fixture.get_route(MERCHANT, &format!("search?{query}")).await;
        assert!(
            status == 400 && problem["detail"].as_str().unwrap().contains(expected),
            "{problem}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn totals_list_each_day_once_across_pages() {
    let fixture = start_with_payments().await;
    for sequence in 0..3 {
        publish_transfer(&fixture, 25, (4, sequence), &[(MERCHANT, 1_000_000, ""); 4000]).await;
    }
    let build_day = |date, credits: (u64, &str), debits: (u64, &str)| {
        json!({
            "date": date,
            "credit_count": credits.0.to_string(), "credit_amount": credits.1,
            "debit_count": debits.0.to_string(), "debit_amount": debits.1,
        })
    };
    let expected = [
        build_day("2027-01-03", (1, "0.000006"), (3, "0.000015")),
        build_day("2027-01-02", (12_001, "12000.000003"), (0, "0.000000")),
        build_day("2027-01-01", (2, "0.000003"), (0, "0.000000")),
    ];
    assert_eq!(read_all(&fixture, "totals?from=2027-01-01", "days").await, expected);
    let days = read_all(&fixture, "totals?to=2026-12-31&utc_offset_minutes=-60", "days").await;
    assert_eq!(days, [build_day("2026-12-31", (1, "0.000001"), (0, "0.000000"))]);
}

#[tokio::test(flavor = "multi_thread")]
async fn page_that_its_certificates_end_early_continues_without_a_loss() {
    let fixture = start_with_payments().await;
    // The certificate of each has 170 KB, and only its last output matches.
    let mut outputs = vec![(1, 1, ""); 4000];
    for sequence in 1..=6 {
        outputs[3999] = (1, sequence, "order-1");
        publish_transfer(&fixture, 48 + sequence, (MERCHANT, sequence), &outputs).await;
    }
    let route = "search?reference=order-1&certificates=true";
    let first_page = fixture.get_route(MERCHANT, route).await.1;
    assert!(first_page["entries"].as_array().unwrap().len() < 6);
    let mut entries = read_all(&fixture, route, "entries").await;
    for entry in &mut entries {
        let parsed: HistoryEntry = serde_json::from_value(entry.clone()).unwrap();
        let file = parsed.decode_certificate().unwrap().unwrap();
        assert_eq!(file.verify(&fixture.keys.network).unwrap().0, parsed.payment.transfer_id.0);
        // A recipient gets no other output.
        assert_eq!(file.iter_outputs().count() == 1, parsed.direction == Direction::Credit);
        entry.as_object_mut().unwrap().remove("certificate_file");
    }
    assert_eq!(entries.len(), 9);
    assert_eq!(entries, read_all(&fixture, "search?reference=order-1", "entries").await);
}
