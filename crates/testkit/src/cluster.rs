//! The nodes of a committee, on one virtual clock.

use std::{ops::Range, sync::Arc, time::Duration};

use quorumpay_protocol::{
    AccountState, Batch, Record, SignedTransfer, Slot,
    message::{Envelope, ReadRequest, Request, Response, SlotStatus, Status},
    recovery::{Phase, RecoveryInput, RecoveryTask, ReportStep},
    testing::TestNetwork,
};
use quorumpay_validator::{RequestSource, Role, RoutedResponse, Settings};

use crate::{
    byzantine::{Mutation, ResponseMutator},
    node::Node,
};

/// An arbitrary wall-clock time, on a whole second.
const START_TIME: Duration = Duration::from_secs(1_800_000_000);
/// Keeps a request of the largest records that tests build within the admission budget.
const RECORDS_PER_REQUEST: usize = 256;

/// There is no network: a test passes each request to a node, and decides when its reply arrives.
pub struct Cluster {
    pub test: TestNetwork,
    pub nodes: Vec<Node>,
    /// [`Self::get_node`] advances a node's clock to this time.
    pub now: Duration,
}

impl Cluster {
    /// Creates a stopped node for each validator of `test`.
    pub fn create(test: TestNetwork) -> Self {
        let nodes =
            (0..test.validator_keys.len()).map(|index| Node::create(&test, index)).collect();
        Self { test, nodes, now: START_TIME }
    }

    /// Creates an active node for each validator of `test`.
    pub fn start(test: TestNetwork) -> Self {
        Self::start_with_settings(test, |_, _| ())
    }

    /// [`Self::start`], after `configure` has changed the settings of the node at each index.
    pub fn start_with_settings(
        test: TestNetwork,
        configure: impl Fn(usize, &mut Settings),
    ) -> Self {
        let mut cluster = Self::create(test);
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            configure(index, &mut node.settings);
            node.advance_clock_to(cluster.now);
            node.start();
            node.submit_attestations(&cluster.test);
            assert_eq!(node.get_status().phase, Phase::Active);
        }
        cluster
    }

    /// Returns the node at `index`, with its clock at [`Self::now`] or later.
    pub fn get_node(&mut self, index: usize) -> &mut Node {
        self.nodes[index].advance_clock_to(self.now);
        &mut self.nodes[index]
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.nodes[index].get_status()
    }

    /// Makes the node at `index` apply `mutation` to its responses, except those to its own relay.
    pub fn set_mutation(&mut self, index: usize, mutation: impl Mutation + Send + 'static) {
        let mutator = ResponseMutator::for_validator(&self.test, index);
        self.nodes[index].interceptor = Some(mutator.into_interceptor(mutation));
    }

    /// [`Node::exchange_requests`], after which [`Self::now`] includes the wait.
    pub fn exchange_requests(
        &mut self,
        index: usize,
        requests: Vec<(RequestSource, Request)>,
    ) -> Vec<RoutedResponse> {
        let replies = self.get_node(index).exchange_requests(requests);
        self.now = self.nodes[index].get_time();
        replies
    }

    /// [`Node::send_request`], after which [`Self::now`] includes the wait.
    pub fn send_request(&mut self, index: usize, role: Role, request: Request) -> Response {
        let response = self.get_node(index).send_request(role, request);
        self.now = self.nodes[index].get_time();
        response
    }

    /// Sends one request as a gateway, and returns what the node's interceptor makes of the response.
    pub fn send_intercepted_request(&mut self, index: usize, body: Request) -> Option<Response> {
        let node = self.get_node(index);
        node.submit_request(RequestSource::new(0, Role::Gateway), Envelope { id: 0, body });
        Some(node.wait_for_replies().pop()?.response.body)
    }

    /// Applies or defers `records` at `validators`, as a gateway.
    pub fn apply_records(&mut self, validators: Range<usize>, records: &[Record]) {
        for chunk in records.chunks(RECORDS_PER_REQUEST) {
            let request = Request::Apply(chunk.iter().map(Record::encode).collect());
            for index in validators.clone() {
                let response = self.send_request(index, Role::Gateway, request.clone());
                assert!(
                    matches!(response, Response::Applied(_)),
                    "validator {index}: {response:?}"
                );
            }
        }
    }

    /// Requires each of `validators` to accept `transfers`, and discards the votes.
    pub fn lock_transfers(&mut self, validators: Range<usize>, transfers: &[SignedTransfer]) {
        let request = build_vote_request(transfers.to_vec());
        for index in validators {
            let response = self.send_request(index, Role::Gateway, request.clone());
            let is_accepted =
                matches!(&response, Response::Vote(reply) if reply.reasons.is_empty());
            assert!(is_accepted, "validator {index}: {response:?}");
        }
    }

    /// Wipes the validator's disks, and completes its recovery. `records` are the archive of each other one.
    pub fn replace_disks(&mut self, index: usize, records: &[Record]) {
        self.nodes[index].wipe_disks();
        let mut send_request = |index, request| self.send_request(index, Role::Relay, request);
        let ids = Vec::from_iter(records.iter().map(|record| {
            match send_request(index, Request::Apply(vec![record.encode()])) {
                Response::Applied(results) => {
                    results[0].get_applied_id().expect("the record is valid")
                }
                response => panic!("expected a result, got {response:?}"),
            }
        }));
        let mut input = RecoveryInput::Poll;
        loop {
            let (peer, request) = match send_request(index, Request::Recover(input)) {
                Response::Task(RecoveryTask::Attest { challenge, missing }) => {
                    (missing[0], Request::Attest(challenge))
                }
                Response::Task(RecoveryTask::Report {
                    challenge,
                    announcements,
                    steps,
                    checkpoint,
                }) => match steps[0] {
                    (reporter, ReportStep::Page { start }) => {
                        (reporter, Request::Report { challenge, announcements, start, checkpoint })
                    }
                    (reporter, ReportStep::Entries(query)) => {
                        (reporter, Request::ReportEntries { challenge, announcements, query })
                    }
                    (reporter, ReportStep::Chain { start, .. }) => {
                        input = RecoveryInput::Chain { reporter, start, ids: ids.clone() };
                        continue;
                    }
                },
                Response::Task(RecoveryTask::Spread { has_damage: false, .. }) => return,
                response => return assert_eq!(response, Response::Task(RecoveryTask::Idle)),
            };
            input = match send_request(peer.into(), request) {
                Response::Attestation(attestation) => RecoveryInput::Attestation(attestation),
                Response::Report(page) => RecoveryInput::Page(page),
                Response::ReportEntries(page) => RecoveryInput::Entries(page),
                response => panic!("expected an attestation or a page, got {response:?}"),
            };
        }
    }

    /// Returns the state of the test account `account` at the validator `index`.
    pub fn read_account(&mut self, index: usize, account: usize) -> AccountState {
        let addresses = vec![TestNetwork::derive_address(account)];
        match self.send_request(
            index,
            Role::Gateway,
            Request::Read(ReadRequest { nonce: [0; 16], addresses }),
        ) {
            Response::Read(reply) => reply.body.accounts[0],
            response => panic!("expected an account from validator {index}, got {response:?}"),
        }
    }

    pub fn get_slot_status(&mut self, index: usize, slot: &Slot) -> SlotStatus {
        match self.send_request(index, Role::Relay, Request::QuerySlots(vec![(*slot).into()])) {
            Response::Slots(mut statuses) => statuses.remove(0),
            response => panic!("expected slot statuses from validator {index}, got {response:?}"),
        }
    }
}

pub fn build_vote_request(transfers: Vec<SignedTransfer>) -> Request {
    Request::Vote(Arc::new(Batch { transfers }))
}
