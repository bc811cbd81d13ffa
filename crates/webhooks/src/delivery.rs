//! Moves one endpoint's payments from the feed to its outbox, and from there to the endpoint.

use std::{mem, pin::pin, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{FutureExt, Stream, StreamExt};
use metrics::{counter, gauge};
use quorumpay_protocol::Network;
use tokio::{
    task::{JoinSet, block_in_place},
    time::{Instant, MissedTickBehavior, interval, sleep_until},
};

use crate::{
    endpoint::{Endpoint, Outcome},
    feed::Batch,
    message::Message,
    outbox::{Changes, Outbox},
    schedule::{Attempt, Schedule},
};

/// The longest time until a delivery is recorded. A crash repeats the deliveries of this time.
const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
/// The batches of one commit, if they have arrived.
const MAX_COMMIT_BATCHES: usize = 16;

pub struct Delivery {
    network: Arc<Network>,
    endpoint: Arc<Endpoint>,
    outbox: Outbox,
    next_number: u64,
    schedule: Schedule,
    requests: JoinSet<(Attempt, Outcome)>,
    /// The numbers that the next commit removes.
    delivered: Vec<u64>,
    /// The endpoint gets no request before it.
    resume_time: Instant,
    /// The failures since the last commit interval, and the cause of the last.
    failures: Option<(usize, String)>,
    is_gone: bool,
}

impl Delivery {
    pub fn new(network: Arc<Network>, endpoint: Endpoint, outbox: Outbox) -> Result<Self> {
        let (numbers, now) = (outbox.list_numbers()?, Instant::now());
        Ok(Self {
            network,
            endpoint: endpoint.into(),
            outbox,
            next_number: numbers.last().map_or(0, |last| last + 1),
            schedule: Schedule::new(&numbers),
            requests: JoinSet::new(),
            delivered: Vec::new(),
            resume_time: now,
            failures: None,
            is_gone: false,
        })
    }

    /// Returns after `shutdown`, or if the outbox fails.
    pub async fn run(
        mut self,
        batches: impl Stream<Item = Batch>,
        shutdown: impl Future<Output = ()>,
    ) -> Result<()> {
        let name = self.endpoint.name.clone();
        let (mut batches, mut shutdown) = (pin!(batches), pin!(shutdown));
        let mut commit_timer = interval(COMMIT_INTERVAL);
        commit_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.start_requests()?;
            let pending_count = self.schedule.count_waiting() + self.requests.len();
            gauge!("quorumpay_webhooks_pending_messages", "endpoint" => name.clone())
                .set(pending_count as f64);
            let start_time = self.find_next_start_time();
            tokio::select! {
                () = &mut shutdown => return self.commit_batches(Vec::new()),
                Some(result) = self.requests.join_next() => self.record_outcome(result?),
                Some(batch) = batches.next(), if !self.schedule.is_full() => {
                    let arrived = std::iter::from_fn(|| batches.next().now_or_never().flatten());
                    self.commit_batches([batch].into_iter().chain(arrived).take(MAX_COMMIT_BATCHES).collect())?;
                }
                () = sleep_until(start_time.unwrap_or_else(Instant::now)), if start_time.is_some() => {}
                _ = commit_timer.tick() => {
                    self.commit_batches(Vec::new())?;
                    if let Some((count, cause)) = self.failures.take() {
                        tracing::warn!(endpoint = name, count, cause, "webhooks have failed, and are retried");
                    }
                }
            }
        }
    }

    fn find_next_start_time(&self) -> Option<Instant> {
        let has_capacity =
            !self.is_gone && self.requests.len() < self.endpoint.max_concurrent_requests;
        Some(self.schedule.find_due_time().filter(|_| has_capacity)?.max(self.resume_time))
    }

    fn start_requests(&mut self) -> Result<()> {
        while self.find_next_start_time().is_some_and(|time| time <= Instant::now())
            && let Some(attempt) = self.schedule.take_attempt()
        {
            let (message, endpoint) =
                (self.outbox.read_message(attempt.number)?, self.endpoint.clone());
            self.requests.spawn(async move { (attempt, endpoint.send_message(message).await) });
        }
        Ok(())
    }

    fn record_outcome(&mut self, (attempt, outcome): (Attempt, Outcome)) {
        let (name, now) = (self.endpoint.name.clone(), Instant::now());
        let result = if matches!(outcome, Outcome::Delivered) { "delivered" } else { "failed" };
        counter!("quorumpay_webhooks_attempts_total", "endpoint" => name.clone(), "result" => result).increment(1);
        let is_rejected = matches!(outcome, Outcome::Failed { pause: None, .. });
        match outcome {
            Outcome::Delivered => {
                self.schedule.record_delivery(&attempt);
                return self.delivered.push(attempt.number);
            }
            Outcome::Gone if self.is_gone => {}
            Outcome::Gone => {
                tracing::error!(
                    endpoint = name,
                    "the endpoint answered 410, and gets no request until a restart"
                );
                self.is_gone = true;
            }
            Outcome::Failed { cause, pause } => {
                self.resume_time = self.resume_time.max(now + pause.unwrap_or_default());
                self.failures =
                    Some((self.failures.take().map_or(0, |(count, _)| count) + 1, cause));
            }
        }
        self.schedule.record_failure(attempt, is_rejected);
    }

    pub fn commit_batches(&mut self, batches: Vec<Batch>) -> Result<()> {
        if batches.is_empty() && self.delivered.is_empty() {
            return Ok(());
        }
        let payments = batches.iter().flat_map(|batch| &batch.payments);
        let messages = payments.map(|payment| Message::new(&self.network, payment));
        let changes = Changes {
            added: Vec::from_iter((self.next_number..).zip(messages)),
            cursor: batches.iter().rev().find_map(|batch| batch.cursor.clone()),
            completed_addresses: batches.iter().filter_map(|each| each.completed_address).collect(),
            delivered: mem::take(&mut self.delivered),
        };
        block_in_place(|| self.outbox.commit_changes(&changes))?;
        self.next_number += changes.added.len() as u64;
        changes.added.iter().for_each(|(number, _)| self.schedule.add_message(*number));
        Ok(())
    }
}
