//! The answer to a batch of preflights.

use quorumpay_ledger::AccountView;
use quorumpay_protocol::{
    message::Response,
    preflight::{AccountHint, PreflightAnswer, PreflightBatch, PreflightReply},
};

use super::account_reads::ReadState;
use crate::machine::client::Role;

/// A client that may not read locks finds every slot locked. A listed gateway has checked the signature of
/// each account whose slot it asks about.
pub(crate) fn answer_preflights(
    state: &mut ReadState,
    role: Role,
    batch: &PreflightBatch,
) -> Response {
    let build_hint = |view: AccountView| AccountHint {
        state: view.get_public_state(),
        is_locked: !role.can_read_history() || view.is_slot_used,
    };
    let views = state.read_accounts(&batch.list_addresses());
    let accounts = Vec::from_iter(views.into_iter().map(build_hint));
    let (refused, hints) = batch.evaluate_predicates(&accounts);
    let opening_fee = *state.signer.network.get_opening_fee();
    let report_root = batch.compute_report_root(&hints);
    let body = PreflightAnswer { refused, view: state.view.clone(), opening_fee, report_root };
    let answer = state.signer.sign_statement(&batch.build_tree().get_batch_id(), body);
    Response::Preflight(
        PreflightReply { answer, hints, announcements: state.announcements.clone() }.into(),
    )
}
