//! The gateway entries of a network file. Validators show every transfer to a listed key, and the
//! network id does not cover the list, so only the operators' descriptors vouch for it.

use anyhow::{bail, ensure};
use quorumpay_protocol::{GatewayEntry, NetworkFile};

use super::descriptor::Descriptor;

/// An operator's gateway in a network file that does not record whose each gateway is.
#[derive(Clone, Copy, PartialEq)]
pub enum PreviousGateway {
    None,
    Key([u8; 32]),
}

pub fn parse_public_key(text: &str) -> Result<[u8; 32], hex::FromHexError> {
    hex::FromHex::from_hex(text)
}

pub fn parse_previous_gateway(text: &str) -> Result<PreviousGateway, hex::FromHexError> {
    if text == "none" {
        Ok(PreviousGateway::None)
    } else {
        parse_public_key(text).map(PreviousGateway::Key)
    }
}

/// Fails for a gateway that neither `descriptors` nor `accepted_keys` cover.
pub fn verify_gateways(
    file: &NetworkFile,
    descriptors: &[Descriptor],
    accepted_keys: &[[u8; 32]],
) -> anyhow::Result<()> {
    let unverified: Vec<_> = (file.gateways.iter())
        .filter(|entry| !accepted_keys.contains(&entry.public_key))
        .filter(|entry| !descriptors.iter().any(|descriptor| descriptor.has_gateway(entry)))
        .collect();
    ensure!(
        unverified.is_empty(),
        "{} gateway(s) are in no given descriptor. A listed gateway can read every transfer: pass its \
         operator's descriptor, delete its entry, or accept it with --gateway-key{}",
        unverified.len(),
        format_gateways("  gateway", unverified),
    );
    Ok(())
}

/// Makes `gateway` the only gateway of the validator `index`, and returns the entries of the keys
/// that this removes.
pub fn replace_gateway(
    entries: &mut Vec<GatewayEntry>,
    index: usize,
    gateway: Option<GatewayEntry>,
    previous: Option<PreviousGateway>,
) -> anyhow::Result<Vec<GatewayEntry>> {
    let new_key = gateway.as_ref().map(|gateway| gateway.public_key);
    let is_replaced = |entry: &GatewayEntry| match entry.validator {
        Some(owner) => owner == index,
        None => {
            new_key == Some(entry.public_key)
                || previous == Some(PreviousGateway::Key(entry.public_key))
        }
    };
    if let Some(PreviousGateway::Key(key)) = previous {
        let is_listed = entries.iter().any(|entry| entry.public_key == key && is_replaced(entry));
        ensure!(
            is_listed,
            "--previous-gateway {} is not listed, or is another operator's",
            hex::encode(key)
        );
    }
    let position = entries.iter().position(is_replaced);
    let unowned: Vec<_> = entries.iter().filter(|entry| entry.validator.is_none()).collect();
    if position.is_none() && previous.is_none() && !unowned.is_empty() {
        bail!(
            "the network file does not record whose these gateways are; pass --previous-gateway with \
             the key of this operator's gateway until now, or with `none`{}",
            format_gateways("  gateway", unowned)
        );
    }
    let mut removed: Vec<_> = entries.extract_if(.., |entry| is_replaced(entry)).collect();
    removed.retain(|entry| new_key != Some(entry.public_key));
    if let Some(gateway) = gateway {
        entries.insert(
            position.unwrap_or(entries.len()),
            GatewayEntry { validator: Some(index), ..gateway },
        );
    }
    Ok(removed)
}

/// Returns a line for each entry, which starts with a line feed and `label`.
pub fn format_gateways<'a>(
    label: &str,
    entries: impl IntoIterator<Item = &'a GatewayEntry>,
) -> String {
    let format_entry = |entry: &GatewayEntry| {
        let url = entry.http_url.as_ref().map(|url| format!(" and {url:?}")).unwrap_or_default();
        format!("\n{label} {} at {:?}{url}", hex::encode(entry.public_key), entry.endpoint)
    };
    entries.into_iter().map(format_entry).collect()
}
