//! Wrong clocks at the validators and at the indexer.

use std::time::Duration;

use quorumpay_client::{get_delegation_path, sign_delegation, write_delegation_file};
use quorumpay_indexer::Indexer;
use quorumpay_service::{load_key_file, read_unix_time};

use crate::support::{Fixture, MERCHANT};

/// Payment `i` has the amount `i + 1`, and is dated `offsets_s[i]` from now. Returns the amounts of the
/// merchant's history, which is read one entry at a time. The merchant sends the second payment.
async fn list_amounts(offsets_s: &[i64], rebuilds_indexes: bool) -> Vec<u64> {
    let mut fixture = Fixture::start();
    for (amount, offset_s) in (1..).zip(offsets_s) {
        let time_ms = (read_unix_time().as_millis() as u64).saturating_add_signed(offset_s * 1000);
        let (sender, recipient) = if amount == 2 { (MERCHANT, 2) } else { (amount, MERCHANT) };
        let transfer = fixture.keys.sign_transfer(sender, 0, &[(recipient, amount as u64)]);
        fixture.publish_entries(0, [fixture.certify_at(time_ms, &[transfer])]).await;
    }
    if rebuilds_indexes {
        fixture.stop_indexer().await;
        std::fs::remove_dir_all(fixture.get_path("data/indexes")).unwrap();
        fixture.restart_indexer();
    }
    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    let (mut amounts, mut cursor) = (Vec::new(), None::<String>);
    loop {
        let page = client.read_history(&address, cursor.as_deref(), 1).await.unwrap();
        amounts.extend(page.entries.iter().map(|entry| entry.payment.amount.0.0));
        cursor = page.cursor;
        if cursor.is_none() {
            return amounts;
        }
    }
}

/// For an indexer whose clock is 10 minutes behind, every recent date is in the future.
#[tokio::test(flavor = "multi_thread")]
async fn late_payment_is_ordered_by_its_date_if_the_local_clock_is_behind() {
    for rebuilds_indexes in [false, true] {
        assert_eq!(list_amounts(&[600, 500, 300, 400], rebuilds_indexes).await, [1, 2, 4, 3]);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a wrong date in the future decides the order")]
async fn known_issue_wrong_date_in_the_future_decides_the_order() {
    let amounts = list_amounts(&[3600, 3600, 0, 3600, 0], false).await;
    assert_eq!(amounts.len(), 5);
    assert_eq!(
        amounts,
        [5, 4, 3, 2, 1],
        "known issue: a wrong date in the future decides the order"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a wrong date in the past decides the order")]
async fn known_issue_wrong_date_in_the_past_decides_the_order() {
    let amounts = list_amounts(&[0, -3600], false).await;
    assert_eq!(amounts.len(), 2);
    assert_eq!(amounts, [2, 1], "known issue: a wrong date in the past decides the order");
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_starts_with_a_clock_that_is_years_before_its_delegation() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    let (keys, key_path) = (&fixture.keys, &fixture.config.key);
    let public_key = load_key_file(key_path).unwrap().get_public_key();
    for (day_count, is_accepted) in [(0, false), (3000, true)] {
        let (committee, lifetime) =
            (keys.network.get_committee(), Duration::from_hours(24 * day_count));
        let delegation = sign_delegation(committee, &keys.validator_keys[0], public_key, lifetime);
        write_delegation_file(&get_delegation_path(key_path), &delegation.unwrap()).unwrap();
        let result =
            Indexer::start(&fixture.config, keys.network.clone(), fixture.readiness.clone());
        assert_eq!(result.is_ok(), is_accepted, "{day_count} days");
    }
}
