//! The two forms in which a host passes a network.

use std::sync::Arc;

use quorumpay_input::parse_toml;
use quorumpay_protocol::{Address, Network, NetworkError};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use serde_json::{Map, Value};

use crate::{SdkError, values::Bytes32};

/// Five times the file of 256 validators and gateways with the longest host names.
const MAX_FILE_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NetworkSource {
    /// The contents of a network file.
    Toml(ByteBuf),
    /// A parsed network file, or the body of `/v1/network`. Its `fee_account` is ignored.
    Json(String),
}

#[derive(Clone)]
pub struct HostNetwork {
    pub network: Arc<Network>,
    /// The ignored `fee_account` of a parsed network file that charges a fee.
    pub(crate) untrusted_fee_account: Option<Address>,
}

impl NetworkSource {
    pub fn parse(&self) -> Result<HostNetwork, SdkError> {
        let mut ignored_account = None;
        let file = match self {
            Self::Toml(bytes) if bytes.len() > MAX_FILE_BYTES => Err(SdkError::report_malformed(
                format_args!("network file exceeds the limit of {MAX_FILE_BYTES} bytes"),
            ))?,
            Self::Toml(bytes) => parse_toml(bytes).map_err(NetworkError::Malformed)?,
            Self::Json(text) => {
                let description: Map<String, Value> = serde_json::from_str(text)?;
                let endpoint =
                    description.get("validators").and_then(|list| list.pointer("/0/endpoint"));
                ignored_account = endpoint.and(description.get("fee_account")).cloned();
                serde_json::from_value(convert_description(description))?
            }
        };
        let network = Arc::new(Network::new(file)?);
        let untrusted_fee_account = ignored_account
            .filter(|_| network.get_opening_fee().amount.0 > 0)
            .and_then(|account| network.parse_address(account.as_str()?).ok());
        Ok(HostNetwork { network, untrusted_fee_account })
    }
}

/// The body of `/v1/network` has an id, decimal strings for integers, and no binary endpoints.
fn convert_description(mut description: Map<String, Value>) -> Value {
    description.remove("network_id");
    // The id does not cover the fee, and a gateway can make its body equal to a parsed file.
    description.remove("fee_account");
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_bytes_of_a_network_file_name_a_fee_account() {
        let load_vectors = |text| serde_json::from_str::<Value>(text).unwrap();
        let vectors = load_vectors(include_str!("../../../test-vectors/network.json"));
        let reads = load_vectors(include_str!("../../../test-vectors/reads.json"));
        let network = Network::from_toml(vectors["network_file"].as_str().unwrap()).unwrap();
        let mut file = network.get_file().clone();
        file.fee_account = reads["address"].as_str().map(String::from);
        let has_fee = |source: NetworkSource| {
            source.parse().unwrap().network.get_opening_fee().account.is_some()
        };
        assert!(has_fee(NetworkSource::Toml(ByteBuf::from(file.to_toml()))));
        assert!(!has_fee(NetworkSource::Json(serde_json::to_string(&file).unwrap())));
    }

    #[test]
    #[should_panic(expected = "known issue: the network id does not cover the fee")]
    fn known_issue_network_id_does_not_cover_the_fee() {
        let vectors: Value =
            serde_json::from_str(include_str!("../../../test-vectors/network.json")).unwrap();
        let network = Network::from_toml(vectors["network_file"].as_str().unwrap()).unwrap();
        let mut file = network.get_file().clone();
        file.fee_account = Some(network.format_address(&Address(file.validators[0].public_key)));
        assert_ne!(
            Network::new(file).unwrap().get_id(),
            network.get_id(),
            "known issue: the network id does not cover the fee"
        );
    }
}
