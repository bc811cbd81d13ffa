//! Sends the requests on schedule, and records their responses.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use quorumpay_client::{DelegateCredential, ValidatorConnection, sign_delegation};
use quorumpay_driver::{CoordinateHints, HintPolicy};
use quorumpay_harness::accounts::derive_key;
use quorumpay_protocol::{
    BatchCertificate, LockPosition, Network,
    message::{ApplyResult, Rejection, Request, Response},
};
use tokio::{runtime::Runtime, sync::Semaphore, time::sleep};

use crate::{
    GATEWAY_COUNT, PEER_COUNT, SEED, SUBJECT,
    traffic::{Client, EQUIVOCATOR_CONNECTION_COUNT, Kind, PreparedBatch, Traffic},
};

/// The payments of one gateway that may await a vote.
const WINDOW_PAYMENTS: usize = 40_000;
const RESEND_DELAY: Duration = Duration::from_millis(10);
/// The time after the last request within which all responses must arrive.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);

/// The result of one event. Times are offsets from the start of the replay.
pub struct Outcome {
    pub dispatch_time: Duration,
    pub response_time: Duration,
    pub response: Response,
    /// When the validator acknowledged the certificate, if the event is a batch.
    pub settlement_time: Option<Duration>,
    /// Whether the event is a batch that was sent with coordinate hints.
    pub has_hints: bool,
}

struct Connection {
    inner: ValidatorConnection,
    window: Semaphore,
    hint_policy: Mutex<HintPolicy>,
}

#[derive(Default)]
pub struct Connections {
    gateways: Vec<Arc<Connection>>,
    equivocators: Vec<Arc<Connection>>,
    relays: Vec<Arc<Connection>>,
}

impl Connections {
    pub async fn open(network: &Network, hints: Option<bool>) -> Result<Self> {
        let hint_mode = match hints {
            None => CoordinateHints::OnDemand,
            Some(false) => CoordinateHints::Never,
            Some(true) => CoordinateHints::Always,
        };
        let mut connections = Self::default();
        for index in 0..GATEWAY_COUNT as u64 {
            let key = derive_key(SEED, "gateway", index);
            let connection = ValidatorConnection::connect(network, SUBJECT, Some(&key)).await?;
            connections.gateways.push(Connection::new(connection, hint_mode));
        }
        for _ in 0..EQUIVOCATOR_CONNECTION_COUNT {
            let connection = ValidatorConnection::connect(network, SUBJECT, None).await?;
            connections.equivocators.push(Connection::new(connection, CoordinateHints::Never));
        }
        for index in 1..=PEER_COUNT as u64 {
            let [validator_key, key] =
                ["validator", "relay"].map(|role| derive_key(SEED, role, index));
            let delegation = sign_delegation(
                network.get_committee(),
                &validator_key,
                key.get_public_key(),
                Duration::from_hours(24),
            );
            let delegation = delegation.context("the peer's key is not in the committee")?;
            let credential = DelegateCredential { key, delegation };
            let connection =
                ValidatorConnection::connect_as_delegate(network, SUBJECT, &credential).await?;
            connections.relays.push(Connection::new(connection, CoordinateHints::Never));
        }
        Ok(connections)
    }

    fn get_connection(&self, client: Client) -> &Arc<Connection> {
        match client {
            Client::Gateway(index) => &self.gateways[index],
            Client::Equivocator(index) => &self.equivocators[index],
            Client::Relay(index) => &self.relays[index],
        }
    }
}

impl Connection {
    fn new(inner: ValidatorConnection, hint_mode: CoordinateHints) -> Arc<Self> {
        let hint_policy = Mutex::new(HintPolicy::new(hint_mode));
        Arc::new(Self { inner, window: Semaphore::new(WINDOW_PAYMENTS), hint_policy })
    }

    /// Runs a gateway's policy for a new batch, and returns whether that batch has hints.
    fn decide_hints(self: &Arc<Self>, now: Duration) -> bool {
        let mut policy = self.hint_policy.lock().expect("no holder panics");
        if policy.poll_request(now) {
            let this = self.clone();
            tokio::spawn(async move {
                let response = this.inner.send_request(Request::GetHintDemand).await;
                if let Ok(Response::HintDemand { needs_hints }) = response {
                    let mut policy = this.hint_policy.lock().expect("no holder panics");
                    policy.record_demand(SUBJECT, needs_hints);
                }
            });
        }
        policy.is_recipient(SUBJECT)
    }

    async fn send_until_admitted(&self, request: Request) -> Result<Response> {
        loop {
            match self.inner.send_request(request.clone()).await? {
                Response::Rejected(Rejection::Overloaded) => sleep(RESEND_DELAY).await,
                response => return Ok(response),
            }
        }
    }

    async fn request_vote(&self, request: Request, batch: &PreparedBatch) -> Result<Response> {
        let _permit = self.window.acquire_many(batch.payment_count as u32).await?;
        match self.send_until_admitted(request).await? {
            Response::Rejected(Rejection::UnresolvedPrefix) => {
                self.send_until_admitted(Request::Vote(batch.batch.clone())).await
            }
            response => Ok(response),
        }
    }

    async fn send_with_fallback(
        &self,
        request: Request,
        full: Option<Request>,
    ) -> Result<Response> {
        Ok(match (self.inner.send_request(request).await?, full) {
            (Response::Rejected(Rejection::UnresolvedPrefix), Some(request)) => {
                self.inner.send_request(request).await?
            }
            (response, _) => response,
        })
    }

    async fn certify_batch(&self, batch: &PreparedBatch, response: &Response) -> Result<()> {
        let Response::Vote(reply) = response else {
            bail!("unexpected response to batch {}: {response:?}", batch.index);
        };
        // A gateway waits this long for the rest of the quorum.
        sleep(Duration::from_millis(rand::random_range(2..12))).await;
        let votes = [&reply.vote].into_iter().chain(&batch.peer_votes).cloned().collect();
        match self
            .send_until_admitted(Request::Certify(BatchCertificate { batch_id: batch.id, votes }))
            .await?
        {
            Response::Applied(results) if matches!(results[..], [ApplyResult::Applied(_)]) => {
                Ok(())
            }
            other => {
                bail!("unexpected response to the certificate of batch {}: {other:?}", batch.index)
            }
        }
    }

    async fn run_event(
        self: Arc<Self>,
        mut request: Request,
        full_request: Option<Request>,
        batch: Option<Arc<PreparedBatch>>,
        start: Instant,
    ) -> Result<Outcome> {
        let dispatch_time = start.elapsed();
        let has_hints = batch.is_some() && self.decide_hints(dispatch_time);
        if let (Request::PrefixedVote(prefixed), false) = (&mut request, has_hints) {
            prefixed.hints = Default::default();
        }
        let response = match &batch {
            Some(batch) => self.request_vote(request, batch).await?,
            None => self.send_with_fallback(request, full_request).await?,
        };
        let (response_time, mut settlement_time) = (start.elapsed(), None);
        if let Some(batch) = batch {
            self.certify_batch(&batch, &response).await?;
            settlement_time = Some(start.elapsed());
        }
        Ok(Outcome { dispatch_time, response_time, response, settlement_time, has_hints })
    }
}

/// Lists each old lock twice until `end`, as the validator's own relay does in its first two rounds.
async fn list_old_locks(connection: ValidatorConnection, end: Instant) -> Result<()> {
    let mut cursor = LockPosition::ZERO;
    while Instant::now() < end {
        connection.send_request(Request::ListLocks { cursor, includes_proven: false }).await?;
        match connection.send_request(Request::ListLocks { cursor, includes_proven: true }).await? {
            Response::Locks { cursor: next_cursor, has_more, .. } => {
                cursor = next_cursor;
                sleep(Duration::from_millis(if has_more { 20 } else { 500 })).await;
            }
            Response::Rejected(Rejection::Overloaded) => sleep(RESEND_DELAY).await,
            other => bail!("unexpected response to ListLocks: {other:?}"),
        }
    }
    Ok(())
}

/// Returns the outcome of each event of `traffic`, in order.
pub fn run_replay(
    runtime: &Runtime,
    traffic: &Traffic,
    connections: &Connections,
    relay_connection: ValidatorConnection,
) -> Result<Vec<Outcome>> {
    let (start, mut tasks) = (Instant::now(), Vec::with_capacity(traffic.events.len()));
    let lock_listing =
        runtime.spawn(list_old_locks(relay_connection, start + traffic.measured_interval.end));
    for event in &traffic.events {
        let connection = connections.get_connection(event.client).clone();
        let batch = if let Kind::Batch(batch) = &event.kind { Some(batch.clone()) } else { None };
        let full_request = match &event.kind {
            Kind::Preflights { batch, .. } => Some(Request::Preflight(batch.clone())),
            _ => None,
        };
        let task = connection.run_event(event.request.clone(), full_request, batch, start);
        // Tokio's timer would round up to whole milliseconds.
        std::thread::sleep(event.time.saturating_sub(start.elapsed()));
        tasks.push(runtime.spawn(task));
    }
    let collect_outcomes = async {
        let mut outcomes = Vec::new();
        for task in tasks {
            outcomes.push(task.await??);
        }
        lock_listing.await??;
        Ok(outcomes)
    };
    let result =
        runtime.block_on(async { tokio::time::timeout(DRAIN_TIMEOUT, collect_outcomes).await });
    result.with_context(|| {
        format!("responses are missing {DRAIN_TIMEOUT:?} after the last request")
    })?
}
