//! One payment of a real [`WalletMachine`]. Each has a new store, so its recipient is unknown to the wallet.

use futures::FutureExt;
use quorumpay_protocol::{SignedTransfer, Slot, Transfer};
use quorumpay_wallet::{
    Action, MemoryStore, Payment, Receipt, WalletError, WalletMachine,
    benchmark::{InitialState, open_machine},
};
use tokio::time::{Instant, sleep_until};

use super::{WalletResult, session::Session};
use crate::history::Event;

struct SdkWallet {
    machine: WalletMachine<MemoryStore>,
    /// The origin of the machine's time.
    start: Instant,
}

/// Pays the first output of `signed`. Before the wallet sends a transfer, that replaces `signed`.
pub async fn make_payment(
    session: &mut Session,
    signed: &mut SignedTransfer,
    is_reopened: bool,
) -> WalletResult {
    let result = async {
        let mut wallet = SdkWallet::open(session, &signed.transfer, is_reopened)?;
        let receipt = wallet.wait_for_receipt(session, signed).await?;
        let delivery = wallet
            .deliver_certificate(session.create_delivery_session(), *signed.transfer.get_slot());
        Ok(WalletResult::Final(receipt.certificate, delivery.boxed()))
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
        machine.enqueue(&[Payment { key, output: transfer.split_opening_fee().0[0].clone() }])?;
        Ok(Self { machine, start: Instant::now() })
    }

    async fn wait_for_receipt(
        &mut self,
        session: &mut Session,
        signed: &mut SignedTransfer,
    ) -> Result<Receipt, WalletError> {
        loop {
            let mut effects = self.machine.poll(self.start.elapsed())?;
            if let Some((_, result)) = effects.results.pop() {
                return result;
            }
            match &effects.action {
                Some(Action::Propose { proposal, .. })
                    if let Some(transfer) = &proposal.transfer =>
                {
                    signed.transfer = Transfer::clone(transfer);
                }
                Some(Action::Submit(submitted)) if signed != submitted => {
                    signed.clone_from(submitted);
                    // Written at once, because the time must precede that of any read of the transfer.
                    if let Some(history) = &session.get_plan().history {
                        let event = Event::Sent { signed: signed.clone(), is_honest: true };
                        history.write_events([event]).map_err(std::io::Error::other)?;
                    }
                }
                _ => {}
            }
            self.execute_step(session, effects.action).await;
        }
    }

    /// Runs the wallet until it is idle, or until the sender has a certificate after that of `slot`.
    async fn deliver_certificate(mut self, mut session: Session, slot: Slot) {
        while self.machine.get_next_timeout().is_some() && !session.has_later_certificate(&slot) {
            let effects = self.machine.poll(self.start.elapsed());
            self.execute_step(&mut session, effects.expect("a memory store does not fail").action)
                .await;
        }
    }

    /// Performs `action`, or without one waits for the machine's timeout.
    async fn execute_step(&mut self, session: &mut Session, action: Option<Action>) {
        let Some(action) = action else {
            return match self.machine.get_next_timeout() {
                Some(timeout) => sleep_until(self.start + timeout).await,
                None => std::future::pending().await,
            };
        };
        let failure_count = self.machine.get_route_failure_count();
        let result = session.perform_action(action).await;
        self.machine.handle_result(self.start.elapsed(), result);
        if self.machine.get_route_failure_count() > failure_count {
            session.advance_route();
        }
    }
}
