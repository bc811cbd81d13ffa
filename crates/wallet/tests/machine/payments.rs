//! Queueing, idempotency, the proof of funds and the delivery of certificates.

use quorumpay_client::{Failure, Outcome, PendingReason};
use quorumpay_protocol::{
    Address, Amount, Sequence, ValidatorIndex,
    limits::MAX_OUTPUTS,
    message::{RefusalReason, SlotStatus},
    preflight::Preflight,
    testing::TestNetwork,
};
use quorumpay_testkit::byzantine::{ReadMutation, VoteMutation};
use quorumpay_wallet::*;

use crate::model::*;

pub fn open_wallet(balance: u64) -> (Model, MemoryStore, WalletMachine<MemoryStore>) {
    let (model, store) = (Model::new(balance), create_store(KeyOrigin::Generated));
    let machine = model.open_machine(store.clone()).unwrap();
    (model, store, machine)
}

#[test]
fn payments_behind_a_pending_transfer_leave_together() {
    let (mut model, _, mut machine) = open_wallet(10_000);
    model.run_machine(&mut machine);
    machine.enqueue(&[build_payment("first", 1)]).unwrap();
    let submission = Action::Submit(model.run_until_submission(&mut machine), None);
    for index in 0..=MAX_OUTPUTS {
        machine.enqueue(&[build_payment(&index.to_string(), 1)]).unwrap();
        assert_eq!(machine.poll(model.now).unwrap().action, None);
    }
    machine.handle_result(model.now, model.perform_action(submission));

    let results = model.run_machine(&mut machine);
    let output_counts: Vec<_> = model.sent.values().map(|sent| sent.count_outputs()).collect();
    assert_eq!((output_counts, results.len()), (vec![1, MAX_OUTPUTS, 1], MAX_OUTPUTS + 2));
    for (key, result) in results {
        let Receipt { certificate, output_index, .. } = result.unwrap();
        let memo = &certificate.transfer.expect_payment().get_outputs()[output_index].memo;
        assert_eq!(memo.as_bytes(), key.as_str().as_bytes());
    }
}

#[test]
fn used_key_returns_the_same_receipt_and_refuses_other_contents() {
    let (mut model, store, mut machine) = open_wallet(100);
    machine.enqueue(&[build_payment("a", 10), build_payment("a", 10)]).unwrap();
    let receipt = model.run_machine(&mut machine).remove(0).1.unwrap();

    let mut machine = model.open_machine(store).unwrap();
    assert_eq!(
        machine.enqueue(&[build_payment("a", 10)]).unwrap(),
        [PaymentStatus::Final(receipt)]
    );
    for conflicting in [build_payment("a", 11), build_payment("b", 2)] {
        let result = machine.enqueue(&[build_payment("b", 1), conflicting]);
        assert!(matches!(result, Err(WalletError::KeyConflict(_))));
    }
    let result = machine.enqueue(&[build_payment("b", 1), build_payment("c", 0)]);
    assert!(matches!(result, Err(WalletError::ZeroAmount)));
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["a"]);
}

#[test]
fn unknown_outcome_is_not_a_receipt() {
    let (mut model, _, mut machine) = open_wallet(100);
    model.run_machine(&mut machine);
    machine.enqueue(&[build_payment("unpaid", 10)]).unwrap();
    model.run_until_submission(&mut machine);
    for sequence in 0..2 {
        model.submit_transfer(model.cluster.test.sign_transfer(0, sequence, &[(2, 1)]));
    }
    // The wallet resends its transfer, which the model would take for a second signature of one copy.
    model.sent.clear();
    model.has_indexer = false;
    let outcome = Outcome::Pending(PendingReason::OutcomeUnknown);
    machine.handle_result(model.now, ActionResult::Submit(outcome));
    let results = model.run_machine(&mut machine);
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))]), "{results:?}");
}

#[test]
fn byzantine_validators_cannot_make_the_wallet_sign_an_unfunded_transfer() {
    let (mut model, _, mut machine) = open_wallet(100);
    for byzantine_validator in 0..2 {
        model
            .cluster
            .set_mutation(byzantine_validator, ReadMutation::ReplaceBalances(Amount(u64::MAX)));
    }
    machine.enqueue(&[build_payment("large", 101), build_payment("small", 100)]).unwrap();
    let results = model.run_machine(&mut machine);
    assert!(matches!(
        results[0].1,
        Err(WalletError::InsufficientFunds { balance: Amount(100), .. })
    ));
    assert_eq!(model.get_paid_memos(), ["small"]);

    model.credit_wallet(101);
    assert_eq!(machine.enqueue(&[build_payment("large", 101)]).unwrap(), [PaymentStatus::Absent]);
    model.run_machine(&mut machine);
    assert_eq!(model.get_paid_memos(), ["small", "large"]);
}

#[test]
fn byzantine_validators_cannot_stop_a_funded_payment() {
    let (mut model, _, mut machine) = open_wallet(100);
    model.distributes_certificates = false;
    machine.enqueue(&[build_payment("a", 100)]).unwrap();
    let refusal = VoteMutation::RefuseAll(RefusalReason::InsufficientFunds);
    model.cluster.set_mutation(0, (refusal.clone(), ReadMutation::ReplaceBalances(Amount::ZERO)));
    let false_reads = [
        ReadMutation::ReplaceSequences(Sequence(9)),
        ReadMutation::ReplaceSlots(SlotStatus::Applied),
    ];
    model.cluster.set_mutation(1, (refusal, false_reads));
    // The state query, both phases and the submission.
    model.run_actions(&mut machine, 4).unwrap();
    assert_eq!(model.get_paid_memos(), ["a"]);
}

#[test]
fn repeated_or_stale_replies_prove_nothing() {
    let (mut model, _, mut machine) = open_wallet(100);
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    // Without a gateway, the wallet sends state queries.
    assert!(matches!(machine.poll(model.now).unwrap().action, Some(Action::Preflight(_))));
    machine.handle_result(model.now, ActionResult::Preflight(Err(Failure::Unreachable)));
    let mut poll_state_query = |machine: &mut WalletMachine<_>| {
        model.now += std::time::Duration::from_secs(10);
        let Some(Action::QueryState(state_query)) = machine.poll(model.now).unwrap().action else {
            panic!()
        };
        (model.now, model.answer_state_query(&state_query))
    };
    let (now, first_replies) = poll_state_query(&mut machine);
    let copies =
        first_replies.keys().map(|index| (*index, first_replies[&ValidatorIndex(0)].clone()));
    machine.handle_result(now, ActionResult::QueryState(copies.collect()));
    assert_eq!(
        machine.get_progress().obstacle,
        Some(RetryReason::TooFewReplies { reply_count: 1, quorum: 5 })
    );

    let (now, _) = poll_state_query(&mut machine);
    machine.handle_result(now, ActionResult::QueryState(first_replies));
    assert_eq!(
        machine.get_progress().obstacle,
        Some(RetryReason::TooFewReplies { reply_count: 0, quorum: 5 })
    );
}

#[test]
fn balance_of_an_earlier_sequence_funds_nothing() {
    let (mut model, _, mut machine) = open_wallet(100);
    model.distributes_certificates = false;
    machine.enqueue(&[build_payment("a", 60), build_payment("b", 60)]).unwrap();
    let results = model.run_machine(&mut machine);
    assert!(matches!(
        results[1].1,
        Err(WalletError::InsufficientFunds { balance: Amount(40), .. })
    ));
    assert_eq!(model.sent.len(), 1);
}

#[test]
fn payment_is_not_refused_by_a_state_query_that_preceded_it() {
    let (mut model, _, mut machine) = open_wallet(1);
    let state_query = machine.poll(model.now).unwrap().action.unwrap();
    let stale_result = model.perform_action(state_query);
    model.credit_wallet(49);
    machine.enqueue(&[build_payment("a", 50)]).unwrap();
    machine.handle_result(model.now, stale_result);
    assert!(model.run_machine(&mut machine)[0].1.is_ok());
}

#[test]
fn gateway_cannot_end_a_transfer_without_its_certificate() {
    let (mut model, _, mut machine) = open_wallet(100);
    model.run_machine(&mut machine);
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    let submission = Action::Submit(model.run_until_submission(&mut machine), None);
    let Action::Submit(signed, _) = &submission else { panic!() };
    let mut forged = model.cluster.test.certify_transfer(signed);
    forged.proof.votes = forged.proof.votes[1..].into();
    let other_slot =
        model.cluster.test.certify_transfer(&model.cluster.test.sign_transfer(0, 1, &[(1, 1)]));

    for outcome in [Outcome::Invalid, Outcome::Final(forged), Outcome::Superseded(other_slot)] {
        machine.handle_result(model.now, ActionResult::Submit(outcome));
        assert_eq!(machine.get_progress().obstacle, Some(RetryReason::InvalidReply));
        assert!(model.run_actions(&mut machine, 1).unwrap().is_empty());
        assert_eq!(machine.poll(model.now).unwrap().action.as_ref(), Some(&submission));
    }
}

#[test]
fn certificates_are_kept_until_a_quorum_acknowledges_them() {
    let (mut model, store, mut machine) = open_wallet(100);
    machine.enqueue(&[build_payment("a", 1)]).unwrap();
    model.run_actions(&mut machine, 2).unwrap();
    let incoming = model.cluster.test.certify_transfer(&model.cluster.test.sign_transfer(
        FUNDER,
        0,
        &[(0, 5)],
    ));
    machine.receive_certificate(incoming.clone()).unwrap();
    model.set_down_count(3);
    model.run_machine(&mut machine);

    let mut machine = model.open_machine(store.clone()).unwrap();
    assert_eq!(machine.get_progress().undelivered_count, 2);
    model.set_down_count(2);
    model.run_machine(&mut machine);
    assert_eq!(model.delivered, [incoming, model.certified[&0].clone()]);
    assert_eq!(model.open_machine(store).unwrap().get_progress().undelivered_count, 0);
}

#[test]
fn foreign_certificates_and_networks_are_refused() {
    let (mut model, store, mut machine) = open_wallet(100);
    let unrelated =
        model.cluster.test.certify_transfer(&model.cluster.test.sign_transfer(2, 0, &[(1, 5)]));
    assert!(matches!(machine.receive_certificate(unrelated), Err(WalletError::NotRecipient)));
    let other = TestNetwork::new(VALIDATOR_COUNT, &[1]);
    let foreign = other.certify_transfer(&other.sign_transfer(2, 0, &[(0, 5)]));
    assert!(matches!(
        machine.receive_certificate(foreign),
        Err(WalletError::InvalidCertificate(_))
    ));

    model.run_machine(&mut machine);
    assert!(matches!(Model::new(1).open_machine(store), Err(WalletError::WrongNetwork { .. })));
}

#[test]
fn only_a_fresh_quorum_beyond_its_slot_releases_a_certificate() {
    let (mut model, _, mut machine) = open_wallet(100);
    model.run_machine(&mut machine);
    let test = &model.cluster.test;
    let incoming = test.certify_transfer(&test.sign_transfer(FUNDER, 0, &[(0, 5)]));
    let (slot, records) = (*incoming.transfer.get_slot(), [incoming.to_record().unwrap()]);
    machine.receive_certificate(incoming).unwrap();
    for (applied_count, is_fresh, expected) in
        [(0, true, 1), (4, true, 1), (5, false, 1), (5, true, 0)]
    {
        model.cluster.apply_records(0..applied_count, &records);
        let now = machine.get_next_timeout().unwrap();
        let Some(Action::Deliver { nonce, .. }) = machine.poll(now).unwrap().action else {
            panic!()
        };
        let nonce = if is_fresh { nonce } else { [0; 16] };
        let proof = model.run_preflight(&Preflight::for_delivery(nonce, &slot));
        machine.handle_result(now, ActionResult::Deliver(vec![proof]));
        assert_eq!(machine.get_progress().undelivered_count, expected, "{applied_count}");
    }
}

#[test]
fn equal_payments_of_two_open_wallets_never_share_a_receipt() {
    let (mut model, store, mut first) = open_wallet(100);
    let mut second = model.open_default(store.copy_contents());
    model.run_machine(&mut second);
    first.enqueue(&[build_payment("a", 5)]).unwrap();
    let receipt = model.run_machine(&mut first).remove(0).1.unwrap();

    second.enqueue(&[Payment { key: "b".parse().unwrap(), ..build_payment("a", 5) }]).unwrap();
    let Some(Action::Submit(signed, _)) = second.poll(model.now).unwrap().action else { panic!() };
    assert_eq!(signed.transfer.get_slot(), receipt.certificate.transfer.get_slot());
    let outcome = Outcome::Final((*receipt.certificate).clone());
    second.handle_result(model.now, ActionResult::Submit(outcome));
    let results = model.run_machine(&mut second);
    assert!(matches!(results[..], [(_, Err(WalletError::Indeterminate(_)))]), "{results:?}");
}

#[test]
fn equal_outputs_get_their_own_indexes() {
    let (mut model, _, mut machine) = open_wallet(100);
    let payments =
        ["a", "b"].map(|key| Payment { key: key.parse().unwrap(), ..build_payment("a", 5) });
    machine.enqueue(&payments).unwrap();
    let receipts = Vec::from_iter(
        model.run_machine(&mut machine).into_iter().map(|(_, result)| result.unwrap()),
    );
    assert_eq!(Vec::from_iter(receipts.iter().map(|receipt| receipt.output_index)), [0, 1]);
    let expected = Vec::from_iter(receipts.into_iter().map(PaymentStatus::Final));
    assert_eq!(machine.read_statuses(&payments).unwrap(), expected);
}

#[test]
fn invalid_and_small_order_recipients_are_refused() {
    let (_, _, mut machine) = open_wallet(100);
    // y = 0 has order 4, y = 1 is the identity, and y = 2 is not on the curve.
    for y_coordinate in 0..3 {
        let mut payment = build_payment("a", 1);
        payment.output.recipient = Address([0; 32]);
        payment.output.recipient.0[0] = y_coordinate;
        let result = machine.enqueue_with_deadline(&payment, std::time::Duration::MAX);
        assert!(matches!(result, Err(WalletError::InvalidRecipient)));
        let result = machine.enqueue(&[build_payment("b", 1), payment]);
        assert!(matches!(result, Err(WalletError::InvalidRecipient)));
    }
    assert_eq!(machine.get_progress().unfinished_count, 0);
}

#[test]
fn unanswered_payment_does_not_bind_the_wallet_to_a_network() {
    let (mut model, store, mut machine) = open_wallet(100);
    model.set_down_count(VALIDATOR_COUNT);
    machine.enqueue_with_deadline(&build_payment("a", 1), std::time::Duration::MAX).unwrap();
    model.run_machine(&mut machine);
    assert!(Model::new(1).open_machine(store).is_ok());
}
