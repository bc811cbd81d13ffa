//! One gateway and its validators. Each validator serves its requests in order at a finite rate, so
//! that unproductive work that reaches it delays payments.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumpay_client::{
    Operation, Outcome, Reply,
    driver::{DriverConfig, TransferClass},
};
use quorumpay_gateway::{ClientId, GatewayMachine, VerificationResult};
use quorumpay_protocol::{
    Certificate, SignedTransfer, ValidatorIndex, codec,
    cost::compute_request_cost,
    message::{Envelope, Request, Response},
    testing::TestNetwork,
};
use quorumpay_testkit::Cluster;

pub const HONEST_CLIENT: ClientId = ClientId(0);
/// Funded accounts. [`Simulation::submit_payment`] skips the first 1,000.
pub const ACCOUNT_COUNT: usize = 8000;
/// For a request's cost and its response: 20 MB/s, or about 130,000 payments per second.
const SERVICE_TIME_PER_BYTE: Duration = Duration::from_nanos(50);
const START_TIME: Duration = Duration::from_secs(1_800_000_000);

pub struct Simulation<const N: usize = 4> {
    pub cluster: Cluster,
    pub machine: GatewayMachine<usize>,
    pub now: Duration,
    /// For each validator, the delay of every response but a status.
    pub queueing_delays_ms: [u64; N],
    pub round_trip: Duration,
    pub service_time_per_byte: Duration,
    /// The duration of each verification job.
    pub verification_delay_ms: u64,
    /// The time from each admission to the poll that follows it.
    pub turn_duration: Duration,
    /// For each validator, its requests and the encoded length of each response.
    pub requests: [Vec<(Request, usize)>; N],
    /// For each validator, the polls that have returned frames for it. Those of one poll share a write.
    pub write_counts: [usize; N],
    /// By tag, with their latencies.
    pub replies: BTreeMap<usize, (Duration, Reply<Certificate>)>,
    /// The transfers with `notify_spendable` that are not final yet.
    spendable_tags: BTreeSet<usize>,
    operation_count: usize,
    payment_count: usize,
    /// For each validator, the time at which it has served all its requests.
    idle_times: [Duration; N],
    /// By arrival time and then by send order.
    responses: BTreeMap<(Duration, usize, ValidatorIndex), Envelope<Response>>,
    /// The running jobs, each with its end time.
    verifications: Vec<(Duration, VerificationResult<usize>)>,
}

pub fn build_submission(transfer: SignedTransfer) -> Operation {
    Operation::Submit { transfer, notify_spendable: false }
}

impl Simulation {
    pub fn new() -> Self {
        Self::start()
    }
}

impl<const N: usize> Simulation<N> {
    pub fn start() -> Self {
        Self::start_with_batch_delay(DriverConfig::default().batch_delay)
    }

    pub fn start_with_batch_delay(batch_delay: Duration) -> Self {
        let mut cluster = Cluster::start(TestNetwork::new(N, &[10_000; ACCOUNT_COUNT]));
        cluster.nodes.iter_mut().for_each(|node| node.poll_interval = Duration::from_millis(1));
        let config = DriverConfig {
            batch_delay,
            monitors_activity: true,
            cancels_deferred_requests: true,
            ..DriverConfig::default()
        };
        let mut machine =
            GatewayMachine::new(cluster.test.network.clone(), config, 1 << 16, |_| None, 0);
        for index in 0..N as u8 {
            machine.get_driver_mut().handle_connected(START_TIME, ValidatorIndex(index));
        }
        Self {
            cluster,
            machine,
            now: START_TIME,
            queueing_delays_ms: [0; N],
            round_trip: Duration::from_millis(2),
            service_time_per_byte: SERVICE_TIME_PER_BYTE,
            verification_delay_ms: 0,
            turn_duration: Duration::ZERO,
            requests: [const { Vec::new() }; N],
            write_counts: [0; N],
            replies: BTreeMap::new(),
            spendable_tags: BTreeSet::new(),
            operation_count: 0,
            payment_count: 0,
            idle_times: [START_TIME; N],
            responses: BTreeMap::new(),
            verifications: Vec::new(),
        }
    }

    /// Returns the operation's tag.
    pub fn submit_operation(&mut self, client: ClientId, operation: Operation) -> usize {
        self.spendable_tags
            .extend(operation.is_spendable_requested().then_some(self.operation_count));
        self.machine.submit_operations(self.now, client, [(self.operation_count, operation)]);
        self.operation_count += 1;
        self.operation_count - 1
    }

    /// Submits a payment of [`HONEST_CLIENT`] from an unused account.
    pub fn submit_payment(&mut self) -> usize {
        let transfer = self.cluster.test.sign_transfer(1000 + self.payment_count, 0, &[(1, 1)]);
        self.payment_count += 1;
        self.submit_operation(HONEST_CLIENT, build_submission(transfer))
    }

    /// In each millisecond, calls `submit_other` with its index and submits one payment. Returns the
    /// payments' tags.
    pub fn run_load(
        &mut self,
        duration_ms: usize,
        mut submit_other: impl FnMut(&mut Self, usize),
    ) -> Vec<usize> {
        Vec::from_iter((0..duration_ms).map(|time_ms| {
            submit_other(self, time_ms);
            let tag = self.submit_payment();
            self.run_for(1);
            tag
        }))
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        loop {
            self.poll_machine();
            let arrival = self.responses.first_key_value().map(|((time, ..), _)| *time);
            let end_times = self.verifications.iter().map(|(time, _)| *time);
            let next = end_times.chain(self.machine.get_next_timeout()).chain(arrival).min();
            let Some(next) = next.filter(|time| *time <= end) else { break };
            self.now = self.now.max(next);
            if arrival == Some(next) {
                let ((.., validator), response) = self.responses.pop_first().unwrap();
                let frame = codec::encode(&response);
                self.machine.get_driver_mut().handle_frame(self.now, validator, &frame).unwrap();
            }
        }
        self.now = self.now.max(end);
    }

    /// Runs past every timeout, and checks that each operation is answered and no longer accounted for.
    pub fn run_until_idle(&mut self) {
        self.run_for(20_000);
        assert_eq!((self.replies.len(), self.machine.get_open_count()), (self.operation_count, 0));
        for class in [TransferClass::Regular, TransferClass::Restricted] {
            assert_eq!(self.machine.get_driver().get_open_bytes(class), 0, "{class:?}");
        }
    }

    /// Checks that all `tags` are final, and returns their highest latency.
    pub fn get_max_final_latency(&self, tags: &[usize]) -> Duration {
        let latencies = tags.iter().map(|tag| match &self.replies[tag] {
            (latency, Reply::Outcome(Outcome::Final(_))) => *latency,
            (_, reply) => panic!("operation {tag} is not final: {reply:?}"),
        });
        latencies.max().expect("`tags` is not empty")
    }

    /// Sums `measure` over the requests to `validator`.
    pub fn sum_requests(&self, validator: usize, measure: impl Fn(&Request) -> usize) -> usize {
        self.requests[validator].iter().map(|(request, _)| measure(request)).sum()
    }

    /// Counts the transfers in all vote requests to `validator`.
    pub fn count_requested_votes(&self, validator: usize) -> usize {
        self.sum_requests(validator, |request| {
            request.get_batch().map_or(0, |batch| batch.transfers.len())
        })
    }

    fn finish_verifications(&mut self) {
        for (_, result) in self.verifications.extract_if(.., |(time, _)| *time <= self.now) {
            self.machine.handle_verification(self.now, result);
        }
    }

    fn poll_machine(&mut self) {
        self.cluster.now = self.cluster.now.max(self.now);
        let end_time = self.now + Duration::from_millis(self.verification_delay_ms);
        // Like the engine, it starts jobs between a result and the next poll.
        self.finish_verifications();
        let jobs = self.machine.admit_operations(self.now);
        self.verifications.extend(jobs.into_iter().map(|job| (end_time, job.run())));
        self.finish_verifications();
        self.now += self.turn_duration;
        let output = self.machine.poll(self.now);
        for completion in output.completions {
            let (tag, latency) = (completion.tag.tag, self.now - completion.tag.arrival_time);
            // Only the second reply of such a transfer is recorded.
            if matches!(completion.reply, Reply::Outcome(Outcome::Final(_)))
                && self.spendable_tags.remove(&tag)
            {
                continue;
            }
            let earlier = self.replies.insert(tag, (latency, completion.reply.build_certificate()));
            assert!(earlier.is_none(), "operation {tag} has two replies");
        }
        let recipients = output.frames.iter().flat_map(|frame| frame.validators.iter());
        for validator in BTreeSet::from_iter(recipients) {
            self.write_counts[usize::from(validator)] += 1;
        }
        for frame in output.frames {
            frame.validators.iter().for_each(|index| self.serve_request(index, &frame.bytes));
        }
    }

    fn serve_request(&mut self, validator: ValidatorIndex, frame: &[u8]) {
        let index = usize::from(validator);
        let Envelope::<Request> { id, body: request } = codec::decode(frame).unwrap();
        let body = self.cluster.send_intercepted_request(index, request.clone()).unwrap();
        let response_bytes = codec::get_encoded_length(&body);
        let mut send_time = self.now;
        if request != Request::GetStatus {
            let cost = compute_request_cost(&request, frame.len()) + response_bytes;
            let idle_time = &mut self.idle_times[index];
            *idle_time = self.now.max(*idle_time) + self.service_time_per_byte * cost as u32;
            send_time = *idle_time + Duration::from_millis(self.queueing_delays_ms[index]);
        }
        let key = (send_time + self.round_trip, self.requests[index].len(), validator);
        self.responses.insert(key, Envelope { id, body });
        self.requests[index].push((request, response_bytes));
    }
}
