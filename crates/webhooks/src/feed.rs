//! An endpoint's payments: those after its cursor, and the earlier ones of added addresses.

use std::collections::HashSet;

use futures::{Stream, StreamExt, stream};
use metrics::gauge;
use quorumpay_protocol::Address;
use quorumpay_wallet::{Indexers, VerifiedEvent, VerifiedFeed, VerifiedPayment};

use crate::backfill::read_earlier_payments;

/// Bounds the ids that are kept to drop a payment which both the feed and a history return, to about 10 MB.
const MAX_REMEMBERED_PAYMENTS: usize = 240_000;

/// Payments, and the progress that must not be stored before them.
#[derive(Default)]
pub struct Batch {
    pub payments: Vec<VerifiedPayment>,
    pub cursor: Option<String>,
    /// An added address whose earlier payments have all been returned.
    pub completed_address: Option<Address>,
}

impl From<VerifiedEvent> for Batch {
    fn from(event: VerifiedEvent) -> Self {
        Self { payments: event.payments, cursor: Some(event.cursor), completed_address: None }
    }
}

/// Merges `feed` with the payments to `added_addresses` from `start_time_ms`. It never ends.
pub fn read_batches<'a>(
    feed: VerifiedFeed<Indexers>,
    indexers: &'a Indexers,
    added_addresses: &'a HashSet<Address>,
    start_time_ms: i64,
    name: &'a str,
) -> impl Stream<Item = Batch> + Send + 'a {
    let histories = read_earlier_payments(indexers, added_addresses, start_time_ms);
    let mut ids = HashSet::new();
    let drop_repeats = move |mut batch: Batch| {
        batch.payments.retain(|payment| {
            let id = (payment.transfer_id, payment.output_index);
            let is_repeat = ids.remove(&id);
            if !is_repeat
                && ids.len() < MAX_REMEMBERED_PAYMENTS
                && added_addresses.contains(&payment.output.recipient)
            {
                ids.insert(id);
            }
            !is_repeat
        });
        batch
    };
    stream::select(follow_feed(feed, name).boxed(), histories.boxed()).map(drop_repeats)
}

/// Repeats the read until it succeeds, and calls `on_failure` after each that does not.
pub async fn wait_for_event(
    feed: &mut VerifiedFeed<Indexers>,
    name: &str,
    on_failure: impl Fn(),
) -> VerifiedEvent {
    loop {
        match feed.read_event().await {
            Ok(event) => return event,
            Err(error) => tracing::warn!(endpoint = name, "cannot read the feed: {error:#}"),
        }
        on_failure();
    }
}

/// Never ends. A stream keeps a connection attempt in progress while its caller handles something else.
fn follow_feed(feed: VerifiedFeed<Indexers>, name: &str) -> impl Stream<Item = Batch> {
    let health = gauge!("quorumpay_webhooks_feed_current", "endpoint" => name.to_owned());
    stream::unfold((feed, health, false), move |(mut feed, health, had_gap)| async move {
        let event = wait_for_event(&mut feed, name, || health.set(0.0)).await;
        let has_gap = event.has_missing_credits;
        if has_gap && !had_gap {
            tracing::warn!(
                endpoint = name,
                "the indexer lacks credits that validators have pruned"
            );
        }
        health.set(f64::from(event.is_current && !has_gap));
        Some((event.into(), (feed, health, has_gap)))
    })
}
