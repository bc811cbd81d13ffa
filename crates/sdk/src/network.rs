//! The two forms in which a host passes a network.

use std::sync::Arc;

use quorumpay_input::parse_toml;
use quorumpay_protocol::{Network, NetworkError};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use serde_json::{Map, Value};

use crate::{SdkError, values::Bytes32};

/// Five times the file of 256 validators and gateways with the longest host names.
const MAX_FILE_BYTES: usize = 1 << 20;

pub type SharedNetwork = Arc<Network>;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NetworkSource {
    /// The contents of a network file.
    Toml(ByteBuf),
    /// A parsed network file, or the body of `/v1/network`.
    Json(String),
}

impl NetworkSource {
    pub fn parse(&self) -> Result<SharedNetwork, SdkError> {
        let file = match self {
            Self::Toml(bytes) if bytes.len() > MAX_FILE_BYTES => Err(SdkError::report_malformed(
                format_args!("network file exceeds the limit of {MAX_FILE_BYTES} bytes"),
            ))?,
            Self::Toml(bytes) => parse_toml(bytes).map_err(NetworkError::Malformed)?,
            Self::Json(text) => {
                serde_json::from_value(convert_description(serde_json::from_str(text)?))?
            }
        };
        Ok(Arc::new(Network::new(file)?))
    }
}

/// The body of `/v1/network` has an id, decimal strings for integers, and no binary endpoints.
fn convert_description(mut description: Map<String, Value>) -> Value {
    description.remove("network_id");
    for (list, name, default) in [
        ("validators", "endpoint", String::new()),
        ("gateways", "endpoint", String::new()),
        ("gateways", "public_key", hex::encode([0; 32])),
    ] {
        let entries = description.get_mut(list).and_then(Value::as_array_mut);
        for entry in entries.into_iter().flatten().filter_map(Value::as_object_mut) {
            entry.entry(name).or_insert(default.as_str().into());
        }
    }
    let mut file = Value::Object(description);
    for pointer in ["/epoch", "/genesis/account_count"] {
        if let Some(value) = file.pointer_mut(pointer)
            && let Some(Ok(integer)) = value.as_str().map(str::parse::<u64>)
        {
            *value = integer.into();
        }
    }
    file
}

/// The attributes of a host's `Network`.
#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct NetworkSummary {
    name: String,
    address_prefix: String,
    id: Bytes32,
    committee_id: Bytes32,
    validator_keys: Vec<Bytes32>,
    max_faulty: u16,
    quorum: u16,
    gateway_urls: Vec<String>,
    indexer_urls: Vec<String>,
}

impl From<&Network> for NetworkSummary {
    fn from(network: &Network) -> Self {
        let (file, committee) = (network.get_file(), network.get_committee());
        Self {
            name: file.name.clone(),
            address_prefix: file.address_prefix.into(),
            id: network.get_id().0.into(),
            committee_id: committee.get_id().0.into(),
            validator_keys: file.validators.iter().map(|entry| entry.public_key.into()).collect(),
            max_faulty: committee.get_max_faulty() as u16,
            quorum: committee.get_quorum() as u16,
            gateway_urls: file.gateways.iter().filter_map(|entry| entry.http_url.clone()).collect(),
            indexer_urls: file.indexers.clone(),
        }
    }
}
