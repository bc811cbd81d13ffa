//! The results of the HTTP API.

use expect_test::expect_file;
use quorumpay_gateway::{
    Gateway,
    http::{HttpConfig, build_openapi_document, schema},
};
use quorumpay_protocol::{
    Sequence, SignedTransfer,
    access::{AccountQuery, QueryScope},
    codec,
    preflight::{Predicate, Preflight},
    testing::TestNetwork,
};
use quorumpay_service::Clock;
use reqwest::{Client, RequestBuilder, header::CONTENT_TYPE};
use serde_json::{Value, json};

use crate::{
    client::sign_with_withheld_key,
    cluster::{Cluster, TIMEOUT},
};

/// A gateway with the HTTP API, its validators, and a client.
pub struct Api {
    pub cluster: Cluster,
    pub gateway: Gateway,
    pub client: Client,
}

impl Api {
    pub fn start(configure: impl FnOnce(&mut HttpConfig)) -> Self {
        let mut http = HttpConfig::new(([127, 0, 0, 1], 0).into());
        configure(&mut http);
        let cluster = Cluster::start();
        let gateway = cluster.start_gateway_with(|config| config.http = Some(http));
        Self { cluster, gateway, client: Client::builder().no_proxy().build().unwrap() }
    }

    pub fn build_url(&self, path: &str) -> String {
        format!("http://{}/v1/{path}", self.gateway.get_http_address().unwrap())
    }

    pub async fn get_json(&self, path: &str) -> (u16, Value) {
        send_until_answered(self.client.get(self.build_url(path))).await
    }

    /// Queries the first slot of account 0 with the signature of the account `signer`.
    async fn query_first_slot(&self, signer: usize) -> (u16, Value) {
        let (network_id, key) =
            (self.cluster.test.network.get_id(), TestNetwork::derive_account_key(signer));
        let query = AccountQuery::sign(
            network_id,
            &key,
            QueryScope::Slot(Sequence::ZERO),
            Clock::new().now(),
        );
        let url = self.build_url(&format!("{}/slots/0", self.build_account_path(0)));
        send_until_answered(
            self.client.get(url).header("authorization", format!("QuorumPay {query}")),
        )
        .await
    }

    pub async fn post_json(&self, path: &str, body: &Value) -> (u16, Value) {
        send_until_answered(self.client.post(self.build_url(path)).json(body)).await
    }

    pub fn build_transfer(&self, sender: usize, sequence: u64, units: u64) -> Value {
        self.encode_transfer(&self.cluster.test.sign_transfer(sender, sequence, &[(9, units)]))
    }

    fn encode_transfer(&self, signed: &SignedTransfer) -> Value {
        json!(schema::SignedTransfer::new(&self.cluster.test.network, signed))
    }

    fn build_account_path(&self, account: usize) -> String {
        let address = TestNetwork::derive_address(account);
        format!("accounts/{}", self.cluster.test.network.format_address(&address))
    }

    /// Returns the id of the transfer that `certificate` proves.
    fn verify_certificate(&self, certificate: &Value) -> Value {
        let network = &self.cluster.test.network;
        let certificate: schema::Certificate = serde_json::from_value(certificate.clone()).unwrap();
        json!(certificate.parse(network).unwrap().verify(network).unwrap())
    }
}

/// Returns the status and the body, and asserts that every error is a problem document.
pub async fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    let body: Value = if status == 204 { Value::Null } else { response.json().await.unwrap() };
    if status >= 300 {
        assert_eq!(headers[CONTENT_TYPE], "application/problem+json");
        assert_eq!(body["status"], status);
    }
    assert_eq!(headers.contains_key("retry-after"), [429, 504].contains(&status));
    (status, body)
}

/// Resends after a 504, which a loaded machine can cause.
async fn send_until_answered(request: RequestBuilder) -> (u16, Value) {
    let attempts = async {
        loop {
            match send_request(request.try_clone().unwrap()).await {
                (504, _) => {}
                answer => return answer,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, attempts).await.unwrap()
}

#[test]
fn committed_openapi_document_is_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/openapi.json");
    expect_file![path].assert_eq(&build_openapi_document());
}

#[tokio::test]
async fn final_transfer_is_readable_and_its_resubmission_needs_no_validator() {
    let mut api = Api::start(|_| {});
    let transfer = api.build_transfer(0, 0, 2500);
    let (status, result) = api.post_json("transfers", &transfer).await;
    assert_eq!((status, &result["result"]), (200, &json!("final")));
    assert_eq!(api.verify_certificate(&result["certificate"]), result["transfer_id"]);
    assert_eq!(result["certificate"]["transfer"], transfer["transfer"]);

    let path = api.build_account_path(0);
    let account = json!({ "balance": "0.007500", "next_sequence": "1", "credit_count": "0" });
    assert_eq!(api.get_json(&format!("{path}?min_sequence=1")).await, (200, account.clone()));
    let (_, signed) = api.get_json(&format!("{path}/signed?sequence=1&nonce={:032}", 0)).await;
    assert!(signed["replies"].as_array().unwrap().iter().any(|reply| reply["account"] == account));
    let preflight = Preflight::for_state([0; 16], TestNetwork::derive_address(0), Sequence(1));
    let request = schema::PreflightRequest::new(&preflight.clone().into());
    let (_, body) = api.post_json("preflights", &json!(request)).await;
    let proof = serde_json::from_value::<schema::PreflightResponse>(body).unwrap().parse().unwrap();
    let verified = proof.verify(api.cluster.test.network.get_committee(), &preflight).unwrap();
    let Some(Predicate::State(state)) = verified.predicate else { panic!("{verified:?}") };
    assert_eq!(json!(schema::Account::from(state)), account);
    assert_eq!(api.get_json(&format!("{path}/slots/0")).await.0, 401);
    assert_eq!(api.query_first_slot(9).await.0, 401, "the recipient's key does not open it");
    let (_, slot) = api.query_first_slot(0).await;
    assert!(slot["applied_count"].as_u64().unwrap() >= 2, "{slot}");
    assert_eq!(slot["states"].as_array().unwrap().len(), slot["reply_count"]);
    let (status, problem) = api.get_json(&format!("{path}?min_sequence=2")).await;
    assert_eq!((status, &problem["code"]), (409, &json!("sequence_not_reached")));
    assert_eq!(problem["detail"], "too few validators have reached min_sequence 2");
    let (status, problem) = api.get_json(&format!("{path}/signed?sequence=1&nonce=00")).await;
    let detail = problem["detail"].as_str().unwrap();
    assert_eq!(status, 400, "{detail}");
    assert!(detail.ends_with(r#"nonce: expected 32 hexadecimal digits, found "00""#), "{detail}");

    api.cluster.validators.clear();
    assert_eq!(api.post_json("transfers", &transfer).await, (200, result));
    let request = api.client.post(api.build_url("transfers")).json(&api.build_transfer(1, 0, 1));
    let (status, problem) = send_request(request).await;
    assert_eq!((status, &problem["result"]), (504, &json!("pending")));
}

#[tokio::test]
async fn transfer_that_is_not_final_is_a_problem_with_its_result() {
    let api = Api::start(|_| {});
    let (_, first) = api.post_json("transfers", &api.build_transfer(0, 0, 1)).await;
    api.get_json(&format!("{}?min_sequence=1", api.build_account_path(0))).await;
    let mut forged = api.build_transfer(1, 0, 1);
    forged["transfer"]["outputs"][0]["amount"] = json!("0.000002");
    let cases = [
        (api.build_transfer(0, 0, 2), 409, "superseded", "superseded"),
        (forged, 422, "invalid", "invalid_transfer"),
        (api.build_transfer(2, 0, 10_001), 409, "refused", "insufficient_funds"),
        (api.build_transfer(3, 5, 1), 409, "pending", "sequence_gap"),
    ];
    for (transfer, expected_status, result, code) in cases {
        let (status, problem) = api.post_json("transfers", &transfer).await;
        assert_eq!(status, expected_status, "{problem}");
        assert_eq!((&problem["result"], &problem["code"]), (&json!(result), &json!(code)));
        if result == "superseded" {
            assert_eq!(api.verify_certificate(&problem["certificate"]), first["transfer_id"]);
        }
    }
}

#[tokio::test]
async fn equivocation_is_refused_with_the_locked_transfer() {
    let api = Api::start(|_| {});
    let locked = api.cluster.test.sign_transfer(0, 0, &[(9, 1)]);
    api.cluster.lock_transfer(&locked).await;
    let (_, slot) = api.query_first_slot(0).await;
    assert_eq!(slot["transfers"], json!([api.encode_transfer(&locked)]));
    let (status, problem) = api.post_json("transfers", &api.build_transfer(0, 0, 2)).await;
    assert_eq!((status, &problem["reason"]), (409, &json!("equivocation")));
    assert_eq!(problem["conflicting_transfer"], api.encode_transfer(&locked));
}

#[tokio::test]
async fn bulk_results_are_independent_and_their_votes_can_be_fetched() {
    let api = Api::start(|_| {});
    let mut transfers: Vec<_> = (10..20).map(|sender| api.build_transfer(sender, 0, 1)).collect();
    transfers[3]["transfer"]["outputs"][0]["recipient"] = json!("qpt1typo");
    let body = json!({ "transfers": transfers });
    let results = loop {
        let (_, response) = api.post_json("transfers/bulk?votes=omit", &body).await;
        let results = response["results"].as_array().unwrap().clone();
        if results.iter().all(|result| result["result"] != "pending") {
            break results;
        }
    };
    assert_eq!(results.len(), transfers.len());
    assert!(results[3]["message"].as_str().unwrap().starts_with("transfer.outputs[0].recipient"));
    for index in (0..transfers.len()).filter(|index| *index != 3) {
        let mut certificate = results[index]["certificate"].clone();
        assert_eq!(certificate["transfer"], transfers[index]["transfer"]);
        assert_eq!(certificate.get("votes"), None);
        let url = api.build_url(&format!("votes/{}", certificate["votes_id"].as_str().unwrap()));
        let response = api.client.get(url).send().await.unwrap();
        assert!(response.headers()["cache-control"].to_str().unwrap().contains("immutable"));
        certificate["votes"] = response.json::<Value>().await.unwrap()["votes"].take();
        assert_eq!(api.verify_certificate(&certificate), results[index]["transfer_id"]);
    }
}

#[tokio::test]
async fn bulk_response_has_one_copy_of_a_large_conflicting_transfer() {
    let api = Api::start(|_| {});
    let [settled, locked] =
        [0, 1].map(|sender| api.cluster.test.sign_transfer(sender, 0, &[(9, 1); 4096]));
    while api.post_json("transfers", &api.encode_transfer(&settled)).await.0 != 200 {}
    api.get_json(&format!("{}?min_sequence=1", api.build_account_path(0))).await;
    api.cluster.lock_transfer(&locked).await;
    for (sender, expected) in [(0, "superseded"), (1, "refused")] {
        let body = json!({ "transfers": vec![api.build_transfer(sender, 0, 2); 8] });
        let copy_count = loop {
            let (_, response) = api.post_json("transfers/bulk", &body).await;
            let results = response["results"].as_array().unwrap();
            if let count @ 1.. = results.iter().filter(|each| each["result"] == expected).count() {
                break count;
            }
        };
        assert_eq!(copy_count, 1);
    }
}

#[tokio::test]
async fn submitted_certificate_is_applied_unless_it_is_invalid() {
    let api = Api::start(|_| {});
    let test = &api.cluster.test;
    let certificate = test.certify_transfer(&test.sign_transfer(0, 0, &[(1, 400)]));
    let certificate = json!(schema::Certificate::new(&test.network, &certificate));
    let mut forged = certificate.clone();
    forged["transfer"]["sequence"] = json!("1");
    let (status, problem) = api.post_json("certificates", &forged).await;
    assert_eq!((status, &problem["code"]), (422, &json!("invalid_certificate")));
    assert_eq!(api.post_json("certificates", &certificate).await.0, 204);
    assert_eq!(api.get_json(&api.build_account_path(1)).await.1["balance"], "0.010400");
}

#[tokio::test]
async fn certificate_with_a_withheld_key_needs_its_change() {
    let api = Api::start(|_| {});
    let (test, network) = (&api.cluster.test, &api.cluster.test.network);
    let transfer = test.sign_transfer(0, 0, &[(1, 400)]).transfer;
    let proof = sign_with_withheld_key(test, transfer.compute_id(network.get_id()));
    let certificate = quorumpay_protocol::Certificate { transfer, proof };
    let without_change = json!(schema::Certificate::new(network, &certificate));
    assert_eq!(api.post_json("certificates", &without_change).await.0, 422);
    let with_change = json!(schema::Certificate::for_submission(network, &certificate));
    assert_eq!(api.post_json("certificates", &with_change).await.0, 204);
}

#[tokio::test]
async fn certificate_of_one_output_applies_a_locked_transfer() {
    let api = Api::start(|_| {});
    let hidden = api.cluster.test.sign_transfer(0, 0, &[(8, 1), (9, 2)]);
    api.cluster.lock_transfer(&hidden).await;
    let mut payment = api.cluster.test.certify_transfer(&hidden).extract_payment(1).unwrap();
    for expected in [204, 422] {
        let body = json!(schema::PaymentCertificate::new(payment.clone()));
        assert_eq!(api.post_json("certificates/payment", &body).await.0, expected);
        payment.output.amount.0 += 1;
    }
    assert_eq!(api.get_json(&format!("{}?min_sequence=1", api.build_account_path(0))).await.0, 200);
    let (status, problem) =
        api.post_json("certificates/payment", &json!({ "certificate_file": "AAAA" })).await;
    assert_eq!(
        (status, &problem["detail"]),
        (400, &json!("certificate_file: malformed encoding: not a certificate file"))
    );
}

#[tokio::test]
async fn protocol_header_selects_the_form_of_the_votes_or_gets_an_error() {
    let api = Api::start(|_| {});
    let signed = api.cluster.test.sign_kind_0_transfer(0, 0, &[(9, 1)]);
    let certificate = api.cluster.test.certify_beside_refusal(&signed);
    let (network, votes) = (&api.cluster.test.network, &certificate.proof.votes);
    let expanded =
        schema::Certificate::with_encoding(network, &certificate, schema::VoteEncoding::Expanded);
    assert_eq!(api.post_json("certificates", &json!(expanded)).await.0, 204);

    let build_request =
        || api.client.post(api.build_url("transfers")).json(&api.encode_transfer(&signed));
    for (request, expected) in [
        (build_request(), votes.encode_expanded()),
        (build_request().header("QuorumPay-Protocol", "3"), codec::encode(votes)),
    ] {
        let (_, body) = send_until_answered(request).await;
        assert_eq!(body["certificate"]["votes"], json!(schema::Votes::new(&expected)));
    }
    let response = build_request().header("QuorumPay-Protocol", "4").send().await.unwrap();
    assert_eq!(response.headers()["QuorumPay-Protocol"], "3");
    assert_eq!(response.json::<Value>().await.unwrap()["code"], "unsupported_version");
}
