//! Follows the streaming feed across reconnections and indexers.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::{
    ClientError, FeedStream, IndexerClient,
    schema::{FeedEvent, StreamRequest},
};

/// The minimum time between two connections.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// Delivers each payment to a set of addresses at least once. A change of indexer repeats payments, which
/// `transfer_id` and `output_index` identify.
pub struct FeedReader {
    clients: Vec<IndexerClient>,
    request: StreamRequest,
    client_index: usize,
    /// The open stream, and whether it has delivered an event.
    stream: Option<(FeedStream, bool)>,
    connect_time: Instant,
}

impl FeedReader {
    /// Reads from the first of `clients`, and from the next one when that fails or is not current.
    ///
    /// # Panics
    /// If `clients` is empty.
    pub fn new(clients: Vec<IndexerClient>, request: StreamRequest) -> Self {
        assert!(!clients.is_empty(), "`clients` is empty");
        Self { clients, request, client_index: 0, stream: None, connect_time: Instant::now() }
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
    pub async fn read_event(&mut self) -> Result<FeedEvent, ClientError> {
        let mut failure_count = 0;
        loop {
            let is_established = matches!(self.stream, Some((_, true)));
            match self.read_from_current_indexer().await {
                Ok(event) => {
                    self.request.cursor = Some(event.cursor.clone());
                    let is_stalled =
                        is_established && !event.is_current && event.payments.is_empty();
                    if is_stalled && self.clients.len() > 1 {
                        self.select_next_indexer();
                    }
                    return Ok(event);
                }
                Err(error) => {
                    self.select_next_indexer();
                    failure_count += usize::from(!is_established);
                    if failure_count == self.clients.len() {
                        return Err(error);
                    }
                }
            }
        }
    }

    async fn read_from_current_indexer(&mut self) -> Result<FeedEvent, ClientError> {
        let (stream, has_delivered) = match &mut self.stream {
            Some(stream) => stream,
            None => {
                sleep_until(self.connect_time).await;
                self.connect_time = Instant::now() + RECONNECT_INTERVAL;
                let stream = self.clients[self.client_index].open_stream(&self.request).await?;
                self.stream.insert((stream, false))
            }
        };
        stream.read_event().await.inspect(|_| *has_delivered = true)
    }

    fn select_next_indexer(&mut self) {
        self.stream = None;
        self.client_index = (self.client_index + 1) % self.clients.len();
    }
}
