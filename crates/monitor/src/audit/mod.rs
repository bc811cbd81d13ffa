//! Compares the full state of validators with each other, with the supply, and optionally with the
//! ledger that a client expects.
//!
//! Validators apply certificates in different orders, so their states are comparable only at rest.
//! A difference is therefore a violation only if it outlasts the timeout and no validator applies a
//! transfer meanwhile. A wrong supply is a violation at any time.

mod differences;
mod scan;

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::join_all;
use quorumpay_client::DelegateCredential;
use quorumpay_protocol::{Amount, Network, ValidatorIndex};
use serde::Serialize;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

pub use self::differences::AccountDifference;
use self::{differences::find_differences, scan::scan_validator};
use crate::{
    expectation::LedgerSummary,
    status::{fetch_status, find_honest_maximum},
};

/// The auditor's key file, beside the network file, unless another is named.
pub const AUDITOR_KEY_NAME: &str = "auditor.key";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The network is at rest when no validator has applied a transfer for this long.
const REST_DURATION: Duration = Duration::from_secs(2);

/// Returns how long a scan may continue after all but f have taken `duration`. A Byzantine validator can send pages for ever.
fn compute_straggler_timeout(duration: Duration) -> Duration {
    Duration::from_secs(10) + 10 * duration
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Every validator that answered has the same accounts, and they hold the supply.
    Passed,
    /// The supply differs, or validators at rest do.
    Failed,
    /// Validators were still applying transfers at the timeout, so they could not be compared.
    Moving,
    /// Fewer than a quorum answered.
    Inconclusive,
}

#[derive(Clone, Debug, Serialize)]
pub struct AuditReport {
    pub verdict: Verdict,
    /// The validators whose state equals the reference: the expected state, or else the most common.
    pub matching: Vec<ValidatorIndex>,
    /// The reference's number of applied transfers.
    pub applied_count: u64,
    /// The sum of the reference's balances.
    pub balance_sum: Amount,
    pub violations: Vec<String>,
    /// A sample of the accounts in which a validator differs from the matching ones.
    pub differences: Vec<AccountDifference>,
    /// The validators that could not be audited, each with the reason.
    pub unreachable: Vec<(ValidatorIndex, String)>,
}

/// Returns the state of a validator that is at rest.
pub async fn fetch_summary(
    network: &Network,
    credential: &DelegateCredential,
    validator: ValidatorIndex,
    seed: u64,
) -> Result<LedgerSummary> {
    let scan = scan_validator(network, credential, validator, seed, None).await;
    let scan = scan.and_then(|scan| scan.context("it applied a transfer during the audit"));
    Ok(scan.with_context(|| format!("cannot audit validator {validator}"))?.summary)
}

/// Audits those of `validators` that answer, after waiting up to `timeout` for them to converge.
pub async fn audit_network(
    network: &Network,
    credential: &DelegateCredential,
    validators: &[ValidatorIndex],
    timeout: Duration,
) -> AuditReport {
    Audit { network, credential, validators, expected: None }.run(timeout).await
}

/// Waits up to `timeout` until all of `validators` have the `expected` state. Returns a description
/// of each violation; a validator that does not answer is one.
pub async fn audit_validators(
    network: &Network,
    credential: &DelegateCredential,
    validators: &[ValidatorIndex],
    expected: &LedgerSummary,
    timeout: Duration,
) -> Vec<String> {
    let report =
        Audit { network, credential, validators, expected: Some(expected) }.run(timeout).await;
    let mut violations = report.violations;
    if report.verdict == Verdict::Moving {
        violations.push(format!("validators are still applying transfers after {timeout:?}"));
    }
    violations.extend(report.differences.iter().map(ToString::to_string));
    let describe = |(validator, error)| format!("cannot audit validator {validator}: {error}");
    violations.extend(report.unreachable.into_iter().map(describe));
    violations
}

struct Audit<'a> {
    network: &'a Network,
    credential: &'a DelegateCredential,
    validators: &'a [ValidatorIndex],
    expected: Option<&'a LedgerSummary>,
}

impl Audit<'_> {
    async fn run(&self, timeout: Duration) -> AuditReport {
        let deadline = Instant::now() + timeout.max(REST_DURATION);
        let (mut counts, mut change_time) = (self.fetch_applied_counts().await, Instant::now());
        // A scan of unchanged validators would give the same result again.
        let mut is_scanned = false;
        loop {
            let is_late = Instant::now() >= deadline;
            if is_late || (!is_scanned && self.has_converged(&counts)) {
                let was_at_rest = change_time.elapsed() >= REST_DURATION;
                let scan_start_time = Instant::now();
                let (report, summaries) = self.compare_validators().await;
                if report.verdict == Verdict::Passed && (is_late || self.is_complete(&report)) {
                    return report;
                } else if is_late {
                    let is_at_rest = was_at_rest && self.fetch_applied_counts().await == counts;
                    let limit = compute_straggler_timeout(scan_start_time.elapsed());
                    return self.explain_failure(report, &summaries, is_at_rest, limit).await;
                }
                is_scanned = report.verdict == Verdict::Failed;
            }
            sleep(POLL_INTERVAL).await;
            let new_counts = self.fetch_applied_counts().await;
            if new_counts != counts {
                (counts, change_time, is_scanned) = (new_counts, Instant::now(), false);
            }
        }
    }

    async fn fetch_applied_counts(&self) -> Vec<Option<u64>> {
        let fetch = async |validator: &ValidatorIndex| {
            Some(fetch_status(self.network, *validator).await.ok()?.applied_count)
        };
        let counts = join_all(self.validators.iter().map(fetch)).await;
        if self.expected.is_some() {
            return counts;
        }
        // Up to f Byzantine validators must not make a network at rest look as if it were moving.
        let max_faulty = self.network.get_committee().get_max_faulty();
        let ceiling = find_honest_maximum(counts.iter().flatten().copied().collect(), max_faulty);
        counts.into_iter().map(|count| Some(count?.min(ceiling))).collect()
    }

    fn has_converged(&self, counts: &[Option<u64>]) -> bool {
        match self.expected {
            Some(expected) => counts.iter().all(|count| *count == Some(expected.applied_count)),
            None => counts.iter().flatten().min() == counts.iter().flatten().max(),
        }
    }

    /// An audit against an expected state waits for validators that are still starting.
    fn is_complete(&self, report: &AuditReport) -> bool {
        self.expected.is_none() || report.unreachable.is_empty()
    }

    /// Scans all validators. The report has only the violations that hold in a moving network too.
    async fn compare_validators(&self) -> (AuditReport, Vec<(ValidatorIndex, LedgerSummary)>) {
        let seed = self.expected.map_or_else(rand::random, |expected| expected.seed);
        let (start_time, remaining_count) =
            (Instant::now(), watch::Sender::new(self.validators.len()));
        let max_faulty = self.network.get_committee().get_max_faulty();
        let wait_for_others = async || {
            let is_straggling = |count: &usize| *count <= max_faulty && self.expected.is_none();
            remaining_count.subscribe().wait_for(is_straggling).await.ok();
            sleep(compute_straggler_timeout(start_time.elapsed())).await;
        };
        let scan = async |validator: &ValidatorIndex| {
            let result = tokio::select! {
                result = scan_validator(self.network, self.credential, *validator, seed, None) => result,
                () = wait_for_others() => Err(anyhow!("its scan takes over ten times as long as the others")),
            };
            remaining_count.send_modify(|count| *count -= 1);
            result
        };
        let scans = join_all(self.validators.iter().map(scan)).await;
        let (mut summaries, mut unreachable) = (Vec::new(), Vec::new());
        for (&validator, scan) in self.validators.iter().zip(scans) {
            match scan {
                Ok(scan) => summaries.extend(scan.map(|scan| (validator, scan.summary))),
                Err(error) => unreachable.push((validator, format!("{error:#}"))),
            }
        }
        let empty = LedgerSummary::new(seed);
        let reference = self.expected.or(find_most_common(&summaries)).unwrap_or(&empty);
        let matching = summaries.iter().filter(|(_, summary)| summary == reference);
        let matching: Vec<_> = matching.map(|(validator, _)| *validator).collect();
        let supply = self.network.get_file().genesis.supply;
        let wrong_sums = summaries.iter().filter(|(_, summary)| summary.balance_sum != supply);
        let violations: Vec<_> = wrong_sums
            .map(|(validator, LedgerSummary { balance_sum, .. })| {
                format!("validator {validator} holds {balance_sum} in total, expected {supply}")
            })
            .collect();
        let is_equal = matching.len() + unreachable.len() == self.validators.len();
        let report = AuditReport {
            verdict: if is_equal && violations.is_empty() {
                Verdict::Passed
            } else {
                Verdict::Failed
            },
            matching,
            applied_count: reference.applied_count,
            balance_sum: reference.balance_sum,
            violations,
            differences: Vec::new(),
            unreachable,
        };
        (report, summaries)
    }

    async fn explain_failure(
        &self,
        mut report: AuditReport,
        summaries: &[(ValidatorIndex, LedgerSummary)],
        is_at_rest: bool,
        listing_timeout: Duration,
    ) -> AuditReport {
        if !is_at_rest {
            let verdict =
                if report.violations.is_empty() { Verdict::Moving } else { Verdict::Failed };
            return AuditReport { verdict, ..report };
        }
        let source = if self.expected.is_some() { "the client's ledger" } else { "the others" };
        let (matching, differing): (Vec<_>, Vec<_>) =
            summaries.iter().partition(|(validator, _)| report.matching.contains(validator));
        for (validator, LedgerSummary { applied_count, .. }) in &differing {
            report.violations.push(format!(
                "validator {validator} has other accounts than {source}: it has applied \
                 {applied_count} transfers, expected {}",
                report.applied_count
            ));
        }
        let unreachable = report.unreachable.iter().map(|(validator, _)| validator);
        let answered: Vec<_> =
            unreachable.chain(summaries.iter().map(|(validator, _)| validator)).collect();
        let unstable = self.validators.iter().filter(|validator| !answered.contains(validator));
        let describe =
            |validator| format!("validator {validator} changes while the others are at rest");
        report.violations.extend(unstable.map(describe));
        if let Some(reference) = matching.first() {
            let listing = find_differences(self.network, self.credential, reference, &differing);
            report.differences =
                tokio::time::timeout(listing_timeout, listing).await.unwrap_or_default();
        }
        report
    }
}

/// Among equally common states, returns the one with the most transfers.
fn find_most_common(summaries: &[(ValidatorIndex, LedgerSummary)]) -> Option<&LedgerSummary> {
    let states = summaries.iter().map(|(_, summary)| summary);
    let count_equal = |state| states.clone().filter(|other| *other == state).count();
    states.clone().max_by_key(|state| (count_equal(*state), state.applied_count))
}
