//! The incoming payments of accounts that have the same indexers, from whichever indexer proves them.

use std::{
    collections::{HashSet, VecDeque},
    time::Duration,
};

use anyhow::{Context, ensure};
use quorumpay_protocol::{Address, Network, TransferId};

use super::{
    IndexerSource, VerifiedEvent, VerifiedPayment, certificates::VerifiedCertificate,
    fetch_missing_keys,
};
use crate::{
    FailoverReader,
    reader_cursor::ReaderCursor,
    schema::{Direction, FeedEvent, StreamRequest, StreamStart, decode_file},
};

/// A change of indexer repeats a few seconds of payments. These are 8 s of 30,000 per second, in 27 MB.
const MAX_RECENT_PAYMENTS: usize = 240_000;
/// The delay after a failed read. A delay in the caller would stop the other ranges too.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Delivers each payment at least once. It drops the repeats of its latest 240,000.
pub struct RangeFeed<S: IndexerSource> {
    reader: FailoverReader<S>,
    addresses: HashSet<Address>,
    /// The cursor of the last verified event.
    cursor: Option<String>,
    /// An event that awaits its verification.
    pending: Option<FeedEvent>,
    /// The earliest start of the next read, if the last one has failed.
    retry_time: Option<Duration>,
    recent_ids: HashSet<(TransferId, u16)>,
    /// The same ids, oldest first.
    recent_order: VecDeque<(TransferId, u16)>,
}

impl<S: IndexerSource> RangeFeed<S> {
    /// Continues after `cursor`, or else begins at `start`.
    pub fn new(
        source: S,
        addresses: &[Address],
        cursor: Option<String>,
        start: StreamStart,
    ) -> Self {
        let texts = addresses.iter().map(|address| source.get_network().format_address(address));
        let request = StreamRequest {
            addresses: texts.collect(),
            signed_queries: Vec::new(),
            cursor: cursor.clone(),
            start,
            certificates: true,
        };
        Self {
            reader: FailoverReader::from_source(source, request),
            addresses: addresses.iter().copied().collect(),
            cursor,
            pending: None,
            retry_time: None,
            recent_ids: HashSet::new(),
            recent_order: VecDeque::new(),
        }
    }

    /// Does what [`VerifiedFeed::read_event`](super::VerifiedFeed::read_event) does, for this range.
    pub async fn read_event(&mut self) -> Result<VerifiedEvent, S::Error> {
        if let Some(time) = self.retry_time {
            self.reader.get_source().sleep_until(time).await;
        }
        let result = self.read_from_any_indexer().await;
        self.retry_time =
            result.is_err().then(|| self.reader.get_source().get_time() + RETRY_DELAY);
        result
    }

    async fn read_from_any_indexer(&mut self) -> Result<VerifiedEvent, S::Error> {
        let mut invalid_count = 0;
        loop {
            let event = match &self.pending {
                Some(event) => event,
                None => self.pending.insert(self.reader.read_event().await?),
            };
            let source = self.reader.get_source();
            let result = verify_event(source.get_network(), &self.addresses, event);
            if result.is_err() && fetch_missing_keys(source).await {
                continue;
            }
            let FeedEvent { cursor, is_current, has_missing_credits, .. } =
                self.pending.take().expect("the event is pending");
            match result {
                Ok(mut payments) => {
                    payments.retain(|each| self.record_id((each.transfer_id, each.output_index)));
                    self.cursor = Some(cursor.clone());
                    return Ok(VerifiedEvent { payments, cursor, is_current, has_missing_credits });
                }
                Err(cause) => {
                    let index = self.reader.reject_indexer(self.cursor.clone());
                    let source = self.reader.get_source();
                    invalid_count += 1;
                    if invalid_count == source.count_indexers() {
                        return Err(source.report_invalid(index, format_args!("{cause:#}")));
                    }
                }
            }
        }
    }

    /// Returns whether `id` is new.
    fn record_id(&mut self, id: (TransferId, u16)) -> bool {
        if !self.recent_ids.insert(id) {
            return false;
        }
        self.recent_order.push_back(id);
        if self.recent_order.len() > MAX_RECENT_PAYMENTS
            && let Some(oldest) = self.recent_order.pop_front()
        {
            self.recent_ids.remove(&oldest);
        }
        true
    }
}

fn verify_event(
    network: &Network,
    addresses: &HashSet<Address>,
    event: &FeedEvent,
) -> anyhow::Result<Vec<VerifiedPayment>> {
    // Every other indexer would refuse it, or it could name another range in the merged cursor.
    ensure!(ReaderCursor::parse(&event.cursor).is_some(), "its cursor is malformed");
    let (payment_count, file_count) = (event.payments.len(), event.certificate_files.len());
    ensure!(
        payment_count == file_count,
        "it sent {file_count} certificates for {payment_count} payments"
    );
    let (mut payments, mut previous) = (Vec::with_capacity(payment_count), None);
    for (claim, text) in event.payments.iter().zip(&event.certificate_files) {
        let certificate = decode_file(text)
            .and_then(|file| VerifiedCertificate::verify(network, file, previous.take()))
            .context("it sent an invalid certificate")?;
        let payment =
            previous.insert(certificate).verify_payment(network, Direction::Credit, claim)?;
        ensure!(
            addresses.contains(&payment.output.recipient),
            "it lists a payment to {}",
            claim.recipient
        );
        payments.push(payment);
    }
    Ok(payments)
}
