//! Payments that expire or are cancelled after the service has signed them.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_harness::process_id::ProcessId;
use serde_json::json;

use super::TestService;

const ACCOUNT_COUNT: usize = 7;
const MIN_ROUND_COUNT: u64 = 4;
/// Nearly every second round interrupts a payment between its signature and its votes.
const MAX_ROUND_COUNT: u64 = 200;

/// Each round starts payments, interrupts them by an outage, and ends them. Only a signed one uses a slot
/// although it is not final.
#[tokio::test]
async fn signed_payment_ends_as_paid_or_as_never_paid_across_a_crash() {
    let mut service = TestService::start(1, None).await;
    let accounts: [_; ACCOUNT_COUNT] = std::array::from_fn(|index| format!("user-{index}"));
    let (mut next_sequences, mut paid_counts) = ([0; ACCOUNT_COUNT], [0; ACCOUNT_COUNT]);
    let mut signed_statuses = BTreeSet::new();
    for round in 0..MAX_ROUND_COUNT {
        let key = format!("order-{round}");
        let select_status = |index: usize| ["cancelled", "expired"][(index + round as usize) % 2];
        // A wallet that is still open owns its slot, and signs a transfer that paused gateways never forward.
        let gateway_ids = [0, 1].map(ProcessId::gateway);
        let paused_ids = if round % 2 == 1 { gateway_ids.as_slice() } else { &[] };
        for id in paused_ids {
            service.network.cluster.get_process(*id).pause_and_wait().unwrap();
        }
        for account in &accounts {
            let request = service.build_payment(account, &key, "1");
            service.post_json("/v1/payments?wait_ms=0", &request).await;
            tokio::time::sleep(Duration::from_millis(round % 4)).await;
        }
        service.set_outage(true);
        for (index, account) in accounts.iter().enumerate() {
            if select_status(index) == "cancelled" {
                let path = format!("/v1/accounts/{account}/payments/{key}/cancel?wait_ms=0");
                service.post_json(&path, &json!({})).await;
            } else {
                let mut request = service.build_payment(account, &key, "1");
                request["expires_at"] = "2000-01-01T00:00:00Z".into();
                service.post_json("/v1/payments?wait_ms=0", &request).await;
            }
        }
        service.network.instances[0].kill().unwrap();
        service.set_outage(false);
        for id in paused_ids {
            let gateway = service.network.cluster.get_process(*id);
            gateway.kill().await.unwrap();
            gateway.start().unwrap();
        }
        service.network.cluster.wait_until_ready().await.unwrap();
        service.network.instances[0].start().await.unwrap();

        for (index, account) in accounts.iter().enumerate() {
            let outcome = service.wait_for_outcome(account, &key).await;
            let is_paid = outcome["status"] == "final";
            assert!(is_paid || outcome["status"] == select_status(index), "{outcome}");
            assert_eq!(
                service.make_payment(&service.build_payment(account, &key, "1")).await,
                outcome
            );

            let request = service.build_payment(account, &format!("next-{round}"), "1");
            let next = service.make_payment(&request).await;
            assert_eq!(next["status"], "final", "{next}");
            let sequence: u64 = next["sequence"].as_str().unwrap().parse().unwrap();
            if !is_paid && sequence > next_sequences[index] {
                signed_statuses.insert(select_status(index));
            }
            next_sequences[index] = sequence + 1;
            paid_counts[index] += 1 + u64::from(is_paid);
            let balance = format!("{}.000000", 1_000_000 - paid_counts[index]);
            service.wait_for_balance(account, &balance).await;
        }
        if signed_statuses.len() == 2 && round >= MIN_ROUND_COUNT {
            return;
        }
    }
    panic!("signed payments have only ended as {signed_statuses:?}");
}
