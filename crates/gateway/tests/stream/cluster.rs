//! Four validators on in-memory disks, and their gateways, in the test's runtime.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumpay_client::{
    Client, ClientConfig, Route, VALIDATOR_OPTIONS,
    stream::{CLIENT_OPTIONS, GATEWAY_OPTIONS},
};
use quorumpay_gateway::{Config, Gateway};
use quorumpay_protocol::{
    GatewayEntry, Network, SigningKey, codec,
    message::{Envelope, Request, Response},
    recovery::{RecoveryInput, RecoveryTask},
    testing::TestNetwork,
};
use quorumpay_service::{Clock, Readiness};
use quorumpay_storage::{Disk, MemoryMachine};
use quorumpay_transport::{
    AcceptedConnection, ConnectionOptions, FrameReceiver, FrameSender, Listener, ListenerOptions,
};
use quorumpay_validator::{self as validator, Disks, InlineValidator, Role, Settings, Store};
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
        let mut test = TestNetwork::new(4, &[INITIAL_BALANCE; ACCOUNT_COUNT]);
        let clock = Clock::new();
        let mut file = test.network.get_file().clone();
        let mut validators = Vec::new();
        for (index, validator) in open_validators(&test, clock.now()).into_iter().enumerate() {
            let listener = bind_listener(&test.validator_keys[index], VALIDATOR_OPTIONS);
            file.validators[index].endpoint = listener.local_address().to_string();
            validators.push(JoinSet::from_iter([serve_validator(validator, listener, clock)]));
        }
        test.network = Arc::new(Network::new(file).unwrap());
        Self { test, validators }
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
            &tokio::runtime::Handle::current(),
        )
        .unwrap()
    }

    /// Returns a network file that lists these gateways.
    pub fn build_network(&self, gateways: &[SocketAddr]) -> Arc<Network> {
        let mut file = self.test.network.get_file().clone();
        file.gateways.extend(gateways.iter().map(|address| GatewayEntry {
            public_key: derive_gateway_key().public_key(),
            endpoint: address.to_string(),
            http_url: None,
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
    let (endpoint, key) = (gateway.get_address().to_string(), derive_gateway_key().public_key());
    quorumpay_transport::connect(&endpoint, key, None, CLIENT_OPTIONS).await.unwrap()
}

/// Opens the validators, and activates them with each other's attestations as their relays would.
fn open_validators(test: &TestNetwork, now: Duration) -> Vec<InlineValidator> {
    let open_validator = |key: &SigningKey| {
        let machine = MemoryMachine::new(0);
        let create_disk = || Arc::new(machine.create_disk()) as Arc<dyn Disk>;
        let disks = Disks { data: create_disk(), archive: create_disk(), watermark: create_disk() };
        Store::create(&disks, 1).unwrap();
        let (network, settings) = (test.network.clone(), Settings::new(&test.network, key.clone()));
        InlineValidator::open(network, &test.genesis, &disks, settings, key.public_key()).unwrap()
    };
    let mut validators: Vec<_> = test.validator_keys.iter().map(open_validator).collect();
    let validator_count = validators.len();
    let mut send_request = |index: usize, body| {
        let client = validator::Client { connection: u64::MAX, role: Role::Relay };
        validators[index].submit_request(now, client, Envelope { id: 0, body });
        let mut times = (0..100).map(|step| now + Duration::from_millis(step));
        let reply = times.find_map(|time| validators[index].run_until_idle(time).unwrap().pop());
        reply.expect("the validator answers").response.body
    };
    for subject in 0..validator_count {
        let mut input = RecoveryInput::Poll;
        while let Response::Task(RecoveryTask::Attest { challenge, missing }) =
            send_request(subject, Request::Recover(input))
        {
            input = match send_request(missing[0].into(), Request::Attest(challenge)) {
                Response::Attestation(attestation) => RecoveryInput::Attestation(attestation),
                response => panic!("expected an attestation, got {response:?}"),
            };
        }
    }
    validators
}

async fn serve_validator(validator: InlineValidator, mut listener: Listener, clock: Clock) {
    let validator = Arc::new(Mutex::new(validator));
    let (mut senders, mut connections) = (Vec::<FrameSender>::new(), JoinSet::new());
    let mut ticks = tokio::time::interval(Duration::from_millis(2));
    loop {
        tokio::select! {
            AcceptedConnection { mut receiver, sender, .. } = listener.accept() => {
                let client = validator::Client { connection: senders.len() as u64, role: Role::Gateway };
                senders.push(sender);
                let validator = validator.clone();
                connections.spawn(async move {
                    while let Ok(frame) = receiver.receive().await {
                        let request = codec::decode(&frame).unwrap();
                        validator.lock().submit_request(clock.now(), client, request);
                    }
                });
            }
            _ = ticks.tick() => {
                for reply in validator.lock().run_until_idle(clock.now()).unwrap() {
                    let frame = codec::encode(&reply.response).into();
                    senders[reply.connection as usize].try_send(frame).ok();
                }
            }
        }
    }
}
