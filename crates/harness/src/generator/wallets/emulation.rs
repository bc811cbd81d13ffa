//! The requests of a wallet with default options around one submission, without its store.
//!
//! A change of the wallet's requests belongs here too. The test
//! `emulated_and_real_wallets_send_the_same_requests` compares the two.

use std::sync::Arc;

use quorumpay_client::CertifiedTransfer;
use quorumpay_protocol::{
    Address, Memo, Output, Outputs, Seed, Slot, Transfer,
    codec::get_encoded_length,
    message::ReadRequest,
    proposal::{Ballot, Proposal, ProposalTerms, ProposedTransfer},
};
use quorumpay_wallet::{
    Action, ActionResult,
    benchmark::{DELIVERY_DELAY, build_state_query, verify_open_slot},
    verify_existence,
};
use tokio::time::sleep;

use super::session::Session;

/// Sends what precedes the signature of `transfer`, which has one payment.
pub async fn prepare_transfer(session: &mut Session, transfer: &Transfer, is_reopened: bool) {
    let slot = *transfer.get_slot();
    while is_reopened && !query_state(session, slot).await {
        session.handle_failure().await;
    }
    while !read_recipient(session, &slot, transfer.split_opening_fee().0[0].recipient).await {
        session.handle_failure().await;
    }
    let mut round = 0;
    while !(query_state(session, slot).await && run_ballot(session, transfer, &mut round).await) {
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
        // The client has verified the signatures.
        if let ActionResult::Deliver(results) =
            Box::pin(session.perform_action(Action::Deliver { certificates, nonce })).await
            && let [Ok(replies)] = &results[..]
            && replies
                .iter()
                .filter(|reply| reply.body.accounts[0].next_sequence > slot.sequence)
                .count()
                >= session.get_plan().network.get_committee().get_quorum()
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

async fn read_recipient(session: &mut Session, slot: &Slot, recipient: Address) -> bool {
    let fee = session.get_plan().network.get_opening_fee();
    if fee.is_exempt(&slot.sender) || fee.account == Some(recipient) {
        return true;
    }
    let request = ReadRequest { nonce: rand::random(), addresses: vec![recipient] };
    let result = session.perform_action(Action::ReadRecipients(request.clone())).await;
    let ActionResult::ReadRecipients(Ok(replies)) = result else { return false };
    verify_existence(&session.get_plan().network, &request, replies).is_ok()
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
