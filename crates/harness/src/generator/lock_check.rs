//! Checks that validators have kept the locks behind their votes, whatever crashes the run had.
//!
//! Each validator is offered, for every attacked slot on which it accepted a transfer, a new
//! transfer that conflicts with it. A validator that has lost the lock accepts. Attacked slots suit
//! this check because few are ever applied, and an applied slot is refused with or without a lock.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use quorumpay_client::ValidatorConnection;
use quorumpay_protocol::{
    Batch, BatchId, BatchTree, Incarnation, Network, SignedTransfer, TransferId, ValidatorIndex,
    Vote,
    message::{RefusalReason, Request, Response, VoteReply},
};
use tokio::time::{sleep, timeout};

use crate::report::{LockCheckCounts, Measurements};

/// About 300 KB, so the budget of a validator's unlisted connections admits 27 requests at once.
const OFFERS_PER_REQUEST: usize = 2048;
/// After this time without a vote, a validator's remaining offers count as unanswered.
const VALIDATOR_TIMEOUT: Duration = Duration::from_secs(30);
/// A machine that loses power does not close its connections.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// For each validator, the index of each slot that it accepted and its incarnation in that vote.
#[derive(Default)]
pub struct LockCheck(BTreeMap<ValidatorIndex, Vec<(u32, Incarnation)>>);

impl LockCheck {
    /// Records a verified vote that accepts a transfer for the slot at `slot_index`.
    pub fn record_acceptance(&mut self, slot_index: usize, vote: &Vote) {
        self.0.entry(vote.signer).or_default().push((slot_index as u32, vote.get_incarnation()));
    }

    /// Checks every validator outside `byzantine`. `offers` has a transfer for each slot index that
    /// no validator has seen.
    pub async fn run(
        mut self,
        network: &Network,
        byzantine: &BTreeSet<ValidatorIndex>,
        offers: impl Iterator<Item = SignedTransfer>,
        measurements: &mut Measurements,
    ) {
        self.0.retain(|validator, _| !byzantine.contains(validator));
        let offers = offers.map(|signed| (signed.transfer.compute_id(network.get_id()), signed));
        let offers = Vec::from_iter(offers);
        let checks = self.0.iter().map(|(&validator, locks)| {
            Checker { network, validator, connection: None }.check_locks(locks, &offers)
        });
        for (validator, (counts, violation)) in self.0.keys().zip(join_all(checks).await) {
            measurements.lock_check.merge(&counts);
            violation.into_iter().for_each(|violation| measurements.add_violation(violation));
            if counts.unanswered > 0 {
                let warning = format!("validator {validator} did not answer the whole lock check");
                measurements.warnings.insert(warning);
            }
        }
    }
}

struct Checker<'a> {
    network: &'a Network,
    validator: ValidatorIndex,
    connection: Option<ValidatorConnection>,
}

impl Checker<'_> {
    /// Returns the validator's counts and its first violation.
    async fn check_locks(
        mut self,
        locks: &[(u32, Incarnation)],
        offers: &[(TransferId, SignedTransfer)],
    ) -> (LockCheckCounts, Option<String>) {
        let offered = locks.len() as u64;
        let mut counts = LockCheckCounts { offered, unanswered: offered, ..Default::default() };
        let mut violation = None;
        for chunk in locks.chunks(OFFERS_PER_REQUEST) {
            let (ids, transfers): (Vec<_>, _) =
                chunk.iter().map(|(index, _)| offers[*index as usize].clone()).unzip();
            let (batch, batch_id) =
                (Arc::new(Batch { transfers }), BatchTree::build(&ids).get_batch_id());
            let reply = timeout(VALIDATOR_TIMEOUT, self.resend_until_voted(&batch, &batch_id));
            let Ok(VoteReply { vote, reasons, .. }) = reply.await else { break };
            counts.unanswered -= chunk.len() as u64;
            let mut reasons = reasons.into_iter();
            for (position, (_, incarnation)) in chunk.iter().enumerate() {
                if vote.body.refused.contains(position) {
                    match reasons.next() {
                        Some(RefusalReason::Conflict) => counts.refused_as_conflict += 1,
                        _ => counts.refused_otherwise += 1,
                    }
                } else if vote.get_incarnation() > *incarnation {
                    counts.accepted_after_recovery += 1;
                } else {
                    counts.accepted += 1;
                    violation.get_or_insert_with(|| {
                        format!(
                            "validator {} accepted two transfers for {:?} in incarnation {}",
                            self.validator,
                            batch.transfers[position].transfer.get_slot(),
                            incarnation.0
                        )
                    });
                }
            }
        }
        (counts, violation)
    }

    async fn resend_until_voted(&mut self, batch: &Arc<Batch>, batch_id: &BatchId) -> VoteReply {
        loop {
            let attempt = timeout(ATTEMPT_TIMEOUT, self.send_request(Request::Vote(batch.clone())));
            if let Ok(Some(Response::Vote(reply))) = attempt.await
                && reply.vote.signer == self.validator
                && reply.vote.verify(self.network.get_committee(), batch_id)
            {
                return reply;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Keeps the connection only if the validator responds.
    async fn send_request(&mut self, request: Request) -> Option<Response> {
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => ValidatorConnection::connect(self.network, self.validator, None).await.ok()?,
        };
        let response = connection.send_request(request).await.ok()?;
        self.connection = Some(connection);
        Some(response)
    }
}
