//! Accepts connections, decodes their requests, and routes replies back.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use anyhow::{Context, Result, anyhow};
use futures::FutureExt;
use quorumpay_protocol::{
    Network, SigningKey, codec,
    limits::MAX_FRAME_BYTES,
    message::{Envelope, Rejection, Request, Response, VALIDATOR_PROTOCOL},
};
use quorumpay_service::{count_client_descriptors, raise_open_file_limit, read_unix_time};
use quorumpay_transport::{
    AcceptedConnection, ConnectionOptions, FrameBudget, FramePermit, FrameReceiver, Listener,
    ListenerOptions, identify_source,
};
use tokio::{
    runtime::{Handle, Runtime},
    sync::watch,
    task::{coop::consume_budget, unconstrained, yield_now},
};

use super::{
    coalescing::WakeUpCoalescer,
    delegate_pools::DelegatePools,
    flood_pacer::FloodPacer,
    gateway_turns::GatewayTurns,
    input::{Inbox, Inboxes, Input, ReceiptTimer},
    listed_gateways::ListedGateways,
    monitoring,
    refusal_queue::RefusalQueue,
    senders::Senders,
    session::Session,
    side_budget::SideBudget,
    slot_requests::SlotRequests,
    throttle::Throttle,
};
use crate::{
    ClientId, Config, ConnectionId, Consumer, Event, IncomingRequest, PublicKey, RequestSource,
    Role, RoutedResponse, machine::CertificateGroup, store::find_key_id,
};

/// A relay keeps several full record lists in flight. A client further behind is disconnected.
const MAX_QUEUED_REPLY_BYTES: usize = 16 << 20;
/// A slow state machine takes only a few thousand inputs of unlisted connections per second, which is less than a flood.
const MAX_SHED_REQUESTS_PER_EVENT: usize = 64;

thread_local! {
    /// The certificates of the listed gateways that this thread serves.
    static CERTIFICATES: CertificateGroup = CertificateGroup::default();
}

pub struct Connections {
    network: Arc<Network>,
    /// One for each of `history_keys`. A standby has none.
    pub consumers: BTreeMap<[u8; 32], Arc<Consumer>>,
    pub side_budget: Arc<SideBudget>,
    senders: Senders,
    gateway_turns: GatewayTurns,
    /// Each listed connection has its own.
    public_frame_budget: FrameBudget,
    coalescer: Arc<WakeUpCoalescer>,
}

impl Connections {
    pub fn new(network: Arc<Network>, coalescer: Arc<WakeUpCoalescer>) -> Self {
        Self {
            network,
            consumers: BTreeMap::new(),
            side_budget: Arc::default(),
            senders: Senders::default(),
            gateway_turns: GatewayTurns::default(),
            public_frame_budget: FrameBudget::default(),
            coalescer,
        }
    }

    /// Accepts connections until it is dropped. It returns only if the address cannot be bound.
    /// Those of listed gateways move to `gateway_threads`, if there are any.
    pub async fn serve(
        self: &Arc<Self>,
        config: &Config,
        mut gateway_keys: watch::Receiver<Vec<PublicKey>>,
        key: &SigningKey,
        inboxes: &Inboxes,
        gateway_threads: &[Runtime],
    ) -> Result<()> {
        let mut options =
            ListenerOptions::new(ConnectionOptions::new(VALIDATOR_PROTOCOL, MAX_FRAME_BYTES));
        options.connection.max_queued_bytes = MAX_QUEUED_REPLY_BYTES;
        let gateways = ListedGateways::new(&gateway_keys.borrow_and_update());
        (options.listed_keys, options.runtimes) =
            gateways.list_reservations(config, gateway_threads);
        options.trusted_proxies = config.trusted_proxies.clone();
        let gateways = watch::Sender::new(gateways);
        let find_thread = |index: usize| gateway_threads.iter().cycle().nth(index);
        let open_file_limit =
            raise_open_file_limit().context("cannot raise the open file limit")?;
        let descriptor_count = count_client_descriptors(open_file_limit);
        let pools =
            Arc::new(DelegatePools::new(self.network.get_committee().get_size(), descriptor_count));
        options.pool_selector = Some(pools.clone());
        let options =
            options.fit_descriptors(descriptor_count.saturating_sub(pools.get_descriptor_count()));
        tracing::info!(open_file_limit, options.max_connections, "set the connection limit");
        let mut listener =
            Listener::bind(config.listen, key, options).context("configuration key `listen`")?;
        tracing::info!(address = %listener.get_local_address(), "listening");
        let own_index = find_key_id(&self.network, key)?.seat;
        for connection in 0.. {
            let AcceptedConnection { peer_key, peer_address, mut receiver, sender } = tokio::select! {
                accepted = listener.accept() => accepted,
                Ok(()) = gateway_keys.changed() => {
                    gateways.send_modify(|gateways| {
                        gateways.replace_keys(&gateway_keys.borrow_and_update());
                        let (keys, runtimes) = gateways.list_reservations(config, gateway_threads);
                        listener.set_listed_keys(&keys, runtimes);
                    });
                    continue;
                }
            };
            let key = peer_key.map(PublicKey);
            let find_index = move |gateways: &ListedGateways| gateways.find_index(key?);
            let (gateway_index, mut gateways) =
                (find_index(&gateways.borrow()), gateways.subscribe());
            let (role, client) = match gateway_index {
                _ if key == Some(config.relay_key) => (Role::Relay, ClientId::Validator(own_index)),
                Some(index) => (Role::Gateway, ClientId::Gateway(index)),
                None if key.is_some_and(|key| config.history_keys.contains(&key)) => {
                    (Role::Delegate, ClientId::Validator(own_index))
                }
                None => (Role::Public, ClientId::Address(identify_source(peer_address.ip()))),
            };
            let client = RequestSource { connection, role, client };
            let slot_requests =
                (role == Role::Gateway).then(|| Arc::new(SlotRequests::new(sender.clone())));
            self.senders.insert_sender(connection, sender, slot_requests.clone());
            let mut session = Session::new(client, peer_key, pools.clone());
            session.consumer = peer_key.and_then(|key| self.consumers.get(&key).cloned());
            let (runtime, inbox) = match client.client {
                ClientId::Gateway(index) => (find_thread(index), &inboxes.gateways),
                _ if role == Role::Relay => (None, &inboxes.listed),
                _ => (None, &inboxes.unlisted),
            };
            let verifies_certificates = runtime.is_some();
            let runtime = runtime.map_or_else(Handle::current, |runtime| runtime.handle().clone());
            let (connections, inbox) = (self.clone(), inbox.clone());
            runtime.spawn(async move {
                let (requests, refusals) = (slot_requests.as_deref(), RefusalQueue::default());
                let Err(reason) = tokio::select! {
                    result = connections.read_requests(session, &mut receiver, requests, &refusals, verifies_certificates, &inbox) => result,
                    result = connections.send_refusals(connection, &refusals) => result,
                    result = connections.repeat_requests(client, requests, &inbox) => result,
                    // The client reconnects, and gets its new role.
                    Ok(_) = gateways.wait_for(|gateways| find_index(gateways) != gateway_index) => {
                        Err(anyhow!("its key was listed or withdrawn"))
                    }
                };
                tracing::debug!(%peer_address, ?role, %reason, "closed a connection");
                connections.senders.remove_sender(connection);
                inbox.send(Input::Event(Event::Disconnected(connection))).await.ok();
            });
        }
        Ok(())
    }

    async fn read_requests(
        &self,
        mut session: Session,
        receiver: &mut FrameReceiver,
        slot_requests: Option<&SlotRequests>,
        refusals: &RefusalQueue,
        verifies_certificates: bool,
        inbox: &Inbox,
    ) -> Result<std::convert::Infallible> {
        let received_bytes = metrics::counter!("quorumpay_validator_received_bytes_total");
        // A delegate's undecoded frame counts as its previous request did.
        let mut source = session.get_configured_source();
        let RequestSource { connection, role, .. } = source;
        let mut throttle = Throttle::new(self.side_budget.clone());
        let (mut pacer, mut shed_requests) = (FloodPacer::default(), Vec::new());
        let requested_transfers = monitoring::get_requested_transfer_counter(role);
        let budget = match role {
            Role::Public => self.public_frame_budget.clone(),
            _ => FrameBudget::default(),
        };
        loop {
            let poll_frame = || unconstrained(receiver.receive()).now_or_never();
            let queued_frame =
                (throttle.is_active() || pacer.is_flooding()).then(poll_frame).flatten();
            let was_queued = queued_frame.is_some();
            if !was_queued || shed_requests.len() >= MAX_SHED_REQUESTS_PER_EVENT {
                report_shed_requests(inbox, &mut shed_requests).await;
            }
            let frame = match queued_frame {
                Some(result) => result?,
                None => {
                    if let Some(round_time) = pacer.finish_round() {
                        self.coalescer.wait_for_round(round_time).await;
                    }
                    receiver.receive().await?
                }
            };
            let received_at = Instant::now();
            received_bytes.increment(frame.len() as u64);
            if !throttle.admit_frame(source, frame.len(), was_queued, pacer.is_flooding()).await {
                let id = codec::decode(frame.get(..size_of::<u64>()).unwrap_or_default())?;
                refusals.push_id(id);
                if source.role == Role::Public
                    && let Ok(Envelope::<Request> { body, .. }) = codec::decode(&frame)
                {
                    pacer.record_request(&body);
                    shed_requests.extend(body.get_batch().is_some().then_some(body));
                }
                consume_budget().await;
                continue;
            }
            let permit = budget.acquire_permit(&frame).await;
            if let Some(id) = Envelope::find_unsupported_id(&frame) {
                self.reject_request(connection, id, Rejection::Unsupported);
                continue;
            }
            let request: Envelope<Request> = codec::decode(&frame)?;
            if source.role == Role::Public
                && pacer.record_request(&request.body)
                && throttle.try_shed_excess(frame.len())
            {
                refusals.push_id(request.id);
                shed_requests.push(request.body);
                consume_budget().await;
                continue;
            }
            report_shed_requests(inbox, &mut shed_requests).await;
            if let Some(batch) = request.body.get_batch() {
                requested_transfers.increment(batch.transfers.len() as u64);
                if role == Role::Public {
                    self.coalescer.record_vote_request(batch.transfers.len());
                }
            }
            if slot_requests.is_some_and(|requests| !requests.admit_request(&request, frame.len()))
            {
                continue;
            }
            if role == Role::Gateway && !throttle.admit_gateway_request(&request.body, frame.len())
            {
                self.reject_request(connection, request.id, Rejection::Overloaded);
                continue;
            }
            source = match session.identify_client(
                self.network.get_committee(),
                read_unix_time(),
                &request.body,
            ) {
                Ok(source) => source,
                Err(rejection) => {
                    self.reject_request(connection, request.id, rejection);
                    continue;
                }
            };
            let timer = monitoring::find_receipt_histogram(request.body.get_class())
                .filter(|_| role == Role::Gateway)
                .map(|histogram| ReceiptTimer { received_at, histogram });
            let turn = match request.body {
                Request::Certify(_) if verifies_certificates => {
                    Some(self.gateway_turns.wait_for_turn(source.client).await)
                }
                _ => None,
            };
            let mut request = IncomingRequest::new(source, request, frame.len());
            if CERTIFICATES.with(|group| request.join_group(group)) && verifies_certificates {
                // The thread's other gateways add theirs, and wait for at most one of each gateway.
                yield_now().await;
                request.verify_certificate(&self.network);
            }
            drop(turn);
            inbox
                .send(Input::Request(request, timer, permit))
                .await
                .ok()
                .context("the validator has stopped")?;
        }
    }

    fn reject_request(&self, connection: ConnectionId, id: u64, rejection: Rejection) {
        let response = Envelope { id, body: Response::Rejected(rejection) };
        self.send_replies(vec![RoutedResponse { connection, response }]);
    }

    async fn send_refusals(
        &self,
        connection: ConnectionId,
        refusals: &RefusalQueue,
    ) -> Result<std::convert::Infallible> {
        loop {
            for id in refusals.take_ids().await {
                self.reject_request(connection, id, Rejection::Overloaded);
                consume_budget().await;
            }
        }
    }

    /// Passes a listed gateway's deferred requests to the state machine again.
    async fn repeat_requests(
        &self,
        source: RequestSource,
        slot_requests: Option<&SlotRequests>,
        inbox: &Inbox,
    ) -> Result<std::convert::Infallible> {
        let Some(slot_requests) = slot_requests else { return std::future::pending().await };
        loop {
            let (request, frame_bytes) = slot_requests.take_deferred_request().await;
            let request = IncomingRequest::new(source, request, frame_bytes);
            let input = Input::Request(request, None, FramePermit::default());
            inbox.send(input).await.ok().context("the validator has stopped")?;
        }
    }

    /// Sends `replies` without blocking, those of one connection together. Any thread may call it.
    pub fn send_replies(&self, mut replies: Vec<RoutedResponse>) {
        replies.sort_by_key(|reply| reply.connection);
        for group in replies.chunk_by(|left, right| left.connection == right.connection) {
            self.senders
                .send_responses(group[0].connection, group.iter().map(|reply| &reply.response));
        }
    }
}

async fn report_shed_requests(inbox: &Inbox, requests: &mut Vec<Request>) {
    if !requests.is_empty() {
        inbox.send(Input::Event(Event::Shed(std::mem::take(requests)))).await.ok();
    }
}
