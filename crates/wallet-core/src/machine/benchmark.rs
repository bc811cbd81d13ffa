//! The parts of a wallet that a load generator needs. Only the `benchmark` feature has them, because a
//! wallet that takes its state from the caller can sign a second transfer for a slot.

use std::sync::Arc;

use quorumpay_protocol::{Amount, Network, Sequence, SigningKey, Slot, message::ReadRequest};
use rand::Rng;

pub use super::results::{DELIVERY_DELAY, RETRY_BACKOFF};
use super::{ActionResult, GRACE_PERIOD, KeyOrigin, StateQuery, WalletMachine, initialize_store};
use crate::{MemoryStore, WalletError};

/// What the store that has generated an account's key knows after all of its transfers are delivered.
#[derive(Clone, Copy, Debug)]
pub struct InitialState {
    pub next_sequence: Sequence,
    pub proven_balance: Amount,
    /// Whether the wallet has yet to make the state query that follows each opening.
    pub is_reopened: bool,
}

/// Opens a wallet with default options on a new store that has `initial_state`, and knows no recipient.
pub fn open_machine(
    network: Arc<Network>,
    key: SigningKey,
    initial_state: InitialState,
    random: &mut impl Rng,
) -> Result<WalletMachine<MemoryStore>, WalletError> {
    let InitialState { next_sequence, proven_balance, is_reopened } = initial_state;
    let mut store = MemoryStore::default();
    initialize_store(&mut store, (&key).into(), KeyOrigin::Generated)?;
    let mut machine = WalletMachine::open(network, key, store, random.random())?;
    machine.activate_unused_store();
    machine.state.header.next_sequence = next_sequence;
    machine.state.header.proven_balance = proven_balance;
    if !is_reopened {
        machine.needs_state_query = false;
        machine.copy_check.record_quorum(machine.describe_next_slot());
    }
    Ok(machine)
}

/// Returns the query that a wallet makes for `slot` after `failure_count` failures.
pub fn build_state_query(slot: Slot, nonce: [u8; 16], failure_count: u32) -> StateQuery {
    let read = ReadRequest { nonce, addresses: vec![slot.sender] };
    StateQuery { read, slot, grace_period: GRACE_PERIOD.get_delay(failure_count) }
}

/// Returns whether `result` proves that a quorum is at the slot of `query`, and hides no lock.
pub fn verify_open_slot(network: &Network, query: &StateQuery, result: ActionResult) -> bool {
    let verified = query.verify_result(network, result);
    verified.balances.len().min(verified.disclosed_count) >= network.get_committee().get_quorum()
}
