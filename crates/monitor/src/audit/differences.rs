//! Names the accounts behind unequal checksums, by listing the buckets that differ.

use std::{collections::BTreeSet, fmt};

use futures::future::join_all;
use quorumpay_client::DelegateCredential;
use quorumpay_protocol::{AccountState, Network, ValidatorIndex};
use serde::Serialize;

use super::scan::scan_validator;
use crate::expectation::LedgerSummary;

/// Listing one bucket takes a full scan of two validators, so only the first few are listed.
const MAX_BUCKETS_PER_VALIDATOR: usize = 4;
const MAX_ACCOUNTS_PER_BUCKET: usize = 4;

/// An account whose state at `validator` differs from its state at `reference`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AccountDifference {
    pub address: String,
    pub validator: ValidatorIndex,
    pub state: AccountState,
    pub reference: ValidatorIndex,
    pub reference_state: AccountState,
}

impl fmt::Display for AccountDifference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |AccountState { balance, next_sequence, credit_count }| {
            format!("balance {balance}, next sequence {next_sequence} and {credit_count} credits")
        };
        let Self { address, validator, reference, .. } = self;
        let (state, expected) = (describe(self.state), describe(self.reference_state));
        write!(
            formatter,
            "account {address} has {state} at validator {validator}, but {expected} at validator \
             {reference}"
        )
    }
}

/// Returns a bounded sample of the accounts in which each of `others` differs from `reference`.
pub(super) async fn find_differences(
    network: &Network,
    credential: &DelegateCredential,
    reference: &(ValidatorIndex, LedgerSummary),
    others: &[&(ValidatorIndex, LedgerSummary)],
) -> Vec<AccountDifference> {
    let compare_validator = async |(validator, summary): &(ValidatorIndex, LedgerSummary)| {
        let buckets = (0..=u8::MAX).zip(summary.checksums.iter().zip(&reference.1.checksums));
        let buckets = buckets.filter(|(_, (actual, expected))| actual != expected);
        let buckets: Vec<u8> = buckets.map(|(bucket, _)| bucket).collect();
        let mut differences = Vec::new();
        for bucket in buckets.into_iter().take(MAX_BUCKETS_PER_VALIDATOR) {
            let listed = compare_bucket(network, credential, reference.0, *validator, bucket).await;
            differences.extend(listed.into_iter().flatten());
        }
        differences
    };
    join_all(others.iter().map(|other| compare_validator(other))).await.concat()
}

/// Returns `None` if either validator cannot list the bucket. The violation is reported regardless.
async fn compare_bucket(
    network: &Network,
    credential: &DelegateCredential,
    reference: ValidatorIndex,
    validator: ValidatorIndex,
    bucket: u8,
) -> Option<Vec<AccountDifference>> {
    let scan = |validator| scan_validator(network, credential, validator, 0, Some(bucket));
    let (expected, actual) = tokio::try_join!(scan(reference), scan(validator)).ok()?;
    let (expected, actual) = (expected?.accounts, actual?.accounts);
    let addresses: BTreeSet<_> = expected.keys().chain(actual.keys()).collect();
    let differences = addresses.into_iter().filter_map(|address| {
        let [state, reference_state] =
            [&actual, &expected].map(|accounts| accounts.get(address).copied().unwrap_or_default());
        (state != reference_state).then(|| AccountDifference {
            address: network.format_address(address),
            validator,
            state,
            reference,
            reference_state,
        })
    });
    Some(differences.take(MAX_ACCOUNTS_PER_BUCKET).collect())
}
