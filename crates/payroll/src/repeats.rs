//! Finds the rows of a file that the wallet or another device has paid recently, as after a mistyped
//! run id or in two exports that overlap.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use quorumpay_protocol::{Certificate, Output, Sequence};
use quorumpay_wallet_core::{
    IdempotencyKey, Payment, PaymentStatus, Store, StoredTransfer, WalletError, WalletMachine,
};

use crate::{
    PayrollError,
    rows::{Payroll, describe_row, list_lines},
};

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
    pub fn check_rows<E: From<PayrollError> + From<WalletError>>(
        &self,
        new_rows: impl Iterator<Item = (u64, &'a Output)>,
        machine: &WalletMachine<impl Store>,
        fetch_time: impl FnOnce() -> Result<Duration, E>,
    ) -> Result<(), E> {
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
        Err(PayrollError::PossibleRepeat(message).into())
    }
}

/// Fails if another device has recently paid one of the `unpaid` rows of `payroll`, or its address in this
/// run. It reads the certificates that the wallet has followed or imported, from `next_sequence` backward.
pub async fn check_other_devices<E: From<PayrollError> + From<WalletError>>(
    payroll: &Payroll,
    unpaid: &[(usize, &Payment)],
    next_sequence: Sequence,
    read_transfer: impl AsyncFn(Sequence) -> Result<Option<StoredTransfer>, WalletError>,
    fetch_time: impl AsyncFnOnce() -> Result<Duration, E>,
) -> Result<(), E> {
    let Some((_, first)) = unpaid.first() else { return Ok(()) };
    let recipients: HashSet<_> = unpaid.iter().map(|(_, row)| row.output.recipient).collect();
    let (mut output_times, mut run_times) = (HashMap::new(), HashMap::new());
    let mut latest_time = None;
    for sequence in (0..next_sequence.0).rev() {
        let Some(stored) = read_transfer(Sequence(sequence)).await? else { continue };
        let time = compute_vote_time(&stored.certificate);
        if !is_within_window(time, *latest_time.get_or_insert(time)) {
            break;
        }
        if !stored.is_from_other_device {
            continue;
        }
        let is_same_run = stored.has_tag_of_key(&first.key);
        let outputs = stored.certificate.transfer.split_opening_fee().0.iter();
        for output in outputs.filter(|output| recipients.contains(&output.recipient)) {
            output_times.entry(output.clone()).or_insert(time);
            if is_same_run {
                run_times.entry(output.recipient).or_insert(time);
            }
        }
    }
    let find_time = |row: &Output| output_times.get(row).max(run_times.get(&row.recipient));
    let mut repeated = BTreeMap::from_iter(
        unpaid.iter().filter_map(|(index, row)| Some((*index, *find_time(&row.output)?))),
    );
    if !repeated.is_empty() {
        let now = fetch_time().await?;
        repeated.retain(|_, time| is_within_window(*time, now));
    }
    if repeated.is_empty() {
        return Ok(());
    }
    let lines = repeated.keys().map(|&index| {
        let row = describe_row(&payroll.outputs[index]);
        format!("row {}: {row}", payroll.row_numbers[index])
    });
    let message = format!(
        "within {REPEAT_WINDOW_DAYS} days, another device has paid {} row(s), or their addresses in \
             this run, so this command paid no new row. Check `quorumpay wallet history`. Only if they are \
             owed again, pass --allow-repeat; --yes does not confirm them{}",
        repeated.len(),
        list_lines(lines),
    );
    Err(PayrollError::PossibleRepeat(message).into())
}

/// A payment that is not final may have become final just now.
fn is_recent(status: &PaymentStatus, now: Duration) -> bool {
    let PaymentStatus::Final(receipt) = status else { return true };
    is_within_window(compute_vote_time(&receipt.certificate), now)
}

fn is_within_window(time: Duration, now: Duration) -> bool {
    now.saturating_sub(time) <= REPEAT_WINDOW
}

/// Returns the median timestamp of the votes, which f validators cannot move beyond the honest ones.
fn compute_vote_time(certificate: &Certificate) -> Duration {
    let votes = certificate.proof.votes.iter();
    let mut timestamps = Vec::from_iter(votes.map(|vote| vote.body.timestamp_ms));
    timestamps.sort_unstable();
    Duration::from_millis(timestamps[timestamps.len() / 2])
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{TransferId, testing::TestNetwork};
    use quorumpay_wallet_core::Receipt;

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
