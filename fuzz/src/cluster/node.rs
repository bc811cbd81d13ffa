//! A real validator, with the checks that every exchange and restart must pass.

use quorumpay_protocol::{
    codec,
    limits::MAX_FRAME_BYTES,
    message::{Envelope, Request, Response},
};
use quorumpay_testkit::{Node, RequestSource, Role};

use crate::fixture::TEST;

pub struct CheckedNode {
    pub inner: Node,
}

impl CheckedNode {
    /// Starts an active validator.
    pub fn start(index: usize) -> Self {
        let mut inner = Node::create(&TEST, index);
        // Short inputs then reach snapshots and new log segments.
        inner.settings.snapshot_interval_bytes = 128 << 10;
        inner.settings.log.segment_size = 32 << 10;
        inner.start();
        inner.submit_attestations(&TEST);
        Self { inner }
    }

    /// Cuts the power. Whatever the validator has acknowledged must survive that.
    pub fn restart(&mut self) {
        let get_counts = |node: &Node| {
            let status = node.get_status();
            (status.applied_count, status.record_count, status.account_count)
        };
        let expected = get_counts(&self.inner);
        self.inner.restart();
        assert_eq!(get_counts(&self.inner), expected, "the restart changed the state");
    }

    pub fn send_request(&mut self, role: Role, request: Request) -> Response {
        self.exchange_requests(vec![(role, request)]).remove(0)
    }

    /// Submits `requests` together. Each must get one response, which a client can receive.
    pub fn exchange_requests(&mut self, requests: Vec<(Role, Request)>) -> Vec<Response> {
        let request_count = requests.len() as u64;
        for (id, (role, body)) in (0..).zip(requests) {
            let client = RequestSource::new(role as u64, role);
            self.inner.submit_request(client, Envelope { id, body });
        }
        let replies = self.inner.wait_for_replies();
        let mut responses = Vec::from_iter(replies.into_iter().map(|reply| reply.response));
        responses.sort_by_key(|response| response.id);
        assert!(responses.iter().map(|response| response.id).eq(0..request_count), "{responses:?}");
        responses.iter().map(|response| decode_frame(&codec::encode(response)).body).collect()
    }

    pub fn assert_supply(&mut self) {
        let request = Request::Audit { start: 0, seed: 0, bucket: None };
        let Response::Audit(page) = self.send_request(Role::Relay, request) else { return };
        assert_eq!(page.balance_sum, TEST.network.get_file().genesis.supply);
    }
}

/// Decodes a frame that an honest process has sent, which its peer must accept.
pub fn decode_frame<T: borsh::BorshDeserialize>(frame: &[u8]) -> Envelope<T> {
    assert!(frame.len() <= MAX_FRAME_BYTES, "an honest frame has {} bytes", frame.len());
    codec::decode(frame).expect("an honest frame decodes")
}
