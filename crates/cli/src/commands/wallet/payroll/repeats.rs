//! Finds the rows of a file that the wallet has paid recently, as after a mistyped run id or in
//! two exports that overlap.

use std::{collections::HashMap, time::Duration};

use quorumpay_protocol::Output;
use quorumpay_wallet::{IdempotencyKey, Payment, PaymentStatus, Store, WalletMachine};

use super::rows::{describe_row, list_lines};
use crate::error::{CommandError, CommandResult, ErrorKind};

/// Shorter than February with a payday that moves by a week, so a monthly payroll never matches.
const REPEAT_WINDOW_DAYS: u64 = 20;
const REPEAT_WINDOW: Duration = Duration::from_secs(REPEAT_WINDOW_DAYS * 24 * 60 * 60);

/// For each output of a file, the key of the latest equal payment.
pub struct EqualPayments<'a>(HashMap<&'a Output, Option<IdempotencyKey>>);

impl<'a> EqualPayments<'a> {
    pub fn new(outputs: &'a [Output]) -> Self {
        Self(outputs.iter().map(|output| (output, None)).collect())
    }

    /// Takes the wallet's payments in their order of arrival.
    pub fn record_payment(&mut self, payment: &Payment) {
        if let Some(key) = self.0.get_mut(&payment.output) {
            *key = Some(payment.key.clone());
        }
    }

    /// Fails if one of the numbered `new_rows` equals a payment that is recent at the Unix time that
    /// `fetch_time` returns.
    pub fn check_rows(
        &self,
        new_rows: impl Iterator<Item = (u64, &'a Output)>,
        machine: &WalletMachine<impl Store>,
        fetch_time: impl FnOnce() -> CommandResult<Duration>,
    ) -> CommandResult {
        let find_payment = |(row_number, output): (u64, &Output)| {
            Some((
                row_number,
                Payment { key: self.0.get(output)?.clone()?, output: output.clone() },
            ))
        };
        let (row_numbers, payments): (Vec<_>, Vec<_>) = new_rows.filter_map(find_payment).unzip();
        if payments.is_empty() {
            return Ok(());
        }
        let now = fetch_time()?;
        let rows = row_numbers.iter().zip(&payments).zip(machine.read_statuses(&payments)?);
        let repeated: Vec<_> =
            rows.filter_map(|(row, status)| is_recent(&status, now).then_some(row)).collect();
        if repeated.is_empty() {
            return Ok(());
        }
        let lines = (repeated.iter())
            .map(|(number, payment)| format!("row {number}: {}", describe_row(&payment.output)));
        let message = format!(
            "{} row(s) have the address, amount and memo of a payment that the wallet has queued, or \
             paid within {REPEAT_WINDOW_DAYS} days, so this command paid nothing. Remove them, or use \
             their run's id. Only if they are owed again, pass --allow-repeat; --yes does not confirm \
             them{}",
            repeated.len(),
            list_lines(lines),
        );
        Err(CommandError::new(ErrorKind::NotConfirmed, message))
    }
}

/// A final payment's time is the median timestamp of its votes, which f validators cannot move
/// beyond the honest ones. Any other payment may have become final just now.
fn is_recent(status: &PaymentStatus, now: Duration) -> bool {
    let PaymentStatus::Final(receipt) = status else { return true };
    let votes = &receipt.certificate.proof.votes;
    let times = votes.iter().map(|vote| Duration::from_millis(vote.body.timestamp_ms));
    2 * times.filter(|time| now.saturating_sub(*time) <= REPEAT_WINDOW).count() >= votes.len()
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{TransferId, testing::TestNetwork};
    use quorumpay_wallet::Receipt;

    use super::*;

    #[test]
    fn payment_is_recent_for_twenty_days_whatever_one_voter_claims() {
        const DAY_MS: u64 = 86_400_000;
        let network = TestNetwork::new(4, &[10]);
        let certificate = network.certify_transfer(&network.sign_transfer(0, 0, &[(1, 5)]));
        for (vote_days, expected) in [
            ([80, 80, 80], true),
            ([79, 79, 79], false),
            ([0, 99, 99], true),
            ([72, 9999, 72], false),
            ([101, 101, 101], true),
        ] {
            let mut certificate = certificate.clone();
            let mut votes = certificate.proof.votes.to_vec();
            for (vote, day) in votes.iter_mut().zip(vote_days) {
                vote.body.timestamp_ms = day * DAY_MS;
            }
            certificate.proof.votes = votes.into();
            let (transfer_id, certificate) = (TransferId([0; 32]), certificate.into());
            let status =
                PaymentStatus::Final(Receipt { transfer_id, output_index: 0, certificate });
            let now = Duration::from_millis(100 * DAY_MS);
            assert_eq!(is_recent(&status, now), expected, "{vote_days:?}");
        }
    }
}
