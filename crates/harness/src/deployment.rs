//! Writes the keys and configuration files of a test network, for one machine or for many.
//!
//! Each process has one directory. Writing to it again replaces the configuration and keeps the key.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf, absolute},
    thread::available_parallelism,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use quorumpay_client::{
    DelegateCredential, format_delegation_file, get_delegation_path, list_delegation_changes,
    sign_delegation,
};
use quorumpay_gateway::http::HttpConfig;
use quorumpay_protocol::{
    AddressPrefix, GatewayEntry, Network, NetworkFile, OpeningFee, SigningKey, ValidatorEntry,
    ValidatorIndex, genesis::GenesisSummary,
};
use quorumpay_service::{load_key_file, load_or_generate_key_file, write_key_file};
use toml::{Table, Value, toml};

use crate::{
    accounts::{derive_key, derive_secret},
    process_id::ProcessId,
};

const CONFIG_NAME: &str = "config.toml";
const KEY_DIRECTORY_NAME: &str = "key";
const KEY_NAME: &str = "key.toml";
/// Each start of a test network renews its delegations.
const DELEGATION_LIFETIME: Duration = Duration::from_hours(365 * 24);

/// Where the keys of validators, relays and gateways come from.
#[derive(Clone, Copy, Debug)]
pub enum KeySource {
    /// The operating system's random source.
    Random,
    /// A public seed, so that separate hosts agree on all keys without exchanging any.
    Seed(u64),
}

impl KeySource {
    /// Returns the key that `seat` gets by its key change with `counter`.
    pub fn create_later_key(self, seat: ValidatorIndex, counter: u16) -> SigningKey {
        let number = u64::from(counter) << 32 | u64::from(seat.0);
        match self {
            Self::Random => SigningKey::from_seed(&rand::random()),
            Self::Seed(seed) => derive_key(seed, ProcessId::validator(0).get_role_name(), number),
        }
    }

    /// Returns the key of `process` in `key_directory`, and creates it first unless it exists.
    pub fn load_or_create_key(
        self,
        process: ProcessId,
        key_directory: &Path,
    ) -> Result<SigningKey> {
        create_directory(key_directory)?;
        let path = key_directory.join(KEY_NAME);
        match self {
            Self::Random => Ok(load_or_generate_key_file(&path)?),
            Self::Seed(seed) => {
                let secret = derive_secret(seed, process.get_role_name(), process.index as u64);
                if !path.exists() {
                    write_key_file(&path, &secret)?;
                }
                let key = load_key_file(&path)?;
                let is_matching = key.get_public_key() == derive_public_key(seed, process);
                ensure!(is_matching, "{} is not the key of {process}, seed {seed}", path.display());
                Ok(key)
            }
        }
    }
}

/// Returns the public key that [`KeySource::Seed`] gives to `process`.
pub fn derive_public_key(seed: u64, process: ProcessId) -> [u8; 32] {
    derive_key(seed, process.get_role_name(), process.index as u64).get_public_key()
}

/// Returns an auditor's credential for a network whose keys come from [`KeySource::Seed`].
pub fn derive_credential(network: &Network, seed: u64) -> Result<DelegateCredential> {
    let seat = ValidatorIndex(0);
    let counter = network.get_committee().get_key_version(seat).get_counter();
    delegate_to_key(
        network,
        &KeySource::Seed(seed).create_later_key(seat, counter),
        derive_key(seed, "auditor", 0),
    )
}

/// Returns the key that [`KeySource::Seed`] gives to the first validator.
pub fn derive_validator_key(seed: u64) -> SigningKey {
    derive_key(seed, ProcessId::validator(0).get_role_name(), 0)
}

/// Creates the key file at `key_path` unless it exists, and writes a new delegation beside it.
pub fn write_credential(
    network: &Network,
    validator_key: &SigningKey,
    key_path: &Path,
) -> Result<()> {
    let credential = delegate_to_key(network, validator_key, load_or_generate_key_file(key_path)?)?;
    let path = get_delegation_path(key_path);
    let key_changes = list_delegation_changes(network.get_committee(), &credential.delegation);
    write_file(&path, &format_delegation_file(&credential.delegation, &key_changes)?)
}

fn delegate_to_key(
    network: &Network,
    validator_key: &SigningKey,
    key: SigningKey,
) -> Result<DelegateCredential> {
    let delegation = sign_delegation(
        network.get_committee(),
        validator_key,
        key.get_public_key(),
        DELEGATION_LIFETIME,
    );
    let delegation =
        delegation.context("the validators' keys are not those of this test network")?;
    Ok(DelegateCredential { key, delegation })
}

/// Builds the network file of a test network from each process's public key and `host:port`.
pub fn build_network_file(
    genesis: GenesisSummary,
    opening_fee: OpeningFee,
    validators: impl IntoIterator<Item = ([u8; 32], String)>,
    gateways: impl IntoIterator<Item = ([u8; 32], String)>,
) -> NetworkFile {
    let validators =
        validators.into_iter().enumerate().map(|(index, (public_key, endpoint))| ValidatorEntry {
            name: ProcessId::validator(index).to_string(),
            public_key,
            endpoint,
            signed_at_ms: None,
        });
    let gateways = gateways.into_iter().map(|(public_key, endpoint)| GatewayEntry {
        public_key,
        endpoint,
        http_url: None,
        validator: None,
    });
    let address_prefix = AddressPrefix::new("qpt").expect("the prefix is three lowercase letters");
    NetworkFile {
        version: NetworkFile::VERSION,
        name: "devnet".into(),
        address_prefix,
        epoch: 0,
        fee_account: opening_fee.account.map(|account| address_prefix.format_address(&account)),
        opening_fee: opening_fee.amount,
        indexers: Vec::new(),
        allow_plaintext: false,
        key_changes: Vec::new(),
        genesis,
        validators: validators.collect(),
        gateways: gateways.collect(),
    }
}

/// What the configuration of every role has.
#[derive(Clone, Debug)]
pub struct ProcessSetup {
    /// Receives the configuration file.
    pub directory: PathBuf,
    /// Holds the key of [`KeySource::load_or_create_key`], and a validator's watermark.
    pub key_directory: PathBuf,
    /// The network file.
    pub network: PathBuf,
    pub admin: SocketAddr,
}

/// What only a validator's configuration has.
#[derive(Clone, Debug)]
pub struct ValidatorSetup {
    pub genesis: PathBuf,
    pub data_directory: PathBuf,
    pub archive_directory: Option<PathBuf>,
    pub listen: SocketAddr,
    pub relay_key: [u8; 32],
    pub gateway_keys: Vec<[u8; 32]>,
    /// The number of validators on the same machine, this one included.
    pub colocated_count: usize,
    /// Further keys of the configuration file.
    pub settings: Table,
}

impl ProcessSetup {
    /// Keeps the key in a subdirectory of `directory`.
    pub fn new(directory: PathBuf, network: PathBuf, admin: SocketAddr) -> Self {
        Self { key_directory: directory.join(KEY_DIRECTORY_NAME), directory, network, admin }
    }

    pub fn get_key_path(&self) -> PathBuf {
        self.key_directory.join(KEY_NAME)
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_NAME)
    }

    pub fn write_validator_config(&self, setup: &ValidatorSetup) -> Result<()> {
        let gateway_keys: Vec<String> = setup.gateway_keys.iter().map(hex::encode).collect();
        let mut config = toml! {
            genesis = (encode_path(&setup.genesis)?)
            data_directory = (encode_path(&setup.data_directory)?)
            listen = (setup.listen.to_string())
            relay_key = (hex::encode(setup.relay_key))
            gateway_keys = (gateway_keys)
        };
        if setup.colocated_count > 1 {
            // More workers than cores would only split batches that could be verified together.
            let core_share = available_parallelism()?.get() / setup.colocated_count;
            let worker_count = quorumpay_validator::choose_worker_count(core_share);
            config.insert("worker_threads".into(), i64::try_from(worker_count)?.into());
        }
        if let Some(directory) = &setup.archive_directory {
            config.insert("archive_directory".into(), encode_path(directory)?);
        }
        config.extend(setup.settings.clone());
        self.write_config(config)
    }

    /// Does what `validator init` does, unless a watermark beside the key shows that it was done.
    pub fn initialize_validator(&self, max_log_bytes: u64) -> Result<()> {
        if self.key_directory.join("watermark").exists() {
            return Ok(());
        }
        let config = quorumpay_validator::Config::load(&self.get_config_path())?;
        quorumpay_validator::initialize(&config, max_log_bytes)
    }

    /// Configures the relay of the validator at `index`, which it reaches at `validator_endpoint`.
    pub fn write_relay_config(&self, index: usize, validator_endpoint: SocketAddr) -> Result<()> {
        self.write_config(toml! {
            validator = (i64::try_from(index)?)
            validator_endpoint = (validator_endpoint.to_string())
            state_directory = "state"
        })
    }

    /// With a `batcher_count`, the batchers are that many of the first gateways of `network`.
    pub fn write_gateway_config(
        &self,
        listen: SocketAddr,
        http: Option<HttpConfig>,
        network: &Network,
        batcher_count: Option<usize>,
    ) -> Result<()> {
        let mut config = toml! { listen = (listen.to_string()) };
        if let Some(count) = batcher_count {
            let batchers = network.get_file().gateways.iter().take(count);
            let endpoints = Vec::from_iter(batchers.map(|entry| entry.endpoint.clone()));
            config.insert("batchers".into(), endpoints.into());
        }
        if listen.ip().is_loopback() {
            // The whole network is on this machine, where bytes are nearly free and cores are scarce.
            config.insert("coordinate_hints".into(), true.into());
        }
        if let Some(http) = http {
            config.insert("http".into(), Value::try_from(http)?);
        }
        self.write_config(config)
    }

    pub fn write_indexer_config(&self, http: HttpConfig) -> Result<()> {
        self.write_config(toml! {
            data_directory = "data"
            public = true
            http = (Value::try_from(http)?)
        })
    }

    fn write_config(&self, mut config: Table) -> Result<()> {
        config.extend(toml! {
            key = (encode_path(&self.get_key_path())?)
            network = (encode_path(&self.network)?)
            admin.listen = (self.admin.to_string())
        });
        create_directory(&self.directory)?;
        write_file(&self.get_config_path(), &config.to_string())
    }
}

/// A relative path in a configuration file would start at that file, not at the working directory.
fn encode_path(path: &Path) -> Result<Value> {
    Value::try_from(absolute(path)?).with_context(|| format!("path {}", path.display()))
}

pub(crate) fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create directory {}", path.display()))
}

pub(crate) fn write_file(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
