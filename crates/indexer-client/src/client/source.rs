//! The feed over this crate's own clients.

use std::time::Duration;

use tokio::time::Instant;

use super::{ClientError, FeedStream, IndexerClient};
use crate::{
    FailoverReader, FeedSource,
    schema::{FeedEvent, StreamRequest},
};

pub type FeedReader = FailoverReader<IndexerClients>;

pub struct IndexerClients {
    clients: Vec<IndexerClient>,
    start: Instant,
}

impl FeedReader {
    /// Like [`Self::from_source`], for `clients`.
    pub fn new(clients: Vec<IndexerClient>, request: StreamRequest) -> Self {
        Self::from_source(IndexerClients { clients, start: Instant::now() }, request)
    }
}

impl FeedSource for IndexerClients {
    type Stream = FeedStream;
    type Error = ClientError;

    fn count_indexers(&self) -> usize {
        self.clients.len()
    }

    async fn open_stream(
        &self,
        index: usize,
        request: &StreamRequest,
    ) -> Result<FeedStream, ClientError> {
        self.clients[index].open_stream(request).await
    }

    async fn read_event(&self, stream: &mut FeedStream) -> Result<Option<FeedEvent>, ClientError> {
        stream.read_event().await.map(Some)
    }

    fn get_time(&self) -> Duration {
        self.start.elapsed()
    }

    async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.start + time).await;
    }
}
