//! Follows the streaming feed across reconnections and indexers.

use std::time::Duration;

use crate::{
    StreamCursor,
    reader_cursor::ReaderCursor,
    schema::{FeedEvent, StreamRequest, StreamStart},
};

/// The minimum time between two connections.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// The first and the longest interval between two attempts to get missing credits from another indexer.
/// A silent one delays the feed by a timeout at each.
const MIN_REPAIR_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REPAIR_INTERVAL: Duration = Duration::from_secs(300);

/// The connections to one or more indexers, which `index` selects, and the clocks.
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

    /// Returns whether `error` is the indexer's statement that the requested entries have expired.
    fn is_not_retained(error: &Self::Error) -> bool;

    fn get_time(&self) -> Duration;

    fn get_unix_time(&self) -> Duration;

    fn sleep_until(&self, time: Duration) -> impl Future<Output = ()> + Send;
}

/// Delivers each payment to a set of addresses at least once, unverified. A change of indexer repeats
/// payments, which `transfer_id` and `output_index` identify.
pub struct FailoverReader<S: FeedSource> {
    source: S,
    request: StreamRequest,
    /// Each indexer's last cursor, from which it continues without a repeat.
    own_cursors: Vec<Option<StreamCursor>>,
    indexer_index: usize,
    /// Whether the indexer has delivered an event since its selection.
    has_delivered: bool,
    /// Whether the next read selects the next indexer.
    is_leaving: bool,
    /// Whether the first indexer has just refused its part of a late cursor.
    has_first_cursor_expired: bool,
    connection: Option<Connection<S::Stream>>,
    connect_time: Duration,
    /// The failed connections since the last result.
    failure_count: usize,
    /// The earliest time at which missing credits cause a change of indexer, and the interval after that.
    repair_time: Duration,
    repair_interval: Duration,
}

struct Connection<T> {
    stream: T,
    /// The time up to which the payments are complete, or `None` before the first cursor.
    complete_time_ms: Option<u64>,
    has_delivered: bool,
    /// Whether it has delivered more than one empty event.
    has_progressed: bool,
    late_check: Option<LateCheck<T>>,
}

/// Presents the other indexers' cursor to the first indexer, whose stream has started from `oldest` after a
/// late start. That stream would otherwise skip the credits that have expired after the cursor.
struct LateCheck<T> {
    cursor: StreamCursor,
    /// Only an event shows that the stream has started, so that a later expiry ends it.
    first_event: Option<FeedEvent>,
    stream: Option<T>,
}

impl<S: FeedSource> FailoverReader<S> {
    /// Reads from the first indexer of `source`, and from the next one when that fails, is not current or
    /// lacks credits.
    ///
    /// # Panics
    /// If `source` has no indexer.
    pub fn from_source(source: S, request: StreamRequest) -> Self {
        assert!(source.count_indexers() > 0, "`source` has no indexer");
        Self {
            own_cursors: vec![None; source.count_indexers()],
            source,
            request,
            indexer_index: 0,
            has_delivered: false,
            is_leaving: false,
            has_first_cursor_expired: false,
            connection: None,
            connect_time: Duration::ZERO,
            failure_count: 0,
            repair_time: Duration::ZERO,
            repair_interval: MIN_REPAIR_INTERVAL,
        }
    }

    pub(crate) fn get_source(&self) -> &S {
        &self.source
    }

    /// Closes the stream, and returns the request of the next one, which has the last event's cursor. It
    /// serves to change the addresses, or to renew their signed queries.
    pub fn edit_request(&mut self) -> &mut StreamRequest {
        self.connection = None;
        self.own_cursors.fill(None);
        &mut self.request
    }

    /// Returns the next event. Store its cursor after processing its payments.
    ///
    /// It fails once a new connection to each indexer has failed, with the last error. The next call tries
    /// them again. Cancelling a call loses no event.
    pub async fn read_event(&mut self) -> Result<FeedEvent, S::Error> {
        if self.is_leaving {
            self.select_next_indexer();
        }
        loop {
            match self.read_from_current_indexer().await {
                Ok(Some(event)) => return Ok(self.accept_event(event)),
                Ok(None) => self.connection = None,
                Err(error) => match self.connection.take() {
                    // An indexer ends a stream that waits for its reader, or whose query has expired.
                    Some(Connection { has_progressed: true, .. }) => {}
                    Some(Connection { has_delivered: true, .. }) => self.select_next_indexer(),
                    _ if S::is_not_retained(&error) && self.select_first_cursor().is_some() => {
                        self.has_first_cursor_expired = true;
                    }
                    _ => {
                        self.select_next_indexer();
                        self.failure_count = (self.failure_count + 1) % self.own_cursors.len();
                        if self.failure_count == 0 {
                            return Err(error);
                        }
                    }
                },
            }
        }
    }

    /// Continues after `cursor` at the next indexer, and returns the index of the current one.
    pub(crate) fn reject_indexer(&mut self, cursor: Option<String>) -> usize {
        let index = self.indexer_index;
        (self.request.cursor, self.own_cursors[index]) = (cursor, None);
        self.select_next_indexer();
        index
    }

    async fn read_from_current_indexer(&mut self) -> Result<Option<FeedEvent>, S::Error> {
        if self.connection.is_none() {
            self.source.sleep_until(self.connect_time).await;
            self.connect_time = self.source.get_time() + RECONNECT_INTERVAL;
            let request = self.build_request();
            let cursor =
                request.cursor.as_deref().and_then(|text| StreamCursor::decode(text, None).ok());
            let stream = self.source.open_stream(self.indexer_index, &request).await?;
            let late_cursor = self.parse_cursor().filter(|_| cursor.is_none());
            self.connection = Some(Connection {
                stream,
                complete_time_ms: cursor.map(|cursor| cursor.complete_time_ms),
                has_delivered: false,
                has_progressed: false,
                late_check: late_cursor.map(|cursor| LateCheck {
                    cursor: cursor.get_shared(),
                    first_event: None,
                    stream: None,
                }),
            });
        }
        let Self { source, request, indexer_index, connection, .. } = self;
        let connection = connection.as_mut().expect("the connection is open");
        let Some(check) = &mut connection.late_check else {
            return source.read_event(&mut connection.stream).await;
        };
        if check.first_event.is_none() {
            let Some(event) = source.read_event(&mut connection.stream).await? else {
                return Ok(None);
            };
            check.first_event = Some(event);
        }
        let stream = match &mut check.stream {
            Some(stream) => stream,
            absent => {
                let cursor = Some(check.cursor.encode(None));
                let request = StreamRequest { cursor, ..request.clone() };
                absent.insert(source.open_stream(*indexer_index, &request).await?)
            }
        };
        let is_accepted = source.read_event(stream).await?.is_some();
        Ok(connection.late_check.take().filter(|_| is_accepted).and_then(|each| each.first_event))
    }

    fn parse_cursor(&self) -> Option<ReaderCursor> {
        ReaderCursor::parse(self.request.cursor.as_deref()?)
    }

    /// Returns the first indexer's cursor after a late start, if the next connection presents it.
    fn select_first_cursor(&self) -> Option<StreamCursor> {
        let ReaderCursor::Late { first, .. } = self.parse_cursor()? else { return None };
        first.filter(|_| self.indexer_index == 0 && !self.has_first_cursor_expired)
    }

    /// Returns the request with the cursor from which the current indexer repeats the least.
    fn build_request(&self) -> StreamRequest {
        let mut request = self.request.clone();
        match self.parse_cursor() {
            Some(ReaderCursor::Late { .. }) if self.indexer_index == 0 => {
                request.cursor = self.select_first_cursor().map(|first| first.encode(None));
                request.start = StreamStart::Oldest;
            }
            Some(cursor) => {
                let last = cursor.get_shared();
                let own = self.own_cursors[self.indexer_index]
                    .filter(|own| own.complete_time_ms >= last.complete_time_ms);
                request.cursor = Some(own.unwrap_or(last).encode(None));
            }
            None => {}
        }
        request
    }

    fn accept_event(&mut self, mut event: FeedEvent) -> FeedEvent {
        self.update_cursor(&mut event);
        let connection = self.connection.as_mut().expect("it has delivered `event`");
        connection.has_progressed |= connection.has_delivered || !event.payments.is_empty();
        connection.has_delivered = true;
        let is_stalled = self.has_delivered && !event.is_current && event.payments.is_empty();
        let now = self.source.get_time();
        let is_repair_due = event.has_missing_credits && now >= self.repair_time;
        if is_repair_due {
            self.repair_time = now + self.repair_interval;
            self.repair_interval = MAX_REPAIR_INTERVAL.min(2 * self.repair_interval);
        } else if !event.has_missing_credits && now >= self.repair_time {
            self.repair_interval = MIN_REPAIR_INTERVAL;
        }
        self.is_leaving = (is_stalled || is_repair_due) && self.own_cursors.len() > 1;
        (self.has_delivered, self.has_first_cursor_expired, self.failure_count) = (true, false, 0);
        self.request.cursor = Some(event.cursor.clone());
        event
    }

    /// Other indexers trust a cursor's time, so it neither falls nor passes the present.
    fn update_cursor(&mut self, event: &mut FeedEvent) {
        let Some(cursor) = ReaderCursor::parse(&event.cursor) else { return };
        let (mut cursor, previous) = (cursor.get_shared(), self.parse_cursor());
        let connection = self.connection.as_mut().expect("it has delivered `event`");
        // A payment's date corrects a local clock that is behind.
        let dates_ms = event.payments.iter().map(|each| each.indexed_at.as_millisecond().max(0));
        let now_ms = dates_ms.fold(self.source.get_unix_time().as_millis() as i64, i64::max) as u64;
        let min_time_ms = connection.complete_time_ms.filter(|time_ms| *time_ms <= now_ms);
        cursor.complete_time_ms = cursor.complete_time_ms.clamp(min_time_ms.unwrap_or(0), now_ms);
        let is_start = connection.complete_time_ms.replace(cursor.complete_time_ms).is_none();
        if is_start {
            self.own_cursors.fill(None);
        }
        self.own_cursors[self.indexer_index] = Some(cursor);
        let is_first = self.indexer_index == 0;
        let next = match previous {
            Some(ReaderCursor::Late { shared, .. }) if is_first => {
                // `cursor` must be as useful as `shared` at the other indexers.
                match event.has_missing_credits || cursor.complete_time_ms < shared.complete_time_ms
                {
                    true => ReaderCursor::Late { shared, first: Some(cursor) },
                    false => ReaderCursor::Shared(cursor),
                }
            }
            Some(ReaderCursor::Late { first, .. }) => ReaderCursor::Late { shared: cursor, first },
            _ if is_start && event.has_expired_credits && !is_first => {
                ReaderCursor::Late { shared: cursor, first: None }
            }
            _ => ReaderCursor::Shared(cursor),
        };
        event.has_missing_credits |= matches!(next, ReaderCursor::Late { .. }) && !is_first;
        event.cursor = next.encode();
    }

    fn select_next_indexer(&mut self) {
        (self.connection, self.has_delivered, self.is_leaving) = (None, false, false);
        self.has_first_cursor_expired = false;
        self.indexer_index = (self.indexer_index + 1) % self.own_cursors.len();
    }
}

#[cfg(test)]
mod tests;
