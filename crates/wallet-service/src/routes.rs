//! The connections that all accounts share.

use std::sync::{Arc, OnceLock};

use metrics::{Counter, counter};
use quorumpay_client::{Client, ClientConfig, GatewayRanking, Route};
use quorumpay_protocol::{Address, Network};
use quorumpay_wallet::{
    AccountSigner, Action, ActionResult, perform_action, query_state_through_client,
};
use tokio::sync::Semaphore;

/// The actions in flight: 25,000 payments per second, with three round trips of 50 ms each. Others wait
/// without a timeout, so a backlog causes no retry.
const MAX_OPEN_ACTIONS: usize = 4096;
/// As many as a single wallet tries before the direct route.
const MAX_FALLBACK_GATEWAYS: usize = 2;

pub(crate) struct Routes {
    network: Arc<Network>,
    ranking: GatewayRanking,
    primary: Client,
    /// For each gateway, a client that prefers it. Each connects at its first use, as does `direct`.
    fallbacks: Vec<OnceLock<Client>>,
    direct: OnceLock<Client>,
    action_permits: Semaphore,
    action_counter: Counter,
}

impl Routes {
    pub fn connect(network: Arc<Network>) -> Self {
        Self {
            ranking: GatewayRanking::new(&network),
            primary: Client::connect(network.clone(), ClientConfig::new(Route::Gateways)),
            fallbacks: network.get_file().gateways.iter().map(|_| OnceLock::new()).collect(),
            direct: OnceLock::new(),
            action_permits: Semaphore::new(MAX_OPEN_ACTIONS),
            action_counter: counter!("quorumpay_wallet_service_actions_total"),
            network,
        }
    }

    /// Returns the route of `address` after `failure_count` unsigned answers: its gateway, the next ones, and
    /// then the validators.
    pub fn select_client(&self, address: &Address, failure_count: u64) -> &Client {
        let gateway_count = self.fallbacks.len().min(1 + MAX_FALLBACK_GATEWAYS);
        let connect = |config| Client::connect(self.network.clone(), config);
        match failure_count as usize % (gateway_count + 1) {
            rank if rank == gateway_count => {
                self.direct.get_or_init(|| connect(ClientConfig::new(Route::Direct)))
            }
            0 => &self.primary,
            rank => {
                let gateway = self.ranking.list_gateways(address)[rank];
                let config = ClientConfig::new(Route::Gateways);
                self.fallbacks[gateway]
                    .get_or_init(|| connect(ClientConfig { home_gateway: Some(gateway), ..config }))
            }
        }
    }

    pub async fn perform_action(
        &self,
        signer: &AccountSigner,
        failure_count: u64,
        action: Action,
    ) -> ActionResult {
        let _permit = self.action_permits.acquire().await;
        self.action_counter.increment(1);
        let client = self.select_client(&signer.address, failure_count);
        match action {
            Action::QueryState(query) => query_state_through_client(signer, client, &query).await,
            action => {
                Box::pin(perform_action(self.network.clone(), signer, client.clone(), action, 0))
                    .await
            }
        }
    }
}
