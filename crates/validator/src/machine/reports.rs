//! Reports, from both sides: what a validator tells one that recovers, and how that one uses it.
//!
//! A report is complete when all its pages come from one incarnation of the reporter, every record
//! of the reporter's archive is applied here, and every reported lock is adopted. Adopting a validly
//! signed lock early, or from a report that never completes, is as safe as voting for it.

use std::{mem, sync::Arc, time::Duration};

use quorumpay_ledger::{AccountIndex, HashedBatch};
use quorumpay_protocol::{
    Announcement, Batch, Incarnation, IndexSet, Network, RecordId, SenderSignatures, Signed,
    SignedTransfer, ValidatorIndex, View,
    codec::get_encoded_length,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::{Rejection, Response},
    recovery::{ArchiveCursor, Challenge, ReportPage, ReportStep},
};

use super::{
    ConnectionId, Job, Validator,
    admission::Ticket,
    effect::JobResult,
    history::{MeteredArchives, create_query_job},
    recovery::Stage,
    scheduler::Task,
};

/// How long a cutoff is kept after a page. A later one is always safe.
const CUTOFF_LIFETIME: Duration = Duration::from_secs(10);

/// The moment whose locks all pages of one report list. A later lock was voted for with the subject's
/// new incarnation in view, so no forgotten vote can join that vote. Without the cutoff, senders that
/// lock slots faster than the pages advance would keep a recovery from ending.
#[derive(Clone, Copy)]
pub(super) struct Cutoff {
    challenge: Challenge,
    /// The subject's incarnation in the reporter's view.
    incarnation: Incarnation,
    log_position: u64,
    pub expires_at: Duration,
}

/// The progress of one reporter's report.
pub(super) struct Report {
    incarnation: Option<Incarnation>,
    /// The start of the next page, or `None` after the last.
    next_page: Option<u32>,
    /// The length of the reporter's archive on the previous page.
    reported_length: u64,
    /// The end of the prefix of the reporter's archive that is applied here.
    settled: ArchiveCursor,
    catch_up: Option<CatchUp>,
}

/// A page that needs the reporter's archive: the last one, or one with locks that are not yet
/// next or funded here.
struct CatchUp {
    target: ArchiveCursor,
    locks: Vec<SignedTransfer>,
    missing: IndexSet,
}

impl Default for Report {
    fn default() -> Self {
        Self {
            incarnation: None,
            next_page: Some(0),
            reported_length: 0,
            settled: Default::default(),
            catch_up: None,
        }
    }
}

impl Report {
    /// Returns what the report needs next, or `None` if it is complete.
    pub fn get_step(&self) -> Option<ReportStep> {
        match &self.catch_up {
            Some(CatchUp { target, missing, .. }) => Some(ReportStep::Chain {
                start: self.settled.record_count,
                end: target.record_count,
                missing: missing.clone(),
            }),
            None => self.next_page.map(|start| ReportStep::Page { start }),
        }
    }
}

/// A page whose own signature and announcements are valid. Its locks are hashed, but unverified.
pub(super) struct VerifiedPage {
    challenge: Challenge,
    reporter: ValidatorIndex,
    /// Its locks have moved to `locks`.
    page: ReportPage,
    locks: Arc<HashedBatch>,
}

impl Validator {
    pub(super) fn start_report(
        &mut self,
        ticket: Ticket,
        challenge: Challenge,
        announcements: Vec<Announcement>,
        start: u32,
    ) {
        let announced = build_view(&announcements).get_incarnation(challenge.subject);
        if let Err(rejection) = self.record_announcements(announcements).and(self.check_active()) {
            return self.reject(ticket, rejection);
        }
        if self.ledger.get_incarnations().get_incarnation(challenge.subject) < announced {
            return self.reject(ticket, Rejection::Overloaded);
        }
        let cutoff = self.choose_cutoff(ticket.connection, challenge);
        let (accounts, next) =
            self.ledger.get_locks().list_locks(AccountIndex(start), MAX_LIST_LENGTH, cutoff);
        let mut page = ReportPage {
            start,
            next: next.map(|account| account.0),
            announcements: self.ledger.get_incarnations().get_announcements(),
            locks: Vec::new(),
            archive: self.ledger.get_log().get_archive_cursor(),
        };
        let signer = self.signer.clone();
        let read = move |archives: &mut MeteredArchives| {
            let mut byte_count = 0;
            for (account, locations) in accounts {
                let lock_count = page.locks.len() + locations.len();
                if byte_count >= TARGET_LIST_BYTES || lock_count > MAX_LIST_LENGTH {
                    page.next = Some(account.0);
                    break;
                }
                for location in locations {
                    let transfer = archives.read_transfer(location)?;
                    byte_count += get_encoded_length(&transfer);
                    page.locks.push(transfer);
                }
            }
            Ok(Response::Report(signer.sign_statement(&challenge, page)))
        };
        self.queue_query_after_commit(ticket, create_query_job(read, JobResult::Durable));
    }

    /// Returns the log position of the [`Cutoff`] for `challenge`. The validator is active. Any delegate may
    /// request a report, so each connection has its own cutoff, which no other can move.
    fn choose_cutoff(&mut self, connection: ConnectionId, challenge: Challenge) -> u64 {
        let incarnation = self.ledger.get_incarnations().get_incarnation(challenge.subject);
        let log_position = (self.recovery.cutoffs.get(&connection))
            .filter(|cutoff| (cutoff.challenge, cutoff.incarnation) == (challenge, incarnation))
            .map_or(self.ledger.get_log().get_position(), |cutoff| cutoff.log_position);
        let expires_at = self.now + CUTOFF_LIFETIME;
        let cutoff = Cutoff { challenge, incarnation, log_position, expires_at };
        self.recovery.cutoffs.insert(connection, cutoff);
        log_position
    }

    pub(super) fn verify_page(&mut self, ticket: Ticket, page: Signed<ReportPage>) {
        let Stage::Reporting { challenge, .. } = self.recovery.stage else {
            return self.respond_with_task(ticket);
        };
        let network = self.network.clone();
        self.outbox.push_job(Job::new(ticket.class, move || {
            JobResult::Resume(Task::AdoptPage(ticket, verify_page(&network, challenge, page)))
        }));
    }

    pub(super) fn adopt_page(&mut self, ticket: Ticket, verified: Option<VerifiedPage>) {
        if let Some(verified) = verified {
            self.advance_report(verified);
        }
        self.respond_with_task(ticket);
    }

    fn advance_report(&mut self, VerifiedPage { challenge, reporter, page, locks }: VerifiedPage) {
        let view = build_view(&page.announcements);
        page.announcements.into_iter().for_each(|announced| self.adopt_announcement(announced));
        let Stage::Reporting { challenge: current, reports } = &mut self.recovery.stage else {
            return;
        };
        let Some(report) = reports.get_mut(&reporter) else { return };
        if challenge != *current
            || report.get_step() != Some(ReportStep::Page { start: page.start })
            || page.next.is_some_and(|next| next <= page.start)
            || view.get_incarnation(self.index)
                != self.ledger.get_incarnations().get_incarnation(self.index)
        {
            return;
        }
        // Reporters mostly hold the same locks. Verifying here instead of in a job means that each
        // page sees the previous one adopted, and a recovering validator has no vote to delay.
        let locks = self.ledger.select_new_locks(&locks);
        if !verify_locks(&locks) {
            return;
        }
        let incarnation = view.get_incarnation(reporter);
        // The relay chooses the order in which pages are signed. The last page's archive position
        // must follow every page's locks, or a slot that was applied in between would be missed.
        let previous_length = mem::replace(&mut report.reported_length, page.archive.record_count);
        if *report.incarnation.get_or_insert(incarnation) != incarnation
            || page.archive.record_count < previous_length
        {
            *report = Report::default();
            return;
        }
        let locks = self.ledger.adopt_locks(&locks, self.now);
        report.next_page = page.next;
        if page.next.is_none() || !locks.is_empty() {
            report.catch_up =
                Some(CatchUp { target: page.archive, locks, missing: IndexSet::default() });
            let start = report.settled.record_count;
            self.extend_chain(reporter, start, &[]);
        }
    }

    /// Advances along the reporter's archive for as long as its records are applied here. The ids
    /// come from the relay, and the signed chain hash confirms them at the end.
    pub(super) fn extend_chain(&mut self, reporter: ValidatorIndex, start: u64, ids: &[RecordId]) {
        let (Stage::Reporting { reports, .. }, Some(settled)) =
            (&mut self.recovery.stage, &self.recovery.settled)
        else {
            return;
        };
        let report =
            reports.get_mut(&reporter).filter(|report| report.settled.record_count == start);
        let Some(report) = report else { return };
        let Some(catch_up) = &mut report.catch_up else { return };
        let remaining = catch_up.target.record_count.saturating_sub(start);
        let ids = &ids[..remaining.min(ids.len() as u64) as usize];
        let (prefix, rest) =
            ids.split_at(ids.iter().take_while(|id| settled.ids.contains(id)).count());
        prefix.iter().for_each(|id| report.settled.advance(id));
        catch_up.missing =
            (0..rest.len()).filter(|offset| !settled.ids.contains(&rest[*offset])).collect();
        if report.settled == catch_up.target {
            // An honest reporter's locks are all next and funded now, or applied.
            let locks = Arc::new(Batch { transfers: mem::take(&mut catch_up.locks) });
            self.ledger.adopt_locks(&HashedBatch::new(locks, self.network.get_id()), self.now);
            report.catch_up = None;
        } else if report.settled.record_count >= catch_up.target.record_count {
            *report = Report::default();
        }
    }

    /// Discards each report whose signer has a later incarnation, which leaves the reports
    /// pairwise compatible, and ends the recovery if a quorum is complete.
    pub(super) fn review_reports(&mut self) {
        let Stage::Reporting { reports, .. } = &mut self.recovery.stage else { return };
        for (reporter, report) in reports.iter_mut() {
            let latest = self.ledger.get_incarnations().get_incarnation(*reporter);
            if report.incarnation.is_some_and(|incarnation| incarnation < latest) {
                *report = Report::default();
            }
        }
        let complete_count = reports.values().filter(|report| report.get_step().is_none()).count();
        if complete_count >= self.network.get_committee().get_quorum() {
            self.become_active();
        }
    }
}

fn build_view(announcements: &[Announcement]) -> View {
    announcements.iter().map(|announcement| (announcement.signer, announcement.body)).collect()
}

fn verify_page(
    network: &Network,
    challenge: Challenge,
    signed: Signed<ReportPage>,
) -> Option<VerifiedPage> {
    let committee = network.get_committee();
    let announcements =
        signed.body.announcements.iter().map(|a| a.prepare_signature(committee, &()));
    let signatures = announcements.chain([signed.prepare_signature(committee, &challenge)]);
    if !committee.get_prepared_keys().verify_batch(&signatures.collect::<Option<Vec<_>>>()?) {
        return None;
    }
    let Signed { signer: reporter, body: mut page, .. } = signed;
    let locks = HashedBatch::new(
        Arc::new(Batch { transfers: mem::take(&mut page.locks) }),
        network.get_id(),
    );
    Some(VerifiedPage { challenge, reporter, page, locks })
}

fn verify_locks(HashedBatch { batch, ids }: &HashedBatch) -> bool {
    SenderSignatures::from_iter(batch.transfers.iter().zip(ids)).verify_all()
}
