//! What a worker does with each reply, and the invariants that it checks on the way.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use quorumpay_client::{CertifiedTransfer, Completion, Failure, Outcome, Reply};
use quorumpay_protocol::{CONFIRMATION_FLAG, Certificate, HashedRecord};

use super::{SETTLEMENT_TIMEOUT, Worker};
use crate::{
    generator::{
        job::{Job, Task},
        recorder::ArrivalResult,
        replay::SettledTransfer,
        wallets::WalletResult,
    },
    history::Event,
    workload::{ClientKind, TrafficKind},
};

impl Worker<'_> {
    pub(super) fn handle_completions(&mut self, completions: Vec<Completion>) {
        let now = self.plan.get_time();
        for job in completions.iter().filter_map(|completion| self.jobs.get(&completion.tag)) {
            if let Task::Payment(payment) = &job.task {
                self.plan.sender_states.preload_payment(payment.sender, &payment.recipients);
            }
        }
        for Completion { tag, reply } in completions {
            if is_overloaded(&reply) {
                self.handle_overload(tag);
            }
            let Some(job) = self.jobs.remove(&tag) else { continue };
            if let Some(signed) = job.task.get_transfer() {
                self.recorder.record_reply(signed, &reply);
            }
            self.handle_reply(tag, job, reply, now);
        }
    }

    /// Records that the latest attempt of the job with `tag` was shed.
    pub(super) fn handle_overload(&mut self, tag: u64) {
        let Some(job) = self.jobs.get_mut(&tag) else { return };
        let now = self.plan.get_time();
        if let Some(start_time) = job.start_time.take() {
            self.recorder.record_overload_refusal(&job.arrival, now - start_time);
        }
        if now <= self.plan.get_drain_end() {
            job.expiry_result = ArrivalResult::Shed;
        }
    }

    pub(super) fn handle_abandoned(&mut self, certified: Vec<(u64, HashedRecord)>) {
        let now = self.plan.get_time();
        for (tag, record) in certified {
            let Some(job) = self.jobs.remove(&tag) else { continue };
            let kind = &self.plan.workload.traffic[job.arrival.source].kind;
            if let (Some(abandoned_generator), TrafficKind::Abandoned { deliver_to }) =
                (&mut self.abandoned_generator, kind)
            {
                abandoned_generator.deliver_record(
                    tag,
                    &record.record,
                    *deliver_to,
                    &mut self.random,
                );
            }
            if let Some(history) = self.recorder.get_history() {
                history.record_certificates(&Arc::new(record));
            }
            self.handle_final(tag, job, now);
        }
    }

    pub(super) fn handle_wallet_results(
        &mut self,
        results: Vec<(Job, WalletResult)>,
    ) -> Result<()> {
        let now = self.plan.get_time();
        for (job, result) in results {
            let (tag, arrival) = (self.allocate_tag(), job.arrival);
            match result {
                WalletResult::Read(state) => {
                    self.handle_reply(tag, job, Reply::Account(state), now)
                }
                WalletResult::Prepared => {
                    let Task::Payment(payment) = job.task else { continue };
                    self.queue_submission(arrival, payment);
                }
                WalletResult::Final(certificate, delivery) => {
                    self.record_wallet_certificate(&certificate)?;
                    if certificate.proof.leaf_count & CONFIRMATION_FLAG != 0 {
                        self.recorder.record_confirmation(&arrival);
                    }
                    self.open_payment_count += 1;
                    self.handle_final(tag, job, now);
                    self.wallets.start_delivery(delivery);
                }
                WalletResult::NeverPaid { cancellation, is_signed, delivery } => {
                    let Task::Payment(payment) = job.task else { continue };
                    if let Some(certificate) = &cancellation {
                        self.record_wallet_certificate(certificate)?;
                        self.recorder.measurements.ledger.apply_transfer(&certificate.transfer);
                    }
                    let (total, is_cancelled) =
                        (payment.signed.transfer.get_total(), cancellation.is_some());
                    self.plan.sender_states.refund_debit(arrival.sender, total, is_cancelled);
                    let result = match now > self.plan.get_drain_end() {
                        true => job.expiry_result,
                        false => ArrivalResult::Expired { is_cancelled: is_signed },
                    };
                    self.recorder.record_result(&arrival, result, now);
                    self.wallets.extend_settlement_deadline();
                    self.release_sender(arrival.sender, now);
                    self.wallets.start_delivery(delivery);
                }
                // The sender stays busy, so the arrivals that wait for it end as unfinished.
                WalletResult::Expired => self.record_expired(&job, now),
                WalletResult::Stalled => {
                    self.record_expired(&job, now);
                    self.recorder.measurements.add_violation(format!(
                        "the expiring payment of account {} has no result after the drain, and no slot \
                         has been closed for {SETTLEMENT_TIMEOUT:?}",
                        arrival.sender
                    ));
                }
                WalletResult::Failed(error) => {
                    self.record_expired(&job, now);
                    self.recorder.measurements.add_violation(format!(
                        "the wallet of account {} failed an honest, funded payment: {error}",
                        arrival.sender
                    ));
                }
            }
        }
        Ok(())
    }

    fn record_wallet_certificate(&mut self, certificate: &Certificate) -> Result<()> {
        if let Some(history) = self.recorder.get_history() {
            let certified = CertifiedTransfer::verify(&self.plan.network, certificate)?;
            history.record_certificates(certified.get_record());
        }
        Ok(())
    }

    pub(super) fn handle_reply(&mut self, tag: u64, job: Job, reply: Reply, now: Duration) {
        use Outcome::{Final, Invalid, Superseded};
        let arrival = job.arrival;
        let (result, violation) = match (&job.task, &reply) {
            (Task::Payment(payment), Reply::Outcome(Final(certified)))
                if *certified.get_transfer() == payment.signed.transfer =>
            {
                if self.plan.workload.traffic[arrival.source].client == ClientKind::Wallet {
                    self.queue_delivery(arrival, certified.clone(), now);
                }
                return self.handle_final(tag, job, now);
            }
            (Task::Payment(payment), Reply::Outcome(Final(_) | Superseded(_) | Invalid)) => {
                // The sender stays busy: nothing is known about its state any more.
                self.open_payment_count -= 1;
                let slot = payment.signed.transfer.get_slot();
                let violation =
                    format!("the only transfer signed for {slot:?} is invalid or superseded");
                (ArrivalResult::Unfinished, Some(violation))
            }
            (Task::Preflight(_), _) => return self.handle_preflight_reply(tag, job, reply, now),
            (Task::Spendable, reply) => {
                // A payment that no quorum acknowledges counts with its age at the end.
                let time = if let Reply::Spendable = reply { now } else { Duration::MAX };
                return self.recorder.record_spendable(&arrival, time);
            }
            (&Task::Read { address, min_sequence }, &Reply::Account(state)) => {
                self.recorder.record_event(|| Event::Read { address, min_sequence, state });
                let bounds = self.plan.sender_states.get_read_bounds(arrival.sender, min_sequence);
                let violation = (!bounds.contains(&state))
                    .then(|| format!("false read of {address:?}: {state:?} is outside {bounds:?}"));
                (ArrivalResult::Completed, violation)
            }
            _ => return self.schedule_retry(tag, job, &reply, now),
        };
        let result = if now > self.plan.get_drain_end() { job.expiry_result } else { result };
        self.recorder.record_result(&arrival, result, now);
        violation.into_iter().for_each(|text| self.recorder.measurements.add_violation(text));
    }

    fn schedule_retry(&mut self, tag: u64, mut job: Job, reply: &Reply, now: Duration) {
        job.start_time = None;
        let is_expired = now > self.plan.get_drain_end();
        if is_expired && !matches!(job.task, Task::Payment(_)) {
            return self.record_expired(&job, now);
        }
        if !is_expired && !is_overloaded(reply) {
            job.expiry_result = ArrivalResult::Unfinished;
        }
        self.retries.push_with_backoff(tag, job.attempt_count, now);
        self.jobs.insert(tag, job);
    }

    /// Handles a payment whose certificate is verified.
    fn handle_final(&mut self, tag: u64, job: Job, now: Duration) {
        let Task::Payment(payment) = &job.task else { return };
        let (arrival, transfer) = (job.arrival, &payment.signed.transfer);
        self.open_payment_count -= 1;
        self.last_certificate_time = now;
        self.recorder.record_certified(transfer, now);
        for (account, output) in payment.recipients.iter().zip(transfer.iter_credits()) {
            self.plan.sender_states.add_certified_credit(*account, output.amount);
        }
        if let Some(sender) = payment.sender {
            self.plan.sender_states.record_certificate(sender);
        }
        let mut is_sender_busy = false;
        let is_expired = now > self.plan.get_drain_end();
        if is_expired {
            self.wallets.extend_settlement_deadline();
            self.record_expired(&job, now);
        } else if payment.remaining_count == 0 {
            self.recorder.record_result(&arrival, ArrivalResult::Completed, now);
        } else if let Some(key) = &payment.recipient_key {
            self.start_hop(arrival, payment, key);
        } else {
            is_sender_busy = self.start_payment(arrival, payment.remaining_count, now);
        }
        if let Some(sender) = payment.sender.filter(|_| !is_sender_busy) {
            self.release_sender(sender, now);
        }
        let is_payment = self.plan.workload.traffic[arrival.source].kind == TrafficKind::Payment;
        if is_payment && self.replay_window.is_used {
            let home_gateway = self.connections.get_home_gateway(self.select_connection(&arrival));
            self.settled.push(SettledTransfer { signed: payment.signed.clone(), home_gateway });
        }
        if payment.notify_spendable && !is_expired {
            self.jobs.insert(tag, Job { task: Task::Spendable, start_time: None, ..job });
        }
    }
}

fn is_overloaded(reply: &Reply) -> bool {
    matches!(reply, Reply::Outcome(Outcome::Overloaded) | Reply::Failed(Failure::Overloaded))
}
