//! The effects of a transfer on its accounts.

use quorumpay_protocol::{
    AccountState, Amount, Direction, Sequence, Transfer, testing::TestNetwork,
};

fn build_transfer(outputs: &[(usize, u64)]) -> Transfer {
    TestNetwork::new(4, &[100]).sign_transfer(0, 0, outputs).transfer
}

#[test]
fn debit_precedes_one_credit_per_output_in_address_order() {
    let transfer = build_transfer(&[(1, 5), (2, 7), (1, 1)]);
    let changes =
        transfer.iter_balance_changes().map(|each| (*each.address, each.direction, each.amount.0));
    let expected = [
        (0, Direction::Debit, 13),
        (1, Direction::Credit, 5),
        (2, Direction::Credit, 7),
        (1, Direction::Credit, 1),
    ]
    .map(|(account, direction, amount)| (TestNetwork::derive_address(account), direction, amount));
    assert_eq!(Vec::from_iter(changes), expected);
    assert!(transfer.iter_balance_changes().map(|each| each.address).eq(transfer.iter_addresses()));
}

#[test]
fn payment_to_the_sender_changes_only_its_counters() {
    let mut difference = AccountState::default();
    build_transfer(&[(0, 5), (0, 7)])
        .iter_balance_changes()
        .for_each(|each| each.add_to(&mut difference));
    assert_eq!(
        difference,
        AccountState { balance: Amount::ZERO, next_sequence: Sequence(1), credit_count: 2 }
    );
}

#[test]
#[should_panic(expected = "known issue: no validator has")]
fn known_issue_medians_of_distinct_states_mix_their_fields() {
    use quorumpay_protocol::{AccountState, Amount, Sequence, preflight::compute_medians};
    // Before a debit of 5, after it, and after a further credit of 7.
    let mut states =
        [(10, 0, 0), (5, 1, 0), (12, 1, 1)].map(|(balance, sequence, credit_count)| AccountState {
            balance: Amount(balance),
            next_sequence: Sequence(sequence),
            credit_count,
        });
    let medians = compute_medians(&mut states);
    assert!(states.contains(&medians), "known issue: no validator has {medians:?}");
}
