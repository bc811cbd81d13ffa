//! What the HTTP API does with bad requests and greedy clients, and its TLS and CORS settings.

use std::{
    num::{NonZeroU32, NonZeroUsize},
    time::Duration,
};

use quorumpay_gateway::http::{HttpConfig, TlsConfig, build_openapi_document};
use reqwest::{Certificate, Client, Method};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    cluster::TIMEOUT,
    http::{Api, send_request},
};

const POST_HEAD: &str = "POST /v1/transfers HTTP/1.1\r\nhost: a\r\ncontent-type: application/json";

/// Sends `request` on a new connection, and returns what arrives until the gateway closes it.
async fn exchange_bytes(api: &Api, request: &str) -> String {
    let mut socket = TcpStream::connect(api.gateway.get_http_address().unwrap()).await.unwrap();
    let mut response = Vec::new();
    // A gateway that closes the connection early resets it.
    socket.write_all(request.as_bytes()).await.ok();
    timeout(TIMEOUT, socket.read_to_end(&mut response)).await.unwrap().ok();
    String::from_utf8(response).unwrap()
}

#[tokio::test]
async fn bad_request_gets_a_problem_that_names_the_cause() {
    let api = Api::start(|_| {});
    let transfer = api.build_transfer(0, 0, 1);
    let account = format!("accounts/{}", transfer["transfer"]["sender"].as_str().unwrap());
    let get = |path: &str| api.client.get(api.build_url(path));
    let post = |path: &str| api.client.post(api.build_url(path));
    let post_text =
        |text: String| post("transfers").header("content-type", "application/json").body(text);
    let change = |old: &str, new: &str| post_text(transfer.to_string().replace(old, new));
    let cases = [
        (get("payments"), 404, "/v1/payments"),
        (get(&format!("votes/{:064}", 0)), 404, "does not hold"),
        (get("transfers"), 405, "GET"),
        (post("transfers").body("{}"), 415, "application/json"),
        (post_text("{".into()), 400, "line 1 column 1"),
        (post_text("[".repeat(5000)), 400, "invalid type"),
        (post_text(format!("{transfer} x")), 400, "trailing characters"),
        (change("\"0.000001\"", "1"), 400, "transfer.outputs[0].amount"),
        (change("0.000001", "0.0000001"), 400, "decimal places"),
        (change("memo_hex", "memo"), 400, "unknown field `memo`"),
        (change("0.000001", "0"), 422, "output 0 has an amount of zero"),
        (change("\"\"", &format!("\"{:0130}\"", 0)), 422, "memo has 65 bytes"),
        (post("transfers?votes=none").json(&transfer), 400, "unknown variant `none`"),
        (post("transfers/bulk").json(&json!({ "transfers": vec![&transfer; 257] })), 413, "257"),
        (get("network?extra=1"), 400, "unknown field `extra`"),
        (get("openapi.json?extra=1"), 400, "unknown field `extra`"),
        (get(&format!("votes/{:064}?extra=1", 0)), 400, "unknown field `extra`"),
        (post("certificates?extra=1"), 400, "unknown field `extra`"),
        (post("certificates/payment?extra=1"), 400, "unknown field `extra`"),
        (post("preflights?extra=1"), 400, "unknown field `extra`"),
        (post("signed-reads?extra=1"), 400, "unknown field `extra`"),
        (get("accounts/qpt1typo"), 400, "checksum"),
        (get(&format!("{account}?min_sequence=-1")), 400, "min_sequence"),
        (get(&format!("{account}/signed?sequence=0")), 400, "nonce"),
        (get(&format!("{account}/slots/18446744073709551616")), 400, "64-bit integer"),
    ];
    for (request, expected_status, cause) in cases {
        let (status, problem) = send_request(request).await;
        assert_eq!(status, expected_status, "{problem}");
        assert!(problem["detail"].as_str().unwrap().contains(cause), "{problem} lacks {cause:?}");
    }
    let preflight = api.client.request(Method::OPTIONS, api.build_url("transfers"));
    assert_eq!(preflight.send().await.unwrap().headers()["quorumpay-protocol"], "3");
}

#[tokio::test]
async fn body_beyond_the_limit_is_refused_whether_declared_or_chunked() {
    let api = Api::start(|_| {});
    let length = (2 << 20) + 1;
    let declared = format!("{POST_HEAD}\r\ncontent-length: {length}\r\n\r\n");
    let chunk = " ".repeat(length);
    let chunked = format!("{POST_HEAD}\r\ntransfer-encoding: chunked\r\n\r\n{length:x}\r\n{chunk}");
    for request in [declared, chunked] {
        let response = exchange_bytes(&api, &request).await;
        assert!(
            response.starts_with("HTTP/1.1 413") && response.contains("too_large"),
            "{response}"
        );
    }
}

#[tokio::test]
async fn stalled_headers_and_bodies_time_out() {
    let api = Api::start(|http| http.timeout_ms = NonZeroU32::new(1000));
    let stalled_body = format!("{POST_HEAD}\r\ncontent-length: 9\r\n\r\n{{");
    let responses = tokio::join!(
        exchange_bytes(&api, ""),
        exchange_bytes(&api, POST_HEAD),
        exchange_bytes(&api, &stalled_body),
    );
    assert_eq!((responses.0.as_str(), responses.1.as_str()), ("", ""));
    assert!(responses.2.contains("request_timeout"), "{}", responses.2);
}

#[tokio::test]
async fn received_bytes_extend_the_timeout_of_a_body() {
    let api = Api::start(|http| http.timeout_ms = NonZeroU32::new(1000));
    let (padding, transfer) = (" ".repeat(1 << 20), api.build_transfer(0, 0, 1).to_string());
    let length = padding.len() + transfer.len();
    let head = format!("{POST_HEAD}\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n");
    let mut socket = TcpStream::connect(api.gateway.get_http_address().unwrap()).await.unwrap();
    socket.write_all((head + &padding).as_bytes()).await.unwrap();
    sleep(Duration::from_millis(1500)).await;
    socket.write_all(transfer.as_bytes()).await.unwrap();
    let mut response = String::new();
    timeout(TIMEOUT, socket.read_to_string(&mut response)).await.unwrap().unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}

#[tokio::test]
async fn rate_limit_spans_connections_and_counts_each_transfer() {
    let api = Api::start(|http| http.max_client_rate = NonZeroU32::new(2));
    let bulk = json!({ "transfers": vec![api.build_transfer(0, 0, 1); 4] });
    assert_eq!(api.post_json("transfers/bulk", &bulk).await.0, 413);
    let attempts = async {
        loop {
            let request = api.client.get(api.build_url("network")).header("connection", "close");
            if let (429, problem) = send_request(request).await {
                return problem;
            }
        }
    };
    assert_eq!(timeout(TIMEOUT, attempts).await.unwrap()["code"], "rate_limited");
}

#[tokio::test]
async fn request_that_exceeds_the_burst_by_one_operation_is_too_large() {
    for route in ["transfers/bulk", "signed-reads"] {
        let api = Api::start(|http| http.max_client_rate = NonZeroU32::new(2));
        let transfer = api.build_transfer(0, 0, 1);
        let body = if route == "signed-reads" {
            let addresses = vec![&transfer["transfer"]["sender"]; 128];
            json!({ "nonce": "07".repeat(16), "addresses": addresses })
        } else {
            json!({ "transfers": vec![&transfer; 3] })
        };
        let (status, problem) = api.post_json(route, &body).await;
        assert_eq!(status, 413, "{route}: {problem}");
    }
}

#[tokio::test]
async fn openapi_document_counts_against_the_rate_limit() {
    let api = Api::start(|http| http.max_client_rate = NonZeroU32::new(1));
    let request_document = || send_request(api.client.get(api.build_url("openapi.json")));
    timeout(TIMEOUT, async { while request_document().await.0 != 429 {} }).await.unwrap();
}

#[tokio::test]
async fn connection_beyond_either_limit_is_closed_until_another_ends() {
    let limits: [fn(&mut HttpConfig); 2] = [
        |http| http.max_connections = NonZeroUsize::new(1),
        |http| http.max_client_connections = NonZeroUsize::new(1),
    ];
    for configure in limits {
        let api = Api::start(configure);
        let request = "GET /v1/network HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n";
        let first = TcpStream::connect(api.gateway.get_http_address().unwrap()).await.unwrap();
        assert_eq!(exchange_bytes(&api, request).await, "");
        drop(first);
        let attempts = async { while exchange_bytes(&api, request).await.is_empty() {} };
        timeout(TIMEOUT, attempts).await.unwrap();
    }
}

#[tokio::test]
async fn only_listed_origins_pass_the_preflight() {
    let api = Api::start(|http| http.allowed_origins = Some(vec!["https://pay.example".into()]));
    for (origin, is_allowed) in [("https://pay.example", true), ("https://other.example", false)] {
        let request = api.client.request(Method::OPTIONS, api.build_url("transfers"));
        let response = request.header("origin", origin).send().await.unwrap();
        assert_eq!(response.status(), 200);
        let header = response.headers().get("access-control-allow-origin");
        assert_eq!(header.is_some_and(|value| value == origin), is_allowed);
        assert_eq!(
            response.headers()["access-control-allow-headers"],
            "authorization,content-type,quorumpay-protocol,quorumpay-authorization"
        );
    }
}

#[tokio::test]
async fn api_is_served_over_tls() {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_string()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (certificate, key) = (directory.path().join("chain.pem"), directory.path().join("key.pem"));
    std::fs::write(&certificate, identity.cert.pem()).unwrap();
    std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    let api = Api::start(|http| http.tls = Some(TlsConfig { certificate, key }));
    let root = Certificate::from_der(identity.cert.der()).unwrap();
    let client = Client::builder().no_proxy().tls_certs_only([root]).build().unwrap();
    let url = api.build_url("openapi.json");
    let response = client.get(url.replace("http:", "https:")).send().await.unwrap();
    assert_eq!(response.text().await.unwrap(), build_openapi_document());
    assert!(api.client.get(url).send().await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn response_escapes_controls_and_keeps_its_value() {
    let api = Api::start(|_| {});
    let mut transfer = api.build_transfer(0, 0, 1);
    transfer["\u{9b}\u{202e}"] = json!(1);
    let response = api.client.post(api.build_url("transfers")).json(&transfer).send().await;
    let body = response.unwrap().text().await.unwrap();
    assert!(body.contains(r"\u009b\u202e"), "{body:?}");
    let problem: serde_json::Value = body.parse().unwrap();
    assert!(problem["detail"].as_str().unwrap().contains("\u{9b}\u{202e}"));
}
