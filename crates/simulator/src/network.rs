//! A link from each client to each validator, which carries encoded frames.
//!
//! The links are weaker than the TLS connections of the product: they also lose, duplicate and
//! reorder single frames. A connection that has lost a frame is reset some time later, as the
//! transport's receive timeout does, and its client then dials again.

use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use quorumpay_protocol::{
    codec,
    message::{Envelope, Request, Response},
};
use quorumpay_validator::{ConnectionId, RequestSource, Role};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    Counter,
    environment::{Draw, Event, Scheduler},
};

/// One in this many requests is recorded for the adversary to replay.
const RECORDING_INTERVAL: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ClientId {
    Relay(usize),
    Gateway(usize),
    Wallet(usize),
    Attack(usize),
    Issuer(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    ToValidator,
    ToClient,
}

pub enum LinkEvent {
    Dial(ClientId, usize),
    Frame(ConnectionId, Direction, Bytes),
    Reset(ConnectionId),
}

/// What a link event hands to a node.
pub enum Delivery {
    ToValidator { validator: usize, sender: ClientId, client: RequestSource, frame: Bytes },
    ToClient { client: ClientId, validator: usize, input: ClientInput },
}

#[derive(Debug)]
pub enum ClientInput {
    Connected,
    Disconnected,
    Response(Envelope<Response>),
}

/// The probability of each fault for one frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameFaults {
    pub loss: f64,
    pub duplication: f64,
    pub reordering: f64,
}

struct Link {
    role: Role,
    latency: Duration,
    connection: Option<ConnectionId>,
    /// By [`Direction`], the time until which a partition drops every frame.
    blocked_until: [Duration; 2],
    /// The time until which the client's process is down.
    down_until: Duration,
}

struct Connection {
    client: ClientId,
    validator: usize,
    /// False once the validator's process has ended.
    is_accepted: bool,
    is_reset_scheduled: bool,
    /// By [`Direction`], the arrival time of the last frame.
    last_arrivals: [Duration; 2],
}

pub struct Links {
    /// Never iterated, so its order cannot affect the run.
    links: HashMap<(ClientId, usize), Link>,
    connections: Vec<Connection>,
    is_listening: Vec<bool>,
    typical_latency: Duration,
    recorded_requests: Vec<Bytes>,
    pub clients: Vec<ClientId>,
    pub frame_faults: FrameFaults,
}

impl Links {
    pub fn new(validator_count: usize, typical_latency: Duration) -> Self {
        Self {
            links: HashMap::default(),
            connections: Vec::new(),
            is_listening: vec![false; validator_count],
            typical_latency,
            recorded_requests: Vec::new(),
            clients: Vec::new(),
            frame_faults: FrameFaults::default(),
        }
    }

    /// Creates the links of `client`. Only its own validator gives a relay the role of one.
    pub fn add_client(&mut self, scheduler: &mut Scheduler, client: ClientId, role: Role) {
        self.clients.push(client);
        for validator in 0..self.is_listening.len() {
            let (role, latency) = match client == ClientId::Relay(validator) {
                true => (Role::Relay, Duration::from_micros(100)),
                false => {
                    (role, self.typical_latency.mul_f64(scheduler.random.random_range(0.2..2.0)))
                }
            };
            let (blocked_until, down_until) = Default::default();
            let link = Link { role, latency, connection: None, blocked_until, down_until };
            self.links.insert((client, validator), link);
            scheduler.schedule_after(latency, Event::Link(LinkEvent::Dial(client, validator)));
        }
    }

    /// Closes the connections of a client whose process has ended. Its sent frames still arrive.
    pub fn restart_client(
        &mut self,
        scheduler: &mut Scheduler,
        client: ClientId,
        downtime: Duration,
    ) {
        for validator in 0..self.is_listening.len() {
            let link = self.get_link(client, validator);
            link.down_until = scheduler.now + downtime;
            if link.connection.take().is_some() {
                scheduler.schedule_after(downtime, Event::Link(LinkEvent::Dial(client, validator)));
            }
        }
    }

    pub fn start_listening(&mut self, validator: usize) {
        self.is_listening[validator] = true;
    }

    /// Ends the validator's side of its connections. Each client notices within `max_delay_ms`.
    pub fn stop_listening(
        &mut self,
        scheduler: &mut Scheduler,
        validator: usize,
        max_delay_ms: u64,
    ) {
        self.is_listening[validator] = false;
        for (id, connection) in (0..).zip(&mut self.connections) {
            if connection.validator == validator && std::mem::take(&mut connection.is_accepted) {
                let delay = scheduler.random.draw_ms(0..max_delay_ms);
                scheduler.schedule_after(delay, Event::Link(LinkEvent::Reset(id)));
            }
        }
    }

    pub fn block_link(
        &mut self,
        client: ClientId,
        validator: usize,
        direction: Direction,
        end: Duration,
    ) {
        let blocked_until = &mut self.get_link(client, validator).blocked_until[direction as usize];
        *blocked_until = end.max(*blocked_until);
    }

    fn get_link(&mut self, client: ClientId, validator: usize) -> &mut Link {
        self.links.get_mut(&(client, validator)).expect("each client has a link to each validator")
    }

    /// Sends an encoded request, or drops it if the link has no connection.
    pub fn send_frame(
        &mut self,
        scheduler: &mut Scheduler,
        client: ClientId,
        validator: usize,
        frame: Bytes,
    ) {
        if let Some(connection) = self.get_link(client, validator).connection {
            if scheduler.random.random_ratio(1, RECORDING_INTERVAL) && is_worth_replaying(&frame) {
                self.recorded_requests.push(frame.clone());
            }
            self.transmit_frame(scheduler, connection, Direction::ToValidator, frame);
        }
    }

    pub fn send_request(
        &mut self,
        scheduler: &mut Scheduler,
        client: ClientId,
        validator: usize,
        request: &Envelope<Request>,
    ) {
        self.send_frame(scheduler, client, validator, codec::encode(request).into());
    }

    pub fn send_response(
        &mut self,
        scheduler: &mut Scheduler,
        connection: ConnectionId,
        response: &Envelope<Response>,
    ) {
        let frame = codec::encode(response).into();
        self.transmit_frame(scheduler, connection, Direction::ToClient, frame);
    }

    pub fn get_client(&self, connection: ConnectionId) -> ClientId {
        self.connections[connection as usize].client
    }

    pub fn draw_recorded_request(&self, scheduler: &mut Scheduler) -> Option<Bytes> {
        self.recorded_requests.choose(&mut scheduler.random).cloned()
    }

    fn transmit_frame(
        &mut self,
        scheduler: &mut Scheduler,
        id: ConnectionId,
        direction: Direction,
        frame: Bytes,
    ) {
        let connection = &mut self.connections[id as usize];
        let link = &self.links[&(connection.client, connection.validator)];
        let FrameFaults { loss, duplication, reordering } = self.frame_faults;
        if scheduler.now < link.blocked_until[direction as usize]
            || scheduler.random.random_bool(loss)
        {
            scheduler.coverage.increment(Counter::DroppedFrames);
            if !std::mem::replace(&mut connection.is_reset_scheduled, true) {
                let delay = scheduler.random.draw_ms(10..2000);
                scheduler.schedule_after(delay, Event::Link(LinkEvent::Reset(id)));
            }
            return;
        }
        if scheduler.random.random_bool(duplication) {
            scheduler.coverage.increment(Counter::DuplicatedFrames);
            let delay = scheduler.random.draw_delay(4 * link.latency);
            scheduler
                .schedule_after(delay, Event::Link(LinkEvent::Frame(id, direction, frame.clone())));
        }
        let arrival = if scheduler.random.random_bool(reordering) {
            scheduler.coverage.increment(Counter::ReorderedFrames);
            scheduler.now + scheduler.random.draw_delay(4 * link.latency)
        } else {
            let latency = link.latency.mul_f64(scheduler.random.random_range(1.0..1.5));
            let last_arrival = &mut connection.last_arrivals[direction as usize];
            *last_arrival = (scheduler.now + latency).max(*last_arrival);
            *last_arrival
        };
        scheduler.schedule_at(arrival, Event::Link(LinkEvent::Frame(id, direction, frame)));
    }

    pub fn handle_event(
        &mut self,
        scheduler: &mut Scheduler,
        event: LinkEvent,
    ) -> Option<Delivery> {
        let (id, frame) = match event {
            LinkEvent::Dial(client, validator) => {
                return self.dial_validator(scheduler, client, validator);
            }
            LinkEvent::Frame(id, direction, frame) => (id, Some((direction, frame))),
            LinkEvent::Reset(id) => (id, None),
        };
        let Connection { client, validator, is_accepted, .. } = self.connections[id as usize];
        let link = self.get_link(client, validator);
        let input = match frame {
            Some((Direction::ToValidator, frame)) => {
                let (ClientId::Relay(index)
                | ClientId::Gateway(index)
                | ClientId::Wallet(index)
                | ClientId::Attack(index)
                | ClientId::Issuer(index)) = client;
                let source = RequestSource::new(index as u64, link.role);
                let (sender, client) = (client, RequestSource { connection: id, ..source });
                return is_accepted.then_some(Delivery::ToValidator {
                    validator,
                    sender,
                    client,
                    frame,
                });
            }
            _ if link.connection != Some(id) => return None,
            Some((Direction::ToClient, frame)) => {
                ClientInput::Response(codec::decode(&frame).expect("every response decodes"))
            }
            None => {
                link.connection = None;
                scheduler
                    .schedule_after(link.latency, Event::Link(LinkEvent::Dial(client, validator)));
                ClientInput::Disconnected
            }
        };
        Some(Delivery::ToClient { client, validator, input })
    }

    fn dial_validator(
        &mut self,
        scheduler: &mut Scheduler,
        client: ClientId,
        validator: usize,
    ) -> Option<Delivery> {
        let (id, is_listening) =
            (self.connections.len() as ConnectionId, self.is_listening[validator]);
        let link = self.get_link(client, validator);
        let available_at = link.blocked_until.into_iter().fold(link.down_until, Duration::max);
        if !is_listening || scheduler.now < available_at {
            let time = available_at.max(scheduler.now) + scheduler.random.draw_ms(10..100);
            scheduler.schedule_at(time, Event::Link(LinkEvent::Dial(client, validator)));
            return None;
        }
        link.connection = Some(id);
        self.connections.push(Connection {
            client,
            validator,
            is_accepted: true,
            is_reset_scheduled: false,
            last_arrivals: Default::default(),
        });
        Some(Delivery::ToClient { client, validator, input: ClientInput::Connected })
    }
}

/// Excludes the relays' polling, which would otherwise be nearly all of the recorded requests.
fn is_worth_replaying(frame: &[u8]) -> bool {
    codec::decode::<Envelope<Request>>(frame).is_ok_and(|request| {
        !matches!(request.body, Request::ListRecords { .. } | Request::ListLocks { .. })
    })
}
