//! What a worker signs and sends for an arrival of each kind.

use std::{collections::hash_map::Entry, time::Duration};

use quorumpay_protocol::{
    Address, Amount, Outputs, Sequence, SignedTransfer, SigningKey, Slot, limits::MAX_OUTPUTS,
    preflight::Preflight,
};
use rand::Rng;
use smallvec::SmallVec;

use super::Worker;
use crate::{
    disposable_key::sign_transfers,
    generator::{
        MAX_BACKLOG,
        job::{Payment, PreflightPurpose, Task},
        outputs::build_transfer,
        recorder::ArrivalResult,
        schedule::Arrival,
        wallets::build_payment_preflight,
    },
    history::Event,
    workload::{ClientKind, Interface, Recipients, TrafficKind},
};

/// Payments per second of one source, at its peak, whose time until spendable is measured.
const SPENDABLE_SAMPLE_RATE: f64 = 500.0;
/// Over HTTP a sample is a submitted certificate, whose votes every validator verifies.
const HTTP_SPENDABLE_SAMPLE_RATE: f64 = 10.0;

impl Worker<'_> {
    pub(super) fn handle_arrival(&mut self, arrival: Arrival, now: Duration) {
        self.recorder.record_arrival(&arrival, now);
        let backlog = self.jobs.len() + self.waiting_count + self.wallets.get_task_count();
        if backlog >= MAX_BACKLOG || now > self.plan.get_drain_end() {
            return self.record_unsent(&arrival, now);
        }
        self.recorder.record_initial_state(arrival.sender);
        let traffic = &self.plan.workload.traffic[arrival.source];
        if traffic.kind != TrafficKind::BalanceRead {
            return self.queue_payment(arrival, now);
        }
        let Slot { sender, sequence } = self.plan.sender_states.get_next_slot(arrival.sender);
        if traffic.client == ClientKind::Raw {
            return self.start_job(
                arrival,
                Task::Read { address: sender, min_sequence: sequence },
                now,
            );
        }
        self.deliver_withheld_certificate(&sender);
        let purpose = PreflightPurpose::Read { address: sender, min_sequence: sequence };
        self.start_preflight(
            arrival,
            Preflight::for_state(rand::random(), sender, sequence),
            purpose,
            now,
        );
    }

    /// A wallet's requests need the sender's previous transfer at a quorum.
    fn deliver_withheld_certificate(&mut self, sender: &Address) {
        if let Some(abandoned_generator) = &mut self.abandoned_generator {
            abandoned_generator.deliver_withheld_certificate(sender);
        }
    }

    /// Records an arrival that is never sent as unfinished, in the sample of spendable times too.
    pub(super) fn record_unsent(&mut self, arrival: &Arrival, now: Duration) {
        self.recorder.record_result(arrival, ArrivalResult::Unfinished, now);
        if self.draw_spendable_sample(arrival) {
            self.recorder.record_spendable(arrival, self.plan.get_drain_end());
        }
    }

    /// Draws whether the time until `arrival` is spendable is measured.
    fn draw_spendable_sample(&mut self, arrival: &Arrival) -> bool {
        let traffic = &self.plan.workload.traffic[arrival.source];
        traffic.kind == TrafficKind::Payment
            && traffic.client != ClientKind::Sdk
            && self.random.random::<f64>() * traffic.rate.get_peak()
                < get_sample_rate(traffic.interface)
    }

    fn queue_payment(&mut self, arrival: Arrival, now: Duration) {
        match self.busy_senders.entry(arrival.sender) {
            Entry::Occupied(mut entry) => {
                entry.get_mut().push_back(arrival);
                self.waiting_count += 1;
            }
            Entry::Vacant(entry) => {
                entry.insert(Default::default());
                if !self.start_arrival(arrival, now) {
                    self.release_sender(arrival.sender, now);
                }
            }
        }
    }

    /// Starts the next arrival that waits for `sender`, or marks the sender as idle.
    pub(super) fn release_sender(&mut self, sender: u32, now: Duration) {
        while let Entry::Occupied(mut entry) = self.busy_senders.entry(sender) {
            let Some(arrival) = entry.get_mut().pop_front() else {
                entry.remove();
                return;
            };
            self.waiting_count -= 1;
            if self.start_arrival(arrival, now) {
                return;
            }
        }
    }

    fn start_arrival(&mut self, arrival: Arrival, now: Duration) -> bool {
        let count = match self.plan.workload.traffic[arrival.source].kind {
            TrafficKind::Payroll { outputs: count } | TrafficKind::Chain { hops: count } => count,
            _ => 1,
        };
        self.start_payment(arrival, count, now)
    }

    /// Builds the next transfer of `arrival`'s sender, for an arrival that has `count` outputs or
    /// hops left. Returns false if it ends the arrival instead.
    pub(super) fn start_payment(&mut self, arrival: Arrival, count: u32, now: Duration) -> bool {
        if now > self.plan.get_drain_end() {
            self.record_unsent(&arrival, now);
            return false;
        }
        let traffic = &self.plan.workload.traffic[arrival.source];
        let is_chain = matches!(traffic.kind, TrafficKind::Chain { .. });
        let is_opening = is_chain || traffic.recipients == Recipients::New;
        // The opening fee takes one output.
        let max_count = MAX_OUTPUTS as u32 - u32::from(is_opening);
        let output_count = if is_chain { 1 } else { count.min(max_count) };
        let (mut outputs, mut recipients) = (Outputs::new(), SmallVec::new());
        for _ in 0..output_count {
            let (output, account) =
                self.sources[arrival.source].outputs.draw_buffered_output(&mut self.random);
            outputs.push(output);
            recipients.extend(account.filter(|_| !is_chain));
        }
        let recipient_key = is_chain.then(|| self.redirect_to_new_account(&mut outputs));
        let slot = self.plan.sender_states.get_next_slot(arrival.sender);
        let opening_count = if is_opening { outputs.len() } else { 0 };
        if let Some(fee) =
            self.plan.network.get_opening_fee().build_output(&slot.sender, opening_count)
        {
            if is_chain {
                let later_fees = fee.amount.0.saturating_mul(u64::from(count - 1));
                outputs[0].amount.0 = outputs[0].amount.0.saturating_add(later_fees);
            }
            outputs.push(fee);
        }
        let total = outputs.iter().try_fold(0, |sum, output| output.amount.0.checked_add(sum));
        if !total
            .is_some_and(|total| self.plan.sender_states.try_debit(arrival.sender, Amount(total)))
        {
            // Like a wallet, the sender refuses to sign what is not provably funded.
            self.recorder.record_result(&arrival, ArrivalResult::Refused, now);
            return false;
        }
        let transfer = build_transfer(slot, outputs, &mut self.random);
        for (account, output) in recipients.iter().zip(transfer.iter_credits()) {
            self.plan.sender_states.add_signed_credit(*account, output.amount);
        }
        let payment = Box::new(Payment {
            signed: SignedTransfer { transfer, signature: [0; 64] },
            sender: Some(arrival.sender),
            recipients,
            remaining_count: count - output_count,
            recipient_key,
            notify_spendable: self.draw_spendable_sample(&arrival),
        });
        if traffic.client != ClientKind::Raw {
            self.deliver_withheld_certificate(&slot.sender);
        }
        if traffic.client == ClientKind::Sdk {
            self.wallets.start_sdk_payment(arrival, payment);
        } else if traffic.client == ClientKind::Wallet
            && let Some(preflight) =
                build_payment_preflight(self.plan, &arrival, &payment.signed.transfer)
        {
            self.start_preflight(arrival, preflight, PreflightPurpose::Payment(payment), now);
        } else {
            self.queue_submission(arrival, payment);
        }
        true
    }

    /// Adds a transfer of `arrival`'s sender to the next batch of [`Self::submit_payments`].
    pub(super) fn queue_submission(&mut self, arrival: Arrival, payment: Box<Payment>) {
        self.unsigned.push((self.plan.accounts.derive_seed(arrival.sender), arrival, payment));
    }

    /// Spends all that `previous`, a final hop of a chain, paid to the account of `key`.
    pub(super) fn start_hop(&mut self, arrival: Arrival, previous: &Payment, key: &SigningKey) {
        let mut outputs = Outputs::from(&previous.signed.transfer.split_opening_fee().0[..1]);
        let recipient_key = Some(self.redirect_to_new_account(&mut outputs));
        let slot = Slot { sender: Address::from(key), sequence: Sequence::ZERO };
        if let Some(fee) = self.plan.network.get_opening_fee().build_output(&slot.sender, 1) {
            outputs[0].amount.0 -= fee.amount.0;
            outputs.push(fee);
        }
        let transfer = build_transfer(slot, outputs, &mut self.random);
        let payment = Payment {
            signed: SignedTransfer { transfer, signature: [0; 64] },
            sender: None,
            recipients: SmallVec::new(),
            remaining_count: previous.remaining_count - 1,
            recipient_key,
            notify_spendable: false,
        };
        self.unsigned.push((*key.get_seed(), arrival, Box::new(payment)));
    }

    fn redirect_to_new_account(&mut self, outputs: &mut Outputs) -> Box<SigningKey> {
        let key = SigningKey::from_seed(&self.random.random());
        outputs[0].recipient = Address::from(&key);
        Box::new(key)
    }

    /// Signs all transfers that were built since the last call as one batch, and starts their jobs.
    pub(super) fn submit_payments(&mut self, now: Duration) {
        if self.unsigned.is_empty() {
            return;
        }
        let mut payments = std::mem::take(&mut self.unsigned);
        let (seeds, mut transfers): (Vec<_>, Vec<_>) =
            payments.iter_mut().map(|(seed, _, payment)| (*seed, &mut payment.signed)).unzip();
        sign_transfers(self.plan.network.get_id(), &seeds, &mut transfers);
        for (_, arrival, payment) in payments.drain(..) {
            self.recorder
                .record_event(|| Event::Sent { signed: payment.signed.clone(), is_honest: true });
            self.open_payment_count += 1;
            self.start_job(arrival, Task::Payment(payment), now);
        }
        self.unsigned = payments;
    }
}

fn get_sample_rate(interface: Interface) -> f64 {
    match interface {
        Interface::Http => HTTP_SPENDABLE_SAMPLE_RATE,
        Interface::Stream | Interface::Direct => SPENDABLE_SAMPLE_RATE,
    }
}
