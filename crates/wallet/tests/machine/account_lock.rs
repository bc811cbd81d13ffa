//! Accounts whose key has signed two transfers for one slot.

use std::{ops::Range, time::Duration};

use quorumpay_client::{Outcome, Refusal, SlotReport};
use quorumpay_protocol::{
    SignedTransfer, ValidatorIndex,
    message::{Request, Response, SlotStatus},
};
use quorumpay_testkit::build_vote_request;
use quorumpay_wallet::*;

use crate::{devices::Machine, model::*};

/// Returns a model whose validators `locks[i]` have locked the returned transfer `i`.
fn lock_transfers(locks: [Range<usize>; 2]) -> (Model, [SignedTransfer; 2]) {
    let mut model = Model::new(100);
    let transfers = [1, 2].map(|units| model.cluster.test.sign_transfer(0, 0, &[(1, units)]));
    for (validators, signed) in locks.into_iter().zip(&transfers) {
        model.cluster.lock_transfers(validators, std::slice::from_ref(signed));
    }
    (model, transfers)
}

/// Performs `action` as an honest gateway does, which reports `transfers` in their order.
fn forward_action(
    model: &mut Model,
    transfers: &[SignedTransfer; 2],
    action: Action,
) -> ActionResult {
    match action {
        Action::QueryState(StateQuery { read, slot, .. }) => {
            let request = Request::QuerySignedSlot { query: slot.into(), nonce: read.nonce };
            let states = model.reachable.clone().map(|index| {
                match model.cluster.send_intercepted_request(index, request.clone()) {
                    Some(Response::SignedSlot { state, .. }) => state,
                    response => panic!("expected a slot from validator {index}, got {response:?}"),
                }
            });
            let report = SlotReport::new(states.collect(), transfers.to_vec());
            ActionResult::QueryGateway {
                reads: model.read_signed_accounts(slot.sender, read.nonce),
                report,
            }
        }
        Action::Submit(signed, _) => {
            let other = transfers.iter().find(|other| **other != signed).unwrap().clone();
            model.sent.clear();
            ActionResult::Submit(match model.submit_transfer(signed) {
                Outcome::Pending(_) => Outcome::Refused(Refusal::Equivocation(other.into())),
                outcome => outcome,
            })
        }
        action => model.perform_action(action),
    }
}

/// Like [`Model::run_machine`], with `perform_action`.
fn run_with_route(
    model: &mut Model,
    machine: &mut Machine,
    mut perform_action: impl FnMut(&mut Model, Action) -> ActionResult,
) -> PaymentResults {
    let mut results = Vec::new();
    for _ in 0..20 {
        model.now = model.now.max(machine.get_next_timeout().unwrap_or_default());
        let effects = machine.poll(model.now).unwrap();
        results.extend(effects.results);
        if let Some(action) = effects.action {
            machine.handle_result(model.now, perform_action(model, action));
        }
    }
    results
}

fn start_restore(model: &Model) -> Machine {
    let mut machine = model.open_machine(create_store(KeyOrigin::Imported)).unwrap();
    machine.request_restore(RestorePolicy::AllValidators);
    machine
}

#[test]
fn split_locks_end_each_payment_and_restore_until_a_certificate_appears() {
    for (is_direct, is_owner) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut model, transfers) = lock_transfers([0..4, 4..VALIDATOR_COUNT]);
        let perform_action = |model: &mut Model, action| match is_direct {
            true => model.perform_action(action),
            false => forward_action(model, &transfers, action),
        };
        let store = create_store(KeyOrigin::Generated);
        let mut machine = model.open_machine(store.clone()).unwrap();
        if !is_owner {
            machine.require_agreement();
        }
        machine.enqueue(&[build_payment("stored", 1)]).unwrap();
        machine.enqueue_with_deadline(&build_payment("provisional", 1), Duration::MAX).unwrap();
        let results = run_with_route(&mut model, &mut machine, perform_action);
        assert!(
            matches!(
                results[..],
                [
                    (_, Err(WalletError::AccountLocked { indeterminate_key: Some(_), .. })),
                    (_, Err(WalletError::AccountLocked { indeterminate_key: None, .. })),
                ]
            ),
            "{results:?}"
        );
        assert_eq!(machine.get_next_timeout(), None);

        let mut machine = model.open_machine(store).unwrap();
        let message = machine.enqueue(&[build_payment("new", 1)]).unwrap_err().to_string();
        for signed in &transfers {
            let id = signed.transfer.compute_id(machine.get_network().get_id());
            assert!(message.contains(&id.to_string()), "{message}");
        }
        machine.request_restore(RestorePolicy::AllValidators);
        run_with_route(&mut model, &mut machine, perform_action);
        let progress = machine.get_progress();
        assert_eq!((progress.restore, progress.proven_balance.0), (RestoreState::Needed, 0));
        assert!(matches!(progress.obstacle, Some(RetryReason::AccountLocked(_))));

        // A faulty validator has voted for both transfers.
        let certificate = model.cluster.test.certify_transfer(&transfers[0]);
        model.certified.insert(0, certificate);
        model.apply_certificates();
        model.sent.clear();
        machine.request_restore(RestorePolicy::AllValidators);
        model.run_machine(&mut machine);
        assert_eq!(machine.get_account_lock(), None);
        machine.enqueue(&[build_payment("new", 1)]).unwrap();
        model.run_machine(&mut machine);
        assert_eq!(model.get_paid_memos().last(), Some(&"new"));
    }
}

#[test]
fn conflict_that_leaves_a_quorum_is_completed() {
    for (lock_count, is_reversed) in [(3, false), (QUORUM, false), (QUORUM, true)] {
        let (mut model, mut transfers) = lock_transfers([0..lock_count, QUORUM..VALIDATOR_COUNT]);
        if is_reversed {
            transfers.reverse();
        }
        let mut machine = start_restore(&model);
        run_with_route(&mut model, &mut machine, |model, action| match model.certified.len() {
            0 => forward_action(model, &transfers, action),
            _ => model.perform_action(action),
        });
        let progress = machine.get_progress();
        assert_eq!((progress.restore, progress.account_lock), (RestoreState::NotNeeded, None));
    }
}

/// A gateway refuses a transfer for one validator's conflict once the other votes are overdue.
#[test]
fn slow_validator_causes_no_lock_and_gets_no_second_transfer() {
    // Validator 0 is slow. It answers state queries in time, or not at all.
    for (first_locked, first_answering) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
        for (is_direct, has_count) in [(true, true), (false, true), (false, false)] {
            // Without a count, that equals an even split.
            if !has_count && (first_locked, first_answering) == (0, 0) {
                continue;
            }
            let (mut model, transfers) =
                lock_transfers([first_locked..QUORUM, QUORUM..VALIDATOR_COUNT]);
            model.reachable = first_answering..VALIDATOR_COUNT;
            let max_lock_count =
                has_count.then_some((QUORUM - first_locked.max(first_answering)) as u16);
            let mut machine = start_restore(&model);
            run_with_route(&mut model, &mut machine, |model, action| match action {
                Action::Submit(signed, _) => {
                    assert_eq!(signed, transfers[0]);
                    let refusal = Refusal::Equivocation(transfers[1].clone().into());
                    ActionResult::Submit(Outcome::Refused(refusal))
                }
                action if is_direct => model.perform_action(action),
                action => match forward_action(model, &transfers, action) {
                    ActionResult::QueryGateway { reads, report } => {
                        let report = SlotReport { max_lock_count, ..report };
                        ActionResult::QueryGateway { reads, report }
                    }
                    result => result,
                },
            });
            assert_eq!(machine.get_account_lock(), None);
            model.set_down_count(0);
            model.run_machine(&mut machine);
            assert_eq!(model.certified[&0].transfer, transfers[0].transfer);
        }
    }
}

#[test]
fn faulty_validators_and_gateway_cannot_fake_a_lock() {
    for is_forged in [false, true] {
        let (mut model, [locked, mut other]) = lock_transfers([0..QUORUM, 0..0]);
        if is_forged {
            other.signature = locked.signature;
        }
        let mut machine = start_restore(&model);
        run_with_route(&mut model, &mut machine, |model, action| match action {
            Action::QueryState(state_query) => {
                let mut replies = model.answer_state_query(&state_query);
                // A forged transfer does not count even if more than f validators report it.
                for index in QUORUM - usize::from(is_forged)..VALIDATOR_COUNT {
                    replies.get_mut(&ValidatorIndex(index as u8)).unwrap().status =
                        SlotStatus::Open { lock: Some(other.clone().into()), proof: None };
                }
                ActionResult::QueryState(replies)
            }
            _ => {
                ActionResult::Submit(Outcome::Refused(Refusal::Equivocation(other.clone().into())))
            }
        });
        assert_eq!(machine.get_account_lock(), None);
    }
}

#[test]
fn gateway_cannot_fake_a_lock_with_transfers_that_only_f_validators_hold() {
    let (mut model, transfers) = lock_transfers([0..1, 1..2]);
    let mut machine = start_restore(&model);
    run_with_route(&mut model, &mut machine, |model, action| match action {
        Action::Submit(..) => ActionResult::Failed(RequestError::new("equivocation", "refused")),
        action => forward_action(model, &transfers, action),
    });
    assert_eq!(machine.get_account_lock(), None);
}

#[test]
fn outage_is_no_lock_and_sends_no_second_transfer() {
    let (mut model, transfers) = lock_transfers([0..3, 3..4]);
    model.cluster.send_intercepted_request(3, build_vote_request(vec![transfers[0].clone()]));
    let mut machine = start_restore(&model);
    run_with_route(&mut model, &mut machine, |model, action| match action {
        Action::Submit(signed, _) => {
            assert_eq!(signed, transfers[0]);
            ActionResult::Submit(Outcome::Overloaded)
        }
        action => model.perform_action(action),
    });
    assert_eq!(machine.get_account_lock(), None);
    model.run_machine(&mut machine);
    assert_eq!(model.certified[&0].transfer, transfers[0].transfer);
}
