//! The nodes of a committee, on one virtual clock.

use std::{ops::Range, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Batch, Record, SignedTransfer, Slot,
    message::{Request, Response, SlotStatus, Status},
    recovery::Phase,
    testing::TestNetwork,
};
use quorumpay_validator::{Client, Reply, Role};

use crate::node::Node;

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
        let mut cluster = Self::create(test);
        for node in &mut cluster.nodes {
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

    /// [`Node::exchange_requests`], after which [`Self::now`] includes the wait.
    pub fn exchange_requests(
        &mut self,
        index: usize,
        requests: Vec<(Client, Request)>,
    ) -> Vec<Reply> {
        let replies = self.get_node(index).exchange_requests(requests);
        self.now = self.nodes[index].get_time();
        replies
    }

    /// Applies or defers `records` at `validators`, as a gateway.
    pub fn apply_records(&mut self, validators: Range<usize>, records: &[Record]) {
        for chunk in records.chunks(RECORDS_PER_REQUEST) {
            let request = Request::Apply(chunk.iter().map(Record::encode).collect());
            for index in validators.clone() {
                let response = self.get_node(index).send_request(Role::Gateway, request.clone());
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
            let response = self.get_node(index).send_request(Role::Gateway, request.clone());
            let is_accepted =
                matches!(&response, Response::Vote(reply) if reply.reasons.is_empty());
            assert!(is_accepted, "validator {index}: {response:?}");
        }
    }

    pub fn get_slot_status(&mut self, index: usize, slot: &Slot) -> SlotStatus {
        match self.get_node(index).send_request(Role::Relay, Request::QuerySlots(vec![*slot])) {
            Response::Slots(mut statuses) => statuses.remove(0),
            response => panic!("expected slot statuses from validator {index}, got {response:?}"),
        }
    }
}

pub fn build_vote_request(transfers: Vec<SignedTransfer>) -> Request {
    Request::Vote(Arc::new(Batch { transfers }))
}
