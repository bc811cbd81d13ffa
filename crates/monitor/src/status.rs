//! What each validator says about itself, and what that means for the network.

use std::{pin::pin, time::Duration};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use quorumpay_client::{ConnectionError, ValidatorConnection};
use quorumpay_protocol::{
    Network, ValidatorIndex,
    message::{Rejection, Release, Request, Response, Status},
    recovery::Phase,
};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use crate::latency::VoteLatencies;

/// Covers an intercontinental round trip and a slow commit many times over.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The transport's limit for one frame.
const MAX_CHUNK_DURATION: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(20);

/// Returns the response to `request`, which is resent while the validator sheds load. A chunk is
/// awaited while it keeps arriving.
pub async fn query_validator(
    connection: &ValidatorConnection,
    request: Request,
) -> Result<Response> {
    let exchange = async {
        loop {
            match connection.send_request(request.clone()).await? {
                Response::Rejected(Rejection::Overloaded) => sleep(OVERLOAD_BACKOFF).await,
                Response::Rejected(rejection) => bail!(rejection),
                response => return Ok(response),
            }
        }
    };
    let (mut exchange, start_time) = (pin!(exchange), Instant::now());
    loop {
        if let Ok(result) = timeout(REQUEST_TIMEOUT, &mut exchange).await {
            return result;
        }
        let is_arriving =
            matches!(request, Request::FetchChunk { .. }) && connection.take_response_progress();
        ensure!(is_arriving, "no response within {REQUEST_TIMEOUT:?}");
        ensure!(
            start_time.elapsed() < MAX_CHUNK_DURATION,
            "a chunk is incomplete after {MAX_CHUNK_DURATION:?}"
        );
    }
}

/// Asks a validator for its status over an open connection.
pub async fn request_status(connection: &ValidatorConnection) -> Result<Status> {
    match query_validator(connection, Request::GetStatus).await? {
        Response::Status(status) => Ok(status),
        _ => bail!("the response to a status request is not a status"),
    }
}

/// Asks a validator for its status over a new connection.
pub async fn fetch_status(network: &Network, validator: ValidatorIndex) -> Result<Status> {
    request_status(&ValidatorConnection::connect(network, validator, None).await?).await
}

/// Returns whether a validator with this status signs votes.
pub fn is_voting(status: &Status) -> bool {
    status.phase == Phase::Active && !status.is_disk_full
}

/// Returns the highest count that at least one honest validator has reached: the `max_faulty`
/// highest may be lies. With too few counts for that, it returns the lowest.
pub fn find_honest_maximum(mut counts: Vec<u64>, max_faulty: usize) -> u64 {
    counts.sort_unstable();
    counts.get(counts.len().saturating_sub(max_faulty + 1)).copied().unwrap_or(0)
}

/// The result of `quorumpay status`.
#[derive(Clone, Debug, Serialize)]
pub struct NetworkStatus {
    pub quorum: usize,
    pub voting_count: usize,
    /// How many more validators may stop voting before payments stop. Negative if they have.
    pub tolerated_failures: i64,
    /// The number of transfers that more than f validators have applied.
    pub applied_count: u64,
    pub validators: Vec<ValidatorStatus>,
}

impl NetworkStatus {
    /// Stops counting the validators that claim to vote, and that the gateways see refusing.
    pub fn subtract_refusing(&mut self, votes: &VoteLatencies) {
        let refusing = self.validators.iter().zip(&votes.validators).filter(|(entry, vote)| {
            vote.is_refusing && entry.status.as_ref().is_some_and(is_voting)
        });
        let count = refusing.count();
        self.voting_count -= count;
        self.tolerated_failures -= count as i64;
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct ValidatorStatus {
    pub index: ValidatorIndex,
    pub name: String,
    pub endpoint: String,
    /// `None` if the validator did not answer; `error` then says why.
    pub status: Option<Status>,
    pub error: Option<String>,
    /// The validator speaks another protocol version, in which it may be voting.
    pub has_other_version: bool,
    /// Transfers behind [`NetworkStatus::applied_count`].
    pub lag: Option<u64>,
    /// The duration of the status request, which waits for the validator's running commit.
    pub round_trip_us: Option<u32>,
    pub release: Option<String>,
}

struct Probe {
    status: Status,
    round_trip: Duration,
    release: Option<Release>,
}

async fn probe_validator((connection, is_replaced): (ValidatorConnection, bool)) -> Result<Probe> {
    let start_time = Instant::now();
    let mut status = request_status(&connection).await?;
    let round_trip = start_time.elapsed();
    // It may have missed its key change.
    if is_replaced {
        status.phase = Phase::Replaced;
    }
    let release = match query_validator(&connection, Request::GetRelease).await {
        Ok(Response::Release(release)) => Some(release),
        _ => None,
    };
    Ok(Probe { status, round_trip, release })
}

/// Asks all validators at once.
pub async fn fetch_network_status(network: &Network) -> NetworkStatus {
    let committee = network.get_committee();
    // Connecting first keeps the handshakes' different durations out of the lag.
    let connect = |validator| ValidatorConnection::connect_to_holder(network, validator, None);
    let connections = join_all(committee.iter_indexes().map(connect)).await;
    let requests =
        connections.into_iter().map(async |connection| probe_validator(connection?).await);
    let results: Vec<Result<Probe>> = join_all(requests).await;

    let statuses = results.iter().flatten().map(|probe| &probe.status);
    let counts = statuses.clone().map(|status| status.applied_count).collect();
    let applied_count = find_honest_maximum(counts, committee.get_max_faulty());
    let voting_count = statuses.filter(|status| is_voting(status)).count();
    let entries = committee.iter_indexes().zip(network.list_validators());
    let validators = entries.zip(results).map(|((index, entry), result)| ValidatorStatus {
        index,
        name: entry.name,
        endpoint: entry.endpoint,
        error: result.as_ref().err().map(|error| format!("{error:#}")),
        has_other_version: result.as_ref().is_err_and(|error| {
            error.downcast_ref().is_some_and(ConnectionError::is_version_mismatch)
        }),
        lag: result
            .as_ref()
            .ok()
            .map(|probe| applied_count.saturating_sub(probe.status.applied_count)),
        round_trip_us: result.as_ref().ok().map(|probe| probe.round_trip.as_micros() as u32),
        release: result.as_ref().ok().and_then(|probe| Some(probe.release?.to_string())),
        status: result.ok().map(|probe| probe.status),
    });
    NetworkStatus {
        quorum: committee.get_quorum(),
        voting_count,
        tolerated_failures: voting_count as i64 - committee.get_quorum() as i64,
        applied_count,
        validators: validators.collect(),
    }
}

/// Waits until every validator votes, and all have applied the same number of transfers.
pub async fn wait_until_current(network: &Network, limit: Duration) -> Result<NetworkStatus> {
    let deadline = Instant::now() + limit;
    loop {
        let status = fetch_network_status(network).await;
        let is_current = |own: Status| is_voting(&own) && own.applied_count == status.applied_count;
        match status.validators.iter().find(|entry| !entry.status.is_some_and(is_current)) {
            None => return Ok(status),
            Some(entry) => ensure!(
                Instant::now() < deadline,
                "a validator has not reached {} transfers after {limit:?}: {entry:?}",
                status.applied_count
            ),
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faulty_validators_cannot_raise_the_maximum() {
        assert_eq!(find_honest_maximum(vec![5, u64::MAX, 7, 0], 1), 7);
        assert_eq!(find_honest_maximum(vec![9, 3], 2), 3);
        assert_eq!(find_honest_maximum(Vec::new(), 2), 0);
    }
}
