//! The connections that all accounts share.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use metrics::{Counter, counter, gauge};
use quorumpay_client::{Client, ClientConfig, Failure, GatewayRanking, Route};
use quorumpay_protocol::{AccountState, Address, Network};
use quorumpay_wallet::{
    AccountSigner, Action, ActionResult, perform_action, query_state_through_client,
};
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout},
};

/// The actions in flight: 25,000 payments per second, with three round trips of 50 ms each. Others wait
/// without a timeout, so a backlog causes no retry.
const MAX_OPEN_ACTIONS: usize = 4096;
/// As many as a single wallet tries before the direct route.
const MAX_FALLBACK_GATEWAYS: usize = 2;
/// A request that takes this long starts the next route of a read, and a probe of the gateways.
const SLOW_REQUEST_TIME: Duration = Duration::from_secs(2);

pub(crate) struct Routes {
    network: Arc<Network>,
    ranking: GatewayRanking,
    primary: Client,
    /// For each gateway, a client that prefers it. Each connects at its first use, as does `direct`.
    fallbacks: Vec<OnceLock<Client>>,
    direct: OnceLock<Client>,
    /// The account of the last slow request.
    probed_address: watch::Sender<Option<Address>>,
    /// Whether the validators have answered the last probe, and the gateways have not.
    prefers_direct: AtomicBool,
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
            probed_address: watch::Sender::new(None),
            prefers_direct: false.into(),
            action_permits: Semaphore::new(MAX_OPEN_ACTIONS),
            action_counter: counter!("quorumpay_wallet_service_actions_total"),
            network,
        }
    }

    fn count_gateway_routes(&self) -> usize {
        self.fallbacks.len().min(1 + MAX_FALLBACK_GATEWAYS)
    }

    fn get_direct_client(&self) -> &Client {
        self.direct
            .get_or_init(|| Client::connect(self.network.clone(), ClientConfig::new(Route::Direct)))
    }

    /// Returns the route of `address` after `failure_count` unsigned answers: its gateway, the next ones, and
    /// then the validators. While no gateway answers, it is always the last.
    fn select_client(&self, address: &Address, failure_count: u64) -> &Client {
        let gateway_count = self.count_gateway_routes();
        let connect = |config| Client::connect(self.network.clone(), config);
        match failure_count as usize % (gateway_count + 1) {
            rank if rank == gateway_count || self.prefers_direct.load(Relaxed) => {
                self.get_direct_client()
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

    /// Tests the gateways after each slow request, and then for as long as they fail. A worker forgets its route with its
    /// last payment, so each would otherwise await the timeout of every gateway.
    pub async fn probe_gateways(&self) {
        let mut addresses = self.probed_address.subscribe();
        while self.prefers_direct.load(Relaxed) || addresses.changed().await.is_ok() {
            let Some(address) = *addresses.borrow_and_update() else { continue };
            // A gateway that sheds load still protects the validators.
            let is_silent = (self.primary.read_account(address, 0).await)
                .is_err_and(|failure| failure != Failure::Overloaded);
            let prefers_direct =
                is_silent && self.get_direct_client().read_account(address, 0).await.is_ok();
            self.prefers_direct.store(prefers_direct, Relaxed);
            gauge!("quorumpay_wallet_service_direct_route").set(f64::from(prefers_direct));
            sleep(SLOW_REQUEST_TIME).await;
        }
    }

    fn record_duration(&self, address: Address, start: Instant) {
        if start.elapsed() >= SLOW_REQUEST_TIME && self.count_gateway_routes() > 0 {
            self.probed_address.send_replace(Some(address));
        }
    }

    /// Returns the first state that any route proves, with a next sequence of at least `min_sequence`.
    pub async fn read_account(
        &self,
        address: Address,
        min_sequence: u64,
    ) -> Result<AccountState, Failure> {
        let (start, mut reads) = (Instant::now(), FuturesUnordered::new());
        let mut clients =
            (0..=self.count_gateway_routes() as u64).map(|rank| self.select_client(&address, rank));
        let mut result = Err(Failure::SequenceNotReached);
        let end = start + self.primary.get_config().timeout;
        while result.is_err() && Instant::now() < end {
            reads.extend(clients.next().map(|client| client.read_account(address, min_sequence)));
            match timeout(SLOW_REQUEST_TIME, reads.next()).await {
                Ok(Some(finished)) => result = finished,
                Ok(None) => break,
                Err(_) => result = Err(Failure::Unreachable),
            }
        }
        self.record_duration(address, start);
        result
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
        let start = Instant::now();
        let result = match action {
            Action::QueryState(query) => query_state_through_client(signer, client, &query).await,
            action => {
                Box::pin(perform_action(self.network.clone(), signer, client.clone(), action, 0))
                    .await
            }
        };
        self.record_duration(signer.address, start);
        result
    }
}
