//! A real validator behind a queue for its CPU time, and the ways in which it lies.

use std::{ops::Range, time::Duration};

use quorumpay_protocol::cost::RequestClass;
use quorumpay_protocol::message::{Rejection, Request, Response};
use quorumpay_testkit::{
    Node, RequestSource, Role,
    byzantine::{
        Mutation, REFUSAL_REASONS, ReadMutation, ResponseMutator, SigningContext, VoteMutation,
        corrupt_signature,
    },
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{
    Behavior, Disturbance, Scenario,
    costs::{NORMAL_SPEEDUP, SYNC_DURATION, compute_service_time},
    resource::Resource,
};
use crate::environment::Draw;

pub struct ValidatorHost {
    node: Node,
    mutator: ResponseMutator,
    pub behavior: Behavior,
    speedup: f64,
    /// Votes, certificates and reads share one queue, and queries have another.
    payment_processor: Resource,
    query_processor: Resource,
    /// The transfers in all vote requests.
    pub requested_count: usize,
    /// When it applied records that were certified without it.
    pub apply_periods: Vec<Range<Duration>>,
}

impl ValidatorHost {
    pub fn new(scenario: &Scenario, mut node: Node, mutator: ResponseMutator) -> Self {
        node.poll_interval = Duration::from_millis(1);
        let (index, validator_count) = (usize::from(node.index), scenario.get_validator_count());
        let is_rotating = scenario.disturbance == Disturbance::RotatingSlowSet;
        let is_slow = index + 1 == validator_count && !is_rotating;
        let [payment_processor, query_processor] = [(); 2].map(|()| {
            let mut processor = Resource::default();
            if is_slow
                && let (Disturbance::Stall(_), Some(outage)) =
                    (scenario.disturbance, scenario.get_outage())
            {
                processor.add_slowdown(outage, f64::INFINITY);
            }
            let max_faulty = scenario.behaviors.len();
            for second in (0..scenario.get_duration().as_secs()).filter(|_| is_rotating) {
                if (index + second as usize * max_faulty) % validator_count < max_faulty {
                    processor.add_slowdown(
                        Duration::from_secs(second)..Duration::from_secs(second + 1),
                        8.0,
                    );
                }
            }
            processor
        });
        Self {
            node,
            mutator,
            behavior: scenario.behaviors.get(index).copied().unwrap_or(Behavior::Honest),
            speedup: if is_slow { 1.0 } else { NORMAL_SPEEDUP },
            payment_processor,
            query_processor,
            requested_count: 0,
            apply_periods: Vec::new(),
        }
    }

    /// Returns the response and the time at which it leaves, unless it never does.
    pub fn serve_request(
        &mut self,
        now: Duration,
        gateway: usize,
        request: Request,
        random: &mut ChaCha8Rng,
    ) -> Option<(Duration, Response)> {
        self.requested_count += request.get_batch().map_or(0, |batch| batch.transfers.len());
        let turns = &Behavior::FAULTS[..Behavior::FAULTS.len() - 2];
        let behavior = match self.behavior {
            Behavior::Mixed => {
                turns[(now.as_secs() as usize + usize::from(self.node.index)) % turns.len()]
            }
            behavior => behavior,
        };
        match behavior {
            Behavior::Silent => return None,
            Behavior::Reject if matches!(request, Request::PrefixedVote(_)) => {
                return Some((now, Response::Rejected(Rejection::UnresolvedPrefix)));
            }
            Behavior::Reject => return Some((now, Response::Rejected(Rejection::Overloaded))),
            _ => {}
        }
        let source = RequestSource::new(gateway as u64, Role::Gateway);
        let mut response =
            self.node.exchange_requests(vec![(source, request.clone())]).remove(0).response.body;
        let processor = match request.get_class() {
            RequestClass::Query => &mut self.query_processor,
            _ => &mut self.payment_processor,
        };
        let service_time = compute_service_time(&request, &response).div_f64(self.speedup);
        let end_time = processor.queue_work(now, service_time);
        if matches!(request, Request::Apply(_)) {
            self.apply_periods.push(end_time - service_time..end_time);
        }
        let mut send_time = end_time + SYNC_DURATION;
        let (index, class, delay) = (self.node.index, request.get_class(), send_time - now);
        tracing::debug!(
            "{now:.3?} validator {index} ({behavior:?}): {class:?} of gateway {gateway} takes {service_time:.1?} of {delay:.1?}"
        );
        match behavior {
            Behavior::Honest => {}
            Behavior::Slow => {
                send_time += Duration::from_millis(5).mul_f64(200f64.powf(random.random()))
            }
            Behavior::InvalidSignatures => corrupt_signature(&mut response, 40),
            _ => self.falsify_response(behavior, &request, &mut response, random),
        }
        Some((send_time, response))
    }

    fn falsify_response(
        &self,
        behavior: Behavior,
        request: &Request,
        response: &mut Response,
        random: &mut ChaCha8Rng,
    ) {
        let (signing, reason) =
            (self.mutator.compute_signing_context(request), random.draw_item(&REFUSAL_REASONS));
        let mutation: &dyn Mutation = match (behavior, &signing) {
            (Behavior::RefuseEverything, _) => &VoteMutation::RefuseAll(reason),
            (Behavior::SignEverything, _) => &VoteMutation::AcceptAll,
            (Behavior::RandomVotes, SigningContext::Batch { indexes, .. }) => {
                &VoteMutation::Refuse(indexes.iter().filter(|_| random.random()).collect(), reason)
            }
            (Behavior::InventViews, _) => &VoteMutation::RaiseIncarnations {
                validators: Vec::from_iter(
                    self.mutator.network.get_committee().iter_indexes().last(),
                ),
                increment: 1,
                is_announced: true,
            },
            (Behavior::FalseReads, _) => &ReadMutation::Randomize,
            _ => return,
        };
        self.mutator.mutate_response(mutation, &signing, response, random);
    }
}
