//! The answer to a batch of preflights.

use std::sync::Arc;

use quorumpay_ledger::AccountView;
use quorumpay_protocol::{
    message::Response,
    preflight::{AccountHint, PreflightAnswer, PreflightBatch, PreflightReply},
};

use crate::machine::{admission::AdmissionPermit, context::Context};

/// A client that may not read locks finds every slot locked. A listed gateway has checked the signature of
/// each account whose slot it asks about.
pub(crate) fn answer_preflights(
    context: &mut Context,
    permit: AdmissionPermit,
    batch: Arc<PreflightBatch>,
) {
    let Context { ledger, signer, outbox, .. } = context;
    let finder = ledger.get_accounts().create_finder();
    let build_hint = |view: Option<AccountView>| AccountHint {
        state: view.map(|view| view.get_public_state()).unwrap_or_default(),
        is_locked: !permit.role.can_read_history() || view.is_some_and(|view| view.is_slot_used),
    };
    let views = finder.read_accounts(&batch.list_addresses());
    let accounts = Vec::from_iter(views.into_iter().map(build_hint));
    let ((refused, hints), incarnations) =
        (batch.evaluate_predicates(&accounts), ledger.get_incarnations());
    let opening_fee = *signer.network.get_opening_fee();
    let body = PreflightAnswer { refused, view: incarnations.get_view(), opening_fee };
    let answer = signer.sign_statement(&batch.build_tree().get_batch_id(), body);
    let reply = PreflightReply { answer, hints, announcements: incarnations.get_announcements() };
    outbox.queue_reply_after_commit(permit, Response::Preflight(reply.into()));
}
