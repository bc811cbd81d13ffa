//! The expected accounts, as a function of a set of certificates.

use super::accounts::{Accounts, Certificate};
use super::config::Config;

/// Debits each slot once, for its transfer or else for its lowest reserve, until no account can
/// fund its next slot. This uses no refund, no deferral and no test for settled certificates.
pub fn compute_expected_accounts(config: &Config, certificates: &[Certificate]) -> Accounts {
    let mut accounts = Accounts::build_genesis(config);
    while let Some(certificate) = (0..config.account_count)
        .find_map(|sender| find_next_debit(&accounts, sender, certificates))
    {
        let debit = certificate.operation.get_debit();
        let sender = accounts.get_account_mut(certificate.sender);
        sender.next_sequence += 1;
        sender.balance -= i16::from(debit);
        match certificate.recipient {
            Some(recipient) => accounts.credit_account(recipient, debit.into()),
            None => sender.holds[usize::from(certificate.sequence)] = debit,
        }
    }
    accounts
}

fn find_next_debit(
    accounts: &Accounts,
    sender: u8,
    certificates: &[Certificate],
) -> Option<Certificate> {
    let account = accounts.get_account(sender);
    (certificates.iter().copied())
        .filter(|certificate| {
            (certificate.sender, certificate.sequence) == (sender, account.next_sequence)
        })
        // A transfer has no reserve, and `None` is the minimum.
        .min_by_key(|certificate| certificate.operation.get_reserve())
        .filter(|certificate| account.balance >= certificate.operation.get_debit().into())
}
