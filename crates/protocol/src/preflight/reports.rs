//! The states with which validators answer [`Predicate::Report`].
//!
//! An account that keeps receiving credits has another state at each validator, so none can be guessed. Each
//! validator then puts its states of a batch under a Merkle root of its own, which its one signature covers.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{AccountHint, Predicate, Preflight, PreflightAnswer, PreflightBatch};
use crate::{
    AccountState, Domain, Hash, Signed,
    codec::{self, read_list, read_validator_list},
    merkle::{MerkleTree, compute_path_root},
};

/// The predicates of a batch that ask for a report: the index of each, and its preflight's nonce.
pub struct ReportRequests(Vec<(usize, [u8; 16])>);

impl ReportRequests {
    pub fn new(batch: &PreflightBatch) -> Self {
        let reported = batch.iter_indexed().filter(|(_, preflight)| {
            matches!(preflight.get_predicate(), Some(Predicate::Report(_)))
        });
        Self(reported.map(|(index, preflight)| (index, preflight.nonce)).collect())
    }

    /// Returns `None` if there is no request, or if one lacks its item in the ascending `hints`.
    pub fn build_tree(&self, hints: &[(u16, AccountHint)]) -> Option<ReportTree> {
        let mut hints = hints.iter();
        let find_state = |(index, _): &(usize, _)| {
            hints.find(|(each, _)| usize::from(*each) == *index).map(|(_, hint)| hint.state)
        };
        let states: Vec<_> = self.0.iter().map(find_state).collect::<Option<_>>()?;
        let leaves = (self.0.iter().zip(&states))
            .map(|((index, nonce), state)| hash_report(*index as u16, nonce, state));
        let tree = (!states.is_empty()).then(|| MerkleTree::build(Domain::StateReportNode, leaves));
        Some(ReportTree { tree: tree?, states })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the state in each of `trees` for the predicate at `first_index`, if that asks for a report.
    pub fn collect_reports<'a>(
        &self,
        first_index: usize,
        trees: impl Iterator<Item = &'a ReportTree>,
    ) -> Option<StateReports> {
        let index = self.0.binary_search_by_key(&first_index, |(each, _)| *each).ok()?;
        let build_report = |each: &ReportTree| StateReport {
            state: each.states[index],
            path: each.tree.get_path(index),
        };
        let reports = trees.map(build_report).collect();
        Some(StateReports { leaf_count: self.0.len() as u16, index: index as u16, reports })
    }
}

/// The nonce hides the state from the other clients of the batch.
fn hash_report(first_index: u16, nonce: &[u8; 16], state: &AccountState) -> Hash {
    Domain::StateReport.hash(&[&codec::encode(&(first_index, nonce, state))])
}

/// The reported states of one validator.
pub struct ReportTree {
    tree: MerkleTree,
    states: Vec<AccountState>,
}

impl ReportTree {
    pub fn get_root(&self) -> Hash {
        self.tree.get_root()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateReport {
    pub state: AccountState,
    #[borsh(deserialize_with = "read_list")]
    pub path: Vec<Hash>,
}

/// One account's report for each answer of a proof. It has the same position in every validator's tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateReports {
    pub leaf_count: u16,
    pub index: u16,
    #[borsh(deserialize_with = "read_validator_list")]
    pub reports: Vec<StateReport>,
}

impl StateReports {
    /// Returns whether each report leads to the root in its answer.
    pub(super) fn verify(
        &self,
        first_index: u16,
        preflight: &Preflight,
        answers: &[Signed<PreflightAnswer>],
    ) -> bool {
        self.reports.len() == answers.len()
            && self.reports.iter().zip(answers).all(|(StateReport { state, path }, answer)| {
                let leaf = (self.index.into(), hash_report(first_index, &preflight.nonce, state));
                compute_path_root(Domain::StateReportNode, self.leaf_count.into(), leaf, path)
                    .is_some_and(|root| Some(root) == answer.body.report_root)
            })
    }
}

/// Returns the median of each field of `states`, which is not empty.
pub fn compute_medians(states: &mut [AccountState]) -> AccountState {
    if states.iter().all(|state| *state == states[0]) {
        return states[0];
    }
    let middle = states.len() / 2;
    let mut find_median = |get_field: fn(&AccountState) -> u64| {
        *states.select_nth_unstable_by_key(middle, get_field).1
    };
    AccountState {
        balance: find_median(|state| state.balance.0).balance,
        next_sequence: find_median(|state| state.next_sequence.0).next_sequence,
        credit_count: find_median(|state| state.credit_count).credit_count,
    }
}
