//! Four validators on in-memory disks, and their gateways, in the test's runtime.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use quorumpay_client::{
    Client, ClientConfig, Route, ValidatorConnection,
    stream::{CLIENT_OPTIONS, GATEWAY_OPTIONS},
};
use quorumpay_gateway::{Config, Gateway};
use quorumpay_protocol::{
    Batch, GatewayEntry, Network, SignedTransfer, SigningKey, message::Request,
    testing::TestNetwork,
};
use quorumpay_service::Readiness;
use quorumpay_testkit::{Role, ServedCluster};
use quorumpay_transport::{
    ConnectionOptions, FrameReceiver, FrameSender, Listener, ListenerOptions,
};
use tokio::task::JoinSet;

pub const ACCOUNT_COUNT: usize = 600;
pub const INITIAL_BALANCE: u64 = 10_000;
/// Far above any expected wait, for a loaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(60);

fn get_loopback_address() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

fn derive_gateway_key() -> SigningKey {
    SigningKey::from_seed(&[7; 32])
}

fn bind_listener(key: &SigningKey, options: ConnectionOptions) -> Listener {
    Listener::bind(get_loopback_address(), key, ListenerOptions::new(options)).unwrap()
}

pub struct Cluster {
    pub test: TestNetwork,
    /// The tasks of each validator. Dropping an entry stops that validator.
    pub validators: Vec<JoinSet<()>>,
}

impl Cluster {
    pub fn start() -> Self {
        let test = TestNetwork::new(4, &[INITIAL_BALANCE; ACCOUNT_COUNT]);
        let ServedCluster { test, servers, .. } = ServedCluster::start(test, Role::Gateway);
        Self { test, validators: servers }
    }

    /// Locks the slot of `signed` at every running validator.
    pub async fn lock_transfer(&self, signed: &SignedTransfer) {
        let network = &self.test.network;
        for validator in network.get_committee().iter_indexes().take(self.validators.len()) {
            let connection = ValidatorConnection::connect(network, validator, None).await.unwrap();
            let batch = Batch { transfers: vec![signed.clone()] };
            connection.send_request(Request::Vote(batch.into())).await.unwrap();
        }
    }

    pub fn start_gateway(&self) -> Gateway {
        self.start_gateway_with(|_| {})
    }

    pub fn start_gateway_with(&self, configure: impl FnOnce(&mut Config)) -> Gateway {
        let mut config = Config::new("".into(), "".into(), get_loopback_address());
        configure(&mut config);
        let network = self.test.network.clone();
        Gateway::start(
            &config,
            network,
            &derive_gateway_key(),
            Readiness::new(),
            &tokio::runtime::Handle::current().into(),
        )
        .unwrap()
    }

    /// Returns a network file that lists these gateways.
    pub fn build_network(&self, gateways: &[SocketAddr]) -> Arc<Network> {
        let mut file = self.test.network.get_file().clone();
        file.gateways.extend(gateways.iter().map(|address| GatewayEntry {
            public_key: derive_gateway_key().get_public_key(),
            endpoint: address.to_string(),
            http_url: None,
            validator: None,
        }));
        Arc::new(Network::new(file).unwrap())
    }

    /// Returns a client that starts with the first of `gateways`, or a direct one if there is none.
    pub fn connect_client(&self, gateways: &[SocketAddr]) -> Client {
        let route = if gateways.is_empty() { Route::Direct } else { Route::Gateways };
        Client::connect(self.build_network(gateways), create_client_config(route))
    }
}

pub fn create_client_config(route: Route) -> ClientConfig {
    ClientConfig { timeout: TIMEOUT, home_gateway: Some(0), ..ClientConfig::new(route) }
}

/// Listens as a gateway would.
pub fn bind_mock_gateway() -> Listener {
    bind_listener(&derive_gateway_key(), GATEWAY_OPTIONS)
}

pub async fn connect_stream(gateway: &Gateway) -> (FrameReceiver, FrameSender) {
    let (endpoint, key) =
        (gateway.get_address().to_string(), derive_gateway_key().get_public_key());
    quorumpay_transport::connect(&endpoint, key, None, CLIENT_OPTIONS).await.unwrap()
}
