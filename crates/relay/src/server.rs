//! The process around the state machine: one thread, with a link to each validator.

use std::{io, pin::pin, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, NetworkError, ValidatorIndex, codec, limits::MAX_FRAME_BYTES,
    message::VALIDATOR_PROTOCOL,
};
use quorumpay_service::{
    AdminError, AdminServer, Clock, KeyFileError, LogError, Readiness, init_logging, load_key_file,
    wait_for_shutdown,
};
use quorumpay_transport::{ConnectionOptions, LinkEvent, Links, Peer};

use crate::{Config, Relay};

/// Events between two polls. It bounds how long a flooding peer can delay a poll.
const MAX_EVENTS_PER_POLL: usize = 64;

/// A relay that cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    Key(#[from] KeyFileError),
    #[error(transparent)]
    Admin(#[from] AdminError),
    #[error("`validator` is {index}, expected an index below {validator_count}")]
    UnknownValidator { index: ValidatorIndex, validator_count: usize },
    #[error("cannot start the runtime: {0}")]
    Runtime(io::Error),
}

/// Runs a relay on the calling thread until SIGINT or SIGTERM.
pub fn run(config: Config) -> Result<(), ServerError> {
    init_logging(&config.log)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime
        .map_err(ServerError::Runtime)?
        .block_on(async { serve(config, wait_for_shutdown()).await })
}

/// Runs a relay in the current runtime until `shutdown` completes.
pub async fn serve(config: Config, shutdown: impl Future<Output = ()>) -> Result<(), ServerError> {
    let network = Arc::new(Network::load(&config.network)?);
    let key = load_key_file(&config.key)?;
    let peers = list_peers(&network, &config)?;
    let readiness = Readiness::new();
    let _admin_server = AdminServer::start(&config.admin, readiness.clone()).await?;
    let options = ConnectionOptions::new(VALIDATOR_PROTOCOL, MAX_FRAME_BYTES);
    let (links, mut events) = Links::start(peers, Some(&key), options);
    let mut relay = Relay::new(network, config.validator);
    let clock = Clock::new();
    let mut shutdown = pin!(shutdown);
    tracing::info!(validator = %config.validator, "relay started");
    loop {
        let timeout = clock.to_instant(relay.get_next_timeout().unwrap_or(Duration::MAX));
        let first_event = tokio::select! {
            () = &mut shutdown => return Ok(()),
            () = tokio::time::sleep_until(timeout) => None,
            event = events.receive() => event,
        };
        let queued_events = std::iter::from_fn(|| events.try_receive());
        for event in first_event.into_iter().chain(queued_events).take(MAX_EVENTS_PER_POLL) {
            handle_event(&mut relay, &links, clock.now(), event);
        }
        for frame in relay.poll(clock.now()) {
            if links.try_send(frame.validator.into(), frame.bytes).is_err() {
                close_link(&links, frame.validator.into());
            }
        }
        if relay.is_validator_active() {
            readiness.set_ready();
        }
    }
}

fn list_peers(network: &Network, config: &Config) -> Result<Vec<Peer>, ServerError> {
    let entries = network.get_file().validators.iter();
    let mut peers: Vec<_> = entries
        .map(|entry| Peer { endpoint: entry.endpoint.clone(), key: entry.public_key })
        .collect();
    let (index, validator_count) = (config.validator, peers.len());
    let own_validator = peers
        .get_mut(usize::from(index))
        .ok_or(ServerError::UnknownValidator { index, validator_count })?;
    if let Some(endpoint) = &config.validator_endpoint {
        own_validator.endpoint.clone_from(endpoint);
    }
    Ok(peers)
}

fn handle_event(relay: &mut Relay, links: &Links, now: Duration, event: LinkEvent) {
    match event {
        LinkEvent::Connected(index) => relay.handle_connected(now, ValidatorIndex(index as u8)),
        LinkEvent::Disconnected(index) => {
            relay.handle_disconnected(now, ValidatorIndex(index as u8));
        }
        LinkEvent::Frame(index, bytes) => match codec::decode(&bytes) {
            Ok(response) => relay.handle_response(now, ValidatorIndex(index as u8), response),
            Err(error) => {
                tracing::debug!(validator = index, %error, "closing the link");
                close_link(links, index);
            }
        },
    }
}

fn close_link(links: &Links, index: usize) {
    if let Some(sender) = links.get_sender(index) {
        sender.close();
    }
}
