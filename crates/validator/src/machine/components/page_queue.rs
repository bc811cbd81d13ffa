//! The report pages that a recovering validator has received, until it adopts them in that order.
//!
//! One job hashes a page, and another verifies its new locks. Reporters mostly hold the same locks, so the second
//! job omits those of an earlier page in the queue. They are adopted by then, unless that page was ignored.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashSet;
use quorumpay_ledger::HashedBatch;
use quorumpay_protocol::{
    Batch, Signed, TransferId,
    recovery::{Challenge, ReportPage},
};

use crate::machine::{
    admission::AdmissionPermit,
    context::Context,
    job::{Job, JobResult},
    scheduler::Task,
    work::pages::{PageResult, VerifiedPage, verify_locks, verify_page},
};

/// A page with its request. It is `None` if it is invalid.
type RequestedPage = (AdmissionPermit, Option<VerifiedPage>);

#[derive(Default)]
struct QueueEntry {
    /// `None` while a job has it.
    page: Option<RequestedPage>,
    /// The ids that it has added to [`PageQueue::claimed_ids`].
    claimed_ids: Vec<TransferId>,
}

#[derive(Default)]
pub(super) struct PageQueue {
    entries: VecDeque<QueueEntry>,
    /// The serial number of the first entry.
    first_serial: usize,
    /// The number of leading entries that need no further job after their present one.
    selected_count: usize,
    /// The locks that the jobs of the entries verify.
    claimed_ids: HashSet<TransferId>,
}

impl PageQueue {
    pub fn push_page(
        &mut self,
        context: &mut Context,
        permit: AdmissionPermit,
        challenge: Challenge,
        signed: Signed<ReportPage>,
    ) {
        let (serial, network) =
            (self.first_serial + self.entries.len(), context.signer.network.clone());
        self.entries.push_back(QueueEntry::default());
        start_job(context, permit, serial, move || verify_page(&network, challenge, signed));
    }

    /// Takes the result of a job, and starts the verifications that have waited for it.
    pub fn finish_job(
        &mut self,
        context: &mut Context,
        permit: AdmissionPermit,
        result: PageResult,
    ) {
        self.entries[result.serial - self.first_serial].page = Some((permit, result.page));
        while let Some(entry) = self.entries.get_mut(self.selected_count)
            && let Some((permit, page)) = entry.page.take()
        {
            let serial = self.first_serial + self.selected_count;
            self.selected_count += 1;
            let Some(mut page) = page else {
                entry.page = Some((permit, None));
                continue;
            };
            let new_locks = context.ledger.select_new_locks(&page.locks);
            let [claimed, others] = partition_locks(&new_locks, |id| self.claimed_ids.insert(*id));
            (page.locks, entry.claimed_ids) = (others, claimed.ids.clone());
            if claimed.ids.is_empty() {
                entry.page = Some((permit, Some(page)));
                continue;
            }
            start_job(context, permit, serial, move || {
                verify_locks(&claimed)
                    .then_some(VerifiedPage { verified_locks: Some(claimed), ..page })
            });
        }
    }

    /// Returns the first page, if its jobs have finished.
    pub fn pop_page(&mut self) -> Option<RequestedPage> {
        let entry = self.entries.pop_front_if(|entry| entry.page.is_some())?;
        self.first_serial += 1;
        self.selected_count -= 1;
        for id in &entry.claimed_ids {
            self.claimed_ids.remove(id);
        }
        entry.page
    }
}

fn start_job(
    context: &mut Context,
    permit: AdmissionPermit,
    serial: usize,
    work: impl FnOnce() -> Option<VerifiedPage> + Send + 'static,
) {
    context.outbox.start_job(Job::new(permit.class, move || {
        JobResult::Resume(Task::AdoptPage(permit, PageResult { serial, page: work() }))
    }));
}

/// Returns the `locks` for whose ids `is_first` holds, and the others.
fn partition_locks(
    locks: &HashedBatch,
    mut is_first: impl FnMut(&TransferId) -> bool,
) -> [Arc<HashedBatch>; 2] {
    let mut parts: [(Vec<_>, Vec<_>); 2] = Default::default();
    for (signed, id) in locks.batch.transfers.iter().zip(&locks.ids) {
        parts[usize::from(!is_first(id))].extend([(signed.clone(), *id)]);
    }
    parts.map(|(transfers, ids)| Arc::new(HashedBatch { batch: Batch { transfers }.into(), ids }))
}
