//! The client connections of one thread. This is the only module that knows the interfaces.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use futures::{FutureExt, StreamExt, stream::SelectAll};
use quorumpay_client::{ClientConfig, Completion, Operation, Pipeline, Route};
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::{Partition, Plan};
use crate::workload::Interface;

struct Connection {
    pipeline: Pipeline,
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
    /// indexes. By default the total is the least that loads all gateways evenly.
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
            _ => num_integer::lcm(thread_count, gateway_count),
        });
        let first = self.connections.len();
        let numbers = index * total / thread_count..(index + 1) * total / thread_count;
        for number in numbers.start..numbers.end.max(numbers.start + 1) {
            self.open_connection(plan, interface, number)?;
        }
        Ok(first..self.connections.len())
    }

    /// Opens a connection that prefers gateway `number`, modulo their count, and returns its index.
    pub fn open_connection(
        &mut self,
        plan: &Plan,
        interface: Interface,
        number: usize,
    ) -> Result<usize> {
        let gateway_count = plan.network.get_file().gateways.len();
        let mut config = match interface {
            Interface::Direct => ClientConfig::new(Route::Direct),
            Interface::Stream => {
                ensure!(gateway_count > 0, "`interface` is \"stream\", and there is no gateway");
                let home_gateway = Some(number % gateway_count);
                ClientConfig { home_gateway, ..ClientConfig::new(Route::Gateways) }
            }
            Interface::Http => bail!("the generator does not support `interface = \"http\"`"),
        };
        config.resend_overloaded = false;
        let (pipeline, replies) = Pipeline::connect(plan.network.clone(), config);
        self.replies.push(UnboundedReceiverStream::new(replies));
        self.connections.push(Connection { pipeline, queued: Vec::new() });
        Ok(self.connections.len() - 1)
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
            let Connection { pipeline, queued } = &mut self.connections[index];
            pipeline.send(std::mem::replace(queued, Vec::with_capacity(queued.len())));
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
