//! The process around the state machine: one thread, with a link to each validator.

use std::{io, path::PathBuf, pin::pin, sync::Arc, time::Duration};

use quorumpay_client::{FollowerOptions, KeyFollower, ValidatorConnection, list_validator_peers};
use quorumpay_protocol::{
    Committee, KeyId, Network, NetworkError, RecordId, ValidatorIndex, codec,
    limits::{MAX_FRAME_BYTES, MAX_LIST_LENGTH},
    message::{Envelope, VALIDATOR_PROTOCOL},
};
use quorumpay_service::{
    AdminError, AdminServer, Clock, KeyFileError, LogError, Readiness, abort_on_panic,
    init_logging, load_key_file, lower_thread_priority, wait_for_shutdown,
};
use quorumpay_storage::OsDisk;
use quorumpay_transport::{
    ConnectionOptions, LinkEvent, Links, Peer, TransportError, limit_events,
};
use tokio::{sync::watch, task::JoinSet};

use crate::{
    CatchUpCursors, Config, Options, OutgoingFrame, Relay,
    delegation::{DELEGATION_REQUEST_ID, DelegationClient, DelegationEffect},
};

/// Events between two polls. It bounds how long a flooding peer can delay a poll.
const MAX_EVENTS_PER_POLL: usize = 64;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// After a crash, the relay lists this much of each peer's history again.
const CURSOR_SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// Requests to peers are small, except for lists of proofs and batches of about 1 MiB.
const MAX_PEER_QUEUE_BYTES: usize = 8 << 20;

/// A relay shares its validator's machine, where live traffic comes before catch-up.
const NICENESS: i32 = 5;

/// A peer's response must still fit in a frame when it is forwarded inside a request, which adds a
/// header and an id for each record.
const FORWARDING_BYTES: usize = 64 + MAX_LIST_LENGTH * size_of::<RecordId>();

const LINK_OPTIONS: ConnectionOptions = ConnectionOptions {
    // During a recovery, the own validator can be sent a report page from every peer at once.
    max_queued_bytes: 256 << 20,
    ..ConnectionOptions::new(VALIDATOR_PROTOCOL, MAX_FRAME_BYTES - FORWARDING_BYTES)
};

/// A relay that cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("configuration key `network`")]
    Network(#[from] NetworkError),
    #[error("configuration key `key`")]
    Key(#[from] KeyFileError),
    #[error(transparent)]
    Admin(#[from] AdminError),
    #[error("`validator` is {index}, expected an index below {validator_count}")]
    UnknownValidator { index: ValidatorIndex, validator_count: usize },
    #[error("cannot open `state_directory` {path}: {error}")]
    StateDirectory { path: PathBuf, error: io::Error },
    #[error("cannot start the runtime: {0}")]
    Runtime(io::Error),
}

/// Runs a relay on the calling thread until SIGINT or SIGTERM.
pub fn run(config: Config) -> Result<(), ServerError> {
    init_logging(&config.log)?;
    abort_on_panic();
    lower_thread_priority(NICENESS);
    run_future(async { serve(config, wait_for_shutdown()).await }).map_err(ServerError::Runtime)?
}

fn run_future<T>(future: impl Future<Output = T>) -> io::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let output = runtime.block_on(future);
    // Dropping the runtime would wait for name lookups.
    runtime.shutdown_background();
    Ok(output)
}

/// Runs a relay in the current runtime until `shutdown` completes.
pub async fn serve(config: Config, shutdown: impl Future<Output = ()>) -> Result<(), ServerError> {
    let network = Arc::new(Network::load(&config.network)?);
    let key = load_key_file(&config.key)?;
    let peers = list_peers(&network, &config)?;
    let directory = &config.state_directory;
    let disk = OsDisk::open(directory)
        .map_err(|error| ServerError::StateDirectory { path: directory.clone(), error })?;
    let readiness = Readiness::new();
    let _admin_server = AdminServer::start(&config.admin, readiness.clone()).await?;
    let (links, mut events) = Links::start(peers, Some(&key), LINK_OPTIONS);
    let fixed_endpoint =
        config.validator_endpoint.clone().map(|endpoint| (config.validator, endpoint));
    let options = FollowerOptions { links: Some(links.clone()), fixed_endpoint, is_periodic: true };
    let key_follower = KeyFollower::start(network.clone(), options);
    let cursors = CatchUpCursors::load(&disk);
    let mut relay =
        Relay::new(network.clone(), Options::new(config.validator, rand::random()), &cursors);
    let (cursors_sender, cursor_sets) = watch::channel(cursors);
    let save_task = tokio::spawn(save_cursors(Arc::new(disk), cursor_sets));
    let mut delegations = DelegationClient::new(config.validator, key.get_public_key());
    let clock = Clock::new();
    let (mut report_time, mut save_time) = (clock.now(), clock.now() + CURSOR_SAVE_INTERVAL);
    let (mut shutdown, mut replacement_tasks) = (pin!(shutdown), JoinSet::new());
    tracing::info!(validator = %config.validator, "relay started");
    loop {
        let timeout = relay.get_next_timeout().unwrap_or(report_time);
        let first_event = tokio::select! {
            () = &mut shutdown => break,
            () = tokio::time::sleep_until(clock.to_instant(timeout)) => None,
            event = events.receive() => event,
        };
        let queued_events = std::iter::from_fn(|| events.try_receive());
        for event in limit_events(first_event.into_iter().chain(queued_events), MAX_EVENTS_PER_POLL)
        {
            handle_event(&mut relay, &mut delegations, &links, clock.now(), event);
        }
        key_follower.check_hint();
        let now = clock.now();
        for validator in network.get_committee().iter_indexes() {
            if links.take_frame_progress(validator.into()) {
                relay.handle_progress(now, validator);
            }
        }
        for effect in delegations.poll(now) {
            match effect {
                DelegationEffect::Send(validator, request) => {
                    let frame = OutgoingFrame { validator, bytes: codec::encode(&request).into() };
                    send_frame(&links, config.validator, frame);
                }
                DelegationEffect::Authorized(validator) => relay.handle_connected(now, validator),
            }
        }
        for frame in relay.poll(now) {
            send_frame(&links, config.validator, frame);
        }
        let (committee, link_error) =
            (network.get_committee(), links.get_last_error(config.validator.into()));
        let is_replaced = matches!(&link_error, Some(TransportError::ServerKeyMismatch { actual, .. })
            if committee.find_key(actual).is_some_and(|id| id.seat == config.validator)
                && committee.find_current_key(actual).is_none());
        match is_replaced {
            true => readiness.set_not_ready("a key change has replaced the validator's key"),
            false => update_readiness(&readiness, &relay, committee.get_quorum(), link_error),
        }
        if now >= report_time {
            report_time = now + REPORT_INTERVAL;
            relay.get_statistics().export_metrics();
            export_quorum_margin(&relay, network.get_committee());
            if is_replaced && replacement_tasks.is_empty() {
                let (network, endpoint) = (network.clone(), config.validator_endpoint.clone());
                replacement_tasks.spawn(submit_replacement(network, config.validator, endpoint));
            }
            replacement_tasks.try_join_next();
        }
        if now >= save_time {
            save_time = now + CURSOR_SAVE_INTERVAL;
            cursors_sender.send_replace(relay.get_cursors());
        }
    }
    cursors_sender.send_replace(relay.get_cursors());
    drop(cursors_sender);
    save_task.await.expect("the save task does not panic");
    Ok(())
}

/// Hands the own validator the change that has replaced its key, which it may have missed. No link accepts that key.
async fn submit_replacement(network: Arc<Network>, seat: ValidatorIndex, endpoint: Option<String>) {
    let committee = network.get_committee();
    let changes =
        committee.list_required_changes([KeyId { seat, version: committee.get_key_version(seat) }]);
    let submit = async {
        let (connection, _) =
            ValidatorConnection::connect_to_holder(&network, seat, endpoint.as_deref()).await?;
        connection.submit_key_changes(&changes).await
    };
    if let Ok(Err(error)) = tokio::time::timeout(LINK_OPTIONS.handshake_timeout, submit).await {
        tracing::debug!(%error, "cannot submit the key change to the replaced validator");
    }
}

/// Saves the latest cursor set off the relay's thread, until the sender is dropped.
async fn save_cursors(disk: Arc<OsDisk>, mut cursor_sets: watch::Receiver<CatchUpCursors>) {
    while cursor_sets.changed().await.is_ok() {
        let (disk, cursors) = (disk.clone(), cursor_sets.borrow_and_update().clone());
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || cursors.save(&*disk)).await {
            tracing::warn!(%error, "cannot save the cursors in `state_directory`");
        }
    }
}

/// `link_error` is why the own validator is unreachable. It is logged when it changes.
fn update_readiness(
    readiness: &Readiness,
    relay: &Relay,
    quorum: usize,
    link_error: Option<TransportError>,
) {
    let active_count = relay.get_active_count();
    let report_failure = |reason: String| {
        if readiness.get_not_ready_reason().as_ref() != Some(&reason) {
            tracing::warn!("{reason}");
            readiness.set_not_ready(reason);
        }
    };
    let (followed_count, required_count) = (relay.count_followed_peers(), quorum - 1);
    match link_error {
        _ if relay.is_validator_active() && active_count < quorum => readiness.set_not_ready(
            format!("connected to {active_count} validators that are active, a quorum is {quorum}"),
        ),
        _ if relay.is_validator_active() && followed_count < required_count => {
            report_failure(format!(
                "catch-up follows the archives of {followed_count} peers, expected {required_count}: \
                 check the validators' clocks and the relay's bandwidth"
            ))
        }
        _ if relay.is_validator_active() => readiness.set_ready(),
        None => readiness.set_not_ready(match relay.describe_recovery_wait() {
            wait if wait.is_empty() => {
                "the validator is starting or recovering, or has a duplicate".into()
            }
            wait => format!("the validator is starting or recovering, and waits for {wait}"),
        }),
        Some(error) => report_failure(format!(
            "the validator is down, or `validator` or `validator_endpoint` is wrong: {error}"
        )),
    }
}

fn export_quorum_margin(relay: &Relay, committee: &Committee) {
    let margin = relay.get_active_count() as f64 - committee.get_quorum() as f64;
    metrics::gauge!("quorumpay_relay_max_quorum_margin").set(committee.get_max_faulty() as f64);
    metrics::gauge!("quorumpay_relay_quorum_margin").set(margin);
}

fn list_peers(network: &Network, config: &Config) -> Result<Vec<Peer>, ServerError> {
    let mut peers = list_validator_peers(network);
    let (index, validator_count) = (config.validator, peers.len());
    let own_validator = peers
        .get_mut(usize::from(index))
        .ok_or(ServerError::UnknownValidator { index, validator_count })?;
    if let Some(endpoint) = &config.validator_endpoint {
        own_validator.endpoint.clone_from(endpoint);
    }
    Ok(peers)
}

fn handle_event(
    relay: &mut Relay,
    delegations: &mut DelegationClient,
    links: &Links,
    now: Duration,
    event: LinkEvent,
) {
    match event {
        LinkEvent::Connected(index) => delegations.handle_connected(ValidatorIndex(index as u8)),
        LinkEvent::Disconnected(index) => {
            let validator = ValidatorIndex(index as u8);
            if delegations.handle_disconnected(validator) {
                relay.handle_disconnected(now, validator);
            }
        }
        LinkEvent::Frame(index, bytes) => match codec::decode(&bytes) {
            Ok(Envelope { id: DELEGATION_REQUEST_ID, body }) => {
                delegations.handle_response(now, ValidatorIndex(index as u8), body)
            }
            Ok(response) => relay.handle_response(now, ValidatorIndex(index as u8), response),
            Err(error) => {
                tracing::debug!(validator = index, %error, "closing the link");
                close_link(links, index);
            }
        },
    }
}

fn send_frame(
    links: &Links,
    own_validator: ValidatorIndex,
    OutgoingFrame { validator, bytes }: OutgoingFrame,
) {
    let Some(sender) = links.get_sender(validator.into()) else { return };
    let is_stalled = validator != own_validator && sender.get_queued_bytes() > MAX_PEER_QUEUE_BYTES;
    if is_stalled || sender.try_send(bytes).is_err() {
        sender.close();
    }
}

fn close_link(links: &Links, index: usize) {
    if let Some(sender) = links.get_sender(index) {
        sender.close();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn exit_does_not_wait_for_a_blocking_task_such_as_a_name_lookup() {
        let (sender, receiver) = mpsc::sync_channel(0);
        let start_task = async {
            tokio::task::spawn_blocking(move || {
                while receiver.recv_timeout(Duration::from_secs(30)).is_ok() {}
            });
            sender.send(())
        };
        run_future(start_task).unwrap().unwrap();
        assert!(sender.send(()).is_ok(), "the exit has waited for the task");
    }
}
