//! Signed transfers, and signed reads of an account.

use quorumpay_gateway::http::schema;
use quorumpay_protocol::{
    AccountState, Amount, Memo, Output, Sequence, Signed, SignedTransfer, Slot, Transfer,
    ValidatorIndex, codec,
    message::{ReadReply, ReadRequest},
    testing::TestNetwork,
};
use serde_json::json;

use crate::{check_file, create_network, encode_hex};

/// Signs a transfer of kind 1 from account 0 with one output for each `(amount, memo)`.
pub fn sign_outputs(test: &TestNetwork, sequence: u64, outputs: &[(u64, &[u8])]) -> SignedTransfer {
    let plain = sign_kind_0(test, sequence, outputs).transfer;
    let transfer = Transfer::new_randomized(
        *plain.get_slot(),
        plain.expect_payment().get_outputs(),
        *b"0123456789abcdef",
    );
    transfer.unwrap().sign(test.network.get_id(), &TestNetwork::derive_account_key(0))
}

pub fn sign_kind_0(test: &TestNetwork, sequence: u64, outputs: &[(u64, &[u8])]) -> SignedTransfer {
    let outputs = outputs.iter().enumerate().map(|(index, (units, memo))| Output {
        recipient: TestNetwork::derive_address(index + 1),
        amount: Amount(*units),
        memo: Memo::new(memo).unwrap(),
    });
    let slot = Slot { sender: TestNetwork::derive_address(0), sequence: Sequence(sequence) };
    let transfer = Transfer::new(slot, outputs.collect::<Vec<_>>()).unwrap();
    transfer.sign(test.network.get_id(), &TestNetwork::derive_account_key(0))
}

#[test]
fn transfer_vectors_are_unchanged() {
    let test = create_network();
    let five_outputs = [1, 127, 128, 16_384, (1 << 53) + 1].map(|units| (units, &b"salary"[..]));
    let valid = [
        ("one output", sign_kind_0(&test, 0, &[(12_500_000, b"")])),
        ("text memo", sign_kind_0(&test, 1, &[(1, "caf\u{e9} 1047".as_bytes())])),
        ("two outputs", sign_kind_0(&test, 128, &[(5, b"a"), (6, b"\0")])),
        ("unpaired Merkle nodes", sign_kind_0(&test, 300, &five_outputs)),
        ("greatest values", sign_kind_0(&test, u64::MAX, &[(u64::MAX, &[0xff; 64])])),
        ("kind 1, one output", sign_outputs(&test, 0, &[(12_500_000, b"")])),
        ("kind 1, two outputs", sign_outputs(&test, 128, &[(5, b"a"), (6, &[0xff; 64])])),
        ("kind 1, unpaired Merkle nodes", sign_outputs(&test, 300, &five_outputs)),
    ];
    let valid = valid.map(|(name, signed)| {
        json!({
            "name": name,
            "json": schema::SignedTransfer::new(&test.network, &signed),
            "encoding": encode_hex(&signed),
            "transfer_id": signed.verify(test.network.get_id()).unwrap(),
        })
    });

    let (key, signature) = ("11".repeat(32), "22".repeat(64));
    let largest_output = format!("{key}ffffffffffffffffff0100");
    let build = |kind: &str, sequence: &str, outputs: &str| {
        format!("{kind}{key}{sequence}{outputs}{signature}")
    };
    let one_output = format!("01{key}0100");
    let control = build("00", "00", &one_output);
    codec::decode::<SignedTransfer>(&hex::decode(&control).unwrap()).unwrap();
    let malformed = [
        ("unknown kind", build("02", "00", &one_output)),
        ("kind 1 without a nonce", build("01", "00", &one_output)),
        ("kind 1 without a seed", build("01", "00", &format!("02{key}0100{key}0100"))),
        ("padded varint", build("00", "8000", &one_output)),
        ("varint above 64 bits", build("00", "ffffffffffffffffff02", &one_output)),
        ("no outputs", build("00", "00", "00")),
        ("zero amount", build("00", "00", &format!("01{key}0000"))),
        ("total above 64 bits", build("00", "00", &format!("02{largest_output}{key}0100"))),
        ("memo of 65 bytes", build("00", "00", &format!("01{key}0141{}", "33".repeat(65)))),
        ("truncated", control[..control.len() - 2].into()),
        ("trailing byte", format!("{control}00")),
    ];
    let malformed = malformed.map(|(name, encoding)| {
        let result = codec::decode::<SignedTransfer>(&hex::decode(&encoding).unwrap());
        assert!(result.is_err(), "{name}");
        json!({ "name": name, "encoding": encoding })
    });
    let seed = hex::encode(TestNetwork::derive_account_key(0).get_seed());
    check_file("transfers", json!({ "sender_seed": seed, "valid": valid, "malformed": malformed }));
}

#[test]
fn read_vectors_are_unchanged() {
    let test = create_network();
    let (committee, address) = (test.network.get_committee(), TestNetwork::derive_address(1));
    let request = ReadRequest { nonce: *b"0123456789abcdef", addresses: vec![address] };
    let state =
        AccountState { balance: Amount(12_500_000), next_sequence: Sequence(300), credit_count: 2 };
    let sign_reply = |signer, request: &ReadRequest| {
        let (body, key) = (ReadReply { accounts: vec![state] }, &test.validator_keys[3]);
        Signed::sign(committee, ValidatorIndex(signer), key, &request.compute_hash(), body)
    };
    let mut inflated = sign_reply(3, &request);
    inflated.body.accounts[0].balance.0 += 1;
    let replies = [
        ("genuine", sign_reply(3, &request), true),
        ("changed balance", inflated, false),
        ("another nonce", sign_reply(3, &ReadRequest { nonce: [0; 16], ..request.clone() }), false),
        ("another validator's key", sign_reply(4, &request), false),
        ("unknown signer", sign_reply(7, &request), false),
    ];
    let replies = replies.map(|(name, reply, is_valid)| {
        assert_eq!(reply.verify(committee, &request.compute_hash()), is_valid, "{name}");
        let encoding = encode_hex(&reply);
        let reply = schema::SignedAccount::new(reply);
        json!({ "name": name, "is_valid": is_valid, "json": reply, "encoding": encoding })
    });
    let vectors = json!({
        "address": test.network.format_address(&address),
        "nonce": hex::encode(request.nonce),
        "request_hash": hex::encode(request.compute_hash()),
        "replies": replies,
    });
    check_file("reads", vectors);
}
