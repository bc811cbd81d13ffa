//! The preflights of default wallets: one before each payment, and one for its delivery.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use quorumpay_protocol::{
    Network, Transfer,
    message::Request,
    preflight::{Predicate, PrefixedPreflights, Preflight, PreflightBatch, PreflightReply},
};

use crate::{
    SUBJECT,
    traffic::{BATCHES_PER_S, Event, Kind, LeafKind, PreparedBatch, build_gateway_event},
};

/// Two ticks, so that the preflights precede their batch on its connection.
const LEAD_TIME: Duration = Duration::from_millis(20);

/// Returns the preflights for the batch at `index`, with those for the deliveries of the batch 1 s before it.
pub fn build_preflight_event(
    batches: &[Arc<PreparedBatch>],
    index: usize,
    has_full_addresses: bool,
) -> Event {
    let mut preflights = Vec::from_iter(iter_payments(&batches[index]).map(|transfer| {
        let (slot, balance) = (transfer.get_slot(), transfer.get_total());
        let predicate = Predicate::Unlocked { sequence: slot.sequence, balance, is_exact: false };
        let recipients = transfer.iter_credits().map(|credit| *credit.address).collect();
        Preflight { recipients, ..Preflight::for_account(rand::random(), slot.sender, predicate) }
    }));
    let delivered_index = index.checked_sub(BATCHES_PER_S);
    let delivered = delivered_index.into_iter().flat_map(|each| iter_payments(&batches[each]));
    preflights
        .extend(delivered.map(|each| Preflight::for_delivery(rand::random(), each.get_slot())));
    let batch = Arc::new(PreflightBatch(preflights));
    let request = match has_full_addresses {
        true => Request::Preflight(batch.clone()),
        false => Request::PrefixedPreflight(PrefixedPreflights::new(batch.compute_id(), &batch)),
    };
    let event = build_gateway_event(index, request, Kind::Preflights { batch, delivered_index });
    Event { time: event.time - LEAD_TIME, ..event }
}

fn iter_payments(prepared: &PreparedBatch) -> impl Iterator<Item = &Transfer> {
    let leaves = prepared.batch.transfers.iter().zip(&prepared.leaf_kinds);
    leaves
        .filter(|(_, kind)| matches!(kind, LeafKind::Payment { .. }))
        .map(|(each, _)| &each.transfer)
}

/// A delivery may be refused unless `is_delivered`, and a slot only if its payment has overtaken the preflight.
pub fn check_preflight_reply(
    network: &Network,
    batch: &PreflightBatch,
    reply: &PreflightReply,
    is_delivered: bool,
) -> Result<()> {
    let (answer, batch_id) = (&reply.answer, batch.build_tree().get_batch_id());
    let is_valid = answer.signer == SUBJECT && answer.verify(network.get_committee(), &batch_id);
    ensure!(is_valid, "the answer has no valid signature of validator {SUBJECT}");
    let (hint_count, refusal_count) = (reply.hints.len(), answer.body.refused.len());
    ensure!(hint_count == refusal_count, "{hint_count} hints for {refusal_count} refusals");
    for (index, preflight) in batch.iter_indexed() {
        let Some(hint) = reply.find_hint(index) else { continue };
        let is_justified = match preflight.get_private_slot() {
            Some(slot) => hint.is_locked || hint.state.next_sequence > slot.sequence,
            None => !is_delivered,
        };
        ensure!(is_justified, "{preflight:?} is refused with {hint:?}");
    }
    Ok(())
}
