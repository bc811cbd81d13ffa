//! The requests of a wallet with default options around one submission, without its store.
//!
//! A change of the wallet's requests belongs here too. The test
//! `emulated_and_real_wallets_send_the_same_requests` compares the two.

use std::sync::Arc;

use quorumpay_client::CertifiedTransfer;
use quorumpay_protocol::{
    Address, Memo, Output, Outputs, Seed, Slot, Transfer,
    codec::get_encoded_length,
    preflight::{Predicate, Preflight, PreflightProof, VerifiedPreflight},
    proposal::{Ballot, Proposal, ProposalTerms, ProposedTransfer},
};
use quorumpay_wallet::{
    Action, ActionResult,
    benchmark::{DELIVERY_DELAY, build_state_query, verify_open_slot},
};
use tokio::time::sleep;

use super::session::Session;

/// Sends what precedes the signature of `transfer`, which has one payment.
pub async fn prepare_transfer(session: &mut Session, transfer: &Transfer) {
    let (slot, fee) = (*transfer.get_slot(), *session.get_plan().network.get_opening_fee());
    let mut recipients = vec![transfer.split_opening_fee().0[0].recipient];
    recipients.retain(|recipient| !fee.is_exempt(&slot.sender) && fee.account != Some(*recipient));
    let (mut round, mut is_preflight_suspended) = (0, false);
    loop {
        let mut is_open = false;
        if !is_preflight_suspended
            && let Some(verified) = run_preflight(session, transfer, &recipients).await
        {
            recipients.clear();
            is_open = verified.predicate.is_some();
            is_preflight_suspended = !is_open;
        }
        if is_preflight_suspended {
            is_open = query_state(session, slot).await;
            is_preflight_suspended = !is_open;
        }
        if is_open && run_ballot(session, transfer, &mut round).await {
            return;
        }
        session.handle_failure().await;
    }
}

/// Sends what follows the certificate, unless the sender's next certificate makes that unnecessary.
pub async fn deliver_certificate(mut session: Session, certified: CertifiedTransfer) {
    let slot = *certified.get_transfer().get_slot();
    loop {
        sleep(DELIVERY_DELAY).await;
        if session.has_later_certificate(&slot) {
            return;
        }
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
    }
}

async fn query_state(session: &mut Session, slot: Slot) -> bool {
    let query = build_state_query(slot, rand::random(), session.get_failure_count());
    let result = session.perform_action(Action::QueryState(query.clone())).await;
    verify_open_slot(&session.get_plan().network, &query, result)
}

async fn run_preflight(
    session: &mut Session,
    transfer: &Transfer,
    recipients: &[Address],
) -> Option<VerifiedPreflight> {
    let Slot { sender, sequence } = *transfer.get_slot();
    let predicate =
        Predicate::Unlocked { sequence, balance: transfer.get_total(), is_exact: false };
    let preflight = Preflight {
        recipients: recipients.to_vec(),
        ..Preflight::for_account(rand::random(), sender, predicate)
    };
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

/// Runs both phases in the round after `round`, which it raises to the highest that it sees. The generator
/// is the account's only signer, so it need not adopt a transfer that validators have accepted before.
async fn run_ballot(session: &mut Session, transfer: &Transfer, round: &mut u64) -> bool {
    *round += 1;
    let (slot, ballot) = (*transfer.get_slot(), Ballot { round: *round, nonce: rand::random() });
    let remove_memo = |output: &Output| Output { memo: Memo::default(), ..output.clone() };
    let outputs = Outputs::from_iter(transfer.get_outputs().iter().map(remove_memo));
    let openings = Transfer::new_randomized(slot, outputs, Seed::default()).ok().map(Arc::new);
    let (terms, reserved_bytes) = (ProposalTerms::default(), get_encoded_length(transfer) as u32);
    let phases = [
        Proposal {
            slot,
            ballot,
            transfer: None,
            terms: ProposalTerms { reserved_bytes, ..terms },
            openings,
        },
        Proposal {
            slot,
            ballot,
            transfer: Some(ProposedTransfer::new_payment(transfer.clone())),
            terms,
            openings: None,
        },
    ];
    for proposal in phases {
        let action = Action::Propose { proposal: proposal.clone(), awaits_all: false };
        let ActionResult::Propose(Ok(report)) = session.perform_action(action).await else {
            return false;
        };
        let network = &session.get_plan().network;
        if !report.verify(network, &proposal, network.get_committee().get_quorum()) {
            return false;
        }
        if let Some(highest) = report.find_highest_ballot().filter(|highest| *highest > ballot) {
            *round = highest.round;
            return false;
        }
    }
    true
}
