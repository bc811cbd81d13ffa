//! The event loop. Connections lose nothing, and each link has a constant delay.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use foldhash::HashSet;
use quorumpay_client::{RouterAction, RouterEvent, stream::FrameBuilder};
use quorumpay_protocol::{
    GatewayEntry, Network, Signature, SigningKey, ValidatorIndex, codec,
    message::{Envelope, Request, Response},
    testing::TestNetwork,
};
use quorumpay_testkit::{Cluster, byzantine::ResponseMutator};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    Behavior, FloodMeasurements, Measurements, Scenario,
    flood::{FLOOD_ACCOUNT_COUNT, FLOOD_WARM_UP, FloodClient, MODEST_SHARE},
    gateway::{Destination, GatewayHost},
    scenario::START_TIME,
    source::{INITIAL_BALANCE, Sources},
    validator::ValidatorHost,
};

const ARRIVAL_INTERVAL: Duration = Duration::from_millis(1);
/// The one-way delay between a client and a gateway.
const CLIENT_DELAY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Process {
    Gateway(usize),
    Source(usize),
}

enum Event {
    Arrivals,
    Timeout(Process),
    ClientFrame { gateway: usize, source: usize, frame: Bytes },
    RouterInput { source: usize, event: RouterEvent },
    Request { validator: usize, gateway: usize, frame: Bytes },
    Response { gateway: usize, validator: usize, response: Box<Envelope<Response>> },
}

struct Simulation<'a> {
    scenario: &'a Scenario,
    /// The time since the start.
    now: Duration,
    /// By time, and then in the order of scheduling.
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    /// The key in `events` of each process's timeout.
    timeouts: BTreeMap<Process, (Duration, u64)>,
    random: ChaCha8Rng,
    validators: Vec<ValidatorHost>,
    gateways: Vec<GatewayHost>,
    sources: Sources,
    /// The flooding and the modest client of each flood.
    flood_clients: Vec<FloodClient>,
    /// The signatures of the distinct transfers in all vote requests. A replay is new at each gateway.
    /// Never iterated.
    admitted: HashSet<(Signature, Option<usize>)>,
}

/// Equal scenarios give equal measurements.
pub fn run_scenario(scenario: &Scenario) -> Measurements {
    let mut simulation = Simulation::new(scenario);
    simulation.schedule_event(Duration::ZERO, Event::Arrivals);
    while let Some(((time, _), event)) = simulation.events.pop_first()
        && time < scenario.get_duration()
    {
        simulation.now = time;
        simulation.handle_event(event);
    }
    let honest = simulation.validators.iter().filter(|host| host.behavior == Behavior::Honest);
    let requested_count = honest.map(|host| host.requested_count).max().unwrap_or(0);
    let amplification = requested_count as f64 / simulation.admitted.len() as f64;
    let slow = simulation.validators.last().expect("the committee is not empty");
    let measured_s = (scenario.get_duration() - FLOOD_WARM_UP).as_secs_f64();
    let measure_flood = |(&(class, _), clients): (_, &[FloodClient])| {
        let [flooding_client, modest_client] = [0, 1].map(|index| clients[index].reply_counts);
        let rate = (flooding_client.served + modest_client.served) as f64 / measured_s;
        FloodMeasurements {
            class,
            goodput_ratio: rate / class.get_capacity(),
            flooding_client,
            modest_client,
        }
    };
    let floods = scenario.floods.iter().zip(simulation.flood_clients.chunks(2)).map(measure_flood);
    Measurements::compute(
        scenario,
        &simulation.sources.payments,
        &slow.apply_periods,
        amplification,
        floods.collect(),
    )
}

impl<'a> Simulation<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(scenario.seed);
        let final_rate = scenario.get_rate(Duration::MAX);
        let payment_count: f64 = (0..=scenario.get_duration().as_secs())
            .map(|second| scenario.get_rate(Duration::from_secs(second)).max(final_rate))
            .sum();
        let payer_count = (1.1 * payment_count) as usize;
        let flood_account_count = 2 * scenario.floods.len() * FLOOD_ACCOUNT_COUNT;
        let balances = vec![INITIAL_BALANCE; payer_count + flood_account_count];
        let Cluster { test, nodes, .. } =
            Cluster::start(TestNetwork::new(scenario.get_validator_count(), &balances));
        let validators = Vec::from_iter(nodes.into_iter().enumerate().map(|(index, node)| {
            ValidatorHost::new(scenario, node, ResponseMutator::for_validator(&test, index))
        }));
        let loads = scenario
            .floods
            .iter()
            .flat_map(|&(class, load)| [(class, load), (class, MODEST_SHARE)]);
        let flood_clients = Vec::from_iter(loads.enumerate().map(|(index, (class, load))| {
            FloodClient::new(&test, class, load, payer_count + index * FLOOD_ACCOUNT_COUNT)
        }));
        let network = add_gateways(&test.network, scenario.gateway_count);
        let gateways = Vec::from_iter((0..scenario.gateway_count).map(|_| {
            let mut gateway = GatewayHost::new(scenario, network.clone(), random.random());
            for (index, host) in (0..).zip(&validators) {
                if host.behavior != Behavior::Down {
                    gateway
                        .machine
                        .get_driver_mut()
                        .handle_connected(START_TIME, ValidatorIndex(index));
                }
            }
            gateway
        }));
        Self {
            scenario,
            now: Duration::ZERO,
            events: BTreeMap::new(),
            event_count: 0,
            timeouts: BTreeMap::new(),
            sources: Sources::new(scenario, &network, &mut random),
            flood_clients,
            random,
            validators,
            gateways,
            admitted: HashSet::default(),
        }
    }

    fn schedule_event(&mut self, time: Duration, event: Event) -> (Duration, u64) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
        (time, self.event_count)
    }

    /// `timeout` is on the process's clock.
    fn set_timeout(&mut self, process: Process, timeout: Option<Duration>) {
        self.timeouts.remove(&process).and_then(|key| self.events.remove(&key));
        if let Some(timeout) = timeout {
            let time = timeout.saturating_sub(START_TIME).max(self.now);
            let key = self.schedule_event(time, Event::Timeout(process));
            self.timeouts.insert(process, key);
        }
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Arrivals => {
                (0..self.sources.sources.len()).for_each(|source| self.submit_arrivals(source));
                self.submit_floods();
                self.schedule_event(now + ARRIVAL_INTERVAL, Event::Arrivals);
            }
            Event::Timeout(Process::Source(source)) => self.poll_source(source),
            Event::Timeout(Process::Gateway(gateway)) => self.poll_gateway(gateway),
            Event::ClientFrame { gateway, source, frame } => {
                self.gateways[gateway].handle_client_frame(now, source, frame);
                self.poll_gateway(gateway);
            }
            Event::RouterInput { source, event } => {
                self.sources.sources[source].router.handle_event(START_TIME + now, event);
                self.poll_source(source);
            }
            Event::Request { validator, gateway, frame } => {
                self.serve_request(validator, gateway, &frame)
            }
            Event::Response { gateway, validator, response } => {
                let driver = self.gateways[gateway].machine.get_driver_mut();
                driver.handle_response(
                    START_TIME + now,
                    ValidatorIndex(validator as u8),
                    *response,
                );
                self.poll_gateway(gateway);
            }
        }
    }

    fn submit_arrivals(&mut self, source: usize) {
        let Self { scenario, now, sources, random, .. } = self;
        let Some(unrouted) =
            sources.submit_arrivals(scenario, source, *now, ARRIVAL_INTERVAL, random)
        else {
            return;
        };
        let mut builder = FrameBuilder::default();
        for (tag, operation) in unrouted {
            builder.push_operation(tag, &operation);
        }
        for frame in builder.take_frames() {
            let gateway = self.random.random_range(0..self.gateways.len());
            self.schedule_event(
                self.now + CLIENT_DELAY,
                Event::ClientFrame { gateway, source, frame },
            );
        }
        self.poll_source(source);
    }

    fn submit_floods(&mut self) {
        if self.flood_clients.is_empty() {
            return;
        }
        let gateway = self.random.random_range(0..self.gateways.len());
        for (index, client) in self.flood_clients.iter_mut().enumerate() {
            self.gateways[gateway].submit_flood(self.now, index, client.take_arrivals(self.now));
        }
        self.poll_gateway(gateway);
    }

    fn serve_request(&mut self, validator: usize, gateway: usize, frame: &[u8]) {
        let Envelope::<Request> { id, body } =
            codec::decode(frame).expect("the driver's frames decode");
        let transfers = body.get_batch().into_iter().flat_map(|batch| &batch.transfers);
        self.admitted.extend(transfers.map(|signed| {
            (signed.signature, self.sources.replayed.contains(&signed.signature).then_some(gateway))
        }));
        let host = &mut self.validators[validator];
        let Some((send_time, body)) = host.serve_request(self.now, gateway, body, &mut self.random)
        else {
            return;
        };
        let mut delay = self.scenario.round_trip / 2;
        if validator + 1 == self.validators.len()
            && self.scenario.get_outage().is_some_and(|outage| send_time >= outage.start)
        {
            delay += self.scenario.get_route_increase();
        }
        let response = Box::new(Envelope { id, body });
        self.schedule_event(send_time + delay, Event::Response { gateway, validator, response });
    }

    fn poll_gateway(&mut self, gateway: usize) {
        for (time, destination, frame) in self.gateways[gateway].poll_frames(self.now) {
            let (delay, event) = match destination {
                Destination::Validator(validator) => {
                    (self.scenario.round_trip / 2, Event::Request { validator, gateway, frame })
                }
                Destination::Source(source) => (
                    CLIENT_DELAY,
                    Event::RouterInput { source, event: RouterEvent::Frame(gateway, frame) },
                ),
            };
            self.schedule_event(time + delay, event);
        }
        for (client, reply) in
            self.gateways[gateway].flood_replies.drain(..).filter(|_| self.now >= FLOOD_WARM_UP)
        {
            self.flood_clients[client].record_reply(&reply);
        }
        self.set_timeout(
            Process::Gateway(gateway),
            self.gateways[gateway].machine.get_next_timeout(),
        );
    }

    fn poll_source(&mut self, source: usize) {
        let output = self.sources.sources[source].router.poll(START_TIME + self.now);
        for action in output.actions {
            let event = match action {
                RouterAction::Connect(gateway) => {
                    Event::RouterInput { source, event: RouterEvent::Connected(gateway) }
                }
                RouterAction::Send(gateway, frame) => Event::ClientFrame { gateway, source, frame },
                RouterAction::Close(_) => continue,
            };
            self.schedule_event(self.now + CLIENT_DELAY, event);
        }
        let timeout = match self.sources.handle_completions(source, self.now, output.completions) {
            true => Some(Duration::ZERO),
            false => self.sources.sources[source].router.get_next_timeout(),
        };
        self.set_timeout(Process::Source(source), timeout);
    }
}

fn add_gateways(network: &Network, gateway_count: usize) -> Arc<Network> {
    let mut file = network.get_file().clone();
    file.gateways.extend((0..gateway_count).map(|index| GatewayEntry {
        public_key: SigningKey::from_seed(&[index as u8; 32]).get_public_key(),
        endpoint: format!("127.0.0.1:{index}"),
        http_url: None,
        validator: None,
    }));
    Arc::new(Network::new(file).expect("the gateway entries are valid"))
}
