//! The steps that each operator takes on its own machine: `genesis keygen` and `genesis describe`.

use std::{
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::Context;
use quorumpay_protocol::{GatewayEntry, ValidatorEntry};
use quorumpay_service::{load_key_file, load_or_generate_key_file};
use serde_json::json;

use super::descriptor::Descriptor;
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::{check_output_path, write_output_file},
};

#[derive(clap::Args)]
pub struct KeygenArguments {
    /// The directory for validator.key, relay.key and gateway.key. Existing keys are kept.
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
}

#[derive(clap::Args)]
pub struct DescribeArguments {
    /// The directory that `genesis keygen` filled.
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// The name of the network that the operator joins.
    #[arg(long, value_name = "NAME")]
    network_name: String,
    /// The operator's name.
    #[arg(long)]
    name: String,
    /// Where clients reach the validator.
    #[arg(long, value_name = "HOST:PORT")]
    endpoint: String,
    /// Where clients reach the operator's gateway, if it has a public one.
    #[arg(long, value_name = "HOST:PORT")]
    gateway_endpoint: Option<String>,
    /// The base URL of that gateway's HTTP API.
    #[arg(long, value_name = "URL", requires = "gateway_endpoint")]
    gateway_http_url: Option<String>,
    /// The descriptor file to write. It holds no secret.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

fn get_key_path(directory: &Path, role: &str) -> PathBuf {
    directory.join(format!("{role}.key"))
}

pub fn generate_keys(arguments: KeygenArguments, console: Console) -> CommandResult {
    let directory = &arguments.key_directory;
    let created = DirBuilder::new().recursive(true).mode(0o700).create(directory);
    created.with_context(|| format!("cannot create {}", directory.display()))?;
    let (mut document, mut lines) = (json!({}), Vec::new());
    for role in ["validator", "relay", "gateway"] {
        let path = get_key_path(directory, role);
        let public_key = hex::encode(load_or_generate_key_file(&path)?.get_public_key());
        lines.push(format!("{role:<9}  {public_key}  {}", path.display()));
        document[format!("{role}_key")] = public_key.into();
    }
    Ok(console.print_result(&document, lines.join("\n"))?)
}

pub fn write_descriptor(arguments: DescribeArguments, console: Console) -> CommandResult {
    let load_key = |role| load_key_file(&get_key_path(&arguments.key_directory, role));
    let mut keys = vec![load_key("validator")?];
    let (name, endpoint) = (arguments.name, arguments.endpoint);
    let signed_at_ms = Some(UNIX_EPOCH.elapsed()?.as_millis() as u64);
    let validator =
        ValidatorEntry { name, public_key: keys[0].get_public_key(), endpoint, signed_at_ms };
    let mut gateway = None;
    if let Some(endpoint) = arguments.gateway_endpoint {
        keys.push(load_key("gateway")?);
        let http_url = arguments.gateway_http_url;
        gateway = Some(GatewayEntry {
            public_key: keys[1].get_public_key(),
            endpoint,
            http_url,
            validator: None,
        });
    }
    let descriptor = Descriptor::sign(arguments.network_name, validator, gateway, &keys)
        .map_err(|error| CommandError::new(ErrorKind::InvalidInput, error))?;
    let path = arguments.output.display();
    check_output_path(&arguments.output)?;
    write_output_file(&arguments.output, toml::to_string(&descriptor)?)?;
    Ok(console.print_result(&descriptor, format_args!("wrote {path}"))?)
}
