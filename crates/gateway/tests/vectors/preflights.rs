//! A batch of preflights, and proofs of its second leaf.

use quorumpay_gateway::http::schema::{PreflightRequest, PreflightResponse};
use quorumpay_protocol::{
    AccountState, Amount, Incarnation, IncarnationVector, OpeningFee, Sequence, Signed,
    ValidatorIndex, codec,
    preflight::{
        AccountHint, Predicate, PrefixedPreflights, Preflight, PreflightAnswer, PreflightBatch,
        PreflightLeaf, PreflightProof, PreflightReply,
    },
    testing::TestNetwork,
};
use serde_json::json;

use crate::{check_file, create_network, encode_hex};

/// The index of the account's predicate of the second leaf. Its two recipients follow.
const FIRST_INDEX: usize = 1;

fn build_unlocked(sequence: u64, balance: u64) -> Predicate {
    Predicate::Unlocked { sequence: Sequence(sequence), balance: Amount(balance), is_exact: true }
}

fn build_request(predicate: Predicate) -> Preflight {
    Preflight {
        recipients: [2, 9].map(TestNetwork::derive_address).into(),
        ..Preflight::for_account(*b"0123456789abcdef", TestNetwork::derive_address(1), predicate)
    }
}

pub fn build_batch(predicate: Predicate) -> PreflightBatch {
    let address = TestNetwork::derive_address(0);
    PreflightBatch(vec![
        Preflight::for_account([1; 16], address, Predicate::MinSequence(Sequence(300))),
        build_request(predicate),
        Preflight::for_state([2; 16], address, Sequence(300)),
    ])
}

pub fn build_prefixed_batch() -> PrefixedPreflights {
    let batch = build_batch(Predicate::MinSequence(Sequence::ZERO));
    PrefixedPreflights::new(batch.compute_id(), &batch)
}

/// Has the first `signer_count` validators answer. Each refuses the second recipient unless `change` alters that.
fn build_proof(
    predicate: Predicate,
    signer_count: u8,
    change: impl Fn(u8, &mut PreflightAnswer),
) -> PreflightProof {
    let (test, batch) = (create_network(), build_batch(predicate));
    let (committee, tree) = (test.network.get_committee(), batch.build_tree());
    let sign_answer = |signer: u8| {
        let mut body = PreflightAnswer {
            refused: [FIRST_INDEX + 2].into_iter().collect(),
            view: IncarnationVector::default(),
            opening_fee: OpeningFee {
                amount: Amount(10_000),
                account: Some(TestNetwork::derive_address(0)),
            },
            report_root: None,
        };
        change(signer, &mut body);
        let key = &test.validator_keys[usize::from(signer)];
        Signed::sign(committee, ValidatorIndex(signer), key, &tree.get_batch_id(), body)
    };
    PreflightProof {
        leaf: tree.build_leaf(1, FIRST_INDEX, &batch.0[1]),
        answers: (0..signer_count).map(sign_answer).collect(),
    }
}

pub fn build_example_proof() -> PreflightProof {
    build_proof(build_unlocked(300, 5), 5, |_, _| {})
}

pub fn build_example_reply() -> PreflightReply {
    let hint = AccountHint { state: AccountState::default(), is_locked: true };
    let answer = build_example_proof().answers[0].clone();
    PreflightReply { answer, hints: vec![(3, hint)], announcements: Vec::new() }
}

#[test]
fn preflight_vectors_are_unchanged() {
    let (test, guess, corrected) =
        (create_network(), build_unlocked(300, 5), build_unlocked(300, 8));
    let (committee, request) = (test.network.get_committee(), build_request(guess));
    let valid = build_example_proof();
    let change_leaf = |leaf| PreflightProof { leaf, ..valid.clone() };
    let refuse_at = |count, indexes: &'static [usize]| {
        build_proof(guess, 5, move |signer, answer| {
            if signer < count {
                answer.refused = indexes.iter().copied().collect();
            }
        })
    };
    let repeated = [0, 1, 2, 3, 3].map(|index| valid.answers[index].clone()).into_iter().collect();
    let superseded = build_proof(guess, 5, |signer, answer| {
        if signer == 0 {
            answer.view.raise_incarnation(ValidatorIndex(1), Incarnation(1));
        }
    });
    let split_fees =
        |signer, answer: &mut PreflightAnswer| answer.opening_fee.amount.0 += u64::from(signer / 2);
    // The proven predicate, and whether each recipient exists. The first case makes the later ones that share
    // its answers find them verified for another batch.
    let cases = [
        ("accepted", valid.clone(), Some((Some(guess), [true, false]))),
        (
            "corrected balance",
            build_proof(corrected, 5, |_, _| {}),
            Some((Some(corrected), [true, false])),
        ),
        ("one refusal in a quorum", refuse_at(1, &[1, 3]), Some((None, [true, false]))),
        ("f refusals of a recipient", refuse_at(2, &[2, 3]), Some((Some(guess), [true, false]))),
        ("f acceptances of a recipient", refuse_at(2, &[]), Some((Some(guess), [true, false]))),
        ("f + 1 acceptances of a recipient", refuse_at(3, &[]), Some((Some(guess), [true, true]))),
        ("too few answers", build_proof(guess, 4, |_, _| {}), None),
        ("repeated signer", PreflightProof { answers: repeated, ..valid.clone() }, None),
        ("superseded answer", superseded, None),
        ("no fee with f + 1 signers", build_proof(guess, 5, split_fees), None),
        ("another sequence", build_proof(build_unlocked(299, 5), 5, |_, _| {}), None),
        ("another kind", build_proof(Predicate::MinSequence(Sequence(300)), 5, |_, _| {}), None),
        (
            "changed balance",
            change_leaf(PreflightLeaf { predicate: Some(corrected), ..valid.leaf.clone() }),
            None,
        ),
        (
            "changed first index",
            change_leaf(PreflightLeaf { first_index: 0, ..valid.leaf.clone() }),
            None,
        ),
        (
            "changed leaf count",
            change_leaf(PreflightLeaf { leaf_count: 4, ..valid.leaf.clone() }),
            None,
        ),
    ];
    let proofs = cases.map(|(name, proof, expected)| {
        let actual = proof
            .verify(committee, &request)
            .map(|verified| (verified.predicate, [0, 1].map(|index| verified.existence[index].1)));
        assert_eq!(actual, expected, "{name}");
        assert_eq!(codec::decode(&codec::encode(&proof)), Ok(proof.clone()), "{name}");
        json!({
            "name": name,
            "is_valid": expected.is_some(),
            "proven_predicate": expected.and_then(|(predicate, _)| Some(encode_hex(&predicate?))),
            "recipients_exist": expected.map(|(_, flags)| flags),
            "json": PreflightResponse::new(&proof),
        })
    });
    assert!(valid.verify(committee, &Preflight { nonce: [0; 16], ..request.clone() }).is_none());
    let (batch, key) = (build_batch(guess), TestNetwork::derive_account_key(1));
    let signed = request.sign(test.network.get_id(), &key);
    let vectors = json!({
        "request": { "encoding": encode_hex(&signed), "json": PreflightRequest::new(&signed) },
        "batch": encode_hex(&batch),
        "batch_id": hex::encode(batch.build_tree().get_batch_id()),
        "proofs": proofs,
    });
    check_file("preflights", vectors);
}
