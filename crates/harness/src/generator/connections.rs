//! The client connections of one thread. This is the only module that knows the interfaces.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures::{FutureExt, StreamExt, stream::SelectAll};
use quorumpay_client::{ClientConfig, Completion, Operation, Pipeline, Route};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::{Partition, Plan, http::HttpPool};
use crate::{report::ConnectionCounts, workload::Interface};

/// The HTTP connections of one thread: its highest rate at a latency of 80 ms.
const DEFAULT_HTTP_CONNECTIONS: usize = 256;

enum OperationSender {
    Pipeline(Pipeline),
    Http(HttpPool),
}

struct Connection {
    sender: OperationSender,
    /// The operations of the next frame.
    queued: Vec<(u64, Operation)>,
}

/// Connections whose replies, each with a verified certificate if it has one, form one stream.
#[derive(Default)]
pub struct Connections {
    connections: Vec<Connection>,
    replies: SelectAll<UnboundedReceiverStream<Vec<Completion>>>,
    /// The connections with queued operations.
    unflushed: Vec<usize>,
}

impl Connections {
    /// Opens the share of `partition` of `total` connections, at least one, and returns their
    /// indexes. By default the total is the least that loads all gateways evenly. The HTTP
    /// connections share one index.
    pub fn open_pool(
        &mut self,
        plan: &Plan,
        partition: Partition,
        interface: Interface,
        total: Option<usize>,
    ) -> Result<Range<usize>> {
        let gateway_count = plan.network.get_file().gateways.len();
        let (index, thread_count) = (partition.index as usize, partition.count as usize);
        let total = total.unwrap_or_else(|| match interface {
            Interface::Direct => thread_count,
            Interface::Stream => num_integer::lcm(thread_count, gateway_count),
            Interface::Http => thread_count * DEFAULT_HTTP_CONNECTIONS,
        });
        let first = self.connections.len();
        let start = index * total / thread_count;
        let numbers = start..((index + 1) * total / thread_count).max(start + 1);
        match interface {
            Interface::Direct => {
                numbers.for_each(|_| self.open_pipeline(plan, Route::Direct, None))
            }
            Interface::Stream => {
                ensure!(gateway_count > 0, "`interface` is \"stream\", and there is no gateway");
                for number in numbers {
                    self.open_pipeline(plan, Route::Gateways, Some(number % gateway_count));
                }
            }
            Interface::Http => {
                let (pool, replies) = HttpPool::connect(plan, numbers)?;
                self.add_connection(OperationSender::Http(pool), replies);
            }
        }
        Ok(first..self.connections.len())
    }

    /// Opens a connection with the next index.
    pub fn open_pipeline(&mut self, plan: &Plan, route: Route, home_gateway: Option<usize>) {
        let config =
            ClientConfig { home_gateway, resend_overloaded: false, ..ClientConfig::new(route) };
        let (pipeline, replies) = Pipeline::connect(plan.network.clone(), config);
        self.add_connection(OperationSender::Pipeline(pipeline), replies);
    }

    fn add_connection(
        &mut self,
        sender: OperationSender,
        replies: UnboundedReceiver<Vec<Completion>>,
    ) {
        self.replies.push(UnboundedReceiverStream::new(replies));
        self.connections.push(Connection { sender, queued: Vec::new() });
    }

    /// Counts the stream and direct clients, and those of them that are connected now.
    pub fn count_connected(&self) -> ConnectionCounts {
        let mut counts = ConnectionCounts::default();
        for connection in &self.connections {
            if let OperationSender::Pipeline(pipeline) = &connection.sender {
                counts.clients += 1;
                counts.min_open += u64::from(pipeline.is_connected());
            }
        }
        counts
    }

    /// Adds `operation` to the frame that [`Self::flush`] sends on connection `index`.
    pub fn queue_operation(&mut self, index: usize, tag: u64, operation: Operation) {
        let queued = &mut self.connections[index].queued;
        if queued.is_empty() {
            self.unflushed.push(index);
        }
        queued.push((tag, operation));
    }

    pub fn flush(&mut self) {
        for index in self.unflushed.drain(..) {
            let Connection { sender, queued } = &mut self.connections[index];
            let operations = std::mem::replace(queued, Vec::with_capacity(queued.len()));
            match sender {
                OperationSender::Pipeline(pipeline) => pipeline.send(operations),
                OperationSender::Http(pool) => pool.send(operations),
            }
        }
    }

    /// Waits for replies, forever if there is no connection. Cancel-safe.
    pub async fn receive(&mut self) -> Vec<Completion> {
        match self.replies.next().await {
            Some(completions) => completions,
            None => std::future::pending().await,
        }
    }

    pub fn try_receive(&mut self) -> Option<Vec<Completion>> {
        self.replies.next().now_or_never().flatten()
    }
}
