//! The confirmation of payments that another copy of a restored wallet may have made.

use std::collections::HashSet;

use quorumpay_protocol::Network;
use quorumpay_wallet::{FileStore, Payment, PaymentStatus, WalletError, WalletMachine};

use crate::{
    error::{CommandError, CommandResult, ErrorKind},
    text::OutputView,
};

/// `wallet history` lists them all.
const MAX_LISTED_PAYMENTS: usize = 20;

/// Fails if one of `payments`, which have `statuses`, may be a repeat, unless `is_allowed`.
pub fn confirm_repeats(
    machine: &mut WalletMachine<FileStore>,
    payments: &[Payment],
    statuses: &[PaymentStatus],
    is_allowed: bool,
) -> CommandResult {
    if is_allowed {
        // A device can find a missing transfer after this check.
        machine.confirm_repeats(payments.iter().map(|payment| payment.key.clone()));
    }
    let new_payments = (payments.iter().zip(statuses))
        .filter_map(|(payment, status)| (*status == PaymentStatus::Absent).then_some(payment));
    let result = machine.check_repeats(new_payments);
    result.map_err(|error| explain_repeats(machine.get_network(), payments, error))
}

/// Converts `error`, and adds the affected `payments` and the remedy to [`WalletError::PossibleRepeat`].
pub fn explain_repeats(
    network: &Network,
    payments: &[Payment],
    error: WalletError,
) -> CommandError {
    let WalletError::PossibleRepeat { keys, missing_transfer_count } = &error else {
        return error.into();
    };
    let mut message = error.to_string();
    if *missing_transfer_count > 0 {
        message += "\nRun `quorumpay wallet restore` again, with --indexer or --accept-missing-history if necessary.";
    } else {
        let listed: HashSet<_> = keys.iter().take(MAX_LISTED_PAYMENTS).collect();
        message +=
            &list_payments(network, payments.iter().filter(|each| listed.contains(&each.key)));
    }
    message += "\nThis command paid nothing. Check `quorumpay wallet history`, and pass --allow-repeat to pay anyway";
    CommandError::new(ErrorKind::NotConfirmed, message)
}

/// Returns a line break and an indented line for each of the first `payments`.
pub fn list_payments<'a>(
    network: &Network,
    payments: impl IntoIterator<Item = &'a Payment>,
) -> String {
    let format_line = |each: &Payment| format!("\n  {}", OutputView::new(network, &each.output));
    payments.into_iter().take(MAX_LISTED_PAYMENTS).map(format_line).collect()
}
