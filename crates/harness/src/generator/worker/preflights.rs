//! The first preflight of each step of a `"wallet"` arrival, which shares the bulk path of the submissions.
//!
//! The client verifies each proof. One that proves too little, or a failure, starts a task of [`Wallets`].
//!
//! [`Wallets`]: crate::generator::wallets::Wallets

use std::time::Duration;

use quorumpay_client::{CertifiedTransfer, Failure, Reply};
use quorumpay_crypto::SignedDigest;
use quorumpay_protocol::preflight::{Predicate, Preflight};
use quorumpay_wallet::benchmark::DELIVERY_DELAY;

use super::Worker;
use crate::{
    disposable_key::sign_digests,
    generator::{
        MAX_ARRIVALS_PER_ROUND,
        job::{Job, PreflightPurpose, PreflightTask, Task},
        schedule::Arrival,
        wallets::is_payment_prepared,
    },
};

impl Worker<'_> {
    pub(super) fn start_preflight(
        &mut self,
        arrival: Arrival,
        preflight: Preflight,
        purpose: PreflightPurpose,
        now: Duration,
    ) {
        let task = Box::new(PreflightTask { signed: preflight.into(), purpose });
        let Some(digest) = task.signed.preflight.compute_digest(self.plan.network.get_id()) else {
            return self.start_job(arrival, Task::Preflight(task), now);
        };
        let public_key = self.plan.accounts.get_address(arrival.sender).0;
        let unsigned = SignedDigest { public_key, digest, signature: [0; 64] };
        self.unsigned_preflights.push((unsigned, (arrival, task)));
    }

    /// Signs the preflights since the last call as one batch, and starts their jobs.
    pub(super) fn submit_preflights(&mut self, now: Duration) {
        let (mut batch, tasks): (Vec<_>, Vec<_>) = self.unsigned_preflights.drain(..).unzip();
        let seeds = tasks.iter().map(|(arrival, _)| self.plan.accounts.derive_seed(arrival.sender));
        sign_digests(&Vec::from_iter(seeds), &mut batch);
        for (signed, (arrival, mut task)) in batch.into_iter().zip(tasks) {
            task.signed.signature = Some(signed.signature);
            self.start_job(arrival, Task::Preflight(task), now);
        }
    }

    pub(super) fn queue_delivery(
        &mut self,
        arrival: Arrival,
        certified: CertifiedTransfer,
        now: Duration,
    ) {
        if now + DELIVERY_DELAY < self.plan.get_drain_end() {
            self.deliveries.push_back((now + DELIVERY_DELAY, arrival, certified));
        }
    }

    /// Starts the deliveries that are due. Returns whether more are due.
    pub(super) fn start_deliveries(&mut self, now: Duration) -> bool {
        let states = &self.plan.sender_states;
        let due = self.deliveries.iter().take_while(|(time, ..)| *time <= now);
        let due = due.take(MAX_ARRIVALS_PER_ROUND);
        let due_count = due.map(|(_, arrival, _)| states.preload_sender(arrival.sender)).count();
        for (_, arrival, certified) in Vec::from_iter(self.deliveries.drain(..due_count)) {
            let slot = certified.get_transfer().get_slot();
            if !states.has_later_certificate(arrival.sender, slot) {
                let preflight = Preflight::for_delivery(rand::random(), slot);
                self.start_preflight(
                    arrival,
                    preflight,
                    PreflightPurpose::Delivery(certified),
                    now,
                );
            }
        }
        due_count == MAX_ARRIVALS_PER_ROUND
    }

    pub(super) fn handle_preflight_reply(
        &mut self,
        tag: u64,
        job: Job,
        reply: Reply,
        now: Duration,
    ) {
        if now > self.plan.get_drain_end() {
            return self.record_expired(&job, now);
        }
        let Task::Preflight(task) = job.task else { return };
        let preflight = &task.signed.preflight;
        let verified = match reply {
            Reply::Preflight(proof) => proof
                .tally_answers(self.plan.network.get_committee(), preflight)
                .ok_or(Failure::NoQuorum),
            Reply::Failed(failure) => Err(failure),
            _ => Err(Failure::Unreachable),
        };
        let is_prepared = verified.as_ref().is_ok_and(|each| is_payment_prepared(preflight, each));
        let predicate = verified.as_ref().ok().and_then(|each| each.predicate);
        match (task.purpose, predicate) {
            (PreflightPurpose::Payment(payment), _) if is_prepared => {
                self.queue_submission(job.arrival, payment)
            }
            (PreflightPurpose::Read { address, min_sequence }, Some(Predicate::State(state))) => {
                let job = Job { task: Task::Read { address, min_sequence }, ..job };
                self.handle_reply(tag, job, Reply::Account(state), now)
            }
            (PreflightPurpose::Delivery(_), Some(_)) => {}
            (purpose, _) => {
                let task = Task::Preflight(PreflightTask { signed: task.signed, purpose }.into());
                self.wallets.recover_preflight(Job { task, ..job }, verified.err());
            }
        }
    }
}
