//! Gives a wallet its device number before the run, and so before another device has paid.

use std::time::Duration;

use quorumpay_protocol::{
    AccountState, Signed,
    message::{ReadReply, SlotStatus},
};
use quorumpay_wallet::{Action, ActionResult, MemoryStore, StateReply, WalletMachine};

use crate::scenario::{Scenario, to_validator_index};

pub fn set_up_device(scenario: &Scenario, account: usize, number: u8, store: MemoryStore) {
    let key = scenario.account_keys[account].clone();
    let mut machine = WalletMachine::open(scenario.network.clone(), key, store, [number; 32])
        .expect("the store is initialized");
    machine.set_device(number).expect("the store has no device number");
    let Ok(Some(Action::QueryState(query))) = machine.poll(Duration::ZERO).map(|each| each.action)
    else {
        unreachable!("a wallet starts with a state query")
    };
    let replies = scenario.validator_keys.iter().enumerate().map(|(index, key)| {
        let (signer, body) =
            (to_validator_index(index), ReadReply { accounts: vec![AccountState::default()] });
        let read = Signed::sign(
            scenario.network.get_committee(),
            signer,
            key,
            &query.read.compute_hash(),
            body,
        );
        let status = SlotStatus::Open { lock: None, proof: None };
        (signer, StateReply { read, status, certificate: None })
    });
    machine.handle_result(Duration::ZERO, ActionResult::QueryState(replies.collect()));
    machine.commit_changes().expect("a memory store has no fault");
    assert!(machine.is_following_devices());
}
