//! Asks whether an account is locked, without its store.

use std::{sync::Arc, time::Duration};

use quorumpay_client::Client;
use quorumpay_protocol::{
    Address, Amount, Sequence, SigningKey, Slot,
    access::{AccountQuery, QueryScope, SlotProof},
    message::{ReadRequest, SlotState},
    preflight::{Predicate, Preflight},
};
use quorumpay_service::Clock;

use crate::{
    LockStatus, StateQuery, query_client::collect_replies, signer::AccountSigner,
    verify_slot_report,
};

/// How long the last validators get after a quorum. A split is visible only with most of their locks.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

/// Queries the slot `next_sequence` of the account of `key`, which validators show only to that key.
pub async fn fetch_lock_status(
    client: &Client,
    key: SigningKey,
    next_sequence: Sequence,
) -> LockStatus {
    let (network, address) = (client.get_network(), Address::from(&key));
    let (slot, nonce) = (Slot { sender: address, sequence: next_sequence }, rand::random());
    let predicate =
        Predicate::Unlocked { sequence: next_sequence, balance: Amount::ZERO, is_exact: false };
    let preflight = Preflight::for_account(rand::random(), address, predicate);
    let verified = client.check_preflight(preflight.sign(network.get_id(), &key)).await;
    if verified.is_ok_and(|verified| verified.predicate.is_some()) {
        return LockStatus::Unlocked;
    }
    // This answers for a slot that is used meanwhile, and needs no connection to each validator.
    let scope = QueryScope::Slot(next_sequence);
    let query = AccountQuery::sign(network.get_id(), &key, scope, Clock::new().now());
    if let Ok(report) = client.query_signed_slot(slot, SlotProof::Query(query), nonce).await {
        let mut states = verify_slot_report(network, slot, nonce, report).states;
        states.retain(|state| matches!(state.body, SlotState::Unlocked | SlotState::Applied));
        if states.len() >= network.get_committee().get_quorum() {
            return LockStatus::Unlocked;
        }
    }
    let signer = AccountSigner { network_id: *network.get_id(), address, signer: Arc::new(key) };
    let read = ReadRequest { nonce: rand::random(), addresses: vec![address] };
    let state_query = StateQuery { read, slot, grace_period: GRACE_PERIOD };
    let result = collect_replies(network, &signer, client, &state_query, 0).await;
    state_query.verify_lock_status(network, result)
}
