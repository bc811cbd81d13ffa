//! The answer to a batch of preflights.

use quorumpay_ledger::AccountView;
use quorumpay_protocol::{
    Hash,
    message::{Rejection, Response},
    preflight::{AccountHint, PrefixedPreflights, PreflightAnswer, PreflightBatch, PreflightReply},
};

use super::account_reads::ReadState;
use crate::machine::client::Role;

pub(crate) fn answer_preflights(
    state: &mut ReadState,
    role: Role,
    batch: &PreflightBatch,
) -> Response {
    let views = state.read_accounts(&batch.list_addresses());
    sign_answer(state, role, batch, &batch.compute_id(), views)
}

/// The signed id covers the addresses that were read, so a wrong resolution proves nothing about the intended ones.
pub(crate) fn answer_prefixed_preflights(
    state: &mut ReadState,
    role: Role,
    prefixed: &PrefixedPreflights,
) -> Result<Response, Rejection> {
    let (mut batch, is_truncated) = prefixed.decode_batch();
    let mut addresses = batch.list_addresses();
    let views = state.resolve_accounts(&mut addresses, &is_truncated);
    batch.replace_accounts(&addresses);
    let batch_id = batch.compute_id();
    if batch_id != prefixed.batch_id {
        return Err(Rejection::UnresolvedPrefix);
    }
    Ok(sign_answer(state, role, &batch, &batch_id, views))
}

/// A client that may not read locks finds every slot locked. A listed gateway has checked the signature of
/// each account whose slot it asks about.
fn sign_answer(
    state: &ReadState,
    role: Role,
    batch: &PreflightBatch,
    batch_id: &Hash,
    views: Vec<AccountView>,
) -> Response {
    let build_hint = |view: AccountView| AccountHint {
        state: view.get_public_state(),
        is_locked: !role.can_read_history() || view.is_slot_used,
    };
    let accounts = Vec::from_iter(views.into_iter().map(build_hint));
    let (refused, hints) = batch.evaluate_predicates(&accounts);
    let opening_fee = *state.signer.network.get_opening_fee();
    let report_root = batch.compute_report_root(&hints);
    let body = PreflightAnswer { refused, view: state.view.clone(), opening_fee, report_root };
    let answer = state.signer.sign_statement(batch_id, body);
    Response::Preflight(
        PreflightReply { answer, hints, announcements: state.announcements.clone() }.into(),
    )
}
