//! The keys of the listed gateways, which SIGHUP reloads.

use std::{collections::HashMap, path::PathBuf};

use anyhow::{Result, ensure};
use quorumpay_protocol::NetworkId;
use quorumpay_service::ReloadSignal;
use tokio::{
    runtime::{Handle, Runtime},
    sync::watch,
};

use crate::{Config, PublicKey};

/// A gateway keeps its index, by which the state machine knows it. A withdrawn one leaves a gap.
pub struct ListedGateways(Vec<Option<PublicKey>>);

impl ListedGateways {
    pub fn new(keys: &[PublicKey]) -> Self {
        let mut gateways = Self(Vec::new());
        gateways.replace_keys(keys);
        gateways
    }

    pub fn replace_keys(&mut self, keys: &[PublicKey]) {
        self.0.iter_mut().for_each(|listed| *listed = listed.filter(|key| keys.contains(key)));
        for key in keys {
            if self.find_index(*key).is_none() {
                self.0.push(Some(*key));
            }
        }
    }

    pub fn find_index(&self, key: PublicKey) -> Option<usize> {
        self.0.iter().position(|listed| *listed == Some(key))
    }

    /// Returns the keys with reserved connections, and the thread of each gateway if there are `threads`.
    pub fn list_reservations(
        &self,
        config: &Config,
        threads: &[Runtime],
    ) -> (Vec<[u8; 32]>, HashMap<[u8; 32], Handle>) {
        let keys = self.0.iter().flatten().chain(&config.history_keys).chain([&config.relay_key]);
        let runtimes = self.0.iter().zip(threads.iter().cycle()).filter_map(|(key, thread)| {
            Some((key.filter(|key| *key != config.relay_key)?.0, thread.handle().clone()))
        });
        (keys.map(|key| key.0).collect(), runtimes.collect())
    }
}

/// After each `signal`, sends the gateway keys of the configuration at `config_path` and of its network file.
pub async fn reload_gateway_keys(
    signal: ReloadSignal,
    config_path: PathBuf,
    network_id: NetworkId,
    keys: watch::Sender<Vec<PublicKey>>,
) {
    let reload_keys = || -> Result<()> {
        let config = Config::load(&config_path)?;
        let (network, _) = config.load_identity()?;
        ensure!(
            *network.get_id() == network_id,
            "configuration key `network`: {} describes another network",
            config.network.display()
        );
        keys.send_replace(config.add_network_gateways(&network).gateway_keys);
        Ok(())
    };
    signal.run_reloads("the gateway keys", reload_keys).await;
}
