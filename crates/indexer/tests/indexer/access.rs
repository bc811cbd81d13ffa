//! What each credential opens at an indexer that is not public.

use std::{
    fs,
    time::{Duration, UNIX_EPOCH},
};

use quorumpay_indexer::Config;
use quorumpay_indexer_client::Credential;
use quorumpay_protocol::{
    CertificateFile, Sequence, SignedTransfer, TransferId,
    access::{AccountQuery, Audience, QueryScope},
    testing::TestNetwork,
};
use serde_json::{Value, json};

use crate::support::{Fixture, MERCHANT, wait_for_value};

const EMPLOYER: usize = 1;
const COLLEAGUE: usize = 2;
const UNRELATED: usize = 3;
const TOKEN: &str = "0123456789abcdef0123456789abcdef";

/// An indexer with a token, and one payroll that it has indexed.
struct Payroll {
    fixture: Fixture,
    signed: SignedTransfer,
    id: TransferId,
}

impl Payroll {
    async fn start() -> Self {
        let mut fixture = Fixture::start();
        let outputs = [(COLLEAGUE, 777), (MERCHANT, 5), (COLLEAGUE, 777), (MERCHANT, 6)];
        let signed = fixture.keys.sign_transfer(EMPLOYER, 0, &outputs);
        fixture.publish_entries(0, [fixture.certify_batch(std::slice::from_ref(&signed))]).await;
        fixture.stop_indexer().await;
        let Config { network, key, data_directory, http, .. } = fixture.config.clone();
        let token_file = data_directory.join("token");
        fs::write(&token_file, format!("{TOKEN}\r\n")).unwrap();
        fixture.config.token_file = Some(token_file);
        fixture.config.public = Config::new(network, key, data_directory, http).public;
        fixture.restart_indexer();
        let id = signed.transfer.compute_id(fixture.keys.network.get_id());
        Self { fixture, signed, id }
    }

    fn sign_query_at(&self, account: usize, scope: QueryScope, time: Duration) -> String {
        let key = TestNetwork::derive_account_key(account);
        let query = AccountQuery::sign(self.fixture.keys.network.get_id(), &key, scope, time);
        match scope {
            QueryScope::HistoryAt(audience) => Credential::BoundQuery(query, audience).to_string(),
            _ => Credential::Query(query).to_string(),
        }
    }

    fn sign_query(&self, account: usize, scope: QueryScope) -> String {
        self.sign_query_at(account, scope, UNIX_EPOCH.elapsed().unwrap())
    }

    /// Returns the status and the body. An empty `authorization` sends no header.
    async fn fetch_body(&self, path: &str, authorization: &str) -> (u16, Vec<u8>) {
        let mut request = reqwest::Client::new().get(self.fixture.get_url(path));
        if !authorization.is_empty() {
            request = request.header("authorization", authorization);
        }
        let response = request.send().await.unwrap();
        let status = response.status().as_u16();
        assert_eq!(response.headers()["cache-control"], "no-store");
        assert_eq!(response.headers().contains_key("www-authenticate"), status == 401);
        (status, response.bytes().await.unwrap().into())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_credential_opens_only_its_scope() {
    let payroll = Payroll::start().await;
    let (employer, id) = (payroll.fixture.format_address(EMPLOYER), payroll.id);
    let paths = [
        format!("/v1/accounts/{employer}/transfers/0"),
        format!("/v1/accounts/{employer}/history"),
        format!("/v1/accounts/{employer}/feed"),
        format!("/v1/accounts/{employer}/counts"),
        format!("/v1/transfers/{id}?account={employer}"),
        format!("/v1/transfers/{id}/certificate?account={employer}"),
        format!("/v1/transfers/{id}"),
        format!("/v1/transfers/{id}/certificate?output_index=0"),
    ];
    let (now, hour) = (UNIX_EPOCH.elapsed().unwrap(), Duration::from_hours(1));
    let prove_transfer = |sender, sequence| {
        let signed = payroll.fixture.keys.sign_transfer(sender, sequence, &[(UNRELATED, 1)]);
        Credential::Transfer((&signed).into()).to_string()
    };
    let [own, other] = [payroll.fixture.get_url(""), "https://other.example".into()]
        .map(|origin| Audience::from_origin(&origin));
    let for_other = payroll.sign_query(EMPLOYER, QueryScope::HistoryAt(other));
    // Each header, and how many of the first paths it opens.
    let cases = [
        (format!("bearer {TOKEN}"), 8),
        (payroll.sign_query(EMPLOYER, QueryScope::History), 6),
        (payroll.sign_query(EMPLOYER, QueryScope::HistoryAt(own)), 6),
        (payroll.sign_query(MERCHANT, QueryScope::HistoryAt(own)), 0),
        (for_other.replace(&hex::encode(other.0), &hex::encode(own.0)), 0),
        (for_other.rsplit_once('.').unwrap().0.into(), 0),
        (for_other, 0),
        (payroll.sign_query(EMPLOYER, QueryScope::Slot(Sequence::ZERO)), 1),
        (Credential::Transfer((&payroll.signed).into()).to_string(), 1),
        (prove_transfer(EMPLOYER, 0), 1),
        (prove_transfer(EMPLOYER, 1), 0),
        (prove_transfer(UNRELATED, 0), 0),
        (payroll.sign_query(EMPLOYER, QueryScope::Slot(Sequence(1))), 0),
        (payroll.sign_query(MERCHANT, QueryScope::History), 0),
        (payroll.sign_query_at(EMPLOYER, QueryScope::History, now - hour), 0),
        (payroll.sign_query_at(EMPLOYER, QueryScope::History, now + hour), 0),
        (format!("Bearer {}", &TOKEN[1..]), 0),
        ("Bearer".into(), 0),
        ("QuorumPay 1.2".into(), 0),
        (String::new(), 0),
    ];
    for (authorization, open_count) in cases {
        for (index, path) in paths.iter().enumerate() {
            let status = payroll.fetch_body(path, &authorization).await.0;
            assert_eq!(
                status,
                if index < open_count { 200 } else { 401 },
                "{path} {authorization}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn recipient_sees_only_its_own_outputs() {
    let payroll = Payroll::start().await;
    let (merchant, id) = (payroll.fixture.format_address(MERCHANT), payroll.id);
    let query = payroll.sign_query(MERCHANT, QueryScope::History);
    for (path, member) in [
        (format!("/v1/accounts/{merchant}/history"), "entries"),
        (format!("/v1/accounts/{merchant}/feed"), "payments"),
        (format!("/v1/transfers/{id}?account={merchant}"), "payments"),
    ] {
        let body: Value =
            serde_json::from_slice(&payroll.fetch_body(&path, &query).await.1).unwrap();
        let recipients = body[member].as_array().unwrap().iter().map(|item| &item["recipient"]);
        assert_eq!(Vec::from_iter(recipients), [&json!(merchant); 2]);
        assert!(!body.to_string().contains(&payroll.fixture.format_address(COLLEAGUE)), "{body}");
    }
    let path = format!("/v1/transfers/{id}/certificate?account={merchant}");
    for (suffix, status) in [("", 400), ("&output_index=0", 404), ("&output_index=4097", 404)] {
        assert_eq!(payroll.fetch_body(&format!("{path}{suffix}"), &query).await.0, status);
    }
    let (_, body) = payroll.fetch_body(&format!("{path}&output_index=3"), &query).await;
    let file = CertificateFile::decode(&body).unwrap();
    assert_eq!(file.verify(&payroll.fixture.keys.network), Ok(id));
    assert!(matches!(file, CertificateFile::Payment(payment) if payment.output.amount.0 == 6));
}

#[tokio::test(flavor = "multi_thread")]
async fn unauthorized_client_gets_the_same_answer_for_a_stored_and_an_unknown_transfer() {
    let payroll = Payroll::start().await;
    let [employer, unauthorized_client] =
        [EMPLOYER, UNRELATED].map(|n| payroll.fixture.format_address(n));
    let list_paths = |id: TransferId, sequence: u64| {
        [
            format!("/v1/accounts/{employer}/transfers/{sequence}"),
            format!("/v1/transfers/{id}?account={unauthorized_client}"),
            format!("/v1/transfers/{id}/certificate?account={unauthorized_client}"),
            format!("/v1/transfers/{id}/certificate?account={unauthorized_client}&output_index=9"),
        ]
    };
    for query in [payroll.sign_query(UNRELATED, QueryScope::History), String::new()] {
        for (stored, unknown) in
            list_paths(payroll.id, 0).iter().zip(list_paths(TransferId([0; 32]), 1))
        {
            let expected = payroll.fetch_body(&unknown, &query).await;
            assert_eq!(payroll.fetch_body(stored, &query).await, expected, "{stored}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_token_file_is_refused_and_no_token_opens_an_indexer_without_one() {
    let mut payroll = Payroll::start().await;
    payroll.fixture.stop_indexer().await;
    fs::write(payroll.fixture.config.token_file.as_ref().unwrap(), "\n").unwrap();
    let message = format!("{:#}", payroll.fixture.open_indexer().err().unwrap());
    assert!(message.contains("`token_file`") && message.contains("at least 32"), "{message}");
    payroll.fixture.config.token_file = None;
    payroll.fixture.restart_indexer();
    let path = format!("/v1/transfers/{}", payroll.id);
    assert_eq!(payroll.fetch_body(&path, &format!("Bearer {TOKEN}")).await.0, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_sender_gets_the_seed_even_if_one_recipient_has_every_output() {
    let fixture = Fixture::start();
    // The outputs span a chunk and two segments.
    let signed = fixture.keys.sign_transfer(EMPLOYER, 0, &[(MERCHANT, 5); 40]);
    let id = signed.transfer.compute_id(fixture.keys.network.get_id());
    fixture.publish_entries(0, [fixture.certify_batch(&[signed])]).await;
    let fetch_route = async |route: &str, account| {
        let path = format!("/v1/transfers/{id}{route}account={}", fixture.format_address(account));
        reqwest::get(fixture.get_url(&path)).await.unwrap()
    };
    for (account, is_sender) in [(EMPLOYER, true), (MERCHANT, false)] {
        assert_eq!(
            fetch_route("?", account).await.text().await.unwrap().contains("\"seed\""),
            is_sender
        );
        assert_eq!(fetch_route("/certificate?", account).await.status().is_success(), is_sender);
    }
    let file = fetch_route("/certificate?output_index=39&", MERCHANT).await.bytes().await.unwrap();
    assert_eq!(CertificateFile::decode(&file).unwrap().verify(&fixture.keys.network), Ok(id));
}

#[tokio::test(flavor = "multi_thread")]
async fn hidden_and_unknown_ids_have_the_same_minimum_response_time() {
    let fixture = Fixture::start();
    let entry = fixture.certify_payments([1]);
    let id = entry.1.decode().unwrap().transfers[0].compute_id(fixture.keys.network.get_id());
    fixture.publish_entries(0, [entry]).await;
    let (client, unauthorized_client) = (reqwest::Client::new(), fixture.format_address(2000));
    for id in [id, TransferId([7; 32])] {
        let url = fixture.get_url(&format!("/v1/transfers/{id}?account={unauthorized_client}"));
        let start_time = std::time::Instant::now();
        assert_eq!(client.get(url).send().await.unwrap().status(), 404);
        // No load on the machine can violate a lower bound.
        assert!(start_time.elapsed() >= Duration::from_millis(20));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn query_for_a_configured_url_is_accepted() {
    let mut payroll = Payroll::start().await;
    payroll.fixture.stop_indexer().await;
    payroll.fixture.config.urls = Some(vec!["https://user:key@Own.example:443/path".into()]);
    payroll.fixture.restart_indexer();
    let path = format!("/v1/accounts/{}/counts", payroll.fixture.format_address(EMPLOYER));
    for (origin, expected) in [("https://own.example", 200), ("http://own.example", 401)] {
        let query =
            payroll.sign_query(EMPLOYER, QueryScope::HistoryAt(Audience::from_origin(origin)));
        assert_eq!(payroll.fetch_body(&path, &query).await.0, expected, "{origin}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an unbound query opens every indexer")]
async fn known_issue_query_without_an_audience_opens_a_second_indexer() {
    let payrolls = [Payroll::start().await, Payroll::start().await];
    let query = payrolls[0].sign_query(EMPLOYER, QueryScope::History);
    let path = format!("/v1/accounts/{}/counts", payrolls[0].fixture.format_address(EMPLOYER));
    assert_eq!(payrolls[0].fetch_body(&path, &query).await.0, 200);
    let status = payrolls[1].fetch_body(&path, &query).await.0;
    assert_eq!(status, 401, "known issue: an unbound query opens every indexer");
}

#[tokio::test(flavor = "multi_thread")]
async fn query_for_a_url_that_is_listed_after_the_start_is_accepted() {
    let mut payroll = Payroll::start().await;
    payroll.fixture.stop_indexer().await;
    payroll.fixture.config.network = payroll.fixture.get_path("network.toml");
    payroll.fixture.restart_indexer();
    let path = format!("/v1/accounts/{}/counts", payroll.fixture.format_address(EMPLOYER));
    let scope = QueryScope::HistoryAt(Audience::from_origin("https://own.example"));
    let query = payroll.sign_query(EMPLOYER, scope);
    let mut file = payroll.fixture.keys.network.get_file().clone();
    for (url, expected) in [("https://own.example", 200), ("https://other.example", 401)] {
        file.indexers = vec![url.into()];
        fs::write(&payroll.fixture.config.network, file.to_toml()).unwrap();
        wait_for_value(expected, async || payroll.fetch_body(&path, &query).await.0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a query for another listed indexer is accepted")]
async fn known_issue_indexer_without_urls_accepts_a_query_for_another_listed_indexer() {
    let mut payroll = Payroll::start().await;
    payroll.fixture.stop_indexer().await;
    payroll.fixture.config.urls = None;
    payroll.fixture.config.network = payroll.fixture.get_path("network.toml");
    let origins = ["https://own.example", "https://other.example", "https://unlisted.example"];
    let mut file = payroll.fixture.keys.network.get_file().clone();
    file.indexers = vec![origins[0].into(), origins[1].into()];
    fs::write(&payroll.fixture.config.network, file.to_toml()).unwrap();
    payroll.fixture.restart_indexer();
    let path = format!("/v1/accounts/{}/counts", payroll.fixture.format_address(EMPLOYER));
    let [own_query, other_query, unlisted_query] = origins.map(|origin| {
        payroll.sign_query(EMPLOYER, QueryScope::HistoryAt(Audience::from_origin(origin)))
    });
    // Status 200 shows that the indexer has loaded `indexers` from the file.
    wait_for_value(200, async || payroll.fetch_body(&path, &own_query).await.0).await;
    assert_eq!(payroll.fetch_body(&path, &unlisted_query).await.0, 401);
    let status = payroll.fetch_body(&path, &other_query).await.0;
    assert_eq!(status, 401, "known issue: a query for another listed indexer is accepted");
}
