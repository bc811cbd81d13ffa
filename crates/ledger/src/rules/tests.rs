use quorumpay_protocol::{
    AccountState, Address, Amount, Memo, Output, Sequence, Slot, Transfer,
    message::RefusalReason::*,
};

use super::{ApplyDecision::*, LockState::*, VoteDecision::*, *};

const SENDER: AccountState =
    AccountState { balance: Amount(100), next_sequence: Sequence(5), credit_count: 3 };
const NO_ACCOUNT: AccountState =
    AccountState { balance: Amount::ZERO, next_sequence: Sequence::ZERO, credit_count: 0 };

fn create_transfer(sequence: u64, amounts: &[u64]) -> Transfer {
    let create_output = |amount: &u64| Output {
        recipient: Address([2; 32]),
        amount: Amount(*amount),
        memo: Memo::default(),
    };
    let outputs = Vec::from_iter(amounts.iter().map(create_output));
    Transfer::new(Slot { sender: Address([1; 32]), sequence: Sequence(sequence) }, outputs).unwrap()
}

#[test]
fn vote_rule_matches_its_decision_table() {
    let cases: &[(AccountState, u64, &[u64], LockState, VoteDecision)] = &[
        (SENDER, 5, &[1], Unlocked, LockAndAccept),
        (SENDER, 5, &[60, 40], Unlocked, LockAndAccept),
        (SENDER, 5, &[100], LockedOnSame, AcceptAgain),
        (SENDER, 5, &[1], LockedOnOther, Refuse(Conflict)),
        (SENDER, 5, &[1], Abstaining, Refuse(Conflict)),
        (SENDER, 5, &[60, 41], Unlocked, Refuse(InsufficientFunds)),
        // An unfunded transfer is no conflict, so it cannot cause an abstention in a recovery.
        (SENDER, 5, &[101], LockedOnOther, Refuse(InsufficientFunds)),
        (SENDER, 6, &[1], Unlocked, Refuse(SequenceGap)),
        (SENDER, 6, &[101], LockedOnOther, Refuse(SequenceGap)),
        (SENDER, u64::MAX, &[1], Unlocked, Refuse(SequenceGap)),
        (SENDER, 4, &[1], Unlocked, Refuse(Applied)),
        (SENDER, 4, &[101], LockedOnOther, Refuse(Applied)),
        (SENDER, 3, &[1], Unlocked, Refuse(AppliedEarlier)),
        (NO_ACCOUNT, 0, &[1], Unlocked, Refuse(InsufficientFunds)),
        (NO_ACCOUNT, 1, &[1], Unlocked, Refuse(SequenceGap)),
    ];
    for case @ (sender, sequence, amounts, lock, expected) in cases {
        let transfer = create_transfer(*sequence, amounts);
        assert_eq!(decide_vote(&transfer, sender, lock), *expected, "{case:?}");
    }
}

#[test]
fn precheck_passes_the_next_slot_and_the_slot_after_a_possible_lock() {
    let cases = [
        (SENDER, 5, 100, None),
        (SENDER, 5, 101, Some(InsufficientFunds)),
        (AccountState::default(), 1, 1, Some(SequenceGap)),
        (SENDER, 6, 101, None),
        (SENDER, 7, 1, Some(SequenceGap)),
        (SENDER, 4, 1, Some(Applied)),
        (SENDER, 0, 1, Some(AppliedEarlier)),
    ];
    for case @ (sender, sequence, amount, expected) in cases {
        let transfer = create_transfer(sequence, &[amount]);
        assert_eq!(precheck_vote(&transfer, &sender), expected, "{case:?}");
    }
}

#[test]
fn apply_rule_matches_its_decision_table() {
    let cases: &[(AccountState, u64, &[u64], ApplyDecision)] = &[
        (SENDER, 5, &[1], Apply),
        (SENDER, 5, &[60, 40], Apply),
        (SENDER, 5, &[60, 41], Defer),
        (SENDER, 6, &[1], Defer),
        (SENDER, u64::MAX, &[1], Defer),
        (SENDER, 4, &[101], AlreadyApplied),
        (SENDER, 0, &[1], AlreadyApplied),
        (NO_ACCOUNT, 0, &[1], Defer),
        (NO_ACCOUNT, 1, &[1], Defer),
    ];
    for case @ (sender, sequence, amounts, expected) in cases {
        assert_eq!(
            decide_apply(&create_transfer(*sequence, amounts), sender),
            *expected,
            "{case:?}"
        );
    }
}
