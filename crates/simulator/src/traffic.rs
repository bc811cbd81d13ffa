//! Honest senders that sign ahead and spend credits that have yet to arrive, and quorum reads.
//!
//! The transfers are drawn as one sequential execution, so all can complete in that order. They are
//! submitted without waiting for each other, which makes validators refuse, defer and catch up.

use std::time::Duration;

use quorumpay_driver::{Operation, Outcome, PendingReason, Reply};
use quorumpay_protocol::{Certificate, Sequence, SignedTransfer, Slot};
use rand::Rng;

use crate::{
    environment::{Draw, Environment, Event, Timer},
    nodes::Tag,
    scenario::{ACCOUNT_COUNT, ATTACK_ACCOUNTS, SENDER_ACCOUNTS},
};

/// Longer than the driver's timeout, so it only repeats a submission that a gateway has lost.
const RESEND_INTERVAL: Duration = Duration::from_millis(2500);

/// Resends one transfer until it is final.
pub struct Sender {
    index: usize,
    transfer: SignedTransfer,
    is_final: bool,
}

impl Sender {
    pub fn get_unfinished_slot(&self) -> Option<&Slot> {
        (!self.is_final).then(|| self.transfer.transfer.get_slot())
    }

    pub fn submit_transfer(&self, environment: &mut Environment) {
        let Some(&slot) = self.get_unfinished_slot() else { return };
        let Environment { scheduler, scenario, .. } = environment;
        // Transfers of the same moment share a gateway and so a batch, apart from some duplicates.
        let shared = scheduler.now.as_millis() as usize % scenario.gateway_count;
        let other = scheduler.random.random_range(0..8 * scenario.gateway_count);
        for gateway in [shared, other].into_iter().filter(|index| *index < scenario.gateway_count) {
            let (transfer, notify_spendable) = (self.transfer.clone(), scheduler.random.random());
            let operation = Operation::Submit { transfer, notify_spendable };
            let tag = Tag::Sender { sender: self.index, slot };
            scheduler.schedule_after(Duration::ZERO, Event::Operation { gateway, tag, operation });
        }
        scheduler.set_timer(Timer::Sender(self.index), scheduler.now + RESEND_INTERVAL);
    }

    pub fn handle_reply(&mut self, environment: &mut Environment, reply: &Reply<Certificate>) {
        match reply {
            // A later transfer of the account has displaced the certificate of an applied slot.
            Reply::Outcome(Outcome::Final(_) | Outcome::Pending(PendingReason::OutcomeUnknown)) => {
                self.is_final = true;
            }
            _ => {
                let scheduler = &mut environment.scheduler;
                let time = scheduler.now + scheduler.random.draw_ms(100..600);
                scheduler.set_timer(Timer::Sender(self.index), time);
            }
        }
    }
}

/// Draws the transfers and the reads, and schedules them. The last ones follow the fault period.
pub fn schedule_traffic(environment: &mut Environment) -> Vec<Sender> {
    let Environment { scheduler, scenario, checker, .. } = environment;
    let end_ms = scenario.fault_period.as_millis() as u64 + 300;
    let has_bursts = scheduler.random.random_ratio(1, 6);
    let round_count = scheduler.random.random_range(3..=if has_bursts { 4 } else { 12 });
    let mut times: Vec<_> = (0..round_count).map(|_| scheduler.random.draw_ms(0..end_ms)).collect();
    times.sort_unstable();

    let mut accounts = Vec::from_iter(SENDER_ACCOUNTS);
    accounts.truncate(if has_bursts { SENDER_ACCOUNTS.len() } else { 5 });
    accounts.extend(ATTACK_ACCOUNTS.end..ACCOUNT_COUNT);
    let (mut balances, mut sequences) = (scenario.balances.clone(), [0; ACCOUNT_COUNT]);
    let mut senders = Vec::new();
    for time in times {
        let sender_count =
            if has_bursts { accounts.len() } else { scheduler.random.random_range(1..=4) };
        for account in scheduler.random.draw_items(&accounts, sender_count) {
            let mut outputs = Vec::new();
            let mut spendable = balances[account];
            while spendable > 0 && (outputs.is_empty() || scheduler.random.random_ratio(1, 3)) {
                let recipient = scheduler.random.draw_item(&accounts);
                let amount = scheduler.random.random_range(1..=spendable);
                spendable -= amount;
                balances[account] -= amount;
                balances[recipient] += amount;
                outputs.push(scenario.build_output(recipient, amount, ""));
            }
            if !outputs.is_empty() {
                let transfer = scenario.sign_transfer(account, sequences[account], outputs);
                checker.record_signature(&transfer);
                sequences[account] += 1;
                scheduler.set_timer(Timer::Sender(senders.len()), time);
                senders.push(Sender { index: senders.len(), transfer, is_final: false });
            }
        }
        for account in scheduler.random.draw_items(&accounts, 3) {
            let address = scenario.addresses[account];
            let min_sequence = Sequence(scheduler.random.draw_item(&[0, 0, sequences[account]]));
            let event = Event::Operation {
                gateway: scheduler.random.random_range(0..scenario.gateway_count),
                tag: Tag::Read { address, min_sequence },
                operation: Operation::Read { address, min_sequence },
            };
            let delay = scheduler.random.draw_ms(0..60);
            scheduler.schedule_at(time + delay, event);
        }
    }
    senders
}
