//! Fetches key changes from validators and gateways. A change proves itself, so its source needs no trusted key.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use quorumpay_protocol::{
    Address, FinalityProof, GatewayEntry, Network, ValidatorEntry, ValidatorIndex,
};
use quorumpay_transport::{Links, Peer, TransportError};
use rand::seq::IteratorRandom;
use tokio::{
    sync::{Notify, Semaphore},
    time::{Instant, sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{Client, ClientConfig, Route, ValidatorConnection};

/// Two handshakes with the farthest validator, or the longest pause of a download.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
/// After a pause of this length, further validators are asked.
const TURN_TIMEOUT: Duration = Duration::from_millis(500);
/// Three rounds then reach f + 1 of 40 validators.
const TURNS_PER_VALIDATOR: usize = 4;
/// A page with 16 changes of 40 validators at 64 kbit/s.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(6);
/// How often the committee and the links are checked for hints. It causes no traffic.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a hint has led to no change, which bounds the handshakes that a Byzantine validator can cause.
const FALSE_HINT_DELAY: Duration = Duration::from_secs(1);
/// A server asks one validator this often, so that it usually has a change before the new key votes.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// With a third of the validators faulty, one round in 27 has no honest one.
const VALIDATORS_PER_HINT: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error(
    "the certificate needs a validator's key change, which no validator or gateway has supplied"
)]
pub struct MissingKeyChange;

/// Adds the changes that more than f validators have. If fewer answer, as behind a firewall, it adds those
/// of each gateway too, and returns false.
pub async fn fetch_key_changes(network: &Network) -> bool {
    let (committee, turns) = (network.get_committee(), Semaphore::new(1));
    let requests = committee.iter_indexes().map(|seat| ask_validator(network, seat, &turns));
    let answers = FuturesUnordered::from_iter(requests).filter(|has_answered| ready(*has_answered));
    let max_faulty = committee.get_max_faulty();
    let is_complete = answers.take(max_faulty + 1).count().await > max_faulty;
    if !is_complete {
        ask_gateways(network).await;
    }
    is_complete
}

/// Attaches the changes that `proof` needs. They may have to be fetched for a proof that an earlier process has stored.
pub async fn attach_key_changes(
    network: &Network,
    proof: &mut FinalityProof,
) -> Result<(), MissingKeyChange> {
    let committee = network.get_committee();
    if !proof.attach_key_changes(committee)
        && fetch_key_changes(network).await
        && !proof.attach_key_changes(committee)
    {
        // The validators that have answered may be the slowest to learn of it.
        ask_gateways(network).await;
    }
    proof.attach_key_changes(committee).then_some(()).ok_or(MissingKeyChange)
}

/// A gateway sends the changes that its client lacks ahead of a reply, on either port. So this reads an
/// account through each gateway, and ignores the results.
async fn ask_gateways(network: &Network) {
    let committee = network.get_committee();
    let ask_gateway = async |entry: &GatewayEntry| {
        let mut file = network.build_current_file();
        file.gateways = vec![entry.clone()];
        let copy = Arc::new(Network::new(file).ok()?);
        let config = ClientConfig { timeout: FETCH_TIMEOUT, ..ClientConfig::new(Route::Gateways) };
        let client = Client::connect(copy.clone(), config);
        timeout(2 * MAX_PAGE_DURATION, client.read_account(Address([0; 32]), 0)).await.ok();
        committee.add_key_changes(copy.get_committee().list_key_changes()).ok()
    };
    let gateways = &network.get_file().gateways;
    let mut requests = FuturesUnordered::from_iter(gateways.iter().map(ask_gateway));
    while requests.next().await.is_some() {}
}

/// Takes one of `turns` for the download, and adds several once that ends or stalls. So on a slow link, the first
/// validator sends the changes, and the others only confirm that none is missing.
async fn ask_validator(network: &Network, seat: ValidatorIndex, turns: &Semaphore) -> bool {
    let connect = ValidatorConnection::connect_to_any_key(network, seat);
    let Ok(Ok(connection)) = timeout(FETCH_TIMEOUT, connect).await else { return false };
    turns.acquire().await.expect("nothing closes the semaphore").forget();
    let mut fetch = pin!(connection.fetch_key_changes(network));
    let mut fetch_until_stalled = async |limit| {
        tokio::select! {
            result = &mut fetch => Some(result.is_ok()),
            () = wait_until_stalled(network, &connection, limit) => None,
        }
    };
    let result = fetch_until_stalled(TURN_TIMEOUT).await;
    turns.add_permits(TURNS_PER_VALIDATOR);
    match result {
        Some(has_answered) => has_answered,
        None => fetch_until_stalled(FETCH_TIMEOUT).await == Some(true),
    }
}

/// Returns after an interval of `limit` with no new change, and no part of a page that may have one.
async fn wait_until_stalled(network: &Network, connection: &ValidatorConnection, limit: Duration) {
    let (committee, mut page_start) = (network.get_committee(), Instant::now());
    loop {
        let change_count = committee.count_key_changes();
        sleep(limit).await;
        if committee.count_key_changes() > change_count {
            page_start = Instant::now();
        } else if !connection.take_response_progress() || page_start.elapsed() >= MAX_PAGE_DURATION
        {
            return;
        }
    }
}

/// Returns the current key and endpoint of each seat.
pub fn list_validator_peers(network: &Network) -> Vec<Peer> {
    let build_peer =
        |entry: ValidatorEntry| Peer { endpoint: entry.endpoint, key: entry.public_key };
    network.list_validators().into_iter().map(build_peer).collect()
}

#[derive(Default)]
pub struct FollowerOptions {
    /// One link for each seat, which follows its key and endpoint.
    pub links: Option<Links>,
    /// An endpoint of `links` that no change moves.
    pub fixed_endpoint: Option<(ValidatorIndex, String)>,
    /// Also fetches without a hint, as a server does.
    pub is_periodic: bool,
}

/// A task that keeps the committee of a network current. Dropping it ends the task.
pub struct KeyFollower {
    network: Arc<Network>,
    hint: Arc<Notify>,
    _task: AbortOnDropHandle<()>,
}

impl KeyFollower {
    /// Must be called within a Tokio runtime.
    pub fn start(network: Arc<Network>, options: FollowerOptions) -> Self {
        let hint = Arc::new(Notify::new());
        let task = tokio::spawn(follow_changes(network.clone(), options, hint.clone()));
        Self { network, hint, _task: AbortOnDropHandle::new(task) }
    }

    /// Starts the follower of a server that has no [`Links`].
    pub fn start_periodic(network: Arc<Network>) -> Self {
        Self::start(network, FollowerOptions { is_periodic: true, ..Default::default() })
    }

    /// Fetches at once if a signature has named an unknown key. Otherwise it costs one load.
    pub fn check_hint(&self) {
        if self.network.get_committee().has_missing_key_hint() {
            self.hint.notify_one();
        }
    }
}

async fn follow_changes(network: Arc<Network>, options: FollowerOptions, hint: Arc<Notify>) {
    let (committee, mut applied_count) = (network.get_committee(), 0);
    let (mut poll_time, mut hint_time) = (Instant::now() + POLL_INTERVAL, Instant::now());
    // A silent validator must delay neither the next round nor the links.
    let mut requests = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(_) = requests.next() => {}
            () = hint.notified(), if Instant::now() >= hint_time => {}
            () = sleep(CHECK_INTERVAL) => {}
        }
        let (now, change_count) = (Instant::now(), committee.count_key_changes());
        if std::mem::replace(&mut applied_count, change_count) != change_count {
            tracing::debug!(change_count, "following the committee's key changes");
            options.update_links(&network);
            hint_time = now;
            continue;
        }
        let mut validator_count = 0;
        if now >= hint_time && (committee.take_missing_key_hint() || options.has_key_mismatch()) {
            (validator_count, hint_time) = (VALIDATORS_PER_HINT, now + FALSE_HINT_DELAY);
        } else if options.is_periodic && now >= poll_time {
            (validator_count, poll_time) = (1, now + POLL_INTERVAL);
        }
        let seats = committee.iter_indexes().choose_multiple(&mut rand::rng(), validator_count);
        let (network, turns) = (&network, Arc::new(Semaphore::new(1)));
        requests.extend(seats.into_iter().map(|seat| {
            let turns = turns.clone();
            async move { ask_validator(network, seat, &turns).await }
        }));
    }
}

impl FollowerOptions {
    fn update_links(&self, network: &Network) {
        let Some(links) = &self.links else { return };
        let mut peers = list_validator_peers(network);
        if let Some((seat, endpoint)) = &self.fixed_endpoint {
            peers[usize::from(*seat)].endpoint.clone_from(endpoint);
        }
        peers.into_iter().enumerate().for_each(|(index, peer)| links.replace_peer(index, peer));
    }

    fn has_key_mismatch(&self) -> bool {
        let mut errors = self.links.iter().flat_map(Links::iter_last_errors);
        errors.any(|error| matches!(error, TransportError::ServerKeyMismatch { .. }))
    }
}
