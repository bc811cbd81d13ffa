//! Writes one host's part of a benchmark network.
//!
//! Every key and the genesis follow from the workload's seed, so hosts that are given the same
//! arguments agree on the network without exchanging a file.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result, ensure};
use quorumpay_monitor::audit::AUDITOR_KEY_NAME;
use quorumpay_protocol::Network;

use super::GENESIS_FILE_NAME;
use crate::{
    accounts::Accounts,
    cluster::NETWORK_FILE_NAME,
    deployment::{
        KeySource, ProcessSetup, ValidatorSetup, build_network_file, create_directory,
        derive_public_key, derive_validator_key, write_credential, write_file,
    },
    process_id::ProcessId,
    workload::Workload,
};

/// A process's administrative server listens on loopback, at its port plus this.
const ADMIN_PORT_OFFSET: u16 = 1000;
/// A relay has no port of its own, so its server is at its validator's port plus this.
const RELAY_ADMIN_PORT_OFFSET: u16 = 2000;

/// `host:port`, where the host is a name, an IPv4 address, or an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    host: String,
    port: u16,
}

impl FromStr for Endpoint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const MAX_PORT: u16 = u16::MAX - RELAY_ADMIN_PORT_OFFSET;
        match text.trim().rsplit_once(':').map(|(host, port)| (host, port.parse())) {
            Some((host, Ok(port @ 1..=MAX_PORT))) if !host.is_empty() => {
                Ok(Self { host: host.into(), port })
            }
            _ => Err(format!("expected HOST:PORT with a port from 1 to {MAX_PORT}")),
        }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

impl Endpoint {
    /// Returns the address on which the server listens, and the one at which its host reaches it.
    fn get_local_addresses(&self) -> [SocketAddr; 2] {
        let addresses: [IpAddr; 2] = match self.host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => [address; 2],
            Ok(IpAddr::V6(_)) => [Ipv6Addr::UNSPECIFIED.into(), Ipv6Addr::LOCALHOST.into()],
            _ => [Ipv4Addr::UNSPECIFIED.into(), Ipv4Addr::LOCALHOST.into()],
        };
        addresses.map(|address| SocketAddr::new(address, self.port))
    }

    fn get_admin_address(&self, port_offset: u16) -> SocketAddr {
        SocketAddr::new(self.get_local_addresses()[1].ip(), self.port + port_offset)
    }
}

/// The whole network, and which part of it to write where.
#[derive(Clone, Debug)]
pub struct HostOptions {
    pub validators: Vec<Endpoint>,
    pub gateways: Vec<Endpoint>,
    /// This host, as the endpoints spell it. `None` is a host that only generates load.
    pub host: Option<String>,
    /// Receives the network file and a subdirectory for each process.
    pub directory: PathBuf,
    pub genesis_path: Option<PathBuf>,
    /// Each of these receives a subdirectory for each validator, in place of `directory`.
    pub data_directory: Option<PathBuf>,
    pub key_directory: Option<PathBuf>,
    pub archive_directory: Option<PathBuf>,
    /// Whether the host replaces one whose validators have voted. They then start by recovering.
    pub is_replacement: bool,
}

/// Writes the files of one host, and returns each of its processes with its configuration file.
pub fn prepare_host(
    workload: &Workload,
    options: &HostOptions,
) -> Result<Vec<(ProcessId, PathBuf)>> {
    let endpoints = [&options.validators[..], &options.gateways].concat();
    for (index, endpoint) in endpoints.iter().enumerate() {
        ensure!(!endpoints[..index].contains(endpoint), "endpoint {endpoint} is listed twice");
    }
    create_directory(&options.directory)?;
    let genesis_path =
        options.genesis_path.clone().unwrap_or(options.directory.join(GENESIS_FILE_NAME));
    let accounts = Accounts::open_or_create(workload, &genesis_path)?;
    let list_members = |endpoints: &[Endpoint], create_id: fn(usize) -> ProcessId| {
        let keys = (0..).map(|index| derive_public_key(workload.seed, create_id(index)));
        Vec::from_iter(keys.zip(endpoints.iter().map(Endpoint::to_string)))
    };
    let validators = list_members(&options.validators, ProcessId::validator);
    let gateways = list_members(&options.gateways, ProcessId::gateway);
    let (genesis, opening_fee) = (accounts.get_summary(), accounts.derive_opening_fee());
    let network = Network::new(build_network_file(genesis, opening_fee, validators, gateways))?;
    write_file(&options.directory.join(NETWORK_FILE_NAME), &network.get_file().to_toml())?;
    let validator_key = derive_validator_key(workload.seed);
    write_credential(&network, &validator_key, &options.directory.join(AUDITOR_KEY_NAME))?;

    let mut host = Host { options, network: &network, workload, processes: Vec::new() };
    let is_local =
        |(_, endpoint): &(usize, &Endpoint)| Some(&endpoint.host) == options.host.as_ref();
    for (index, endpoint) in options.validators.iter().enumerate().filter(is_local) {
        host.write_validator(index, endpoint, accounts.get_genesis_path())
            .with_context(|| format!("validator {index}"))?;
    }
    for (index, endpoint) in options.gateways.iter().enumerate().filter(is_local) {
        let setup = host
            .add_process(ProcessId::gateway(index), endpoint.get_admin_address(ADMIN_PORT_OFFSET));
        KeySource::Seed(workload.seed)
            .load_or_create_key(ProcessId::gateway(index), &setup.key_directory)?;
        setup.write_gateway_config(
            endpoint.get_local_addresses()[0],
            None,
            &network,
            workload.batcher_count,
        )?;
    }
    Ok(host.processes)
}

struct Host<'a> {
    options: &'a HostOptions,
    network: &'a Network,
    workload: &'a Workload,
    processes: Vec<(ProcessId, PathBuf)>,
}

impl Host<'_> {
    fn add_process(&mut self, id: ProcessId, admin: SocketAddr) -> ProcessSetup {
        let directory = &self.options.directory;
        let setup = ProcessSetup::new(
            directory.join(id.to_string()),
            directory.join(NETWORK_FILE_NAME),
            admin,
        );
        self.processes.push((id, setup.get_config_path()));
        setup
    }

    /// Writes a validator and its relay.
    fn write_validator(&mut self, index: usize, endpoint: &Endpoint, genesis: &Path) -> Result<()> {
        let (id, relay_id) = (ProcessId::validator(index), ProcessId::relay(index));
        let (options, keys) = (self.options, KeySource::Seed(self.workload.seed));
        let get_subdirectory = |parent: &Option<PathBuf>, name: &str| {
            parent.as_ref().unwrap_or(&options.directory).join(id.to_string()).join(name)
        };
        let [listen, local_address] = endpoint.get_local_addresses();
        let mut setup = self.add_process(id, endpoint.get_admin_address(ADMIN_PORT_OFFSET));
        setup.key_directory = get_subdirectory(&options.key_directory, "key");
        // A key that exists may have voted, and only recovery may replace its log.
        let is_new = !setup.key_directory.exists() && !options.is_replacement;
        keys.load_or_create_key(id, &setup.key_directory)?;
        let relay = self.add_process(relay_id, endpoint.get_admin_address(RELAY_ADMIN_PORT_OFFSET));
        relay.write_relay_config(index, local_address)?;
        setup.write_validator_config(&ValidatorSetup {
            colocated_count: self
                .options
                .validators
                .iter()
                .filter(|each| each.host == endpoint.host)
                .count(),
            genesis: genesis.into(),
            data_directory: get_subdirectory(&options.data_directory, "data"),
            archive_directory: (options.archive_directory.is_some())
                .then(|| get_subdirectory(&options.archive_directory, "archive")),
            listen,
            relay_key: keys.load_or_create_key(relay_id, &relay.key_directory)?.get_public_key(),
            gateway_keys: self
                .network
                .get_file()
                .gateways
                .iter()
                .map(|each| each.public_key)
                .collect(),
            settings: self.workload.validator_settings.clone(),
        })?;
        if is_new { setup.initialize_validator(self.workload.estimate_log_bytes()) } else { Ok(()) }
    }
}
