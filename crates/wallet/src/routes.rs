//! The order in which a wallet tries the routes to the validators.
//!
//! A gateway can invent any answer that validators have not signed, such as `insufficient funds`. So
//! such an answer only moves the wallet to the next route. The last one needs no gateway.

use std::time::Duration;

use quorumpay_client::{Client, ClientConfig, GatewayRanking, Route};
use quorumpay_protocol::Address;
use tokio::time::Instant;

/// Each gateway can cost one timeout of the client, so this bounds the delay before the direct route.
const MAX_FALLBACK_GATEWAYS: usize = 2;
/// The direct route holds a connection to every validator, so a wallet does not stay on it for good.
/// A first gateway that still lies then costs at most one timeout of the client per minute.
const FALLBACK_DURATION: Duration = Duration::from_mins(1);

/// A client, and the routes that replace it after failures.
pub struct RouteRotation {
    primary: Client,
    fallbacks: Vec<ClientConfig>,
    active: Option<ActiveFallback>,
}

struct ActiveFallback {
    index: usize,
    client: Client,
    /// Counted from the last failure.
    expiry_time: Instant,
}

impl RouteRotation {
    /// The fallbacks are the next gateways of `address`, and then the direct route.
    pub fn new(primary: Client, address: &Address) -> Self {
        let (config, mut fallbacks) = (primary.get_config(), Vec::new());
        if config.route == Route::Gateways {
            let gateways = GatewayRanking::new(primary.get_network()).list_gateways(address);
            let home = config.home_gateway.or(gateways.first().copied());
            let others = gateways.into_iter().map(Some).filter(|gateway| *gateway != home);
            for home_gateway in others.take(MAX_FALLBACK_GATEWAYS) {
                fallbacks.push(ClientConfig { home_gateway, ..config.clone() });
            }
            fallbacks.push(ClientConfig { route: Route::Direct, ..config.clone() });
        }
        Self { primary, fallbacks, active: None }
    }

    /// Returns the client of the current route.
    pub fn select_client(&mut self) -> Client {
        self.active.take_if(|active| active.expiry_time <= Instant::now());
        self.active.as_ref().map_or(&self.primary, |active| &active.client).clone()
    }

    /// Moves to the next route, or from the last to the first. Must be called within a Tokio runtime.
    pub fn advance_route(&mut self) {
        let index = self.active.as_ref().map_or(0, |active| active.index + 1);
        self.active = self.fallbacks.get(index).map(|config| ActiveFallback {
            index,
            client: Client::connect(self.primary.get_network().clone(), config.clone()),
            expiry_time: Instant::now() + FALLBACK_DURATION,
        });
    }
}
