//! The answers of a quorum to one batch, which all proofs of that batch can share.

use std::{
    collections::HashMap,
    io,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use super::PreflightAnswer;
use crate::{
    Committee, CommitteeId, Hash, IncarnationVector, IndexSet, OpeningFee, Signature, Signed,
    ValidatorIndex,
    codec::{build_decode_error, read_validator_list},
    set_table::SetTable,
    vote::prepare_quorum,
};

/// At most one answer for each validator. Its clones share one verification of the signatures.
#[derive(Clone, Debug, Default)]
pub struct AnswerList(Arc<SharedAnswers>);

#[derive(Debug, Default)]
struct SharedAnswers {
    answers: Vec<Signed<PreflightAnswer>>,
    /// The committee and the batch id for which they have been verified.
    verified_context: OnceLock<(CommitteeId, Hash)>,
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
}

impl Deref for AnswerList {
    type Target = [Signed<PreflightAnswer>];

    fn deref(&self) -> &Self::Target {
        &self.0.answers
    }
}

impl FromIterator<Signed<PreflightAnswer>> for AnswerList {
    fn from_iter<I: IntoIterator<Item = Signed<PreflightAnswer>>>(answers: I) -> Self {
        let answers = answers.into_iter().collect();
        Self(Arc::new(SharedAnswers { answers, verified_context: OnceLock::new() }))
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
