//! The host's I/O and clocks, as futures.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use quorumpay_protocol::Network;
use quorumpay_protocol::TransferId;
use quorumpay_wallet_core::Receipt;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::sync::mpsc;

use crate::{
    SdkError,
    values::{Bytes32, Certificate, Value},
};

/// Identifies a call, a request or a wallet. JavaScript has it as a number.
pub type Id = u32;

/// What the host must do.
#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[cfg_attr(target_family = "wasm", serde(rename_all_fields = "camelCase"))]
pub enum Event {
    /// Start a request. Any request may end with [`Response::Failed`].
    Request { id: Id, request: Request },
    /// Abandon a request.
    Cancel { id: Id },
    /// Return from a call.
    Return { id: Id, value: Value },
    /// Fail a call, or its payment at `index`.
    Error { id: Id, index: Option<u32>, error: SdkError },
    /// Remember a certificate until the end of this list of events.
    Certificate { transfer_id: String, certificate: Certificate },
    /// Finish the payment at `index` of a call.
    Receipt { id: Id, index: u32, transfer_id: String, output_index: u16, opening_fee: u64 },
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[cfg_attr(target_family = "wasm", serde(rename_all_fields = "camelCase"))]
pub enum Request {
    /// A POST with a body, and otherwise a GET. Answered by `Head`, each `Chunk`, and `Done`.
    /// With `is_loopback`, it must bypass any proxy.
    Http {
        url: String,
        is_loopback: bool,
        headers: Vec<(&'static str, String)>,
        body: Option<String>,
    },
    /// Answered by `Values`.
    Read { wallet: Id, keys: Vec<String> },
    /// Answered by `Keys`.
    ListKeys { wallet: Id },
    /// Applies `batch`, with a `fence` only if that key has that value. Answered by `Committed`.
    Commit { wallet: Id, batch: Vec<Entry>, fence: Option<Entry> },
    /// Answered by `Signature`.
    Sign { wallet: Id, digest: Bytes32 },
}

/// A key of the host's store, and its value if it has one.
pub type Entry = (String, Option<String>);

#[derive(Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(target_family = "wasm", serde(rename_all_fields = "camelCase"))]
pub enum Response {
    /// Header names are in lowercase.
    Head {
        status: u16,
        headers: Vec<(String, String)>,
    },
    Chunk(ByteBuf),
    Done,
    Values(Vec<Option<String>>),
    /// `None` if the store cannot list its keys.
    Keys(Option<Vec<String>>),
    /// False if the fence has another value.
    Committed(bool),
    Signature(ByteBuf),
    Failed {
        is_corrupt: bool,
        detail: String,
    },
}

impl Response {
    /// Describes a response that is not the request's result.
    pub fn describe_failure(self) -> String {
        match self {
            Self::Failed { detail, .. } => detail,
            response => format!("unexpected response {response:?}"),
        }
    }
}

/// Clones share the state.
#[derive(Clone, Default)]
pub struct Host(pub Arc<Mutex<HostState>>);

#[derive(Default)]
pub struct HostState {
    /// Monotonic.
    now: Duration,
    unix_time: Duration,
    last_id: Id,
    /// By request.
    responders: HashMap<Id, mpsc::UnboundedSender<Response>>,
    timers: BTreeMap<(Duration, Id), mpsc::UnboundedSender<Response>>,
    events: Vec<Event>,
    /// The certificates in `events`.
    transfer_ids: HashSet<TransferId>,
    pub spawned_tasks: Vec<BoxFuture<'static, ()>>,
}

impl HostState {
    pub fn advance_time(&mut self, now: Duration, unix_time: Duration) {
        (self.now, self.unix_time) = (now, unix_time);
        // Dropping a timer's sender wakes its future.
        self.timers.extract_if(..=(now, Id::MAX), |_, _| true).for_each(drop);
    }

    /// Ignores a response to an abandoned request.
    pub fn handle_response(&mut self, id: Id, response: Response) {
        let responder = match response {
            Response::Head { .. } | Response::Chunk(_) => self.responders.get(&id).cloned(),
            _ => self.responders.remove(&id),
        };
        responder.map(|responder| responder.send(response));
    }

    /// Returns the time until the next timer ends.
    pub fn get_next_delay(&self) -> Option<Duration> {
        self.timers.keys().next().map(|(time, _)| time.saturating_sub(self.now))
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        self.transfer_ids.clear();
        std::mem::take(&mut self.events)
    }

    fn allocate_id(&mut self) -> Id {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }
}

impl Host {
    pub fn get_time(&self) -> Duration {
        self.0.lock().now
    }

    pub fn get_unix_time(&self) -> Duration {
        self.0.lock().unix_time
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.lock().spawned_tasks.push(Box::pin(task));
    }

    pub fn emit_event(&self, event: Event) {
        self.0.lock().events.push(event);
    }

    /// Thousands of receipts can share a certificate, which the host converts only once.
    pub fn emit_receipt(&self, network: &Network, id: Id, index: u32, receipt: &Receipt) {
        let (mut state, transfer_id) = (self.0.lock(), receipt.transfer_id.to_string());
        if state.transfer_ids.insert(receipt.transfer_id) {
            let certificate = Certificate::with_key_changes(network, &receipt.certificate);
            let transfer_id = transfer_id.clone();
            state.events.push(Event::Certificate { transfer_id, certificate });
        }
        let (output_index, opening_fee) =
            (receipt.output_index as u16, receipt.get_opening_fee().0);
        state.events.push(Event::Receipt { id, index, transfer_id, output_index, opening_fee });
    }

    pub fn start_request(&self, request: Request) -> Responses {
        let ((sender, receiver), mut state) = (mpsc::unbounded_channel(), self.0.lock());
        let id = state.allocate_id();
        state.responders.insert(id, sender);
        state.events.push(Event::Request { id, request });
        Responses { host: self.clone(), id, deadline: None, receiver }
    }

    pub async fn send_request(&self, request: Request) -> Response {
        self.start_request(request).receive_next().await
    }

    pub async fn sleep_until(&self, deadline: Duration) {
        if deadline > self.get_time() {
            let ((sender, receiver), id) = (mpsc::unbounded_channel(), self.0.lock().allocate_id());
            self.0.lock().timers.insert((deadline, id), sender);
            Responses { host: self.clone(), id, deadline: Some(deadline), receiver }
                .receive_next()
                .await;
        }
    }

    /// Returns `None` if `future` has not finished at `deadline`.
    pub async fn run_until<T>(
        &self,
        deadline: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            value = future => Some(value),
            () = self.sleep_until(deadline) => None,
        }
    }
}

/// A request or a timer in progress. Dropping it cancels that.
pub struct Responses {
    host: Host,
    id: Id,
    deadline: Option<Duration>,
    receiver: mpsc::UnboundedReceiver<Response>,
}

impl Responses {
    pub async fn receive_next(&mut self) -> Response {
        self.receiver.recv().await.unwrap_or(Response::Done)
    }

    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Response> {
        self.receiver.poll_recv(context).map(|response| response.unwrap_or(Response::Done))
    }
}

impl Drop for Responses {
    fn drop(&mut self) {
        let (mut state, id) = (self.host.0.lock(), self.id);
        if let Some(deadline) = self.deadline {
            state.timers.remove(&(deadline, id));
        } else if state.responders.remove(&id).is_some() {
            state.events.push(Event::Cancel { id });
        }
    }
}

/// Converts a host's milliseconds. A negative value or NaN is zero, and infinity is 584 million years.
pub fn convert_milliseconds(milliseconds: f64) -> Duration {
    Duration::from_millis(milliseconds as u64)
}
