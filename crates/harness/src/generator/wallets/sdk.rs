//! One payment of a real [`WalletMachine`]. Each has a new store, so its recipient is unknown to the wallet.

use std::time::Duration;

use futures::FutureExt;
use quorumpay_protocol::{SignedTransfer, Slot, Transfer};
use quorumpay_wallet::{
    Action, Effects, MemoryStore, Payment, PaymentRequest, Receipt, WalletError, WalletMachine,
    benchmark::{InitialState, open_machine},
};
use tokio::time::{Instant, sleep_until};

use super::{WalletResult, session::Session};
use crate::history::Event;

struct SdkWallet {
    machine: WalletMachine<MemoryStore>,
    /// The origin of the machine's time.
    start: Instant,
    /// The outputs of a poll that has ended the action in flight.
    interrupting_effects: Option<Effects>,
}

/// Pays the first output of `signed`. Before the wallet sends a transfer, that replaces `signed`.
pub async fn make_payment(
    session: &mut Session,
    signed: &mut SignedTransfer,
    is_reopened: bool,
) -> WalletResult {
    let result = async {
        let mut wallet = SdkWallet::open(session, &signed.transfer, is_reopened)?;
        let result = wallet.wait_for_receipt(session, signed).await;
        let last_certificate = wallet.machine.read_last_certificate()?;
        let delivery = wallet
            .deliver_certificate(session.create_delivery_session(), *signed.transfer.get_slot());
        match result {
            Err(WalletError::Expired(expiry)) => {
                let (is_signed, delivery) = (expiry.certificate.is_some(), delivery.boxed());
                Ok(WalletResult::NeverPaid { cancellation: last_certificate, is_signed, delivery })
            }
            result => Ok(WalletResult::Final(result?.certificate, delivery.boxed())),
        }
    };
    result.await.unwrap_or_else(WalletResult::Failed)
}

impl SdkWallet {
    /// Opens the wallet in the state before `transfer`, and queues the payment.
    fn open(
        session: &mut Session,
        transfer: &Transfer,
        is_reopened: bool,
    ) -> Result<Self, WalletError> {
        let (key, plan) = ((**session.get_key()).clone(), session.get_plan());
        let mut proven_balance = plan.sender_states.get_remaining_funds(session.arrival.sender);
        proven_balance.0 += transfer.get_total().0;
        let next_sequence = transfer.get_slot().sequence;
        let state = InitialState { next_sequence, proven_balance, is_reopened };
        let mut machine = open_machine(plan.network.clone(), key, state, &mut rand::rng())?;
        let key = format!("payment-{next_sequence}").parse()?;
        let payment = Payment { key, output: transfer.split_opening_fee().0[0].clone() };
        let expires_in = plan.workload.traffic[session.arrival.source].expires_in;
        let unix_time = quorumpay_service::read_unix_time();
        let arrival_time = unix_time + session.arrival.time - plan.get_time();
        let expires_at = expires_in.map(|duration| arrival_time + duration);
        machine.set_unix_time(Duration::ZERO, unix_time);
        machine.enqueue_requests(&[PaymentRequest { payment, expires_at }])?;
        Ok(Self { machine, start: Instant::now(), interrupting_effects: None })
    }

    async fn wait_for_receipt(
        &mut self,
        session: &mut Session,
        signed: &mut SignedTransfer,
    ) -> Result<Receipt, WalletError> {
        loop {
            let mut effects = self.poll_machine()?;
            if let Some((_, result)) = effects.results.pop() {
                return result;
            }
            if let Some(Action::Submit(submitted, _)) = &effects.action
                && signed != submitted
            {
                signed.clone_from(submitted);
                // Written at once, because the time must precede that of any read of the transfer.
                if let Some(history) = &session.get_plan().history {
                    let event = Event::Sent { signed: signed.clone(), is_honest: true };
                    history.write_events([event]).map_err(std::io::Error::other)?;
                }
            }
            self.execute_step(session, effects.action).await;
        }
    }

    /// Runs the wallet until it is idle, or until the sender has a certificate after that of `slot`.
    async fn deliver_certificate(mut self, mut session: Session, slot: Slot) {
        while self.machine.get_next_timeout().is_some() && !session.has_later_certificate(&slot) {
            let effects = self.poll_machine();
            self.execute_step(&mut session, effects.expect("a memory store does not fail").action)
                .await;
        }
    }

    fn poll_machine(&mut self) -> Result<Effects, WalletError> {
        self.interrupting_effects.take().map_or_else(|| self.machine.poll(self.start.elapsed()), Ok)
    }

    async fn wait_for_timeout(&self) {
        match self.machine.get_next_timeout() {
            Some(timeout) => sleep_until(self.start + timeout).await,
            None => std::future::pending().await,
        }
    }

    /// Performs `action` unless the payment's expiry interrupts it, or without one waits for the machine's timeout.
    async fn execute_step(&mut self, session: &mut Session, action: Option<Action>) {
        let Some(action) = action else { return self.wait_for_timeout().await };
        let failure_count = self.machine.get_route_failure_count();
        let wait_for_interruption = async {
            loop {
                self.wait_for_timeout().await;
                let effects = self.poll_machine().expect("a memory store does not fail");
                if effects.action.is_some() || !effects.results.is_empty() {
                    return self.interrupting_effects = Some(effects);
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = session.perform_action(action) => result,
            () = wait_for_interruption => return,
        };
        self.machine.handle_result(self.start.elapsed(), result);
        if self.machine.get_route_failure_count() > failure_count {
            session.advance_route();
        }
    }
}
