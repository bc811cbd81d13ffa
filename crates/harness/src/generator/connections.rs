//! The client connections of one thread. This is the only module that knows the interfaces.

use std::ops::Range;

use anyhow::{Result, ensure};
use futures::{FutureExt, StreamExt, stream::SelectAll};
use quorumpay_client::{ClientConfig, Completion, Operation, Pipeline, Route};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::{Partition, Plan, http::HttpPool};
use crate::{
    report::ConnectionCounts,
    workload::{Interface, Traffic, TrafficKind},
};

/// The HTTP connections of one thread: its highest rate at a latency of 80 ms.
const DEFAULT_HTTP_CONNECTIONS: usize = 256;

enum OperationSender {
    Pipeline(Pipeline),
    Http(HttpPool),
}

struct Connection {
    sender: OperationSender,
    home_gateway: Option<usize>,
    /// The operations of the next frame.
    queued: Vec<(u64, Operation)>,
}

/// Connections whose replies, each with a verified certificate if it has one, form one stream.
/// The default is for attacks: a gateway's `overloaded` or `pending` is returned at once.
#[derive(Default)]
pub struct Connections {
    connections: Vec<Connection>,
    replies: SelectAll<UnboundedReceiverStream<Vec<Completion>>>,
    /// The connections with queued operations.
    unflushed: Vec<usize>,
    /// Set if the clients are honest.
    overload_observer: Option<UnboundedSender<u64>>,
}

impl Connections {
    /// Opens clients with the default settings. They resend what a gateway sheds, and pass its tag
    /// to `overload_observer`.
    pub fn with_default_clients(overload_observer: UnboundedSender<u64>) -> Self {
        Self { overload_observer: Some(overload_observer), ..Self::default() }
    }

    /// Opens the share of `partition` of the connections of `traffic`, at least one, and returns
    /// their indexes. The HTTP connections share one index.
    pub fn open_pool(
        &mut self,
        plan: &Plan,
        partition: Partition,
        traffic: &Traffic,
    ) -> Result<Range<usize>> {
        let gateway_count = plan.network.get_file().gateways.len();
        let (index, thread_count) = (partition.index as usize, partition.count as usize);
        let total = traffic.connections.unwrap_or(match traffic.interface {
            Interface::Direct | Interface::Stream => thread_count,
            Interface::Http => thread_count * DEFAULT_HTTP_CONNECTIONS,
        });
        let first = self.connections.len();
        let start = index * total / thread_count;
        let list_numbers =
            |min_count| start..((index + 1) * total / thread_count).max(start + min_count);
        match traffic.interface {
            Interface::Direct => {
                list_numbers(1).for_each(|_| self.open_pipeline(plan, Route::Direct, None))
            }
            Interface::Stream => {
                ensure!(gateway_count > 0, "`interface` is \"stream\", and there is no gateway");
                // A replay chooses its gateway. A client of `connections` stands for a wallet, whose
                // one account has one gateway.
                let is_replay = matches!(traffic.kind, TrafficKind::Replay { .. });
                let has_home = is_replay || traffic.connections.is_some();
                for number in list_numbers(if is_replay { gateway_count } else { 1 }) {
                    let home_gateway = has_home.then_some(number % gateway_count);
                    self.open_pipeline(plan, Route::Gateways, home_gateway);
                }
            }
            Interface::Http => {
                let (pool, replies) = HttpPool::connect(plan, list_numbers(1))?;
                self.add_connection(OperationSender::Http(pool), None, replies);
            }
        }
        Ok(first..self.connections.len())
    }

    /// Opens a connection with the next index.
    pub fn open_pipeline(&mut self, plan: &Plan, route: Route, home_gateway: Option<usize>) {
        let mut config = ClientConfig { home_gateway, ..ClientConfig::new(route) };
        match &self.overload_observer {
            Some(observer) => config.overload_observer = Some(observer.clone()),
            None => (config.resend_overloaded, config.resend_pending) = (false, false),
        }
        let (pipeline, replies) = Pipeline::connect(plan.network.clone(), config);
        self.add_connection(OperationSender::Pipeline(pipeline), home_gateway, replies);
    }

    fn add_connection(
        &mut self,
        sender: OperationSender,
        home_gateway: Option<usize>,
        replies: UnboundedReceiver<Vec<Completion>>,
    ) {
        self.replies.push(UnboundedReceiverStream::new(replies));
        self.connections.push(Connection { sender, home_gateway, queued: Vec::new() });
    }

    pub fn get_home_gateway(&self, index: usize) -> Option<usize> {
        self.connections[index].home_gateway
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
            let Connection { sender, queued, .. } = &mut self.connections[index];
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
