//! The answers of a quorum to one batch, which all proofs of that batch can share.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::Deref,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
};

use borsh::{BorshDeserialize, BorshSerialize};

use super::PreflightAnswer;
use crate::{
    Committee, CommitteeId, Domain, Hash, IncarnationVector, IndexSet, OpeningFee, Signature,
    Signed, ValidatorIndex,
    codec::{build_decode_error, read_validator_list},
    merkle::PathCache,
    set_table::SetTable,
    vote::prepare_quorum,
};

/// At most one answer for each validator. Its clones share one verification of the signatures, and one count.
#[derive(Clone, Debug)]
pub struct AnswerList(Arc<SharedAnswers>);

#[derive(Debug)]
struct SharedAnswers {
    answers: Vec<Signed<PreflightAnswer>>,
    /// The committee and the batch id for which they have been verified.
    verified_context: OnceLock<(CommitteeId, Hash)>,
    counts: OnceLock<AnswerCounts>,
    path_cache: Mutex<PathCache>,
}

/// Each distinct value with the number of answers that have it. Honest validators usually agree.
#[derive(Debug, Default)]
struct AnswerCounts {
    refused_sets: Vec<(IndexSet, usize)>,
    fees: BTreeMap<OpeningFee, usize>,
}

impl Default for AnswerList {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl AnswerList {
    /// Returns whether `other` is a clone of this list.
    pub fn is_shared_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Returns whether these are valid answers of more than f validators, ascending by signer. Those of a quorum
    /// need compatible views.
    pub(super) fn verify(&self, committee: &Committee, batch_id: &Hash) -> bool {
        let context = (*committee.get_id(), *batch_id);
        if self.0.verified_context.get() == Some(&context) {
            return true;
        }
        let signatures = if self.len() >= committee.get_quorum() {
            prepare_quorum(committee, batch_id, self, |answer| &answer.view).ok()
        } else if self.len() > committee.get_max_faulty()
            && self.is_sorted_by(|a, b| a.signer < b.signer)
        {
            self.iter().map(|answer| answer.prepare_signature(committee, batch_id)).collect()
        } else {
            None
        };
        let is_valid =
            signatures.is_some_and(|each| committee.get_prepared_keys().verify_batch(&each));
        if is_valid {
            self.0.verified_context.get_or_init(|| context);
        }
        is_valid
    }

    pub(super) fn count_acceptances(&self, index: usize) -> usize {
        let sets = self.get_counts().refused_sets.iter();
        sets.filter(|(refused, _)| !refused.contains(index)).map(|(_, count)| count).sum()
    }

    /// Returns the fee that f + 1 of the verified answers state, and so an honest validator charges. Of two
    /// such fees it returns the higher, which also satisfies the validators that charge the lower.
    pub(super) fn find_signed_fee(&self, committee: &Committee) -> Option<OpeningFee> {
        let mut fees = self.get_counts().fees.iter();
        fees.rfind(|(_, count)| **count > committee.get_max_faulty()).map(|(fee, _)| *fee)
    }

    pub(super) fn lock_path_cache(&self) -> MutexGuard<'_, PathCache> {
        self.0.path_cache.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_counts(&self) -> &AnswerCounts {
        self.0.counts.get_or_init(|| {
            let (mut counts, mut sets) = (AnswerCounts::default(), SetTable::default());
            for Signed { body, .. } in self.iter() {
                let (number, is_new) = sets.find_or_insert(&body.refused);
                counts.refused_sets.extend(is_new.then(|| (body.refused.clone(), 0)));
                counts.refused_sets[number].1 += 1;
                *counts.fees.entry(body.opening_fee).or_default() += 1;
            }
            counts
        })
    }
}

impl Deref for AnswerList {
    type Target = [Signed<PreflightAnswer>];

    fn deref(&self) -> &Self::Target {
        &self.0.answers
    }
}

impl FromIterator<Signed<PreflightAnswer>> for AnswerList {
    fn from_iter<I: IntoIterator<Item = Signed<PreflightAnswer>>>(answers: I) -> Self {
        Self(Arc::new(SharedAnswers {
            answers: answers.into_iter().collect(),
            verified_context: OnceLock::new(),
            counts: OnceLock::new(),
            path_cache: PathCache::new(Domain::PreflightNode).into(),
        }))
    }
}

impl PartialEq for AnswerList {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for AnswerList {}

/// The encoded form, which has each distinct value once, in the order of first appearance.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct AnswerTables {
    #[borsh(deserialize_with = "read_validator_list")]
    refused_sets: Vec<IndexSet>,
    #[borsh(deserialize_with = "read_validator_list")]
    terms: Vec<(IncarnationVector, OpeningFee)>,
    /// The signer, the index into each table, and the signature.
    #[borsh(deserialize_with = "read_validator_list")]
    rows: Vec<(ValidatorIndex, u8, u8, Signature)>,
    /// That of each row, up to the last that has one.
    #[borsh(deserialize_with = "read_validator_list")]
    report_roots: Vec<Option<Hash>>,
}

impl AnswerTables {
    fn new(answers: &[Signed<PreflightAnswer>]) -> Self {
        let (mut tables, mut sets, mut terms_indexes) =
            (Self::default(), SetTable::default(), HashMap::new());
        for Signed { signer, body, signature } in answers {
            let (set_index, _) = sets.find_or_insert(&body.refused);
            let terms_index =
                *terms_indexes.entry((&body.view, body.opening_fee)).or_insert_with(|| {
                    tables.terms.push((body.view.clone(), body.opening_fee));
                    tables.terms.len() - 1
                });
            tables.rows.push((*signer, set_index as u8, terms_index as u8, *signature));
        }
        tables.refused_sets = sets.sets;
        let end = answers.iter().rposition(|answer| answer.body.report_root.is_some());
        let reporting = &answers[..end.map_or(0, |index| index + 1)];
        tables.report_roots = reporting.iter().map(|answer| answer.body.report_root).collect();
        tables
    }

    /// Returns `None` if an index is outside its table.
    fn expand_rows(&self) -> Option<AnswerList> {
        let mut report_roots = self.report_roots.iter().copied();
        let expand_row = |&(signer, set_index, terms_index, signature): &(_, u8, u8, _)| {
            let refused = self.refused_sets.get(usize::from(set_index))?.clone();
            let (view, opening_fee) = self.terms.get(usize::from(terms_index))?.clone();
            let report_root = report_roots.next().flatten();
            let body = PreflightAnswer { refused, view, opening_fee, report_root };
            Some(Signed { signer, body, signature })
        };
        self.rows.iter().map(expand_row).collect()
    }
}

impl BorshSerialize for AnswerList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        AnswerTables::new(self).serialize(writer)
    }
}

impl BorshDeserialize for AnswerList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let tables = AnswerTables::deserialize_reader(reader)?;
        // The rows of a repeated set would each cost its length.
        let mut sets = SetTable::default();
        let are_distinct = tables.refused_sets.iter().all(|set| sets.find_or_insert(set).1);
        let answers = tables.expand_rows().filter(|_| are_distinct);
        answers.filter(|answers| AnswerTables::new(answers) == tables).ok_or_else(|| {
            build_decode_error("the tables of an answer list are not those of its rows")
        })
    }
}
