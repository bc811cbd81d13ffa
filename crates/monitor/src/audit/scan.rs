//! Reads all audit pages of one validator.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use quorumpay_client::{DelegateCredential, ValidatorConnection};
use quorumpay_protocol::{
    AccountState, Address, Network, ValidatorIndex,
    message::{AuditPage, Request, Response},
};

use crate::{
    expectation::LedgerSummary,
    status::{query_validator, request_status},
};

/// Pages in flight. A page of 16,384 accounts costs a validator about 0.2 ms, so these keep it busy
/// for the 10 ms that a response may wait for a commit.
const PIPELINE_DEPTH: usize = 64;
/// Bounds a scan of a validator that lies: 2^32 accounts in full pages.
const MAX_PAGE_COUNT: usize = 1 << 18;
/// Bounds the memory of one bucket's listing: a bucket of a ledger with 2^28 accounts.
const MAX_LISTED_ACCOUNTS: usize = 1 << 20;

/// One state of one validator.
pub(super) struct Scan {
    pub summary: LedgerSummary,
    /// The accounts of the requested bucket.
    pub accounts: BTreeMap<Address, AccountState>,
}

/// Returns `None` if the validator applied a transfer meanwhile, so that the pages do not add up.
pub(super) async fn scan_validator(
    network: &Network,
    credential: &DelegateCredential,
    validator: ValidatorIndex,
    seed: u64,
    bucket: Option<u8>,
) -> Result<Option<Scan>> {
    let connection =
        &ValidatorConnection::connect_as_delegate(network, validator, credential).await?;
    let account_count = request_status(connection).await?.account_count;
    let mut scan = Scan { summary: LedgerSummary::new(seed), accounts: BTreeMap::new() };
    let fetch_page = |start| async move {
        match query_validator(connection, Request::Audit { start, seed, bucket }).await? {
            Response::Audit(page) => Ok((start, page)),
            _ => bail!("the response to an audit request is not an audit page"),
        }
    };
    // Only a page tells where the next one starts. So the scan predicts that pages are as long as
    // the last one, and discards the requests in flight when that is wrong.
    let (mut cursor, mut page_length, mut page_count) = (0, u32::MAX, 0);
    loop {
        let starts = (cursor..=u32::MAX).step_by(page_length as usize);
        let first = cursor;
        let starts =
            starts.take_while(move |start| *start == first || u64::from(*start) < account_count);
        let mut pages = stream::iter(starts).map(fetch_page).buffered(PIPELINE_DEPTH);
        while let Some((start, page)) = pages.next().await.transpose()? {
            if start == 0 {
                scan.summary.applied_count = page.applied_count;
            } else if page.applied_count != scan.summary.applied_count {
                return Ok(None);
            }
            let Some(next) = scan.add_page(page)? else { return Ok(Some(scan)) };
            page_count += 1;
            ensure!(next > start && page_count < MAX_PAGE_COUNT, "its audit pages do not end");
            cursor = next;
            if std::mem::replace(&mut page_length, next - start) != next - start {
                break;
            }
        }
    }
}

impl Scan {
    /// Returns the start of the next page.
    fn add_page(&mut self, page: AuditPage) -> Result<Option<u32>> {
        let balance_sum = self.summary.balance_sum.checked_add(page.balance_sum);
        self.summary.balance_sum = balance_sum.context("the sum of its balances overflows")?;
        for (sum, term) in self.summary.checksums.iter_mut().zip(*page.checksums) {
            *sum = sum.wrapping_add(term);
        }
        self.accounts.extend(page.accounts);
        let is_bounded = self.accounts.len() <= MAX_LISTED_ACCOUNTS;
        ensure!(is_bounded, "it lists over {MAX_LISTED_ACCOUNTS} accounts in one bucket");
        Ok(page.next)
    }
}
