//! Computes a payroll's opening fees before it is confirmed.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use futures::future::try_join_all;
use quorumpay_client::Failure;
use quorumpay_protocol::{
    Address, Amount,
    limits::MAX_SIGNED_READ_ADDRESSES,
    preflight::{Preflight, VerifiedPreflight},
};
use quorumpay_wallet::{FileStore, Wallet, WalletMachine};

use crate::{commands::wallet::session::Session, error::CommandResult};

/// A sixteenth of a gateway's window for preflights.
const MAX_CONCURRENT_READS: usize = 8;

/// The recipients without an account. Each costs one opening fee, however many payments it gets.
pub(super) struct FeeQuote {
    absent: BTreeSet<Address>,
    /// It is zero for the fee account.
    fee_per_opening: Amount,
}

impl FeeQuote {
    /// Returns the fees for those `recipients` that the quote covers.
    pub fn compute_fees(&self, recipients: &BTreeSet<Address>) -> Amount {
        let opening_count = self.absent.intersection(recipients).count();
        Amount(self.fee_per_opening.0.saturating_mul(opening_count as u64))
    }
}

/// Reads which of `recipients` `machine` will pay a fee for.
pub(super) fn quote_opening_fees(
    session: &Session,
    machine: &mut WalletMachine<FileStore>,
    recipients: BTreeSet<Address>,
) -> CommandResult<FeeQuote> {
    let unread = machine.start_fee_quote(recipients)?;
    let reads = session.run_future(read_recipients(session, &unread))?;
    let absent = reads.into_iter().flat_map(|read| machine.extend_fee_quote(read)).collect();
    Ok(FeeQuote { absent, fee_per_opening: machine.get_fee_per_opening() })
}

/// Reads the absent recipients of `quote` again, with the present fee. An account is never deleted.
pub(super) async fn refresh_fee_quote(
    session: &Session,
    wallet: &Wallet,
    quote: &mut FeeQuote,
) -> CommandResult {
    let unread = Vec::from_iter(std::mem::take(&mut quote.absent));
    for read in read_recipients(session, &unread).await? {
        let (absent, fee_per_opening) = wallet.extend_fee_quote(read).await?;
        quote.absent.extend(absent);
        quote.fee_per_opening = fee_per_opening;
    }
    Ok(())
}

async fn read_recipients(
    session: &Session,
    unread: &[Address],
) -> CommandResult<Vec<VerifiedPreflight>> {
    let mut reader =
        RecipientReader { unread, concurrency: 1, timeout: session.get_client_timeout() };
    let mut reads = Vec::new();
    while !reader.unread.is_empty() {
        let round = session.rotate_routes(async |client| {
            let read_batch = async |addresses| {
                client.check_preflight(Preflight::for_recipients(rand::random(), addresses)).await
            };
            reader.run_round(read_batch).await
        });
        reads.extend(round.await?);
    }
    Ok(reads)
}

/// Reads in rounds. The reads of a round share the link, so `concurrency` doubles only if that would
/// take less than half of `timeout`. After a slower or a failed round it is 1.
struct RecipientReader<'a> {
    unread: &'a [Address],
    concurrency: usize,
    timeout: Duration,
}

impl RecipientReader<'_> {
    async fn run_round<T>(
        &mut self,
        read_batch: impl AsyncFn(Vec<Address>) -> Result<T, Failure>,
    ) -> Result<Vec<T>, Failure> {
        let (start, concurrency) = (Instant::now(), std::mem::replace(&mut self.concurrency, 1));
        let address_count = self.unread.len().min(concurrency * MAX_SIGNED_READ_ADDRESSES);
        let batches = self.unread[..address_count].chunks(MAX_SIGNED_READ_ADDRESSES);
        let results = try_join_all(batches.map(|batch| read_batch(batch.to_vec()))).await?;
        self.unread = &self.unread[address_count..];
        if start.elapsed() < self.timeout / 4 {
            self.concurrency = MAX_CONCURRENT_READS.min(2 * concurrency);
        }
        Ok(results)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads 100,000 addresses, and returns the number of results of each round.
    async fn count_reads(timeout: Duration, failing_round: Option<usize>) -> Vec<usize> {
        let expected = Vec::from_iter((0..100_000).map(|_| Address(rand::random())));
        let mut reader = RecipientReader { unread: &expected, concurrency: 1, timeout };
        let (mut addresses, mut read_counts) = (Vec::new(), Vec::new());
        while !reader.unread.is_empty() {
            let is_answered = failing_round != Some(read_counts.len());
            let read_batch = async |batch| is_answered.then_some(batch).ok_or(Failure::NoQuorum);
            let batches = reader.run_round(read_batch).await.unwrap_or_default();
            read_counts.push(batches.len());
            addresses.extend(batches.concat());
        }
        assert!(addresses == expected);
        read_counts
    }

    #[tokio::test]
    async fn fast_link_needs_15_round_trips() {
        let read_counts = count_reads(Duration::MAX, None).await;
        assert_eq!((read_counts.len(), &read_counts[..5]), (15, &[1, 2, 4, 8, 8][..]));
    }

    #[tokio::test]
    async fn slow_link_has_one_read_in_flight() {
        assert_eq!(count_reads(Duration::ZERO, None).await, [1; 98]);
    }

    #[tokio::test]
    async fn failed_round_is_retried_with_one_read() {
        assert_eq!(count_reads(Duration::MAX, Some(3)).await[..6], [1, 2, 4, 0, 1, 2]);
    }
}
