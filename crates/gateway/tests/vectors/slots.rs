//! Signed slot states.

use quorumpay_gateway::http::schema::SignedSlotState;
use quorumpay_protocol::{
    Sequence, Signed, Slot, ValidatorIndex, message::SlotState::*, testing::TestNetwork,
};
use serde_json::json;

use crate::{check_file, create_network, encode_hex};

#[test]
fn slot_vectors_are_unchanged() {
    let test = create_network();
    let (committee, nonce) = (test.network.get_committee(), *b"0123456789abcdef");
    let slot = Slot { sender: TestNetwork::derive_address(1), sequence: Sequence(300) };
    let sign_state = |signer, context, state| {
        Signed::sign(committee, ValidatorIndex(signer), &test.validator_keys[3], &context, state)
    };
    let (context, other_slot) = ((nonce, slot), Slot { sequence: Sequence(301), ..slot });
    let states = [
        ("applied", sign_state(3, context, Applied), true),
        ("sequence gap", sign_state(3, context, SequenceGap), true),
        ("unlocked", sign_state(3, context, Unlocked), true),
        ("locked", sign_state(3, context, Locked), true),
        ("changed state", Signed { body: Unlocked, ..sign_state(3, context, Locked) }, false),
        ("another nonce", sign_state(3, ([0; 16], slot), Unlocked), false),
        ("another slot", sign_state(3, (nonce, other_slot), Unlocked), false),
        ("another validator's key", sign_state(4, context, Unlocked), false),
        ("unknown signer", sign_state(7, context, Unlocked), false),
    ];
    let states = states.map(|(name, state, is_valid)| {
        assert_eq!(state.verify(committee, &context), is_valid, "{name}");
        let (encoding, state) = (encode_hex(&state), SignedSlotState::from(state));
        json!({ "name": name, "is_valid": is_valid, "json": state, "encoding": encoding })
    });
    let vectors = json!({
        "address": test.network.format_address(&slot.sender),
        "sequence": slot.sequence.to_string(),
        "nonce": hex::encode(nonce),
        "states": states,
    });
    check_file("slots", vectors);
}
