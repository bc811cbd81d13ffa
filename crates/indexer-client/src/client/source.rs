//! The feed over this crate's own clients.

use std::time::{Duration, UNIX_EPOCH};

use futures::{
    StreamExt, TryFutureExt,
    stream::{BoxStream, try_unfold},
};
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
    /// It connects at its first read, and keeps that attempt and its timeouts when a read is cancelled.
    type Stream = BoxStream<'static, Result<FeedEvent, ClientError>>;
    type Error = ClientError;

    fn count_indexers(&self) -> usize {
        self.clients.len()
    }

    async fn open_stream(
        &self,
        index: usize,
        request: &StreamRequest,
    ) -> Result<Self::Stream, ClientError> {
        let (client, request) = (self.clients[index].clone(), request.clone());
        let read_events = |stream| {
            try_unfold(stream, |mut stream: FeedStream| async move {
                Ok(Some((stream.read_event().await?, stream)))
            })
        };
        let connect = async move { client.open_stream(&request).await };
        Ok(connect.map_ok(read_events).try_flatten_stream().boxed())
    }

    async fn read_event(
        &self,
        stream: &mut Self::Stream,
    ) -> Result<Option<FeedEvent>, ClientError> {
        stream.next().await.transpose()
    }

    fn is_not_retained(error: &ClientError) -> bool {
        error.is_not_retained()
    }

    fn get_unix_time(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn get_time(&self) -> Duration {
        self.start.elapsed()
    }

    async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.start + time).await;
    }
}
