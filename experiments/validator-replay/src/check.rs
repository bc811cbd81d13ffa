//! Checks the responses after the replay, so that verifying their signatures delays no request.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quorumpay_harness::accounts::Accounts;
use quorumpay_protocol::{
    AccountState, BatchId, Network, Vote,
    message::{Rejection, Response, SlotStatus},
};
use rayon::prelude::*;

use crate::{
    SUBJECT,
    preflights::check_preflight_reply,
    replay::Outcome,
    traffic::{Event, Kind, LeafKind, PAYMENT_AMOUNT, PreparedBatch, RELAY_LOCK_AGE, Traffic},
};

pub fn check_responses(
    network: &Network,
    accounts: &Accounts,
    traffic: &Traffic,
    outcomes: &[Outcome],
) -> Result<()> {
    let mut settlement_times = vec![Duration::MAX; traffic.batches.len()];
    let mut payment_batch_indexes = vec![None; accounts.get_summary().account_count as usize];
    for (event, outcome) in traffic.events.iter().zip(outcomes) {
        if let (Kind::Batch(batch), Some(time)) = (&event.kind, outcome.settlement_time) {
            settlement_times[batch.index] = time;
            for kind in &batch.leaf_kinds {
                if let LeafKind::Payment { account_index } = kind {
                    payment_batch_indexes[*account_index as usize] = Some(batch.index);
                }
            }
        }
    }
    let checker = Checker { network, accounts, settlement_times, payment_batch_indexes };
    traffic.events.par_iter().zip(outcomes).try_for_each(|(event, outcome)| {
        let describe_event = || format!("wrong response to {:?} at {:?}", event.client, event.time);
        checker.check_response(event, outcome).with_context(describe_event)
    })
}

struct Checker<'a> {
    network: &'a Network,
    accounts: &'a Accounts,
    /// By batch index.
    settlement_times: Vec<Duration>,
    /// For each account, the batch with its only payment.
    payment_batch_indexes: Vec<Option<usize>>,
}

impl Checker<'_> {
    fn check_response(&self, event: &Event, outcome: &Outcome) -> Result<()> {
        match (&event.kind, &outcome.response) {
            (Kind::Batch(batch), Response::Vote(reply)) => {
                self.check_batch_vote(batch, &reply.vote, outcome)?
            }
            (Kind::Read { account_indexes }, Response::Accounts(states)) => {
                let (count, expected_count) = (states.len(), account_indexes.len());
                ensure!(count == expected_count, "{count} accounts, expected {expected_count}");
                for (&index, state) in account_indexes.iter().zip(states) {
                    ensure!(
                        self.is_valid_state(index, state, outcome),
                        "account {index} has {state:?}"
                    );
                }
            }
            (Kind::Lookup { transfer, .. }, Response::Certificate(Some(certificate))) => {
                ensure!(certificate.transfer == *transfer, "the certificate has another transfer");
                certificate.verify(self.network)?;
            }
            (Kind::Lookup { batch_index, .. }, Response::Certificate(None)) => {
                ensure!(
                    !self.was_settled(*batch_index, outcome),
                    "a settled payment has no certificate"
                );
            }
            (Kind::DirectVote { batch_id }, Response::Vote(reply)) => {
                self.check_signature(&reply.vote, batch_id)?;
                let may_follow_proof = outcome.response_time >= event.time + RELAY_LOCK_AGE;
                ensure!(
                    reply.vote.body.refused.is_empty() || may_follow_proof,
                    "a valid transfer is refused: {:?}",
                    reply.reasons
                );
            }
            (Kind::SlotQuery { locks }, Response::Slots(statuses)) => {
                ensure!(
                    (1..=locks.len()).contains(&statuses.len()),
                    "{} statuses for {} slots",
                    statuses.len(),
                    locks.len()
                );
                for (expected, status) in locks.iter().zip(statuses) {
                    // The lock is absent if its direct vote was rejected or is still queued.
                    let is_valid = matches!(status, SlotStatus::Open { lock, .. } if lock.as_deref().is_none_or(|lock| lock == expected));
                    ensure!(is_valid, "an equivocated slot has {status:?}");
                }
            }
            (Kind::Preflights { batch, delivered_index }, Response::Preflight(reply)) => {
                let is_delivered =
                    delivered_index.is_some_and(|index| self.was_settled(index, outcome));
                check_preflight_reply(self.network, batch, reply, is_delivered)?
            }
            (Kind::Proofs, Response::Done) | (_, Response::Rejected(Rejection::Overloaded)) => {}
            (_, other) => bail!("unexpected response {other:?}"),
        }
        Ok(())
    }

    /// Returns whether the batch at `batch_index` was acknowledged before the request of `outcome` was sent.
    fn was_settled(&self, batch_index: usize, outcome: &Outcome) -> bool {
        self.settlement_times[batch_index] < outcome.dispatch_time
    }

    fn check_signature(&self, vote: &Vote, batch_id: &BatchId) -> Result<()> {
        let is_valid =
            vote.signer == SUBJECT && vote.verify(self.network.get_committee(), batch_id);
        ensure!(is_valid, "the vote has no valid signature of validator {SUBJECT}");
        Ok(())
    }

    fn check_batch_vote(
        &self,
        batch: &PreparedBatch,
        vote: &Vote,
        outcome: &Outcome,
    ) -> Result<()> {
        self.check_signature(vote, &batch.id)?;
        for (index, kind) in batch.leaf_kinds.iter().enumerate() {
            let is_refused = vote.body.refused.contains(index);
            let is_valid = match *kind {
                LeafKind::Payment { .. } => !is_refused,
                LeafKind::Replay { batch_index } => {
                    is_refused || !self.was_settled(batch_index, outcome)
                }
                LeafKind::Overdraft => is_refused,
            };
            ensure!(is_valid, "leaf {index} is {kind:?}, but `is_refused` is {is_refused}");
        }
        Ok(())
    }

    /// The balance must match the counters, and `next_sequence` must reflect a settled payment.
    fn is_valid_state(&self, account_index: u32, state: &AccountState, outcome: &Outcome) -> bool {
        let debit_count = state.next_sequence.0;
        let debit_counts = match self.payment_batch_indexes[account_index as usize] {
            Some(batch_index) => u64::from(self.was_settled(batch_index, outcome))..=1,
            None => 0..=0,
        };
        let change =
            (i128::from(state.credit_count) - i128::from(debit_count)) * i128::from(PAYMENT_AMOUNT);
        let genesis_balance = self.accounts.get_entry(account_index).1;
        debit_counts.contains(&debit_count)
            && i128::from(state.balance.0) == i128::from(genesis_balance) + change
    }
}
