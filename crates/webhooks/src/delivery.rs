//! Moves one endpoint's payments from the feed to its outbox, and from there to the endpoint.

use std::{cmp::Reverse, collections::BinaryHeap, pin::pin, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{FutureExt, Stream, StreamExt, stream};
use metrics::{counter, gauge};
use quorumpay_protocol::Network;
use quorumpay_wallet::{Indexers, VerifiedEvent, VerifiedFeed};
use tokio::{
    task::{JoinSet, block_in_place},
    time::{Instant, MissedTickBehavior, interval, sleep_until},
};

use crate::{
    endpoint::{Endpoint, Outcome},
    message::Message,
    outbox::Outbox,
};

/// About 1 GB with 40 validators. The feed then waits, and the indexer keeps the rest.
const MAX_PENDING_MESSAGES: usize = 250_000;
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// The longest time until a delivery is recorded. A crash repeats the deliveries of this time.
const COMMIT_INTERVAL: Duration = Duration::from_secs(1);
/// The events of one commit, if they have arrived.
const MAX_COMMIT_EVENTS: usize = 16;

/// Only the outbox is durable, so a restart retries every message at once.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Attempt {
    due_time: Instant,
    number: u64,
    failure_count: u32,
}

pub struct Delivery {
    network: Arc<Network>,
    endpoint: Arc<Endpoint>,
    outbox: Outbox,
    next_number: u64,
    waiting: BinaryHeap<Reverse<Attempt>>,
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
        let build_attempt = |&number| Reverse(Attempt { due_time: now, number, failure_count: 0 });
        Ok(Self {
            network,
            endpoint: endpoint.into(),
            outbox,
            next_number: numbers.last().map_or(0, |last| last + 1),
            waiting: numbers.iter().map(build_attempt).collect(),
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
        feed: VerifiedFeed<Indexers>,
        shutdown: impl Future<Output = ()>,
    ) -> Result<()> {
        let name = self.endpoint.name.clone();
        let (mut events, mut shutdown) = (pin!(follow_feed(feed, &name)), pin!(shutdown));
        let mut commit_timer = interval(COMMIT_INTERVAL);
        commit_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            self.start_requests()?;
            let pending_count = self.waiting.len() + self.requests.len();
            gauge!("quorumpay_webhooks_pending_messages", "endpoint" => name.clone())
                .set(pending_count as f64);
            let start_time = self.find_next_start_time();
            tokio::select! {
                () = &mut shutdown => return self.commit_events(Vec::new()),
                Some(result) = self.requests.join_next() => self.record_outcome(result?),
                Some(event) = events.next(), if pending_count < MAX_PENDING_MESSAGES => {
                    let arrived = std::iter::from_fn(|| events.next().now_or_never().flatten());
                    self.commit_events([event].into_iter().chain(arrived).take(MAX_COMMIT_EVENTS).collect())?;
                }
                () = sleep_until(start_time.unwrap_or_else(Instant::now)), if start_time.is_some() => {}
                _ = commit_timer.tick() => {
                    self.commit_events(Vec::new())?;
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
        let Reverse(first) = self.waiting.peek().filter(|_| has_capacity)?;
        Some(first.due_time.max(self.resume_time))
    }

    fn start_requests(&mut self) -> Result<()> {
        while self.find_next_start_time().is_some_and(|time| time <= Instant::now())
            && let Some(Reverse(attempt)) = self.waiting.pop()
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
        match outcome {
            Outcome::Delivered => return self.delivered.push(attempt.number),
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
        let delay = FIRST_RETRY_DELAY.saturating_mul(2u32.saturating_pow(attempt.failure_count));
        let due_time = now + delay.min(MAX_RETRY_DELAY).mul_f64(rand::random_range(0.75..1.0));
        let failure_count = attempt.failure_count.saturating_add(1);
        self.waiting.push(Reverse(Attempt { due_time, failure_count, ..attempt }));
    }

    fn commit_events(&mut self, events: Vec<VerifiedEvent>) -> Result<()> {
        if events.is_empty() && self.delivered.is_empty() {
            return Ok(());
        }
        let payments = events.iter().flat_map(|event| &event.payments);
        let messages = payments.map(|payment| Message::new(&self.network, payment));
        let added = Vec::from_iter((self.next_number..).zip(messages));
        let cursor = events.last().map(|event| event.cursor.as_str());
        block_in_place(|| self.outbox.commit_changes(&added, cursor, &self.delivered))?;
        self.delivered.clear();
        self.next_number += added.len() as u64;
        let due_time = Instant::now();
        let attempts =
            added.iter().map(|&(number, _)| Attempt { due_time, number, failure_count: 0 });
        self.waiting.extend(attempts.map(Reverse));
        Ok(())
    }
}

/// Never ends. A stream keeps a connection attempt in progress while its caller handles something else.
fn follow_feed(feed: VerifiedFeed<Indexers>, name: &str) -> impl Stream<Item = VerifiedEvent> {
    let health = gauge!("quorumpay_webhooks_feed_current", "endpoint" => name.to_owned());
    stream::unfold((feed, health, false), move |(mut feed, health, had_gap)| async move {
        let event = loop {
            match feed.read_event().await {
                Ok(event) => break event,
                Err(error) => tracing::warn!(endpoint = name, "cannot read the feed: {error:#}"),
            }
            health.set(0.0);
        };
        let has_gap = event.has_missing_credits;
        if has_gap && !had_gap {
            tracing::warn!(
                endpoint = name,
                "the indexer lacks credits that validators have pruned"
            );
        }
        health.set(f64::from(event.is_current && !has_gap));
        Some((event, (feed, health, has_gap)))
    })
}
