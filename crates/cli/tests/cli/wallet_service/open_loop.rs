//! Callers that do not wait for their payments, across an outage that is longer than their expiry times.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use serde_json::json;
use tokio::time::sleep;

use super::TestService;
use crate::network::wait_until;

const ARRIVAL_INTERVAL: Duration = Duration::from_millis(20);
const LIFETIME: Duration = Duration::from_secs(3);
const OUTAGE: Duration = Duration::from_secs(4);
/// That many consecutive payments must become final while further ones arrive.
const WINDOW_LENGTH: usize = 50;

#[tokio::test(flavor = "multi_thread")]
async fn busy_account_resumes_after_an_outage_with_expiries_and_cancellations() {
    let service = TestService::start(1, None).await;
    let (arrival_count, has_outage, is_done) = (Cell::new(0), Cell::new(false), Cell::new(false));
    let submit_payments = async {
        while !is_done.get() {
            let key = arrival_count.get().to_string();
            let mut request = service.build_payment("user-0", &key, "1");
            request["expires_at"] = (jiff::Timestamp::now() + LIFETIME).to_string().into();
            let (status, body) = service.submit_payment(&request).await;
            assert!(matches!(status, 200 | 202), "{body}");
            if has_outage.get() && arrival_count.get() % 5 == 0 {
                let path = format!("/v1/accounts/user-0/payments/{key}/cancel?wait_ms=0");
                service.post_json(&path, &json!({})).await;
            }
            arrival_count.update(|count| count + 1);
            sleep(ARRIVAL_INTERVAL).await;
        }
    };
    let fetch_status = async |index: usize| {
        service.wait_for_outcome("user-0", &index.to_string()).await["status"].clone()
    };
    let wait_for_final_window = || {
        wait_until(async || {
            let window = arrival_count.get()..arrival_count.get() + WINDOW_LENGTH;
            let statuses = join_all(window.map(fetch_status)).await;
            statuses.iter().all(|status| status == "final").then_some(())
        })
    };
    let run_outage = async {
        wait_for_final_window().await;
        service.set_outage(true);
        has_outage.set(true);
        let end_count = arrival_count.get() + 10;
        wait_until(async || (arrival_count.get() >= end_count).then_some(())).await;
        sleep(OUTAGE).await;
        has_outage.set(false);
        service.set_outage(false);
        wait_for_final_window().await;
        is_done.set(true);
    };
    tokio::join!(submit_payments, run_outage);

    let mut statuses = Vec::new();
    for index in 0..arrival_count.get() {
        statuses.push(fetch_status(index).await);
    }
    let counts = ["final", "expired", "cancelled"]
        .map(|expected| statuses.iter().filter(|status| *status == expected).count());
    assert!(!counts.contains(&0) && counts.iter().sum::<usize>() == statuses.len(), "{statuses:?}");
    service.wait_for_balance("user-0", &format!("{}.000000", 1_000_000 - counts[0])).await;
}
