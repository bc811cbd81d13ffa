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
