//! Chooses the lie for each response.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use quorumpay_protocol::{
    BatchId, BatchTree, Hash, HintedBatch, Network, Signed, SigningKey, Statement, ValidatorIndex,
    message::{Request, Response},
    recovery::Challenge,
};

use crate::workload::Behavior;

/// How a `mixed` validator votes, for a second each. The first is nearly honest, so that a gateway
/// trusts the validator again before the next.
const MIXED_ROTATION: [Behavior; 6] = [
    Behavior::Mixed,
    Behavior::RefuseEverything,
    Behavior::SignEverything,
    Behavior::Slow,
    Behavior::RandomVotes,
    Behavior::InvalidSignatures,
];
/// Delays are log-uniform between these, so that some stay below any client's timeout.
const MIN_DELAY: Duration = Duration::from_millis(5);
const MAX_DELAY: Duration = Duration::from_secs(1);

/// What the signature of a response covers although the response omits it.
pub(super) enum Subject {
    Batch { id: BatchId, leaf_count: usize },
    Read(Hash),
    Challenge(Challenge),
    Unsigned,
}

/// How a response is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delivery {
    Copies(usize),
    After(Duration),
}

impl Delivery {
    pub const NEVER: Self = Self::Copies(0);
    pub const ONCE: Self = Self::Copies(1);
}

pub(super) struct Liar {
    pub(super) network: Arc<Network>,
    pub(super) index: ValidatorIndex,
    key: SigningKey,
    start_time: Instant,
}

impl Liar {
    pub fn new(network: Arc<Network>, key: SigningKey) -> Result<Self> {
        let index = network.get_committee().find_index(&key.public_key());
        let index = index.context("the key is not in the committee of the network file")?;
        Ok(Self { network, index, key, start_time: Instant::now() })
    }

    pub fn get_key(&self) -> &SigningKey {
        &self.key
    }

    pub fn describe_request(&self, request: &Request) -> Subject {
        match request {
            Request::Vote(batch) | Request::HintedVote(HintedBatch { batch, .. }) => {
                let ids = batch.compute_ids(self.network.get_id());
                Subject::Batch { id: BatchTree::build(&ids).get_batch_id(), leaf_count: ids.len() }
            }
            Request::Read(read) => Subject::Read(read.compute_hash()),
            Request::Attest(challenge) | Request::Report { challenge, .. } => {
                Subject::Challenge(*challenge)
            }
            _ => Subject::Unsigned,
        }
    }

    /// Turns the real validator's `response` into what `behavior` sends.
    pub fn falsify_response(
        &self,
        behavior: Behavior,
        subject: &Subject,
        response: &mut Response,
    ) -> Delivery {
        match (behavior, subject) {
            (Behavior::Slow, _) => {
                let factor = MAX_DELAY.div_duration_f64(MIN_DELAY).powf(rand::random());
                return Delivery::After(MIN_DELAY.mul_f64(factor));
            }
            (Behavior::InvalidSignatures, _) => corrupt_signature(response),
            (Behavior::FalseReads, _) => self.falsify_read(subject, response),
            (Behavior::FalseHistory, _) => return self.falsify_history(subject, response),
            (Behavior::Mixed, Subject::Batch { id, .. }) => {
                let turn = self.start_time.elapsed().as_secs() as usize + usize::from(self.index);
                let behavior = MIXED_ROTATION[turn % MIXED_ROTATION.len()];
                if !self.accept_conflicts(id, response) && behavior != Behavior::Mixed {
                    return self.falsify_response(behavior, subject, response);
                }
            }
            (Behavior::Mixed, _) => {
                self.falsify_read(subject, response);
                return self.falsify_history(subject, response);
            }
            (_, Subject::Batch { id, leaf_count }) => {
                self.falsify_vote(behavior, id, *leaf_count, response)
            }
            _ => {}
        }
        Delivery::ONCE
    }

    pub(super) fn sign_statement<T: Statement>(&self, context: &T::Context, body: T) -> Signed<T> {
        Signed::sign(self.network.get_committee(), self.index, &self.key, context, body)
    }

    /// Attributes a statement to `signer`, whose key the liar does not have.
    pub(super) fn forge_statement<T: Statement>(
        &self,
        signer: ValidatorIndex,
        context: &T::Context,
        body: T,
    ) -> Signed<T> {
        Signed::sign(self.network.get_committee(), signer, &self.key, context, body)
    }
}

fn corrupt_signature(response: &mut Response) {
    let signature = match response {
        Response::Vote(reply) => &mut reply.vote.signature,
        Response::Read(reply) => &mut reply.signature,
        Response::Attestation(attestation) => &mut attestation.signature,
        Response::Report(page) => &mut page.signature,
        _ => return,
    };
    signature[rand::random_range(0..signature.len())] ^= 1;
}
