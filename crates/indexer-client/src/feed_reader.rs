//! Follows the streaming feed across reconnections and indexers.

use std::time::Duration;

use crate::schema::{FeedEvent, StreamRequest};

/// The minimum time between two connections.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// The connections to one or more indexers, which `index` selects, and a monotonic clock.
pub trait FeedSource: Send + Sync {
    type Stream: Send;
    type Error: Send;

    fn count_indexers(&self) -> usize;

    fn open_stream(
        &self,
        index: usize,
        request: &StreamRequest,
    ) -> impl Future<Output = Result<Self::Stream, Self::Error>> + Send;

    /// Returns `None` if the source itself has closed the stream, which then continues at the same
    /// indexer. Cancelling the call must lose no event.
    fn read_event(
        &self,
        stream: &mut Self::Stream,
    ) -> impl Future<Output = Result<Option<FeedEvent>, Self::Error>> + Send;

    fn get_time(&self) -> Duration;

    fn sleep_until(&self, time: Duration) -> impl Future<Output = ()> + Send;
}

/// Delivers each payment to a set of addresses at least once, unverified. A change of indexer repeats
/// payments, which `transfer_id` and `output_index` identify.
pub struct FailoverReader<S: FeedSource> {
    source: S,
    request: StreamRequest,
    indexer_index: usize,
    /// The open stream, and whether it has delivered an event.
    stream: Option<(S::Stream, bool)>,
    connect_time: Duration,
}

impl<S: FeedSource> FailoverReader<S> {
    /// Reads from the first indexer of `source`, and from the next one when that fails or is not current.
    ///
    /// # Panics
    /// If `source` has no indexer.
    pub fn from_source(source: S, request: StreamRequest) -> Self {
        assert!(source.count_indexers() > 0, "`source` has no indexer");
        Self { source, request, indexer_index: 0, stream: None, connect_time: Duration::ZERO }
    }

    pub(crate) fn get_source(&self) -> &S {
        &self.source
    }

    /// Closes the stream, and returns the request of the next one, which has the last event's cursor. It
    /// serves to change the addresses, or to renew their signed queries.
    pub fn edit_request(&mut self) -> &mut StreamRequest {
        self.stream = None;
        &mut self.request
    }

    /// Returns the next event. Store its cursor after processing its payments.
    ///
    /// It fails once a new connection to each indexer has failed, with the last error. The next call tries
    /// them again. Cancelling a call loses no event.
    pub async fn read_event(&mut self) -> Result<FeedEvent, S::Error> {
        let mut failure_count = 0;
        loop {
            let is_established = matches!(self.stream, Some((_, true)));
            match self.read_from_current_indexer().await {
                Ok(Some(event)) => {
                    self.request.cursor = Some(event.cursor.clone());
                    let is_stalled =
                        is_established && !event.is_current && event.payments.is_empty();
                    if is_stalled && self.source.count_indexers() > 1 {
                        self.select_next_indexer();
                    }
                    return Ok(event);
                }
                Ok(None) => self.stream = None,
                Err(error) => {
                    self.select_next_indexer();
                    failure_count += usize::from(!is_established);
                    if failure_count == self.source.count_indexers() {
                        return Err(error);
                    }
                }
            }
        }
    }

    /// Continues after `cursor` at the next indexer, and returns the index of the current one.
    pub(crate) fn reject_indexer(&mut self, cursor: Option<String>) -> usize {
        let index = self.indexer_index;
        self.request.cursor = cursor;
        self.select_next_indexer();
        index
    }

    async fn read_from_current_indexer(&mut self) -> Result<Option<FeedEvent>, S::Error> {
        let (stream, has_delivered) = match &mut self.stream {
            Some(stream) => stream,
            None => {
                self.source.sleep_until(self.connect_time).await;
                self.connect_time = self.source.get_time() + RECONNECT_INTERVAL;
                let stream = self.source.open_stream(self.indexer_index, &self.request).await?;
                self.stream.insert((stream, false))
            }
        };
        self.source.read_event(stream).await.inspect(|_| *has_delivered = true)
    }

    fn select_next_indexer(&mut self) {
        self.stream = None;
        self.indexer_index = (self.indexer_index + 1) % self.source.count_indexers();
    }
}
