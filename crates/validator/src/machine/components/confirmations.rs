//! A round of report pages which shows that a quorum has recorded the subject's incarnation, and no higher one.

use std::collections::BTreeMap;

use quorumpay_protocol::{
    Incarnation, IncarnationVector, ValidatorIndex,
    recovery::{ReportPage, ReportStep},
};

use crate::machine::{context::Context, work::pages::build_view};

#[derive(Default)]
pub(super) struct Confirmations {
    /// The incarnation in which each reporter has confirmed.
    reporters: BTreeMap<ValidatorIndex, Incarnation>,
}

impl Confirmations {
    /// Counts a page of this round, whose announcements the ledger has recorded.
    pub fn add_page(&mut self, context: &Context, reporter: ValidatorIndex, page: &ReportPage) {
        let (view, subject) = (build_view(&page.announcements), context.signer.index);
        if view.get_incarnation(subject)
            == context.ledger.get_incarnations().get_incarnation(subject)
        {
            self.add_reporter(reporter, &view);
        }
    }

    /// Counts a statement with `view`, whose announcements the ledger has recorded.
    pub fn add_reporter(&mut self, reporter: ValidatorIndex, view: &IncarnationVector) {
        self.reporters.insert(reporter, view.get_incarnation(reporter));
    }

    pub fn contains(&self, reporter: ValidatorIndex) -> bool {
        self.reporters.contains_key(&reporter)
    }

    /// Returns the number of pairwise compatible confirmations. It discards those whose signer has a later
    /// incarnation, and may have forgotten the subject's.
    pub fn count_compatible(&mut self, context: &Context) -> usize {
        let incarnations = context.ledger.get_incarnations();
        self.reporters.retain(|reporter, confirmed_in| {
            *confirmed_in >= incarnations.get_incarnation(*reporter)
        });
        self.reporters.len()
    }

    pub fn get_step(&self, reporter: ValidatorIndex) -> Option<ReportStep> {
        (!self.contains(reporter))
            .then_some(ReportStep::Page { start: ReportPage::CONFIRMATION_START })
    }
}
