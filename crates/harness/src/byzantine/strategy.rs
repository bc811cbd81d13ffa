//! Chooses the mutation and the delivery of each response, for a [`Behavior`].

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use quorumpay_protocol::{
    Network, Signature, SigningKey, Vote, VoteBody,
    message::{RefusalReason, Response, VoteReply},
};
use quorumpay_testkit::byzantine::{
    AttestationMutation, IdListMutation, LockListMutation, Mutation, REFUSAL_REASONS, ReadMutation,
    RecordMutation, ReportMutation, ResponseMutator, SigningContext, VoteMutation,
    corrupt_signature,
};
use rand::seq::IndexedRandom;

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
/// A response that cannot be made longer floods by being sent this many times.
const FLOOD_COPY_COUNT: usize = 4;

/// How a response is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delivery {
    Copies(usize),
    After(Duration),
}

impl Delivery {
    const NEVER: Self = Self::Copies(0);
    const ONCE: Self = Self::Copies(1);
}

#[derive(Clone, Copy)]
enum HistoryFault {
    /// Never answers.
    Stall,
    /// Leaves out what the validator holds.
    Omit,
    /// Answers with much useless data, and claims to have more.
    Flood,
    /// Alters what the validator holds.
    Forge,
    /// Serves the true archive, so that the client goes on asking.
    Comply,
}

pub(super) struct Strategy {
    pub mutator: ResponseMutator,
    start_time: Instant,
}

impl Strategy {
    pub fn new(network: Arc<Network>, key: SigningKey) -> Result<Self> {
        let index = network.get_committee().find_index(&key.get_public_key());
        let index = index.context("the key is not in the committee of the network file")?;
        Ok(Self { mutator: ResponseMutator { network, index, key }, start_time: Instant::now() })
    }

    /// Turns the real validator's `response` into what `behavior` sends.
    pub fn falsify_response(
        &self,
        behavior: Behavior,
        signing: &SigningContext,
        response: &mut Response,
    ) -> Delivery {
        match (behavior, signing) {
            (Behavior::Slow, _) => {
                let factor = MAX_DELAY.div_duration_f64(MIN_DELAY).powf(rand::random());
                return Delivery::After(MIN_DELAY.mul_f64(factor));
            }
            (Behavior::InvalidSignatures, _) => {
                corrupt_signature(response, rand::random_range(0..size_of::<Signature>()))
            }
            (Behavior::FalseReads, _) => {
                self.apply_mutation(&ReadMutation::Randomize, signing, response)
            }
            (Behavior::FalseHistory, _) => return self.falsify_history(signing, response),
            (Behavior::Mixed, SigningContext::Batch { .. }) => {
                let turn =
                    self.start_time.elapsed().as_secs() as usize + usize::from(self.mutator.index);
                let behavior = MIXED_ROTATION[turn % MIXED_ROTATION.len()];
                if let Response::Vote(reply) = response
                    && reply.reasons.contains(&RefusalReason::Conflict)
                {
                    self.apply_mutation(&VoteMutation::AcceptConflicts, signing, response);
                } else if behavior != Behavior::Mixed {
                    return self.falsify_response(behavior, signing, response);
                }
            }
            (Behavior::Mixed, _) => {
                self.apply_mutation(&ReadMutation::Randomize, signing, response);
                return self.falsify_history(signing, response);
            }
            (_, SigningContext::Batch { leaf_count, .. }) => {
                // It also votes on a batch that the real validator has rejected.
                if !matches!(response, Response::Vote(_)) {
                    // The mutation signs it.
                    let vote = Vote {
                        signer: self.mutator.index,
                        body: VoteBody::default(),
                        signature: [0; 64],
                    };
                    let (reasons, announcements) = Default::default();
                    *response = Response::Vote(VoteReply { vote, reasons, announcements });
                }
                self.apply_mutation(
                    &self.draw_vote_mutation(behavior, *leaf_count),
                    signing,
                    response,
                );
            }
            _ => {}
        }
        Delivery::ONCE
    }

    fn draw_vote_mutation(&self, behavior: Behavior, leaf_count: usize) -> VoteMutation {
        // One reason for the whole batch is the most likely to match other Byzantine validators' reasons.
        let reason = draw_item(&REFUSAL_REASONS);
        match behavior {
            Behavior::RefuseEverything => VoteMutation::RefuseAll(reason),
            Behavior::RandomVotes if rand::random_ratio(3, 4) => {
                VoteMutation::Refuse((0..leaf_count).filter(|_| rand::random()).collect(), reason)
            }
            Behavior::RandomVotes => {
                // A client that counted this vote would have to discard the votes of `validators`.
                let indexes = self.mutator.network.get_committee().iter_indexes();
                let validators = indexes
                    .filter(|other| *other != self.mutator.index && rand::random())
                    .collect();
                VoteMutation::RaiseIncarnations { validators, increment: 1, is_announced: true }
            }
            _ => VoteMutation::AcceptAll,
        }
    }

    fn falsify_history(&self, signing: &SigningContext, response: &mut Response) -> Delivery {
        use HistoryFault::*;
        use Response::{Attestation, CompactRecords, Locks, RecordIds, Records, Report};
        if !matches!(
            response,
            RecordIds(_)
                | Records(_)
                | CompactRecords(_)
                | Locks { .. }
                | Attestation(_)
                | Report(_)
        ) {
            return Delivery::ONCE;
        }
        let fault = draw_item(&[Stall, Omit, Flood, Forge, Comply]);
        let mutation: &dyn Mutation = match (&*response, fault) {
            (_, Stall) => return Delivery::NEVER,
            (RecordIds(_), Omit) => &IdListMutation::OmitRandomly,
            (RecordIds(_), Flood) => &IdListMutation::Flood,
            (RecordIds(_), Forge) => &IdListMutation::CorruptChain,
            (Records(_) | CompactRecords(_), Omit) => &RecordMutation::OmitFirst,
            (Records(_) | CompactRecords(_), Flood) => &RecordMutation::Substitute,
            (Records(_) | CompactRecords(_), Forge) => &RecordMutation::Invalidate,
            (Locks { .. }, Omit) => &LockListMutation::OmitAll,
            (Locks { .. }, Flood | Forge) => &LockListMutation::Flood,
            (Attestation(_), Forge) => &AttestationMutation::ForgeEvidence,
            (Attestation(_), _) => &AttestationMutation::OmitEvidence,
            (Report(_), Omit | Comply) => &ReportMutation::OmitEverything,
            (Report(_), Flood) => &ReportMutation::NeverEnd,
            (Report(_), Forge) => &ReportMutation::Corrupt,
            _ => return Delivery::ONCE,
        };
        self.apply_mutation(mutation, signing, response);
        match fault {
            Flood => Delivery::Copies(FLOOD_COPY_COUNT),
            _ => Delivery::ONCE,
        }
    }

    fn apply_mutation(
        &self,
        mutation: &dyn Mutation,
        signing: &SigningContext,
        response: &mut Response,
    ) {
        self.mutator.mutate_response(mutation, signing, response, &mut rand::rng());
    }
}

fn draw_item<T: Copy>(items: &[T]) -> T {
    *items.choose(&mut rand::rng()).expect("the list is not empty")
}
