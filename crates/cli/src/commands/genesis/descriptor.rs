//! An operator's public descriptor: its keys and endpoints, with proof of possession.
//!
//! Each key in a descriptor signs all of it, including the network's name. So nobody can list
//! another operator's key, change its endpoint, or reuse its descriptor for another network. The
//! signed time orders an operator's descriptors, so that nobody can bring back an old endpoint.

use std::{path::Path, time::Duration};

use anyhow::{Context, ensure};
use quorumpay_crypto::{SignedDigest, verify_signature};
use quorumpay_protocol::{
    Domain, GatewayEntry, Hash, NetworkFile, Signature, SigningKey, ValidatorEntry, codec,
    limits::MAX_NAME_BYTES,
};
use quorumpay_service::{load_toml, read_unix_time};
use serde::{Deserialize, Serialize};

use crate::error::{CommandError, CommandResult, ErrorKind};

/// Version 1 is the same without `signed_at_ms`.
const FORMAT_VERSION: u32 = 2;
/// The largest difference between the clocks of a descriptor's signer and its reader.
const MAX_CLOCK_SKEW: Duration = Duration::from_mins(10);

pub fn check_endpoint(endpoint: &str) -> anyhow::Result<()> {
    let parts = endpoint.rsplit_once(':').filter(|(host, port)| {
        !host.is_empty() && !host.contains([' ', '/']) && port.parse::<u16>().is_ok()
    });
    parts.map(drop).with_context(|| format!("endpoint {endpoint:?} is not host:port"))
}

fn is_from_future(entry: &ValidatorEntry) -> bool {
    entry.signed_at_ms.map(Duration::from_millis) > Some(read_unix_time() + MAX_CLOCK_SKEW)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    version: u32,
    pub network_name: String,
    /// By the validator key and then, if there is a gateway, by its key.
    signatures: Vec<Proof>,
    pub validator: ValidatorEntry,
    pub gateway: Option<GatewayEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Proof(#[serde(with = "hex")] Signature);

impl Descriptor {
    /// Signs a descriptor. `keys` are those of `validator` and, if there is one, of `gateway`.
    pub fn sign(
        network_name: String,
        validator: ValidatorEntry,
        gateway: Option<GatewayEntry>,
        keys: &[SigningKey],
    ) -> anyhow::Result<Self> {
        let mut descriptor = Self {
            version: FORMAT_VERSION,
            network_name,
            signatures: Vec::new(),
            validator,
            gateway,
        };
        descriptor.check_text()?;
        let digest = descriptor.compute_digest();
        descriptor.signatures = keys.iter().map(|key| Proof(key.sign(&digest))).collect();
        Ok(descriptor)
    }

    /// Reads the file at `path`, and verifies that it is a signed descriptor for `network_name`.
    pub fn load(path: &Path, network_name: &str) -> CommandResult<Self> {
        let fail = |kind, error| {
            CommandError::new(kind, format_args!("descriptor {}: {error:#}", path.display()))
        };
        let descriptor: Self = load_toml("descriptor", path)
            .map_err(|error| CommandError::new(ErrorKind::InvalidInput, error))?;
        descriptor.check_format().map_err(|error| fail(ErrorKind::InvalidInput, error))?;
        descriptor
            .verify(network_name)
            .map_err(|error| fail(ErrorKind::VerificationFailed, error))?;
        Ok(descriptor)
    }

    fn check_format(&self) -> anyhow::Result<()> {
        let version = self.version;
        let expected = if self.validator.signed_at_ms.is_some() { FORMAT_VERSION } else { 1 };
        ensure!(version == expected, "it has version {version}, expected {expected}");
        self.check_text()
    }

    fn verify(&self, network_name: &str) -> anyhow::Result<()> {
        let digest = self.compute_digest();
        let gateway_key = self.gateway.as_ref().map(|gateway| gateway.public_key);
        for (index, public_key) in
            [self.validator.public_key].into_iter().chain(gateway_key).enumerate()
        {
            let is_valid = self.signatures.get(index).is_some_and(|Proof(signature)| {
                verify_signature(&SignedDigest { public_key, digest, signature: *signature })
            });
            ensure!(is_valid, "key {} has not signed these contents", hex::encode(public_key));
        }
        let actual = &self.network_name;
        ensure!(actual == network_name, "it is for network {actual:?}, expected {network_name:?}");
        ensure!(
            !is_from_future(&self.validator),
            "its signed_at_ms is in the future; correct this machine's clock, or else its operator \
             corrects theirs and runs `genesis describe` again"
        );
        Ok(())
    }

    /// Returns whether `file` has these keys, names and endpoints, whenever they were signed, and no
    /// other gateway of this operator.
    pub fn is_contained_in(&self, file: &NetworkFile) -> bool {
        let signed_at_ms = self.validator.signed_at_ms;
        let is_equal = |entry: &ValidatorEntry| {
            ValidatorEntry { signed_at_ms, ..entry.clone() } == self.validator
        };
        let Some(index) = file.validators.iter().position(is_equal) else { return false };
        let mut owned = file.gateways.iter().filter(|entry| entry.validator == Some(index));
        let mut matching = file.gateways.iter().filter(|entry| self.has_gateway(entry)).peekable();
        owned.all(|entry| self.has_gateway(entry))
            && (self.gateway.is_none() || matching.peek().is_some())
            && matching.all(|entry| entry.validator.is_none_or(|owner| owner == index))
    }

    /// Returns whether `entry` has the key and the endpoints of this descriptor's gateway.
    pub fn has_gateway(&self, entry: &GatewayEntry) -> bool {
        let validator = entry.validator;
        self.gateway.clone().is_some_and(|gateway| GatewayEntry { validator, ..gateway } == *entry)
    }

    fn compute_digest(&self) -> Hash {
        let ValidatorEntry { name, public_key, endpoint, signed_at_ms } = &self.validator;
        let gateway =
            self.gateway.as_ref().map(|entry| (entry.public_key, &entry.endpoint, &entry.http_url));
        let body = (self.version, &self.network_name, name, public_key, endpoint, gateway);
        let time = signed_at_ms.as_ref().map(codec::encode).unwrap_or_default();
        Domain::Descriptor.hash(&[&codec::encode(&body), &time])
    }

    /// Other operators' tools print these values and connect to them.
    fn check_text(&self) -> anyhow::Result<()> {
        let gateway = self.gateway.as_ref();
        let endpoints = [Some(&self.validator.endpoint), gateway.map(|entry| &entry.endpoint)];
        let http_url = gateway.and_then(|entry| entry.http_url.as_ref());
        let names = [Some(&self.network_name), Some(&self.validator.name), http_url];
        for text in names.iter().chain(&endpoints).flatten() {
            let is_valid =
                (1..=MAX_NAME_BYTES).contains(&text.len()) && !text.contains(char::is_control);
            ensure!(is_valid, "{text:?} is not 1 to {MAX_NAME_BYTES} bytes of printable text");
        }
        endpoints.into_iter().flatten().try_for_each(|endpoint| check_endpoint(endpoint))?;
        let is_url = |url: &String| url.starts_with("https://") || url.starts_with("http://");
        ensure!(
            http_url.is_none_or(is_url),
            "the gateway's URL does not start with https:// or http://"
        );
        Ok(())
    }
}
