//! Terminates clients' connections with the validator's key, and passes their frames on.

use std::{collections::HashMap, convert::Infallible, sync::Arc};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use quorumpay_client::VALIDATOR_OPTIONS;
use quorumpay_protocol::{
    SigningKey, codec,
    message::{Envelope, Request, Response},
};
use quorumpay_testkit::byzantine::SigningContext;
use quorumpay_transport::{
    AcceptedConnection, FrameReceiver, FrameSender, Listener, ListenerOptions, connect,
};
use quorumpay_validator::{Config, PublicKey};
use tokio::{sync::watch, time::sleep};

use super::strategy::{Delivery, Strategy};
use crate::workload::Behavior;

/// The requests of one connection that get a false response, by id. The validator answers each
/// request, so its own admission control bounds them.
type OpenRequests = Mutex<HashMap<u64, (Behavior, SigningContext)>>;

pub(super) struct Proxy {
    /// The operator's configuration, with the public address and the real clients' keys.
    pub config: Config,
    /// The real validator's endpoint.
    pub upstream: String,
    pub relay_identity: SigningKey,
    pub gateway_identity: SigningKey,
    pub strategy: Strategy,
    pub behavior: watch::Receiver<Option<Behavior>>,
}

impl Proxy {
    /// Listens, and serves in tasks of the current runtime.
    pub fn start(self) -> Result<()> {
        let options = ListenerOptions::new(VALIDATOR_OPTIONS);
        let mut listener = Listener::bind(self.config.listen, &self.strategy.mutator.key, options)?;
        let proxy = Arc::new(self);
        tokio::spawn(async move {
            loop {
                let (proxy, client) = (proxy.clone(), listener.accept().await);
                tokio::spawn(async move {
                    let Err(reason) = proxy.serve_client(client).await;
                    tracing::debug!(%reason, "closed a proxied connection");
                });
            }
        });
        Ok(())
    }

    async fn serve_client(&self, client: AcceptedConnection) -> Result<Infallible> {
        let peer_key = client.peer_key.map(PublicKey);
        let is_own_relay = peer_key == Some(self.config.relay_key);
        let identity = match peer_key {
            _ if is_own_relay => Some(&self.relay_identity),
            // A delegation names the client's key, which the proxy cannot prove upstream. A gateway
            // may read as much as a delegate.
            Some(_) => Some(&self.gateway_identity),
            None => None,
        };
        let key = self.strategy.mutator.key.get_public_key();
        let (responses, upstream) =
            connect(&self.upstream, key, identity, VALIDATOR_OPTIONS).await?;
        let open = OpenRequests::default();
        tokio::select! {
            error = self.forward_requests(client.receiver, upstream, &open, is_own_relay) => error,
            error = self.forward_responses(responses, client.sender, &open) => error,
        }
    }

    /// The validator's own relay gets true responses, so that the validator stays current.
    async fn forward_requests(
        &self,
        mut requests: FrameReceiver,
        upstream: FrameSender,
        open: &OpenRequests,
        is_own_relay: bool,
    ) -> Result<Infallible> {
        loop {
            let frame = requests.receive().await?;
            let behavior = self.behavior.borrow().filter(|_| !is_own_relay);
            if let Some(behavior) = behavior {
                let Envelope::<Request> { id, body } = codec::decode(&frame)?;
                let signing = self.strategy.mutator.compute_signing_context(&body);
                open.lock().insert(id, (behavior, signing));
            }
            upstream.send(frame).await?;
        }
    }

    async fn forward_responses(
        &self,
        mut responses: FrameReceiver,
        client: FrameSender,
        open: &OpenRequests,
    ) -> Result<Infallible> {
        loop {
            let frame = responses.receive().await?;
            // An envelope starts with its id, so a true response passes without being decoded.
            let id = frame.first_chunk().map(|bytes| u64::from_le_bytes(*bytes));
            let Some((behavior, signing)) = id.and_then(|id| open.lock().remove(&id)) else {
                client.send(frame).await?;
                continue;
            };
            let mut response: Envelope<Response> = codec::decode(&frame)?;
            let delivery = self.strategy.falsify_response(behavior, &signing, &mut response.body);
            let frame = Bytes::from(codec::encode(&response));
            match delivery {
                Delivery::Copies(count) => {
                    for _ in 0..count {
                        client.send(frame.clone()).await?;
                    }
                }
                Delivery::After(delay) => {
                    let client = client.clone();
                    tokio::spawn(async move {
                        sleep(delay).await;
                        client.send(frame).await.ok();
                    });
                }
            }
        }
    }
}
