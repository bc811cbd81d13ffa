//! Checks the pages of a search and of daily totals. An omitted payment cannot be detected.

use anyhow::{Context, Result, bail, ensure};
use quorumpay_protocol::{Address, Network};

use super::{VerifiedPayment, certificates::VerifiedCertificate};
use crate::{
    filter::SearchFilter,
    schema::{Direction, Gap, HistoryPage},
};

/// Returns the entries of `page` if certificates prove that they are payments of `account` that match `filter`.
pub(super) fn verify_search_page(
    network: &Network,
    account: Address,
    filter: &SearchFilter,
    page: &HistoryPage,
) -> Result<Vec<VerifiedPayment>> {
    let (mut payments, mut previous) = (Vec::new(), None);
    for entry in &page.entries {
        let certificate = match entry.decode_certificate().transpose() {
            Some(file) => file
                .and_then(|file| VerifiedCertificate::verify(network, file, previous.take()))
                .context("it sent an invalid certificate")?,
            None => previous.take().context("it sent no certificate")?,
        };
        let payment = previous.insert(certificate).verify_payment(
            network,
            entry.direction,
            &entry.payment,
        )?;
        let owner = match payment.direction {
            Direction::Debit => payment.slot.sender,
            Direction::Credit => payment.output.recipient,
        };
        ensure!(
            owner == account && filter.matches_payment(&payment.output.memo, payment.date),
            "it lists output {} of transfer {}, which does not match the search",
            payment.output_index,
            payment.transfer_id
        );
        payments.push(payment);
    }
    Ok(payments)
}

/// Fails if a page states a `gap` that the caller does not accept.
pub(super) fn check_gap(gap: Option<Gap>, accepts_gap: bool) -> Result<()> {
    match gap.filter(|_| !accepts_gap).map(Gap::count_absent_payments) {
        Some((transfer_count, credit_count)) => bail!(
            "its history is incomplete: it lacks {transfer_count} transfers and {credit_count} \
             credits of the account, and missing history is not accepted"
        ),
        None => Ok(()),
    }
}
