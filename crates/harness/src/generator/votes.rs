//! Votes on batches of one, for senders that do not follow the protocol and so use no driver.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use quorumpay_client::{FollowerOptions, KeyFollower, VALIDATOR_OPTIONS, list_validator_peers};
use quorumpay_protocol::{
    Batch, BatchId, BatchTree, IncarnationVector, Network, SignedTransfer, TransferId,
    ValidatorIndex, Vote, VoteList, codec,
    message::{Envelope, Rejection, Request, Response},
};
use quorumpay_transport::{LinkEvent, LinkEvents, Links};

/// Replies whose signatures are verified together.
const MAX_REPLIES_PER_ROUND: usize = 1024;
/// For this long after an invalid signature, a validator's votes are verified apart from the others'.
const FORGERY_LIFETIME: Duration = Duration::from_secs(1);

/// A validator's answer to a vote request.
pub struct VoteResult {
    pub request_id: u64,
    pub validator: ValidatorIndex,
    /// Whether the validator was overloaded, and so has not seen the transfer.
    pub is_shed: bool,
    /// `None` if the validator rejected the request or its vote is invalid.
    pub vote: Option<Vote>,
}

/// Unlisted connections to every validator.
pub struct VoteClient {
    network: Arc<Network>,
    links: Links,
    events: LinkEvents,
    _key_follower: KeyFollower,
    /// The requests whose replies matter. Others are dropped unverified.
    requests: HashMap<u64, BatchId>,
    /// The time of each recent forger's last invalid signature.
    forgery_times: HashMap<ValidatorIndex, Instant>,
}

impl VoteClient {
    pub fn connect(network: Arc<Network>) -> Self {
        let (links, events) = Links::start(list_validator_peers(&network), None, VALIDATOR_OPTIONS);
        let options = FollowerOptions { links: Some(links.clone()), ..Default::default() };
        let _key_follower = KeyFollower::start(network.clone(), options);
        let (requests, forgery_times) = Default::default();
        Self { network, links, events, _key_follower, requests, forgery_times }
    }

    /// Asks `validators` to vote on `transfer`. Returns how many were reachable.
    pub fn request_votes(
        &mut self,
        request_id: u64,
        (id, transfer): (TransferId, &SignedTransfer),
        validators: impl Iterator<Item = ValidatorIndex>,
    ) -> usize {
        self.requests.insert(request_id, BatchTree::build(&[id]).get_batch_id());
        let batch = Batch { transfers: vec![transfer.clone()] };
        self.send_request(request_id, Request::Vote(Arc::new(batch)), validators)
    }

    /// Sends a request without waiting for replies. Returns how many validators were reachable.
    pub fn send_request(
        &self,
        id: u64,
        body: Request,
        validators: impl Iterator<Item = ValidatorIndex>,
    ) -> usize {
        let frame = Bytes::from(codec::encode(&Envelope { id, body }));
        validators
            .filter(|index| self.links.try_send((*index).into(), frame.clone()).is_ok())
            .count()
    }

    pub fn close_request(&mut self, request_id: u64) {
        self.requests.remove(&request_id);
    }

    /// Waits for link events, and returns the results among them. Cancel-safe.
    pub async fn receive(&mut self) -> Vec<VoteResult> {
        let first = self.events.receive().await;
        let events = first.into_iter().chain(std::iter::from_fn(|| self.events.try_receive()));
        let committee = self.network.get_committee();
        let now = Instant::now();
        self.forgery_times.retain(|_, time| now < *time + FORGERY_LIFETIME);
        // One invalid signature makes its whole group several times as expensive, so forgers have their own.
        let (mut results, mut groups) = (Vec::new(), <[(Vec<_>, Vec<_>); 2]>::default());
        for event in events.take(MAX_REPLIES_PER_ROUND) {
            let LinkEvent::Frame(index, frame) = event else { continue };
            let Ok(Envelope { id: request_id, body }) = codec::decode(&frame) else { continue };
            let Some(batch_id) = self.requests.get(&request_id) else { continue };
            let is_shed = body == Response::Rejected(Rejection::Overloaded);
            let vote = match body {
                Response::Vote(reply) => Some(reply.vote),
                _ => None,
            };
            let vote = vote.filter(|vote| {
                usize::from(vote.signer) == index && vote.body.refused.get_end() <= 1
            });
            let signature =
                vote.as_ref().and_then(|vote| vote.prepare_signature(committee, batch_id));
            let vote = vote.filter(|_| signature.is_some());
            let validator = ValidatorIndex(index as u8);
            if let Some(signature) = signature {
                let (signatures, positions) =
                    &mut groups[usize::from(self.forgery_times.contains_key(&validator))];
                signatures.push(signature);
                positions.push(results.len());
            }
            results.push(VoteResult { request_id, validator, is_shed, vote });
        }
        for (signatures, positions) in groups {
            for invalid in committee.get_prepared_keys().find_invalid(&signatures) {
                let result = &mut results[positions[invalid]];
                result.vote = None;
                self.forgery_times.insert(result.validator, now);
            }
        }
        results
    }
}

/// Verified votes that accept one transfer, at most one for each signer.
#[derive(Default)]
pub struct Acceptances(Vec<Vote>);

impl Acceptances {
    /// Keeps `vote` if it accepts.
    pub fn add_vote(&mut self, vote: Vote) {
        if vote.body.refused.is_empty() {
            match self.0.binary_search_by_key(&vote.signer, |kept| kept.signer) {
                Ok(position) => self.0[position] = vote,
                Err(position) => self.0.insert(position, vote),
            }
        }
    }

    pub fn get_votes(&self) -> &[Vote] {
        &self.0
    }

    /// Returns `quorum` or more compatible votes, if there are that many.
    ///
    /// An attacker may leave out the votes that know of a later incarnation. So this tries the view
    /// of each vote as the upper limit of the views, and then all votes.
    pub fn find_quorum(&self, quorum: usize) -> Option<VoteList> {
        if self.0.len() < quorum {
            return None;
        }
        let merge_views =
            |votes: &[&Vote]| votes.iter().flat_map(|vote| vote.body.view.iter()).collect();
        let highest: IncarnationVector = merge_views(&Vec::from_iter(&self.0));
        self.0.iter().map(|vote| &vote.body.view).chain([&highest]).find_map(|limit| {
            let is_within = |vote: &&Vote| {
                vote.body.view.iter().all(|(index, known)| known <= limit.get_incarnation(index))
            };
            let mut votes: Vec<&Vote> = self.0.iter().filter(is_within).collect();
            let view: IncarnationVector = merge_views(&votes);
            votes.retain(|vote| vote.get_incarnation() >= view.get_incarnation(vote.signer));
            (votes.len() >= quorum).then(|| votes.into_iter().cloned().collect())
        })
    }
}
