//! Assigns each process of a local cluster its directory, key and addresses, and writes its files.

use std::{
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::PathBuf,
};

use anyhow::{Result, ensure};
use quorumpay_gateway::http::HttpConfig;
use quorumpay_protocol::{
    Network, NetworkError, NetworkFile, SigningKey,
    limits::{MAX_VALIDATORS, MIN_VALIDATORS},
};
use rayon::prelude::*;

use super::{ClusterOptions, NETWORK_FILE_NAME, Process, ports::Ports};
use crate::{
    deployment::{ProcessSetup, ValidatorSetup, build_network_file, write_file},
    process_id::ProcessId,
};

/// One process before it starts.
struct Member {
    id: ProcessId,
    setup: ProcessSetup,
    key: SigningKey,
}

pub(super) struct Layout<'a> {
    options: &'a ClusterOptions,
    /// Each with the address on which it listens.
    validators: Vec<(Member, SocketAddr)>,
    gateways: Vec<(Member, SocketAddr)>,
    /// The address of each gateway's HTTP API.
    http_addresses: Vec<SocketAddr>,
    relays: Vec<Member>,
}

impl<'a> Layout<'a> {
    /// Reserves all ports, and loads or creates all keys.
    pub fn create(options: &'a ClusterOptions, ports: &mut Ports) -> Result<Self> {
        let ClusterOptions { validator_count, gateway_count, .. } = *options;
        let is_valid = (MIN_VALIDATORS..=MAX_VALIDATORS).contains(&validator_count);
        ensure!(is_valid, NetworkError::InvalidSize(validator_count));
        let mut reserve_addresses =
            |count| (0..count).map(|_| ports.reserve_address()).collect::<Result<Vec<_>>>();
        let validator_addresses = reserve_addresses(validator_count)?;
        let gateway_addresses = reserve_addresses(gateway_count)?;
        let http_addresses = reserve_addresses(gateway_count)?;
        let mut create_members = |create_id: fn(usize) -> ProcessId, count| {
            let admin_addresses = reserve_addresses(count)?.into_par_iter().enumerate();
            let members = admin_addresses.map(|(index, admin)| {
                let id = create_id(index);
                let directory = options.directory.join(id.to_string());
                let network = options.directory.join(NETWORK_FILE_NAME);
                let setup = ProcessSetup::new(directory, network, admin);
                let key = options.keys.load_or_create_key(id, &setup.key_directory)?;
                Ok(Member { id, setup, key })
            });
            members.collect::<Result<Vec<_>>>()
        };
        let validators = create_members(ProcessId::validator, validator_count)?;
        let gateways = create_members(ProcessId::gateway, gateway_count)?;
        Ok(Self {
            options,
            validators: validators.into_iter().zip(validator_addresses).collect(),
            gateways: gateways.into_iter().zip(gateway_addresses).collect(),
            http_addresses,
            relays: create_members(ProcessId::relay, validator_count)?,
        })
    }

    /// Writes all configuration files, and initializes the validators of a new network.
    pub fn write_files(&self) -> Result<Network> {
        let network = Network::new(self.build_network_file())?;
        let network_path = self.options.directory.join(NETWORK_FILE_NAME);
        let is_new = !network_path.exists();
        ensure!(
            is_new || Network::load(&network_path)?.get_id() == network.get_id(),
            "{} describes a network with other validators or another genesis",
            network_path.display()
        );
        let gateway_keys = self.gateways.iter().map(|(gateway, _)| gateway.key.public_key());
        let gateway_keys: Vec<_> = gateway_keys.collect();
        let hosts = self.validators.par_iter().zip(&self.relays);
        hosts.try_for_each(|((validator, listen), relay)| {
            relay.setup.write_relay_config(relay.id.index, *listen)?;
            validator.setup.write_validator_config(&ValidatorSetup {
                genesis: self.options.genesis_path.clone(),
                data_directory: get_data_directory(&validator.setup),
                archive_directory: None,
                listen: *listen,
                relay_key: relay.key.public_key(),
                gateway_keys: gateway_keys.clone(),
            })?;
            if is_new { validator.setup.initialize_validator() } else { Ok(()) }
        })?;
        for ((gateway, listen), http_address) in self.gateways.iter().zip(&self.http_addresses) {
            gateway.setup.write_gateway_config(*listen, Some(build_http_config(*http_address)))?;
        }
        // Written last, because its presence says that the validators are initialized.
        write_file(&network_path, &network.get_file().to_toml())?;
        Ok(network)
    }

    pub fn into_processes(self) -> Vec<Process> {
        let servers = self.validators.into_iter().chain(self.gateways).map(|(member, _)| member);
        let members = servers.chain(self.relays);
        members
            .map(|member| Process::new(member.id, &self.options.executable, member.setup))
            .collect()
    }

    fn build_network_file(&self) -> NetworkFile {
        let describe =
            |(member, listen): &(Member, SocketAddr)| (member.key.public_key(), listen.to_string());
        let validators = self.validators.iter().map(describe);
        let gateways = self.gateways.iter().map(describe);
        let mut file = build_network_file(self.options.genesis, validators, gateways);
        for (entry, address) in file.gateways.iter_mut().zip(&self.http_addresses) {
            entry.http_url = Some(format!("http://{address}"));
        }
        file
    }
}

/// All clients of a local cluster share the loopback address, so its limits are out of reach.
fn build_http_config(listen: SocketAddr) -> HttpConfig {
    HttpConfig {
        max_client_connections: NonZeroUsize::new(1_000_000),
        max_client_rate: NonZeroU32::new(100_000_000),
        ..HttpConfig::new(listen)
    }
}

pub(super) fn get_data_directory(validator: &ProcessSetup) -> PathBuf {
    validator.directory.join("data")
}
