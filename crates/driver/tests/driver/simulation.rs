//! One driver and the testkit's validators, in virtual time. A response arrives one round trip after
//! its request: the validators' own delays pass on their clocks, and not on the driver's.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use quorumpay_driver::{
    BatchStatistics, Driver, DriverConfig, Operation, Outcome, RecordStatistics, Reply,
    TransferClass, ValidatorSet, verify_operations,
};
use quorumpay_protocol::{
    Certificate, SignedTransfer, ValidatorIndex, codec,
    message::{Envelope, Request, Response},
    testing::TestNetwork,
};
use quorumpay_testkit::Cluster;

use crate::behavior::Behavior;

/// The genesis balance of each account.
pub const INITIAL_BALANCE: u64 = 1000;
/// The longest test pays from 4,000 accounts, and [`Simulation::submit_payment`] skips the first 100.
const ACCOUNT_COUNT: usize = 4200;

/// A validator as the driver sees it.
#[derive(Clone, Copy)]
struct Peer {
    behavior: Behavior,
    round_trip: Duration,
    /// Delays every response but a status.
    queueing_delay: Duration,
}

pub const fn to_duration(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub struct Simulation {
    pub cluster: Cluster,
    pub driver: Driver<usize>,
    peers: Vec<Peer>,
    pub now: Duration,
    /// Every request that the driver has sent.
    pub requests: Vec<(ValidatorSet, Request)>,
    pub batches: Vec<BatchStatistics>,
    pub records: Vec<RecordStatistics>,
    /// The class of the next submissions.
    pub class: TransferClass,
    /// For each tag, its submission time and its replies with their latencies.
    operations: Vec<(Duration, Vec<(Duration, Reply)>)>,
    /// By arrival time and then by send order.
    responses: BTreeMap<(Duration, usize, ValidatorIndex), Envelope<Response>>,
}

impl Simulation {
    pub fn new(validator_count: usize) -> Self {
        Self::with_config(validator_count, DriverConfig::default())
    }

    pub fn with_config(validator_count: usize, config: DriverConfig) -> Self {
        let test = TestNetwork::new(validator_count, &[INITIAL_BALANCE; ACCOUNT_COUNT]);
        Self::from_cluster(Cluster::start(test), config)
    }

    pub fn from_cluster(mut cluster: Cluster, config: DriverConfig) -> Self {
        let validator_count = cluster.nodes.len();
        // Longer steps would let a validator's clock run so far ahead that it evicts batches.
        cluster.nodes.iter_mut().for_each(|node| node.poll_interval = to_duration(1));
        let mut simulation = Self {
            driver: Driver::new(cluster.test.network.clone(), config, 0),
            cluster,
            peers: vec![
                Peer {
                    behavior: Behavior::Honest,
                    round_trip: to_duration(2),
                    queueing_delay: Duration::ZERO
                };
                validator_count
            ],
            now: Duration::from_secs(1_800_000_000),
            requests: Vec::new(),
            batches: Vec::new(),
            records: Vec::new(),
            class: TransferClass::Regular,
            operations: Vec::new(),
            responses: BTreeMap::new(),
        };
        simulation.connect_validators(0..validator_count);
        simulation
    }

    pub fn set_behavior(&mut self, validators: Range<usize>, behavior: Behavior) {
        self.peers[validators].iter_mut().for_each(|validator| validator.behavior = behavior);
    }

    pub fn set_round_trip(&mut self, validators: Range<usize>, milliseconds: u64) {
        let validators = self.peers[validators].iter_mut();
        validators.for_each(|validator| validator.round_trip = to_duration(milliseconds));
    }

    pub fn set_queueing_delay(&mut self, validators: Range<usize>, milliseconds: u64) {
        let validators = self.peers[validators].iter_mut();
        validators.for_each(|validator| validator.queueing_delay = to_duration(milliseconds));
    }

    pub fn connect_validators(&mut self, validators: Range<usize>) {
        validators.for_each(|i| self.driver.handle_connected(self.now, ValidatorIndex(i as u8)));
    }

    /// Also loses the responses that are under way.
    pub fn disconnect_validators(&mut self, validators: Range<usize>) {
        self.responses
            .retain(|(_, _, validator), _| !validators.contains(&usize::from(*validator)));
        validators.for_each(|i| self.driver.handle_disconnected(self.now, ValidatorIndex(i as u8)));
    }

    /// Applies a transfer at some validators, without the driver.
    pub fn apply_transfer(&mut self, validators: Range<usize>, transfer: &SignedTransfer) {
        self.apply_batch(validators, std::slice::from_ref(transfer));
    }

    pub fn apply_batch(&mut self, validators: Range<usize>, transfers: &[SignedTransfer]) {
        self.cluster.apply_records(validators, &[self.cluster.test.certify_batch(transfers)]);
    }

    pub fn lock_transfer(&mut self, validators: Range<usize>, transfer: &SignedTransfer) {
        self.cluster.lock_transfers(validators, std::slice::from_ref(transfer));
    }

    pub fn sign_transfer(
        &self,
        sender: usize,
        sequence: u64,
        outputs: &[(usize, u64)],
    ) -> SignedTransfer {
        self.cluster.test.sign_transfer(sender, sequence, outputs)
    }

    /// Returns the number of transfers that each validator has applied.
    pub fn get_applied_counts(&self) -> Vec<u64> {
        self.cluster.nodes.iter().map(|node| node.get_status().applied_count).collect()
    }

    /// Returns the operation's tag.
    pub fn submit_operation(&mut self, operation: Operation) -> usize {
        let tag = self.operations.len();
        self.operations.push((self.now, Vec::new()));
        let (mut valid, _) =
            verify_operations(&self.cluster.test.network, self.now, vec![(tag, operation)]);
        self.driver.submit_in_class(
            self.now,
            tag,
            valid.pop().expect("the operation is valid").1,
            self.class,
            quorumpay_sansio::ClientId(0),
        );
        tag
    }

    pub fn submit_transfer(&mut self, transfer: &SignedTransfer) -> usize {
        let transfer = transfer.clone();
        self.submit_operation(Operation::Submit { transfer, notify_spendable: false })
    }

    /// Submits a payment from an unused account.
    pub fn submit_payment(&mut self) -> usize {
        self.submit_transfer(&self.cluster.test.sign_transfer(
            100 + self.operations.len(),
            0,
            &[(1, 1)],
        ))
    }

    /// Submits one payment per millisecond, and returns their tags.
    pub fn run_load(&mut self, duration_ms: usize) -> Range<usize> {
        let first_tag = self.operations.len();
        for _ in 0..duration_ms {
            self.submit_payment();
            self.run_for(1);
        }
        first_tag..self.operations.len()
    }

    pub fn run_for(&mut self, milliseconds: u64) {
        let end = self.now + to_duration(milliseconds);
        loop {
            self.poll_driver();
            let timeout = self.driver.get_next_timeout();
            assert!(timeout.is_none_or(|time| time > self.now), "a poll left a timer due");
            let arrival = self.responses.first_key_value().map(|((time, ..), _)| *time);
            let Some(next) = timeout.into_iter().chain(arrival).min().filter(|t| *t <= end) else {
                self.now = end;
                return;
            };
            self.now = next;
            if arrival == Some(next) {
                let ((.., validator), response) = self.responses.pop_first().unwrap();
                self.driver.handle_frame(next, validator, &codec::encode(&response)).unwrap();
            }
        }
    }

    /// Runs past every timeout, and checks that the driver retains no work.
    pub fn run_until_idle(&mut self) {
        self.run_for(20_000);
        assert_eq!(self.driver.get_next_timeout(), None);
    }

    pub fn get_replies(&self, tag: usize) -> Vec<Reply<Certificate>> {
        self.operations[tag].1.iter().map(|(_, reply)| reply.clone().build_certificate()).collect()
    }

    /// Returns the only reply of `tag`.
    pub fn get_reply(&self, tag: usize) -> Reply<Certificate> {
        let [reply] = self.get_replies(tag).try_into().expect("the operation has one reply");
        reply
    }

    /// Returns the verified certificate of a final transfer.
    pub fn get_certificate(&self, tag: usize) -> Certificate {
        match self.get_reply(tag) {
            Reply::Outcome(Outcome::Final(certificate)) => {
                certificate.verify(&self.cluster.test.network).unwrap();
                certificate
            }
            reply => panic!("operation {tag} is not final: {reply:?}"),
        }
    }

    /// Returns the time until the first reply.
    pub fn get_latency(&self, tag: usize) -> Duration {
        self.operations[tag].1[0].0
    }

    /// Checks that all `tags` are final, and returns their sorted latencies.
    pub fn get_final_latencies(&self, tags: Range<usize>) -> Vec<Duration> {
        for tag in tags.clone() {
            assert!(matches!(self.get_reply(tag), Reply::Outcome(Outcome::Final(_))), "tag {tag}");
        }
        let mut latencies: Vec<_> = tags.map(|tag| self.get_latency(tag)).collect();
        latencies.sort();
        latencies
    }

    /// Counts the matching requests, once for each recipient.
    pub fn count_requests(&self, is_counted: impl Fn(&Request) -> bool) -> usize {
        let counted = self.requests.iter().filter(|(_, request)| is_counted(request));
        counted.map(|(validators, _)| validators.len()).sum()
    }

    /// Counts the transfers in all vote requests to `validator`.
    pub fn count_requested_votes(&self, validator: u8) -> usize {
        let requests =
            self.requests.iter().filter(|(set, _)| set.contains(ValidatorIndex(validator)));
        requests.filter_map(|(_, request)| Some(request.get_batch()?.transfers.len())).sum()
    }

    fn poll_driver(&mut self) {
        self.cluster.now = self.cluster.now.max(self.now);
        let output = self.driver.poll(self.now);
        self.batches.extend(output.batches);
        self.records.extend(output.records);
        for completion in output.completions {
            let (submission_time, replies) = &mut self.operations[completion.tag];
            replies.push((self.now - *submission_time, completion.reply));
        }
        for frame in output.frames {
            assert!((frame.validators - self.driver.get_connected_validators()).is_empty());
            let Envelope::<Request> { id, body: request } = codec::decode(&frame.bytes).unwrap();
            for index in frame.validators.iter() {
                let Peer { behavior, round_trip, queueing_delay } = self.peers[usize::from(index)];
                let latency =
                    round_trip + queueing_delay * u32::from(request != Request::GetStatus);
                if let Some(body) =
                    behavior.answer_request(&mut self.cluster, index.into(), &request)
                {
                    let key = (self.now + latency, self.requests.len(), index);
                    self.responses.insert(key, Envelope { id, body });
                }
            }
            self.requests.push((frame.validators, request));
        }
    }
}
