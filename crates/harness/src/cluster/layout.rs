//! Assigns each process of a local cluster its directory, key and addresses, and writes its files.

use std::{
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
};

use anyhow::{Result, ensure};
use quorumpay_gateway::http::HttpConfig;
use quorumpay_monitor::audit::AUDITOR_KEY_NAME;
use quorumpay_protocol::{
    Network, NetworkError, NetworkFile, SigningKey,
    limits::{MAX_VALIDATORS, MIN_VALIDATORS},
};
use rayon::prelude::*;

use super::{
    ClusterOptions, DATA_DIRECTORY_NAME, NETWORK_FILE_NAME, Process, links::Links, ports::Ports,
};
use crate::{
    deployment::{ProcessSetup, ValidatorSetup, build_network_file, write_credential, write_file},
    faults::is_possible_target,
    http_identity::HttpIdentity,
    process_id::ProcessId,
    workload::{Fault, FaultKind, Role},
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
    /// Each with the address of its HTTP API.
    indexers: Vec<(Member, SocketAddr)>,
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
        let indexer_addresses = reserve_addresses(options.indexer_count)?;
        let create_setup = |id: ProcessId, admin| {
            let network = options.directory.join(NETWORK_FILE_NAME);
            ProcessSetup::new(options.directory.join(id.to_string()), network, admin)
        };
        let mut create_members = |create_id: fn(usize) -> ProcessId, count| {
            let admin_addresses = reserve_addresses(count)?.into_par_iter().enumerate();
            let members = admin_addresses.map(|(index, admin)| {
                let id = create_id(index);
                let setup = create_setup(id, admin);
                let key = options.keys.load_or_create_key(id, &setup.key_directory)?;
                Ok(Member { id, setup, key })
            });
            members.collect::<Result<Vec<_>>>()
        };
        let indexers = create_members(ProcessId::indexer, options.indexer_count)?;
        let validators = create_members(ProcessId::validator, validator_count)?;
        let gateways = create_members(ProcessId::gateway, gateway_count)?;
        Ok(Self {
            options,
            validators: validators.into_iter().zip(validator_addresses).collect(),
            gateways: gateways.into_iter().zip(gateway_addresses).collect(),
            http_addresses,
            indexers: indexers.into_iter().zip(indexer_addresses).collect(),
            relays: create_members(ProcessId::relay, validator_count)?,
        })
    }

    /// Returns the network in which each endpoint is the process's own.
    pub fn build_direct_network(&self) -> Result<Network> {
        Ok(Network::new(self.build_network_file(|_, address| Ok(address))?)?)
    }

    /// Writes all configuration files, and initializes the validators that are new. Returns the
    /// network as a client sees it.
    pub fn write_files(&mut self, links: &mut Links) -> Result<Network> {
        let mut router = Router { faults: &self.options.faults, links };
        let file = self
            .build_network_file(|target, address| router.resolve_endpoint(None, target, address))?;
        let network = Network::new(file)?;
        let network_path = self.options.directory.join(NETWORK_FILE_NAME);
        let is_new = !network_path.exists();
        ensure!(
            is_new || Network::load(&network_path)?.get_id() == network.get_id(),
            "{} describes a network with other validators or another genesis",
            network_path.display()
        );
        write_file(&network_path, &network.get_file().to_toml())?;
        self.write_validators()?;
        let addresses: Vec<_> = self.validators.iter().map(|(_, listen)| *listen).collect();
        let identity = self.options.http_tls_seed.map(HttpIdentity::derive).transpose()?;
        for ((gateway, listen), http_address) in self.gateways.iter_mut().zip(&self.http_addresses)
        {
            router.reroute_member(gateway, &network, &addresses)?;
            let tls = identity.as_ref().map(|each| each.write_files(&gateway.setup.directory));
            let http = HttpConfig { tls: tls.transpose()?, ..build_http_config(*http_address) };
            gateway.setup.write_gateway_config(
                *listen,
                Some(http),
                &network,
                self.options.batcher_count,
            )?;
        }
        for (index, relay) in self.relays.iter_mut().enumerate() {
            router.reroute_member(relay, &network, &addresses)?;
            let own = router.resolve_endpoint(
                Some(relay.id),
                ProcessId::validator(index),
                addresses[index],
            )?;
            relay.setup.write_relay_config(index, own)?;
        }
        let validator_key = &self.validators[0].0.key;
        for (indexer, listen) in &self.indexers {
            write_credential(&network, validator_key, &indexer.setup.get_key_path())?;
            indexer.setup.write_indexer_config(build_http_config(*listen))?;
        }
        write_credential(&network, validator_key, &self.options.directory.join(AUDITOR_KEY_NAME))?;
        Ok(network)
    }

    pub fn into_processes(self) -> Result<Vec<Process>> {
        let ClusterOptions { executable, faults, .. } = self.options;
        let servers = self.validators.into_iter().chain(self.gateways).map(|(member, _)| member);
        let indexers = self.indexers.into_iter().map(|(member, _)| member);
        let processes =
            servers.chain(self.relays).chain(indexers).map(|Member { id, setup, .. }| {
                let is_byzantine = |kind| matches!(kind, FaultKind::Byzantine { .. });
                let process = Process::new(
                    id,
                    executable,
                    setup,
                    is_possible_target(faults, id, is_byzantine),
                );
                // An earlier run in this directory may have left a behavior.
                process.set_behavior(None).map(|()| process)
            });
        processes.collect()
    }

    fn write_validators(&self) -> Result<()> {
        let gateway_keys = self.gateways.iter().map(|(gateway, _)| gateway.key.get_public_key());
        let gateway_keys: Vec<_> = gateway_keys.collect();
        let hosts = self.validators.par_iter().zip(&self.relays);
        hosts.try_for_each(|((validator, listen), relay)| {
            validator.setup.write_validator_config(&ValidatorSetup {
                genesis: self.options.genesis_path.clone(),
                data_directory: validator.setup.directory.join(DATA_DIRECTORY_NAME),
                archive_directory: None,
                listen: *listen,
                relay_key: relay.key.get_public_key(),
                gateway_keys: gateway_keys.clone(),
                colocated_count: self.validators.len(),
                settings: self.options.validator_settings.clone(),
            })?;
            validator.setup.initialize_validator(self.options.max_log_bytes)
        })
    }

    /// `resolve_endpoint` turns the address on which a process listens into its endpoint.
    fn build_network_file(
        &self,
        mut resolve_endpoint: impl FnMut(ProcessId, SocketAddr) -> Result<SocketAddr>,
    ) -> Result<NetworkFile> {
        let mut describe = |(member, listen): &(Member, SocketAddr)| {
            Ok((member.key.get_public_key(), resolve_endpoint(member.id, *listen)?.to_string()))
        };
        let validators: Vec<_> =
            self.validators.iter().map(&mut describe).collect::<Result<_>>()?;
        let gateways: Vec<_> = self.gateways.iter().map(describe).collect::<Result<_>>()?;
        let mut file = build_network_file(
            self.options.genesis,
            self.options.opening_fee,
            validators,
            gateways,
        );
        let scheme = if self.options.http_tls_seed.is_some() { "https" } else { "http" };
        for (index, (entry, address)) in
            file.gateways.iter_mut().zip(&self.http_addresses).enumerate()
        {
            entry.http_url = Some(format!(
                "{scheme}://{}",
                resolve_endpoint(ProcessId::gateway(index), *address)?
            ));
        }
        file.indexers =
            self.indexers.iter().map(|(_, listen)| format!("http://{listen}")).collect();
        Ok(file)
    }
}

/// Puts a proxy on exactly those connections that a fault may partition or delay.
struct Router<'a> {
    faults: &'a [Fault],
    links: &'a mut Links,
}

impl Router<'_> {
    /// Returns the endpoint at which `source`, or any client, reaches `target` at `address`.
    fn resolve_endpoint(
        &mut self,
        source: Option<ProcessId>,
        target: ProcessId,
        address: SocketAddr,
    ) -> Result<SocketAddr> {
        let ends = match source {
            // A validator and its relay are one host, whose own traffic crosses no network.
            Some(relay) if relay == ProcessId::relay(target.index) => vec![relay],
            _ => [source.map(list_outbound_impairment_targets).unwrap_or_default(), vec![target]]
                .concat(),
        };
        let ends = ends.into_iter().filter(|end| self.is_impairable(*end)).collect();
        self.links.create_link(address, ends)
    }

    /// Gives a gateway or relay a network file of its own if a fault may affect its connections to
    /// all validators, which listen at `addresses`.
    fn reroute_member(
        &mut self,
        member: &mut Member,
        network: &Network,
        addresses: &[SocketAddr],
    ) -> Result<()> {
        if !list_outbound_impairment_targets(member.id)
            .into_iter()
            .any(|end| self.is_impairable(end))
        {
            return Ok(());
        }
        let mut file = network.get_file().clone();
        for (index, (entry, address)) in file.validators.iter_mut().zip(addresses).enumerate() {
            let endpoint =
                self.resolve_endpoint(Some(member.id), ProcessId::validator(index), *address)?;
            entry.endpoint = endpoint.to_string();
        }
        member.setup.network = member.setup.directory.join(NETWORK_FILE_NAME);
        write_file(&member.setup.network, &file.to_toml())
    }

    fn is_impairable(&self, process: ProcessId) -> bool {
        let is_network_fault =
            |kind| matches!(kind, FaultKind::Partition | FaultKind::Delay { .. });
        is_possible_target(self.faults, process, is_network_fault)
    }
}

/// Returns the processes whose impairment affects the outbound connections of `source`.
fn list_outbound_impairment_targets(source: ProcessId) -> Vec<ProcessId> {
    match source.role {
        Role::Relay => vec![source, ProcessId::validator(source.index)],
        _ => vec![source],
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
