//! Runs the calls of one client and its wallets, on whichever thread polls it.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use quorumpay_protocol::{Address, Network};
use quorumpay_wallet_core::WalletError;
use serde::{Deserialize, Serialize};

use crate::{
    SdkError,
    client::{Client, ClientCall, ClientOptions},
    host::{Event, Id, Response, convert_milliseconds},
    readers::{Reader, ReaderOptions},
    values::{Bytes32, Value},
    wallet::{Wallet, WalletCall, WalletOptions},
};

/// A call, with an id that the host chooses, or a response to a request.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Input {
    CallClient {
        id: Id,
        call: ClientCall,
    },
    OpenWallet {
        id: Id,
        wallet: Id,
        options: WalletOptions,
    },
    CallWallet {
        id: Id,
        wallet: Id,
        call: WalletCall,
    },
    /// Returns once the wallet makes no further request to its store.
    CloseWallet {
        id: Id,
        wallet: Id,
    },
    OpenReader {
        id: Id,
        reader: Id,
        options: ReaderOptions,
    },
    ReadNext {
        id: Id,
        reader: Id,
    },
    /// The connection closes once no `ReadNext` is in progress.
    CloseReader {
        id: Id,
        reader: Id,
    },
    Respond {
        id: Id,
        response: Response,
    },
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct EngineOutput {
    events: Vec<Event>,
    /// The delay after which the host polls again, unless an input comes first.
    delay_ms: Option<i32>,
}

type Wallets = Mutex<HashMap<Id, Arc<Wallet>>>;

pub struct Engine {
    client: Arc<Client>,
    wallets: Arc<Wallets>,
    readers: Arc<Mutex<HashMap<Id, Arc<Reader>>>>,
    tasks: FuturesUnordered<BoxFuture<'static, ()>>,
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Engine {
    pub fn new(network: Arc<Network>, options: ClientOptions) -> Result<Self, SdkError> {
        let client = Arc::new(Client::new(network, options)?);
        Ok(Self {
            client,
            wallets: Arc::default(),
            readers: Arc::default(),
            tasks: FuturesUnordered::new(),
        })
    }

    /// Returns the gateways' URLs in the order that the account of `public_key` prefers.
    pub fn rank_gateways(&self, public_key: Bytes32) -> Vec<String> {
        self.client.rank_gateways(Address(*public_key))
    }

    /// Queues `input` for the next poll. Calls start in order.
    pub fn add_input(&mut self, input: Input) {
        let (client, wallets) = (self.client.clone(), self.wallets.clone());
        let readers = self.readers.clone();
        match input {
            Input::CallClient { id, call } => {
                self.start_call(id, async move { client.execute_call(call).await });
            }
            Input::OpenWallet { id, wallet, options } => self.start_call(id, async move {
                let opened = Wallet::open(client, wallet, options).await?;
                wallets.lock().insert(wallet, opened);
                Ok(Value::None)
            }),
            Input::CallWallet { id, wallet, call } => self.start_call(id, async move {
                let wallet = wallets.lock().get(&wallet).cloned().ok_or(WalletError::Stopped)?;
                wallet.execute_call(id, call).await
            }),
            Input::CloseWallet { id, wallet } => self.start_call(id, async move {
                let opened = wallets.lock().get(&wallet).cloned();
                if let Some(opened) = opened {
                    opened.close().await;
                    wallets.lock().remove(&wallet);
                }
                Ok(Value::None)
            }),
            Input::OpenReader { id, reader, options } => self.start_call(id, async move {
                let opened = Reader::open(client, options).await?;
                readers.lock().insert(reader, opened.into());
                Ok(Value::None)
            }),
            Input::ReadNext { id, reader } => self.start_call(id, async move {
                let reader = readers.lock().get(&reader).cloned();
                let reader = reader.ok_or(SdkError::report_malformed("the iterator is closed"))?;
                reader.read_next(&client.network).await
            }),
            Input::CloseReader { id, reader } => self.start_call(id, async move {
                readers.lock().remove(&reader);
                Ok(Value::None)
            }),
            Input::Respond { id, response } => client.host.0.lock().handle_response(id, response),
        }
    }

    /// Runs every call until it waits for the host. `now_ms` is from a monotonic clock.
    pub fn poll(&mut self, now_ms: f64, unix_time_ms: f64) -> EngineOutput {
        let host = &self.client.host.0;
        host.lock().advance_time(convert_milliseconds(now_ms), convert_milliseconds(unix_time_ms));
        let is_woken = Arc::new(WakeFlag(AtomicBool::new(true)));
        let waker = Waker::from(is_woken.clone());
        loop {
            let spawned_tasks = std::mem::take(&mut host.lock().spawned_tasks);
            if !is_woken.0.swap(false, Ordering::Relaxed) && spawned_tasks.is_empty() {
                break;
            }
            self.tasks.extend(spawned_tasks);
            while self.tasks.poll_next_unpin(&mut Context::from_waker(&waker))
                == Poll::Ready(Some(()))
            {}
        }
        let mut host = host.lock();
        // JavaScript's timers overflow above `i32::MAX`.
        let delay_ms = host
            .get_next_delay()
            .map(|delay| delay.as_millis().try_into().unwrap_or(i32::MAX).max(1));
        EngineOutput { events: host.take_events(), delay_ms }
    }

    fn start_call(
        &self,
        id: Id,
        call: impl Future<Output = Result<Value, SdkError>> + Send + 'static,
    ) {
        let client = self.client.clone();
        self.tasks.push(Box::pin(async move {
            let event = match call.await {
                Ok(value) => Event::Return { id, value },
                Err(mut error) => {
                    client.complete_proof(&mut error).await;
                    Event::Error { id, index: None, error }
                }
            };
            client.host.emit_event(event);
        }));
    }
}
