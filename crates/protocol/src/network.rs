//! The network file: everything that a client needs to reach a network and verify its certificates.

use std::{
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
};

use quorumpay_input::{ConfigError, TomlError, load_large_toml, parse_toml};
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{
    Address, AddressError, AddressPrefix, Amount, Committee, Domain, KeyChange, KeyChangeError,
    KeyVersion, NetworkId, OpeningFee, ValidatorIndex, codec,
    genesis::GenesisSummary,
    limits::{MAX_NETWORK_FILE_BYTES, MAX_VALIDATORS, MIN_VALIDATORS},
};

/// The contents of `network.toml`. Endpoints, gateways, indexers and the fee are outside the network id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// Always [`NetworkFile::VERSION`].
    pub version: u32,
    pub name: String,
    pub address_prefix: AddressPrefix,
    pub epoch: u64,
    /// The address that receives opening fees. Files from before release 0.3.0 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fee_account: Option<String>,
    #[serde(default = "get_default_opening_fee")]
    pub opening_fee: Amount,
    /// Base URLs of indexers.
    #[serde(default, deserialize_with = "deserialize_urls")]
    pub indexers: Vec<String>,
    /// Lets clients use `http://` URLs of gateways and indexers outside loopback.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_plaintext: bool,
    pub genesis: GenesisSummary,
    /// The seats in index order, each with its genesis key, and its name and endpoint after `key_changes`.
    pub validators: Vec<ValidatorEntry>,
    #[serde(default)]
    pub gateways: Vec<GatewayEntry>,
    /// Each follows those whose keys have approved it. Programs fetch the later ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_changes: Vec<KeyChange>,
}

/// Unlike the error of `Vec`, its error quotes no URL, which may hold a secret.
pub fn deserialize_urls<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<String>, D::Error> {
    Vec::deserialize(input).map_err(|_| de::Error::custom("expected a list of URLs"))
}

fn get_default_opening_fee() -> Amount {
    OpeningFee::DEFAULT_AMOUNT
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    pub name: String,
    #[serde(with = "hex")]
    pub public_key: [u8; 32],
    /// `host:port`.
    pub endpoint: String,
    /// When the operator signed the descriptor of this entry, in milliseconds since the Unix epoch.
    /// Descriptors of version 1 have no time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signed_at_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayEntry {
    #[serde(with = "hex")]
    pub public_key: [u8; 32],
    /// `host:port` of the binary interface.
    pub endpoint: String,
    /// Base URL of the HTTP API.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http_url: Option<String>,
    /// The index of the validator whose operator's descriptor lists this gateway, if it is recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub validator: Option<usize>,
}

impl NetworkFile {
    pub const VERSION: u32 = 1;

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }
}

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error(transparent)]
    Unreadable(ConfigError),
    #[error("{path}: {error}")]
    InvalidFile { path: PathBuf, error: Box<Self> },
    #[error("invalid network file: {0}")]
    Malformed(TomlError),
    #[error("network file has version {0}, expected {expected}", expected = NetworkFile::VERSION)]
    UnsupportedVersion(u32),
    #[error("network has {0} validators, expected {MIN_VALIDATORS} to {MAX_VALIDATORS}")]
    InvalidSize(usize),
    #[error("validators[{0}].public_key repeats an earlier key")]
    RepeatedKey(usize),
    #[error("validators[{0}].public_key is not a valid Ed25519 key")]
    InvalidKey(usize),
    #[error("fee_account: {0}")]
    MalformedFeeAccount(AddressError),
    #[error("fee_account is not a valid Ed25519 key")]
    InvalidFeeAccount,
    #[error("key_changes[{0}]: {1}")]
    InvalidKeyChange(usize, KeyChangeError),
}

/// A validated network file with its id and committee. Share it with an `Arc`.
pub struct Network {
    file: NetworkFile,
    id: NetworkId,
    committee: Committee,
    /// The highest key version of each seat in `file`.
    file_versions: Vec<KeyVersion>,
    opening_fee: OpeningFee,
}

impl Network {
    pub fn new(file: NetworkFile) -> Result<Self, NetworkError> {
        if file.version != NetworkFile::VERSION {
            return Err(NetworkError::UnsupportedVersion(file.version));
        }
        let keys: Vec<[u8; 32]> = file.validators.iter().map(|entry| entry.public_key).collect();
        if !(MIN_VALIDATORS..=MAX_VALIDATORS).contains(&keys.len()) {
            return Err(NetworkError::InvalidSize(keys.len()));
        }
        for (index, key) in keys.iter().enumerate() {
            if keys[..index].contains(key) {
                return Err(NetworkError::RepeatedKey(index));
            }
            if !quorumpay_crypto::is_valid_public_key(key) {
                return Err(NetworkError::InvalidKey(index));
            }
        }
        let account = file.fee_account.as_ref().map(|text| file.address_prefix.parse_address(text));
        let account = account.transpose().map_err(NetworkError::MalformedFeeAccount)?;
        if account.is_some_and(|account| !quorumpay_crypto::is_valid_public_key(&account.0)) {
            return Err(NetworkError::InvalidFeeAccount);
        }
        let opening_fee = OpeningFee { amount: file.opening_fee, account };
        let identity = (&file.name, file.address_prefix.as_str(), &file.genesis, &keys);
        let id = NetworkId(Domain::Network.hash(&[&codec::encode(&identity)]));
        let committee = Committee::new(&id, file.epoch, keys);
        for (index, change) in file.key_changes.iter().enumerate() {
            let result = committee.add_key_change(change);
            result.map_err(|error| NetworkError::InvalidKeyChange(index, error))?;
        }
        let file_versions = committee.iter_indexes().map(|seat| committee.get_key_version(seat));
        Ok(Self { file_versions: file_versions.collect(), committee, id, file, opening_fee })
    }

    pub fn from_toml(text: &str) -> Result<Self, NetworkError> {
        Self::new(parse_toml(text.as_bytes()).map_err(NetworkError::Malformed)?)
    }

    /// Reads and validates a network file of up to [`MAX_NETWORK_FILE_BYTES`]. It is this crate's only I/O.
    pub fn load(path: &Path) -> Result<Self, NetworkError> {
        let file = load_large_toml("network file", path, MAX_NETWORK_FILE_BYTES)
            .map_err(NetworkError::Unreadable)?;
        Self::new(file)
            .map_err(|error| NetworkError::InvalidFile { path: path.into(), error: error.into() })
    }

    pub fn get_file(&self) -> &NetworkFile {
        &self.file
    }

    /// Returns the current name, key and endpoint of `seat`.
    pub fn get_validator(&self, seat: ValidatorIndex) -> Option<ValidatorEntry> {
        let mut entry = self.file.validators.get(usize::from(seat))?.clone();
        for change in self.committee.list_seat_changes(seat).iter().rev() {
            let proposal = &change.proposal;
            entry.public_key = proposal.public_key;
            if proposal.compute_key_id().version > self.file_versions[usize::from(seat)] {
                entry.name = proposal.name.clone().unwrap_or(entry.name);
                entry.endpoint = proposal.endpoint.clone().unwrap_or(entry.endpoint);
            }
        }
        Some(entry)
    }

    /// Returns [`Self::get_validator`] for each seat.
    pub fn list_validators(&self) -> Vec<ValidatorEntry> {
        self.committee.iter_indexes().filter_map(|seat| self.get_validator(seat)).collect()
    }

    /// Returns the file with the key changes that were added since it was read.
    pub fn build_current_file(&self) -> NetworkFile {
        let changes = self.committee.list_key_changes();
        let key_changes = changes.into_iter().map(Arc::unwrap_or_clone).collect();
        let entries = self.list_validators().into_iter().zip(&self.file.validators);
        let validators = entries
            .map(|(current, genesis)| ValidatorEntry { public_key: genesis.public_key, ..current });
        NetworkFile { key_changes, validators: validators.collect(), ..self.file.clone() }
    }

    pub fn get_id(&self) -> &NetworkId {
        &self.id
    }

    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    pub fn get_opening_fee(&self) -> &OpeningFee {
        &self.opening_fee
    }

    pub fn format_address(&self, address: &Address) -> String {
        self.file.address_prefix.format_address(address)
    }

    pub fn parse_address(&self, text: &str) -> Result<Address, AddressError> {
        self.file.address_prefix.parse_address(text)
    }
}

impl fmt::Debug for Network {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Network({}, {})", self.file.name, self.id)
    }
}
