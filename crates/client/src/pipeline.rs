//! The bulk interface: tagged operations in, verified completions out, many per message.

use std::{
    collections::HashSet,
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use quorumpay_protocol::Network;
use quorumpay_service::read_unix_time;
use tokio::sync::mpsc;

use crate::{
    ClientConfig, Completion, Route,
    abort_times::AbortTimes,
    route::{Backend, DirectBackend, GatewayBackend},
    stream::TaggedOperation,
};

/// Calls of [`Pipeline::send`] that the task has not taken yet: a second of one call per payment.
const MAX_QUEUED_SENDS: usize = 1 << 16;
/// Operations without a reply: twice the largest window of a gateway, and about 80 MB.
const MAX_OPEN_OPERATIONS: usize = 1 << 18;

type QueuedSend = (Vec<TaggedOperation>, SendOptions);

#[derive(Clone, Copy, Default)]
pub(crate) struct SendOptions {
    /// The Unix time at which the operations are aborted.
    pub expires_at: Option<Duration>,
    /// Whether the caller can close a sequence gap.
    pub is_wallet: bool,
}

/// Sends operations to a background task. The task ends when the completion receiver is dropped, or
/// when all clones are dropped and no operation is open.
#[derive(Clone)]
pub struct Pipeline {
    operations: mpsc::Sender<QueuedSend>,
    aborted_tags: mpsc::UnboundedSender<u64>,
    completions: mpsc::UnboundedSender<Vec<Completion>>,
    status: Arc<RouteStatus>,
}

#[derive(Default)]
struct RouteStatus {
    is_connected: AtomicBool,
    is_using_http: AtomicBool,
}

impl Pipeline {
    /// Starts connecting. Must be called within a Tokio runtime. The receiver holds at most two
    /// completions for each operation that the caller has sent.
    pub fn connect(
        network: Arc<Network>,
        config: ClientConfig,
    ) -> (Self, mpsc::UnboundedReceiver<Vec<Completion>>) {
        let (operations, input) = mpsc::channel(MAX_QUEUED_SENDS);
        let (aborted_tags, aborts) = mpsc::unbounded_channel();
        let (completions, receiver) = mpsc::unbounded_channel();
        let status = Arc::<RouteStatus>::default();
        let (output, shared) = (completions.clone(), status.clone());
        match config.route {
            Route::Gateways => tokio::spawn(run(
                GatewayBackend::new(network, config),
                input,
                aborts,
                output,
                shared,
            )),
            Route::Direct => tokio::spawn(run(
                DirectBackend::new(network, &config),
                input,
                aborts,
                output,
                shared,
            )),
        };
        (Self { operations, aborted_tags, completions, status }, receiver)
    }

    /// Returns whether a gateway, or on the direct route a quorum of validators, is connected.
    pub fn is_connected(&self) -> bool {
        self.status.is_connected.load(Relaxed)
    }

    /// Returns whether a gateway is reached through its HTTP API, as behind a proxy or a firewall.
    pub fn is_using_http(&self) -> bool {
        self.status.is_using_http.load(Relaxed)
    }

    /// Queues `operations` without blocking, from any thread. Beyond the pipeline's bounds they
    /// complete as overloaded.
    pub fn send(&self, operations: Vec<TaggedOperation>) {
        self.send_with_options(operations, SendOptions::default());
    }

    pub(crate) fn send_with_options(&self, operations: Vec<TaggedOperation>, options: SendOptions) {
        if let Err(error) = self.operations.try_send((operations, options)) {
            self.completions.send(shed_operations(error.into_inner().0)).ok();
        }
    }

    /// Stops sending the operation with `tag`, as far as the route can. It may then get no reply.
    pub(crate) fn abort_operation(&self, tag: u64) {
        self.aborted_tags.send(tag).ok();
    }
}

fn shed_operations(operations: Vec<TaggedOperation>) -> Vec<Completion> {
    let shed = |(tag, op): TaggedOperation| Completion { tag, reply: op.to_overloaded_reply() };
    operations.into_iter().map(shed).collect()
}

async fn run(
    mut backend: impl Backend,
    mut input: mpsc::Receiver<QueuedSend>,
    mut aborts: mpsc::UnboundedReceiver<u64>,
    output: mpsc::UnboundedSender<Vec<Completion>>,
    status: Arc<RouteStatus>,
) {
    let (mut sends, mut aborted_tags) = (Vec::new(), HashSet::new());
    let mut abort_times = AbortTimes::default();
    let mut is_input_open = true;
    while is_input_open || backend.get_open_count() > 0 {
        tokio::select! {
            count = input.recv_many(&mut sends, MAX_QUEUED_SENDS), if is_input_open => {
                is_input_open = count > 0;
            }
            Some(tag) = aborts.recv() => aborted_tags.extend([tag]),
            () = backend.wait_for_input() => {}
            () = output.closed() => return,
        }
        aborted_tags.extend(iter::from_fn(|| aborts.try_recv().ok()));
        if !aborted_tags.is_empty() {
            // An aborted operation may still be queued.
            sends.extend(iter::from_fn(|| input.try_recv().ok()));
        }
        for (operations, options) in &sends {
            options.expires_at.iter().for_each(|time| {
                abort_times.insert_tags(operations.iter().map(|(tag, _)| *tag), *time)
            });
        }
        aborted_tags.extend(abort_times.iter_due_tags(read_unix_time));
        if !aborted_tags.is_empty() {
            abort_times.remove_tags(aborted_tags.iter().copied());
            sends
                .iter_mut()
                .for_each(|(each, _)| each.retain(|(tag, _)| !aborted_tags.remove(tag)));
            backend.abort_operations(&std::mem::take(&mut aborted_tags));
        }
        let mut shed = Vec::new();
        for (mut operations, options) in sends.drain(..) {
            let capacity = MAX_OPEN_OPERATIONS.saturating_sub(backend.get_open_count());
            shed.extend(shed_operations(operations.split_off(capacity.min(operations.len()))));
            match options.is_wallet {
                true => backend.submit_wallet_operations(operations),
                false => backend.submit_operations(operations),
            }
        }
        let mut completions = backend.poll();
        status.is_connected.store(backend.is_connected(), Relaxed);
        status.is_using_http.store(backend.is_using_http(), Relaxed);
        completions.append(&mut shed);
        abort_times.remove_tags(completions.iter().map(|completion| completion.tag));
        if !completions.is_empty() {
            output.send(completions).ok();
        }
    }
}
