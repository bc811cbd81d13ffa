//! The loss of a device whose slot is revoked. After a run has converged, one device of an account pays, revokes a
//! transfer that one validator has locked, and stops for good. Then the honest validators recover, one after another, and so
//! withhold the account. The other device, which is a transfer behind, must still pay.

use std::time::Duration;

use quorumpay_protocol::SignedTransfer;
use quorumpay_testkit::build_vote_request;
use quorumpay_wallet::Payment;

use super::{Order, WalletNode};
use crate::{
    Counter,
    environment::{Environment, Event, Timer},
    faults::Fault,
    network::ClientId,
    nodes::Damage,
};

/// Lets the lock precede the revocation.
const CANCELLATION_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LossState {
    None,
    /// The device cancels its next transfer, and stops before it proposes the decision.
    Due,
    Lost,
}

/// Starts the step with `index` in a converged run. Returns false if there is none.
pub fn start_device_loss_step(
    environment: &mut Environment,
    wallets: &mut [WalletNode],
    index: usize,
) -> bool {
    let [.., lost, other] = wallets else { return false };
    if lost.device.is_none() || lost.has_restored_backup || other.has_restored_backup {
        return false;
    }
    let recovery_count = environment.scenario.uncompromised.len();
    match index.checked_sub(2) {
        None => {
            lost.loss = if index == 1 { LossState::Due } else { LossState::None };
            lost.add_order(environment);
        }
        Some(count) if count < recovery_count => {
            let fault = Fault::Damage(environment.scenario.uncompromised[count], Damage::WipeData);
            environment.scheduler.schedule_after(Duration::ZERO, Event::Fault(fault));
        }
        Some(count) if count == recovery_count => other.add_order(environment),
        Some(_) => return false,
    }
    true
}

impl WalletNode {
    fn add_order(&mut self, environment: &mut Environment) {
        let key = format!("wallet {} order {}", self.index, self.orders.len());
        let output = environment.scenario.build_output(0, 1, &key);
        let time = environment.scheduler.now;
        self.orders.push(Order {
            time,
            payment: Payment { key: key.parse().expect("the key is short"), output },
            timeout: None,
            expires_at: None,
            cancel_time: None,
            is_finished: false,
            is_dropped: false,
        });
        environment.scheduler.set_timer(Timer::Client(ClientId::Wallet(self.index)), time);
    }

    /// Sends `transfer` to one validator only, and has the application cancel its payment.
    pub(super) fn submit_before_loss(
        &mut self,
        environment: &mut Environment,
        transfer: SignedTransfer,
    ) {
        let validator = *environment.scenario.uncompromised.last().expect("a validator is honest");
        self.send_request(environment, validator, build_vote_request(vec![transfer]));
        let order = self.orders.last_mut().expect("the transfer has an order");
        order.cancel_time.get_or_insert(environment.scheduler.now + CANCELLATION_DELAY);
    }

    /// Takes the proposal of a decision. Returns whether the device is lost instead.
    pub(super) fn lose_device(&mut self, environment: &mut Environment) -> bool {
        let is_due =
            |order: &&mut Order| self.loss == LossState::Due && order.cancel_time.is_some();
        let Some(order) = self.orders.last_mut().filter(is_due) else { return false };
        (order.is_finished, self.loss, self.action) = (true, LossState::Lost, None);
        environment.scheduler.coverage.increment(Counter::LostDevices);
        true
    }
}
