//! The command line behind an HTTP proxy, and at a provider's HTTPS URL.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, StatusCode, Uri},
    response::IntoResponse,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_harness::cluster::Ports;
use quorumpay_http::{HttpConfig, HttpListener, TlsConfig};
use quorumpay_protocol::{Address, Network};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
};

use crate::shell::{Shell, expect_exit_code};

const PASSWORD: &str = "example-secret-1234";

#[derive(Default)]
struct ProviderState {
    /// The statuses with which it refuses the next requests.
    refusals: VecDeque<StatusCode>,
    request_times: Vec<Instant>,
}

/// Forwards requests that have the password to a devnet's gateway, whichever host they name.
fn start_provider(
    shell: &Shell,
    tls: Option<TlsConfig>,
) -> (SocketAddr, Arc<Mutex<ProviderState>>) {
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let gateway_url = network.get_file().gateways[0].http_url.clone().unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let authorization = format!("Basic {}", BASE64_STANDARD.encode(format!("shop:{PASSWORD}")));
    let state = Arc::<Mutex<ProviderState>>::default();
    let shared = state.clone();
    let forward_request = async move |uri: Uri, headers: HeaderMap, body: Bytes| {
        if headers.get("authorization").is_none_or(|value| *value != authorization) {
            return StatusCode::UNAUTHORIZED.into_response();
        }
        shared.lock().unwrap().request_times.push(Instant::now());
        if let Some(status) = shared.lock().unwrap().refusals.pop_front() {
            return (status, [("retry-after", "1")], "<html>refused</html>").into_response();
        }
        let response = client.post(format!("{gateway_url}{}", uri.path())).body(body).send();
        let response = response.await.unwrap();
        (response.status(), response.bytes().await.unwrap()).into_response()
    };
    let config = HttpConfig { tls, ..HttpConfig::new(([127, 0, 0, 1], 0).into()) };
    let listener =
        HttpListener::bind(&config, Router::new().fallback(forward_request), || ()).unwrap();
    let address = listener.get_address();
    tokio::spawn(listener.run(Default::default()));
    (address, state)
}

/// Writes `office.toml`, in which every server is at `closed` and the gateways have `http_url`.
fn write_office_file(shell: &Shell, closed: SocketAddr, http_url: Option<String>) {
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let mut file = network.get_file().clone();
    file.validators.iter_mut().for_each(|entry| entry.endpoint = closed.to_string());
    for entry in &mut file.gateways {
        (entry.endpoint, entry.http_url) = (closed.to_string(), http_url.clone());
    }
    file.allow_plaintext = true;
    shell.write_file("office.toml", file.to_toml());
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_uses_the_http_api_through_a_proxy_if_the_binary_port_is_closed_or_silent() {
    let (shell, mut ports) = (Shell::start_devnet(), Ports::new(None));
    let (proxy, _) = start_provider(&shell, None);
    let recipient = shell.create_wallet("shop");
    shell.create_funded_wallet("firm", 10);
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let closed = ports.reserve_address().unwrap();
    // A loopback address would bypass the proxy.
    let url = format!("http://shop:{PASSWORD}@0.0.0.0:{}", closed.port());
    for endpoint in [closed, silent.local_addr().unwrap()] {
        write_office_file(&shell, endpoint, Some(url.clone()));
        let run_command = |arguments: &str| {
            let mut command = shell
                .build_command(&format!("wallet {arguments} --wallet firm --network office.toml"));
            command.env("HTTP_PROXY", format!("http://{proxy}")).env("NO_PROXY", "");
            expect_exit_code(&mut command, 0)
        };
        assert_eq!(run_command(&format!("pay --to {recipient} --amount 1"))["status"], "final");
        run_command("restore");
    }
    shell.wait_for_balance("shop", 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_pays_at_an_https_url_despite_rate_limits_and_restarts() {
    let (shell, mut ports) = (Shell::start_devnet(), Ports::new(None));
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_string()]).unwrap();
    shell.write_file("tls.pem", identity.cert.pem() + &identity.signing_key.serialize_pem());
    let path = shell.get_path("tls.pem");
    let tls = TlsConfig { certificate: path.clone(), key: path.clone() };
    let (address, state) = start_provider(&shell, Some(tls));
    write_office_file(&shell, ports.reserve_address().unwrap(), None);
    let recipient = shell.create_wallet("shop");
    shell.create_funded_wallet("firm", 10);
    let pay = |password: &str, timeout_s: u32, exit_code| {
        let mut command = shell.build_command(&format!(
            "wallet pay --wallet firm --network office.toml --to {recipient} --amount 1 \
             --timeout {timeout_s} --gateway-url https://shop:{password}@{address}"
        ));
        expect_exit_code(command.env("SSL_CERT_FILE", &path).env("NO_PROXY", "*"), exit_code)
    };

    state.lock().unwrap().refusals =
        [StatusCode::TOO_MANY_REQUESTS, StatusCode::BAD_GATEWAY].into();
    assert_eq!(pay(PASSWORD, 60, 0)["status"], "final");
    for times in state.lock().unwrap().request_times[..3].windows(2) {
        assert!(times[1] - times[0] >= Duration::from_secs(1));
    }
    let message = pay("wrong-secret", 1, 7).to_string();
    assert!(message.contains("HTTP status 401; check the credentials"), "{message}");
    assert!(!message.contains("wrong-secret"), "{message}");
    shell.wait_for_balance("shop", 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_cancels_a_payment_at_the_url_of_its_environment() {
    let (shell, mut ports) = (Shell::start_devnet(), Ports::new(None));
    let (address, _) = start_provider(&shell, None);
    write_office_file(&shell, ports.reserve_address().unwrap(), None);
    let recipient = shell.create_wallet("shop");
    shell.create_funded_wallet("firm", 10);
    let run_command = |arguments: &str, password: &str, exit_code| {
        let mut command =
            shell.build_command(&format!("wallet {arguments} --wallet firm --network office.toml"));
        command.env("QUORUMPAY_GATEWAY_URL", format!("http://shop:{password}@{address}"));
        expect_exit_code(&mut command, exit_code)
    };

    // A payment with an expiry time is stored, although the provider refuses every request.
    let payment = format!("pay --to {recipient} --amount 1 --idempotency-key order");
    run_command(&format!("{payment} --expires-in 1 --timeout 1"), "wrong-secret", 6);
    run_command("cancel order", "wrong-secret", 7);
    assert_eq!(run_command("cancel order", PASSWORD, 16)["error"]["kind"], "expired");
}

#[derive(Clone, Copy, PartialEq)]
enum Firewall {
    Open,
    Closing,
    Dropping,
}

/// Forwards connections to `target` while the returned state is [`Firewall::Open`].
async fn start_firewall(target: String) -> (SocketAddr, watch::Sender<Firewall>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, (sender, state)) =
        (listener.local_addr().unwrap(), watch::channel(Firewall::Open));
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (mut state, mut server) =
                (state.clone(), TcpStream::connect(&target).await.unwrap());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = state.wait_for(|state| *state != Firewall::Open) => {}
                    _ = copy_bidirectional(&mut client, &mut server) => {}
                }
                state.wait_for(|state| *state != Firewall::Dropping).await.ok();
            });
        }
    });
    (address, sender)
}

#[tokio::test(flavor = "multi_thread")]
async fn connected_client_uses_the_http_api_while_the_binary_port_is_blocked() {
    let shell = Shell::start_devnet();
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let mut file = network.get_file().clone();
    file.gateways.truncate(1);
    let (address, firewall) = start_firewall(file.gateways[0].endpoint.clone()).await;
    file.gateways[0].endpoint = address.to_string();
    let client =
        Client::connect(Network::new(file).unwrap().into(), ClientConfig::new(Route::Gateways));
    for state in
        [Firewall::Open, Firewall::Closing, Firewall::Open, Firewall::Dropping, Firewall::Open]
    {
        firewall.send_replace(state);
        let read_on_expected_route = async {
            while client.read_account(Address([1; 32]), 0).await.is_err()
                || client.is_using_http() == (state == Firewall::Open)
            {}
        };
        tokio::time::timeout(Duration::from_secs(60), read_on_expected_route).await.unwrap();
    }
}
