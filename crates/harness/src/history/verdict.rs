//! The checks, and their results for one history.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use strum::IntoEnumIterator;

/// Violations that are kept for each check.
const MAX_VIOLATIONS: usize = 10;

/// A property of every correct history.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display, strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Check {
    /// Every certificate that a client accepted verifies.
    ValidCertificates,
    /// No slot has two certificates, counting those that collected votes could form.
    OneCertificatePerSlot,
    /// No honest validator accepts two transfers for one slot in one incarnation.
    OneVotePerSlot,
    /// The sender validly signed every certified transfer.
    OwnerSignatures,
    /// The certified transfers apply in some order without a sequence gap or an overdraft.
    FundedDebits,
    /// Every read reflects only certified transfers sent before it, and reaches its `min_sequence`.
    ConsistentReads,
    /// Every transfer of an honest sender is certified.
    HonestCompletion,
    /// Every honest validator ends with exactly the certified transfers, and the same supply.
    EqualFinalStates,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub check: Check,
    pub message: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Verdict {
    /// The number of items that each check tested. A check without items is absent.
    pub item_counts: BTreeMap<Check, u64>,
    pub violations: Vec<Violation>,
}

impl Verdict {
    pub(super) fn record_check(
        &mut self,
        check: Check,
        is_valid: bool,
        describe: impl FnOnce() -> String,
    ) {
        *self.item_counts.entry(check).or_default() += 1;
        if !is_valid && self.list_violations(check).count() < MAX_VIOLATIONS {
            self.violations.push(Violation { check, message: describe() });
        }
    }

    fn list_violations(&self, check: Check) -> impl Iterator<Item = &Violation> {
        self.violations.iter().filter(move |violation| violation.check == check)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for check in Check::iter() {
            let result = if self.list_violations(check).count() == 0 { "passed" } else { "FAILED" };
            match self.item_counts.get(&check) {
                Some(count) => writeln!(formatter, "{check:<26}{result} on {count} items")?,
                None => writeln!(formatter, "{check:<26}nothing to test")?,
            }
            self.list_violations(check)
                .try_for_each(|each| writeln!(formatter, "  {}", each.message))?;
        }
        write!(
            formatter,
            "history {}",
            if self.violations.is_empty() { "passed" } else { "FAILED" }
        )
    }
}
