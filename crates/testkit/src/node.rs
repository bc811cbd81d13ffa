//! A real validator on memory disks, whose jobs, commits and maintenance run in the caller's thread.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use quorumpay_protocol::{
    KeyId, Network, ValidatorIndex,
    codec::get_encoded_length,
    message::{Envelope, Request, Response, Status},
    recovery::{RecoveryInput, RecoveryTask},
    testing::TestNetwork,
};
use quorumpay_storage::{MemoryDisk, MemoryMachine};
use quorumpay_validator::{
    Disks, Event, IncomingRequest, LedgerStore, LossPolicy, OpenError, RequestSource, Role,
    RoutedResponse, Settings, ValidatorComponents,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    byzantine::{Interceptor, ResponseMutator},
    inline::run_until_idle,
};

/// At least the longest delay of a batch or of a commit, so that one poll ends any such delay.
const DEFAULT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// No request waits for anything but those delays, so one that takes this much virtual time hangs.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Node {
    pub index: ValidatorIndex,
    pub machine: MemoryMachine,
    pub data: MemoryDisk,
    pub archive: MemoryDisk,
    pub watermark: MemoryDisk,
    /// Changes take effect at the next start.
    pub settings: Settings,
    /// Intercepts the responses of [`Self::poll_replies`] to every client but the node's own relay.
    pub interceptor: Option<Interceptor>,
    /// Intercepts the responses of [`Self::poll_replies`] to the node's own relay.
    pub relay_interceptor: Option<Interceptor>,
    /// The step by which the clock advances while a call waits for responses.
    pub poll_interval: Duration,
    now: Duration,
    /// A change takes effect at the next start.
    pub network: Arc<Network>,
    genesis: Vec<u8>,
    /// Draws a new seed for each start.
    random: ChaCha8Rng,
    /// `None` while the node is stopped.
    components: Option<ValidatorComponents>,
    /// The requests of [`Self::submit_request`] whose replies have not been polled.
    open_requests: VecDeque<(RequestSource, Envelope<Request>)>,
    replies: Vec<RoutedResponse>,
}

/// The life cycle.
impl Node {
    /// Initializes the disks of validator `index` of `test`. The node is stopped.
    pub fn create(test: &TestNetwork, index: usize) -> Self {
        let machine = MemoryMachine::new(index as u64);
        let node = Self {
            index: ValidatorIndex(index as u8),
            data: machine.create_disk(),
            archive: machine.create_disk(),
            watermark: machine.create_disk(),
            settings: Settings::new(&test.network, test.validator_keys[index].clone()),
            interceptor: None,
            relay_interceptor: None,
            poll_interval: DEFAULT_POLL_INTERVAL,
            now: Duration::ZERO,
            network: test.network.clone(),
            genesis: test.genesis.clone(),
            machine,
            random: ChaCha8Rng::seed_from_u64(index as u64),
            components: None,
            open_requests: VecDeque::new(),
            replies: Vec::new(),
        };
        LedgerStore::create(&node.get_disks(), node.get_key_id(), index as u64)
            .expect("the disks are empty");
        node
    }

    pub fn get_key_id(&self) -> KeyId {
        let key = self.network.get_committee().find_key(&self.settings.key.get_public_key());
        key.expect("the network has the node's key")
    }

    /// Does what `validator check` does with the disks.
    pub fn verify_files(&self) -> Result<(), OpenError> {
        self.get_disks().verify_files(self.network.get_id(), self.get_key_id().seat)
    }

    pub fn get_disks(&self) -> Disks {
        Disks {
            data: Arc::new(self.data.clone()),
            archive: Arc::new(self.archive.clone()),
            watermark: Arc::new(self.watermark.clone()),
        }
    }

    /// Opens whatever the disks hold, as a process does after any standby. The validator then needs
    /// attestations to become active.
    pub fn start(&mut self) {
        let (network, settings, seed) =
            (self.network.clone(), self.settings.clone(), self.random.random());
        let opened = LedgerStore::open(
            network,
            || Ok(&self.genesis[..]),
            &self.get_disks(),
            settings,
            LossPolicy::Recover,
            seed,
        );
        self.components = Some(opened.expect("a validator opens its own disks"));
    }

    /// Ends the validator as SIGKILL does: open requests are lost, and unsynced writes are not.
    pub fn stop(&mut self) {
        self.components = None;
        self.open_requests.clear();
        self.replies.clear();
    }

    /// Cuts the power, which drops or tears unsynced writes, and starts again.
    pub fn restart(&mut self) {
        self.machine.power_cycle();
        self.stop();
        self.start();
    }

    /// Restarts with empty data and archive disks.
    pub fn wipe_disks(&mut self) {
        self.data.wipe();
        self.archive.wipe();
        self.restart();
    }

    pub fn is_running(&self) -> bool {
        self.components.is_some()
    }

    pub fn get_status(&self) -> Status {
        self.components.as_ref().expect("the node is running").validator.get_status()
    }

    /// Lends the validator and its store to a test that schedules jobs and commits itself.
    pub fn get_components(&mut self) -> &mut ValidatorComponents {
        self.components.as_mut().expect("the node is running")
    }

    /// Submits attestations without evidence of a rollback, signed with the keys of `test`, for as
    /// long as the validator asks for any.
    pub fn submit_attestations(&mut self, test: &TestNetwork) {
        let mut input = RecoveryInput::Poll;
        for _ in &test.validator_keys {
            let response = self.send_request(Role::Relay, Request::Recover(input));
            let Response::Task(RecoveryTask::Attest { challenge, missing }) = response else {
                return;
            };
            let Some(&attester) = missing.first() else { return };
            let attester = ResponseMutator::for_validator(test, attester.into());
            input = RecoveryInput::Attestation(attester.forge_attestation(&challenge, None));
        }
    }
}

/// Time and requests.
impl Node {
    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Moves the node's clock to `time`, unless it is already later.
    pub fn advance_clock_to(&mut self, time: Duration) {
        self.now = self.now.max(time);
    }

    /// Queues a request, whose reply comes from [`Self::poll_replies`].
    pub fn submit_request(&mut self, client: RequestSource, request: Envelope<Request>) {
        self.open_requests.push_back((client, request.clone()));
        self.queue_request(client, request);
    }

    /// Does the work that is due, and returns the replies that the interceptors let through.
    pub fn poll_replies(&mut self) -> Vec<RoutedResponse> {
        self.run_due_work();
        let mut replies = Vec::new();
        for mut reply in mem::take(&mut self.replies) {
            let is_answered = |(client, request): &(RequestSource, Envelope<Request>)| {
                (client.connection, request.id) == (reply.connection, reply.response.id)
            };
            let index = self.open_requests.iter().position(is_answered);
            let open = index.and_then(|index| self.open_requests.remove(index));
            let (client, request) = open.expect("each reply answers an open request");
            let interceptor = match client.role {
                Role::Relay => &mut self.relay_interceptor,
                _ => &mut self.interceptor,
            };
            if let Some(interceptor) = interceptor {
                let Some(body) = interceptor(&request.body, reply.response.body) else { continue };
                reply.response.body = body;
            }
            replies.push(reply);
        }
        replies
    }

    /// Advances the clock until every open request is answered, and then polls the replies.
    pub fn wait_for_replies(&mut self) -> Vec<RoutedResponse> {
        self.wait_until(|node| node.replies.len() >= node.open_requests.len());
        self.poll_replies()
    }

    /// Submits `requests` together, with the ids 0, 1 and so on, and advances the clock until each is
    /// answered. Returns the validator's own replies, in their order of departure.
    pub fn exchange_requests(
        &mut self,
        requests: Vec<(RequestSource, Request)>,
    ) -> Vec<RoutedResponse> {
        let connections = Vec::from_iter(requests.iter().map(|(client, _)| client.connection));
        for (id, (client, body)) in (0..).zip(requests) {
            self.queue_request(client, Envelope { id, body });
        }
        let is_awaited = |reply: &RoutedResponse| {
            connections.get(reply.response.id as usize) == Some(&reply.connection)
        };
        self.wait_until(|node| {
            node.replies.iter().filter(|reply| is_awaited(reply)).count() >= connections.len()
        });
        self.replies.extract_if(.., |reply| is_awaited(reply)).collect()
    }

    /// [`Self::exchange_requests`] for one request, on a connection that is reserved for `role`.
    pub fn send_request(&mut self, role: Role, request: Request) -> Response {
        let client = RequestSource::new(u64::MAX - role as u64, role);
        self.exchange_requests(vec![(client, request)]).remove(0).response.body
    }

    fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now + RESPONSE_TIMEOUT;
        self.run_due_work();
        while !is_done(self) {
            assert!(self.now < deadline, "validator {} left a request unanswered", self.index);
            self.now += self.poll_interval;
            self.run_due_work();
        }
    }

    fn queue_request(&mut self, client: RequestSource, request: Envelope<Request>) {
        let (now, frame_bytes) = (self.now, get_encoded_length(&request));
        let request = IncomingRequest::new(client, request, frame_bytes);
        let validator = &mut self.get_components().validator;
        validator.handle_event(now, Event::Request(request));
    }

    fn run_due_work(&mut self) {
        let components = self.components.as_mut().expect("the node is running");
        let replies = run_until_idle(components, self.now).expect("the memory disks work");
        self.replies.extend(replies);
    }
}
