//! Each route, with both stores. With PostgreSQL, another instance owns some of the accounts.

use std::time::Duration;

use quorumpay_protocol::CertificateFile;
use serde_json::{Value, json};

use super::{TestService, fetch_json, postgres::PostgresServer};
use crate::network::wait_until;

#[tokio::test]
async fn embedded_store_serves_every_route() {
    check_routes(&TestService::start(1, None).await).await;
}

#[tokio::test]
async fn postgres_store_serves_every_route_and_sql() {
    let postgres = PostgresServer::start().await;
    let service = TestService::start(2, Some(postgres.build_config())).await;
    let count_owners = "SELECT count(DISTINCT owner) FROM quorumpay.accounts JOIN quorumpay.leases USING (partition)";
    wait_until(async || (postgres.run_query(count_owners) == "2").then_some(())).await;
    check_routes(&service).await;

    let query = "SELECT status, amount, convert_from(memo, 'UTF8'), encode(certificate_prefix || votes, 'hex') \
         FROM quorumpay.payments JOIN quorumpay.votes ON id = votes_id WHERE account = 'user-0' AND key = 'a/b ü'";
    let certificate = hex::encode(download_certificate(&service, "user-0", "a%2Fb%20%C3%BC").await);
    assert_eq!(postgres.run_query(query), format!("final|12.500000|order 1|{certificate}"));
    let query = "SELECT status, error_code FROM quorumpay.payments WHERE key = 'unfunded'";
    assert_eq!(postgres.run_query(query), "failed|insufficient_funds");
    // No wallet has a copy of any votes.
    let query = "SELECT count(*) FROM quorumpay.entries, quorumpay.votes WHERE position(votes IN value) > 0";
    assert_eq!(postgres.run_query(query), "0");
}

async fn check_routes(service: &TestService) {
    check_single_payment(service).await;
    check_failed_payment(service).await;
    check_bulk_payments(service).await;
    check_refusals(service).await;
    check_outage(service).await;
    check_deadlines(service).await;
    service.wait_until_idle().await;
}

async fn download_certificate(service: &TestService, account: &str, key: &str) -> Vec<u8> {
    let request = service.build_get(&format!("/v1/accounts/{account}/payments/{key}/certificate"));
    request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap().into()
}

/// Fails unless the certificate of the final `payment` verifies, and discloses exactly that payment.
async fn check_certificate(service: &TestService, payment: &Value, encoded_key: &str) {
    let bytes =
        download_certificate(service, payment["account"].as_str().unwrap(), encoded_key).await;
    let file = CertificateFile::decode(&bytes).unwrap();
    let id = file.verify(service.network.cluster.get_network()).unwrap();
    let outputs = file.iter_outputs().map(|(index, output)| json!([index, output.amount]));
    assert_eq!(json!(id), payment["transfer_id"]);
    assert_eq!(Vec::from_iter(outputs), [json!([payment["output_index"], payment["amount"]])]);
}

async fn check_single_payment(service: &TestService) {
    assert_eq!(service.get_json("/v1/accounts/user-7").await.1["address"], service.get_address(7));
    let mut request = service.build_payment("user-0", "a/b ü", "12.5");
    request["memo"] = "order 1".into();
    let payment = service.make_payment(&request).await;
    assert_eq!(payment["status"], "final", "{payment}");
    assert_eq!(service.get_json("/v1/accounts/user-0/balance").await.1["balance"], "999987.500000");
    check_certificate(service, &payment, "a%2Fb%20%C3%BC").await;

    // Creating the account again must not reset its wallet.
    service.wait_until_idle().await;
    assert_eq!(
        service.post_json("/v1/accounts", &json!({"names": ["user-0", "user-0"]})).await.0,
        200
    );
    assert_eq!(service.make_payment(&request).await, payment);
    assert_eq!(service.get_json("/v1/accounts/user-0/payments/a%2Fb%20%C3%BC").await.1, payment);
    let other_values =
        [("amount", "12.6"), ("memo", "order 2"), ("recipient", &service.get_address(6))];
    for (field, value) in other_values {
        let mut other = request.clone();
        other[field] = value.into();
        assert_eq!(service.make_payment(&other).await["code"], "key_conflict", "{field}");
    }
    let next = service.make_payment(&service.build_payment("user-0", "next", "0.5")).await;
    assert_eq!((&next["status"], &next["sequence"]), (&json!("final"), &json!("1")), "{next}");
    service.wait_for_balance("user-0", "999987.000000").await;
}

async fn check_failed_payment(service: &TestService) {
    let created = service.post_json("/v1/accounts", &json!({"names": ["new"]})).await.1;
    let request = service.build_payment("new", "unfunded", "1");
    let failed = service.make_payment(&request).await;
    assert_eq!([&failed["status"], &failed["error"]["code"]], ["failed", "insufficient_funds"]);
    let refusal = service.get_json("/v1/accounts/new/payments/unfunded/certificate").await.1;
    assert_eq!(refusal["code"], "not_final");

    let mut funding = service.build_payment("user-1", "funding", "5");
    funding["recipient"] = created["accounts"][0]["address"].clone();
    assert_eq!(service.make_payment(&funding).await["status"], "final");
    service.wait_for_balance("new", "5.000000").await;
    // A delayed copy of the request does not make the payment that was reported as failed.
    assert_eq!(service.make_payment(&request).await, failed);
    assert_eq!(
        service.make_payment(&service.build_payment("new", "funded", "1")).await["status"],
        "final"
    );
    service.wait_for_balance("new", "4.000000").await;
}

async fn check_bulk_payments(service: &TestService) {
    let build = |index| {
        service.build_payment(&format!("user-{}", 2 + index % 3), &format!("bulk-{index}"), "1")
    };
    let mut payments = Vec::from_iter((0..300).map(build));
    payments.extend([
        build(0),
        service.build_payment("user-2", "bulk-0", "2"),
        service.build_payment("nobody", "bulk-0", "1"),
        service.build_payment("user-2", "zero", "0"),
    ]);
    let body = json!({ "payments": payments });
    let response = service.post_json("/v1/payments/bulk?wait_ms=60000", &body).await.1;
    let results = response["results"].as_array().unwrap();
    for (result, request) in results.iter().zip(&payments).take(301) {
        let payment = &result["payment"];
        assert_eq!(
            [&payment["status"], &payment["key"]],
            [&json!("final"), &request["key"]],
            "{result}"
        );
    }
    assert_eq!(results[300], results[0]);
    let codes = Vec::from_iter(results[301..].iter().map(|result| &result["error"]["code"]));
    assert_eq!(codes, ["key_conflict", "unknown_account", "invalid_request"]);
    check_certificate(service, &results[299]["payment"], "bulk-299").await;
    assert_eq!(service.post_json("/v1/payments/bulk", &body).await.1, response);
    for account in ["user-2", "user-3", "user-4"] {
        service.wait_for_balance(account, "999900.000000").await;
    }
}

async fn check_refusals(service: &TestService) {
    let payment = service.build_payment("user-5", "refused", "1");
    let url = format!("{}/v1/payments", service.url);
    let forwarding_url = format!("{}/v1/forwarded-operations", service.url);
    for request in [
        service.client.post(&url).json(&payment),
        service.client.post(&url).bearer_auth("0".repeat(64)).json(&payment),
        service.client.post(&forwarding_url).json(&json!({})),
        service.client.get(format!("{}/v1/accounts/user-0/balance", service.url)),
        service.client.get(format!("{}/v1/unfinished-payments", service.url)),
    ] {
        assert_eq!(fetch_json(request).await.1["code"], "unauthorized");
    }
    let small_order_address =
        service.network.cluster.get_network().format_address(&quorumpay_protocol::Address([0; 32]));
    for (field, value, expected_status, expected_detail) in [
        ("account", json!("nobody"), 404, "\"nobody\" is not created"),
        ("account", json!("user-5\u{0}"), 400, "account: "),
        ("key", json!(""), 400, "key: it has 0 bytes"),
        ("key", json!("k".repeat(129)), 400, "key: it has 129 bytes"),
        ("key", json!(".."), 400, "segment of a URL"),
        ("recipient", json!("alice"), 400, "recipient: "),
        ("recipient", json!(small_order_address), 400, "small order"),
        ("amount", json!("1.0000001"), 400, "amount"),
        ("amount", json!("0"), 400, "greater than zero"),
        ("memo", json!("m".repeat(65)), 400, "memo: "),
        ("memo_hex", json!("xyz"), 400, "memo_hex: "),
        ("expires_at", json!("2030-01-01T00:00:00"), 400, "expires_at"),
        ("ammount", json!("1"), 400, "unknown field `ammount`"),
    ] {
        let mut request = payment.clone();
        request[field] = value;
        let (status, refusal) = service.post_json("/v1/payments", &request).await;
        let has_detail =
            refusal["detail"].as_str().is_some_and(|text| text.contains(expected_detail));
        assert!(status == expected_status && has_detail, "{request}: {status} {refusal}");
    }
    let oversized = json!({ "payments": vec![&payment; 1001] });
    assert_eq!(service.post_json("/v1/payments/bulk", &oversized).await.0, 413);
    assert_eq!(service.post_json("/v1/payments?wait_ms=60001", &payment).await.0, 400);
    assert_eq!(service.post_json("/v1/accounts", &json!({"names": ["valid", ""]})).await.0, 400);
    for (path, expected) in [
        ("/v1/accounts/user-5/payments/refused", "unknown_payment"),
        ("/v1/accounts/valid/payments/refused", "unknown_account"),
        ("/v1/accounts/%00", "invalid_request"),
        ("/v1/unfinished-payments?after=zz", "invalid_request"),
        ("/v1/unfinished-payments?limit=0", "invalid_request"),
    ] {
        assert_eq!(service.get_json(path).await.1["code"], expected, "{path}");
    }
}

/// Returns the keys of all pages.
async fn list_unfinished_keys(service: &TestService, query: &str) -> Vec<Value> {
    let (mut keys, mut after) = (Vec::new(), String::new());
    loop {
        let page = service.get_json(&format!("/v1/unfinished-payments?{query}{after}")).await.1;
        keys.extend(
            page["payments"].as_array().unwrap().iter().map(|payment| payment["key"].clone()),
        );
        let Some(cursor) = page["next_cursor"].as_str() else { return keys };
        after = format!("&after={cursor}");
    }
}

async fn check_outage(service: &TestService) {
    service.wait_until_idle().await;
    service.set_outage(true);
    for (account, key) in [("user-5", "a"), ("user-5", "b"), ("user-6", "c")] {
        let request = service.build_payment(account, key, "1");
        let (status, payment) = service.post_json("/v1/payments?wait_ms=0", &request).await;
        assert_eq!((status, &payment["status"]), (202, &json!("pending")));
    }
    assert_eq!(list_unfinished_keys(service, "limit=2").await, ["a", "b", "c"]);
    assert_eq!(list_unfinished_keys(service, "limit=1&account=user-5").await, ["a", "b"]);
    let cancel_path = "/v1/accounts/user-5/payments/b/cancel";
    assert_eq!(service.post_json(&format!("{cancel_path}?wait_ms=0"), &json!({})).await.0, 202);
    service.set_outage(false);

    for (account, key, expected) in
        [("user-5", "a", "final"), ("user-5", "b", "cancelled"), ("user-6", "c", "final")]
    {
        assert_eq!(service.wait_for_outcome(account, key).await["status"], expected);
    }
    assert_eq!(
        service.make_payment(&service.build_payment("user-5", "b", "1")).await["status"],
        "cancelled"
    );
    let cancel_final = service.post_json("/v1/accounts/user-5/payments/a/cancel", &json!({})).await;
    assert_eq!(cancel_final.1["status"], "final");
    assert_eq!(service.post_json("/v1/accounts/user-5/payments/z/cancel", &json!({})).await.0, 404);
    assert_eq!(list_unfinished_keys(service, "limit=9").await, [""; 0]);
    service.wait_for_balance("user-5", "999999.000000").await;
}

async fn check_deadlines(service: &TestService) {
    let build_request = |key, expires_at: &str| {
        let mut request = service.build_payment("user-6", key, "1");
        request["expires_at"] = expires_at.into();
        request
    };
    let (past, future) = ("1960-01-01T00:00:00Z", "2999-01-01T01:00:00+01:00");
    let timely = service.make_payment(&build_request("timely", future)).await;
    assert_eq!([&timely["status"], &timely["expires_at"]], ["final", "2999-01-01T00:00:00Z"]);
    assert_eq!(service.make_payment(&build_request("timely", past)).await, timely);
    assert_eq!(service.make_payment(&build_request("late", past)).await["status"], "expired");
    assert_eq!(service.make_payment(&build_request("late", future)).await["status"], "expired");

    service.wait_until_idle().await;
    service.set_outage(true);
    let deadline = (jiff::Timestamp::now() + Duration::from_secs(1)).round(jiff::Unit::Millisecond);
    let deadline = deadline.unwrap().to_string();
    for (expires_at, expected) in
        [(future, "2999-01-01T00:00:00Z"), (&deadline, &deadline), (future, &deadline)]
    {
        service.post_json("/v1/payments?wait_ms=0", &build_request("delayed", expires_at)).await;
        let payment = service.get_json("/v1/accounts/user-6/payments/delayed").await.1;
        assert_eq!(payment["expires_at"], expected);
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    service.set_outage(false);
    assert_eq!(service.wait_for_outcome("user-6", "delayed").await["status"], "expired");
    service.wait_for_balance("user-6", "999998.000000").await;
}
