//! The answer to a batch of preflights.

use std::cell::RefCell;

use quorumpay_ledger::{AccountView, LateCredits};
use quorumpay_protocol::{
    Hash,
    message::{Rejection, Response},
    preflight::{
        AccountHint, Predicate, PrefixedPreflights, PreflightAnswer, PreflightBatch, PreflightReply,
    },
};

use super::account_reads::ReadState;
use crate::machine::client::Role;

pub(crate) fn answer_preflights(
    state: &mut ReadState,
    role: Role,
    batch: &PreflightBatch,
    late_credits: Option<&LateCredits>,
) -> Response {
    let views = state.read_accounts(&batch.list_addresses());
    sign_answer(state, role, batch, &batch.compute_id(), views, late_credits)
}

/// The signed id covers the addresses that were read, so a wrong resolution proves nothing about the intended ones.
pub(crate) fn answer_prefixed_preflights(
    state: &mut ReadState,
    role: Role,
    prefixed: &PrefixedPreflights,
    late_credits: Option<&LateCredits>,
) -> Result<Response, Rejection> {
    thread_local! {
        /// It saves an allocation for each preflight with a recipient, and holds under 1 MB.
        static BATCH: RefCell<PreflightBatch> = const { RefCell::new(PreflightBatch(Vec::new())) };
    }
    BATCH.with_borrow_mut(|batch| {
        let is_truncated = prefixed.decode_into(batch);
        let mut addresses = batch.list_addresses();
        let views = state.resolve_accounts(&mut addresses, &is_truncated);
        batch.replace_accounts(&addresses);
        let batch_id = batch.compute_id();
        if batch_id != prefixed.batch_id {
            return Err(Rejection::UnresolvedPrefix);
        }
        Ok(sign_answer(state, role, batch, &batch_id, views, late_credits))
    })
}

/// A client that may not read locks finds every slot locked. A listed gateway has checked the signature of
/// each account whose slot it asks about. `late_credits` is present if a predicate needs it, and is older than
/// `views`, so a credit that is applied in between counts twice instead of not at all.
fn sign_answer(
    state: &ReadState,
    role: Role,
    batch: &PreflightBatch,
    batch_id: &Hash,
    views: Vec<AccountView>,
    late_credits: Option<&LateCredits>,
) -> Response {
    let build_hint = |view: AccountView| AccountHint {
        state: view.get_public_state(),
        is_locked: !role.can_read_history() || view.is_slot_used,
    };
    let mut accounts = Vec::from_iter(views.into_iter().map(build_hint));
    if let Some(late_credits) = late_credits {
        for (index, preflight) in batch.iter_indexed() {
            let state = &mut accounts[index].state;
            if let Some((address, Predicate::MaxBalance(_))) = &preflight.account
                && !state.is_withheld()
            {
                state.balance.0 = state.balance.0.saturating_add(late_credits.get_total(address).0);
            }
        }
    }
    let (refused, hints) = batch.evaluate_predicates(&accounts);
    let opening_fee = *state.signer.network.get_opening_fee();
    let report_root = batch.compute_report_root(&hints);
    let body = PreflightAnswer { refused, view: state.view.clone(), opening_fee, report_root };
    let answer = state.signer.sign_statement(batch_id, body);
    Response::Preflight(
        PreflightReply { answer, hints, announcements: state.announcements.clone() }.into(),
    )
}
