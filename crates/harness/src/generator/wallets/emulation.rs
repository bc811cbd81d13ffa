//! The requests of a wallet with default options around one submission, without its store. That store has
//! generated the key and made all transfers, so it owns each slot.
//!
//! A change of the wallet's requests belongs here too. The test
//! `emulated_and_real_wallets_send_the_same_requests` compares the two.

use quorumpay_client::CertifiedTransfer;
use quorumpay_protocol::{
    Slot, Transfer,
    preflight::{Predicate, Preflight, PreflightProof, VerifiedPreflight},
};
use quorumpay_wallet::{
    Action, ActionResult,
    benchmark::{DELIVERY_DELAY, build_state_query, verify_open_slot},
};
use tokio::time::sleep;

use super::{draw_reopening, session::Session};
use crate::generator::{Plan, schedule::Arrival};

/// Returns what precedes the signature of `transfer`, which has one payment. The store owns the slot, and has
/// proven its funds unless it is reopened.
pub fn build_payment_preflight(
    plan: &Plan,
    arrival: &Arrival,
    transfer: &Transfer,
) -> Option<Preflight> {
    let (slot, fee) = (transfer.get_slot(), plan.network.get_opening_fee());
    let mut recipients = vec![transfer.split_opening_fee().0[0].recipient];
    recipients.retain(|recipient| !fee.is_exempt(&slot.sender) && fee.account != Some(*recipient));
    let predicate = Predicate::Unlocked {
        sequence: slot.sequence,
        balance: transfer.get_total(),
        is_exact: false,
    };
    let account = draw_reopening(plan, arrival).then_some((slot.sender, predicate));
    let preflight = Preflight { nonce: rand::random(), account, recipients };
    (preflight.count_predicates() > 0).then_some(preflight)
}

pub fn is_payment_prepared(preflight: &Preflight, verified: &VerifiedPreflight) -> bool {
    preflight.account.is_none() || verified.predicate.is_some()
}

/// Repeats a `failed` preflight. Once a preflight is refused, it queries the state of `slot`.
pub async fn recover_payment(session: &mut Session, slot: Slot, failed: Option<Preflight>) {
    while let Some(failed) = &failed {
        session.handle_failure().await;
        let preflight = Preflight { nonce: rand::random(), ..failed.clone() };
        match run_preflight(session, preflight).await {
            Some(verified) if is_payment_prepared(failed, &verified) => return,
            Some(_) => break,
            None => {}
        }
    }
    while !query_state(session, slot).await {
        session.handle_failure().await;
    }
}

/// Continues a delivery whose preflight was refused or `has_failed`, until the sender's next certificate
/// makes that unnecessary.
pub async fn recover_delivery(
    mut session: Session,
    certified: CertifiedTransfer,
    has_failed: bool,
) {
    let slot = *certified.get_transfer().get_slot();
    if has_failed {
        sleep(DELIVERY_DELAY).await;
    }
    while !session.has_later_certificate(&slot) {
        let certificates = vec![certified.to_certificate().into()];
        let nonce = rand::random();
        if let ActionResult::Deliver(results) =
            Box::pin(session.perform_action(Action::Deliver { certificates, nonce })).await
            && let [Ok(proof)] = &results[..]
            && tally_answers(&session, proof, &Preflight::for_delivery(nonce, &slot))
                .is_some_and(|verified| verified.predicate.is_some())
        {
            return;
        }
        sleep(DELIVERY_DELAY).await;
    }
}

async fn query_state(session: &mut Session, slot: Slot) -> bool {
    let query = build_state_query(slot, rand::random(), session.get_failure_count());
    let result = session.perform_action(Action::QueryState(query.clone())).await;
    verify_open_slot(&session.get_plan().network, &query, result)
}

async fn run_preflight(session: &mut Session, preflight: Preflight) -> Option<VerifiedPreflight> {
    match session.perform_action(Action::Preflight(preflight.clone())).await {
        ActionResult::Preflight(Ok(proof)) => tally_answers(session, &proof, &preflight),
        _ => None,
    }
}

/// The client has verified the signatures.
fn tally_answers(
    session: &Session,
    proof: &PreflightProof,
    preflight: &Preflight,
) -> Option<VerifiedPreflight> {
    proof.tally_answers(session.get_plan().network.get_committee(), preflight)
}
