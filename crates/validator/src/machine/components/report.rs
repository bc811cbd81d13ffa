//! One other validator's report, as a recovering validator adopts it.
//!
//! A report is complete when all its pages come from one incarnation of the reporter, the state here
//! includes the checkpoint that they name and every record of the reporter's archive after it, and every
//! reported lock and entry is adopted. Adopting a validly signed lock early, or from a report that never completes,
//! is as safe as voting for it.

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::Arc,
    time::Duration,
};

use quorumpay_ledger::HashedBatch;
use quorumpay_protocol::{
    ArchivePosition, Batch, Incarnation, IncarnationVector, IndexSet, RecordId, Signed,
    SignedTransfer, Slot, ValidatorIndex,
    proposal::SignedProposal,
    recovery::{
        ArchiveCursor, EntryPage, EntryQuery, ReportEntry, ReportPage, ReportStep, SlotEntry,
        TransferEntries,
    },
};

use crate::machine::{
    context::Context,
    work::{
        entry_pages::{verify_expiries, verify_slot_entries},
        pages::{VerifiedPage, build_view, verify_locks},
    },
};

/// Three of the relay's request timeouts. A needless restart costs only the report's pages.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(9);
/// How many transfers one reporter can add to the lock archive for the lock votes of one slot and signer.
/// A replaced transfer stays there until the validator is active, so a faulty signer could otherwise fill the
/// disk. An honest report needs one, or two for its signer's own votes, and its signer may recover meanwhile.
const MAX_COPY_COUNT: u8 = 3;

pub(super) struct Report {
    /// The reporter's incarnation on the first page.
    incarnation: Option<Incarnation>,
    /// The start of the next page, or `None` after the last.
    next_page: Option<u32>,
    /// The next entry page, which precedes `next_page`.
    next_entry_page: Option<EntryQuery>,
    /// The end of the reporter's archive on the previous page.
    reported_end: ArchivePosition,
    /// The end of the prefix of the reporter's archive that is applied here.
    applied_prefix: ArchiveCursor,
    catch_up: Option<CatchUp>,
    /// See [`MAX_COPY_COUNT`]. It outlasts [`Self::restart`], which a faulty reporter can cause.
    copy_counts: HashMap<(Slot, ValidatorIndex), u8>,
}

/// A page that needs the reporter's archive: the last one, the one before the entry pages, or one with locks
/// that are not yet next or funded here.
struct CatchUp {
    page_start: u32,
    /// `reported_end` before this page.
    previous_end: ArchivePosition,
    target: ArchiveCursor,
    locks: Vec<SignedTransfer>,
    missing: IndexSet,
    /// When the page or the relay's last keepalive arrived, or `applied_prefix` last advanced.
    progress_time: Duration,
}

impl Default for Report {
    fn default() -> Self {
        Self {
            incarnation: None,
            next_page: Some(0),
            next_entry_page: None,
            reported_end: ArchivePosition::ZERO,
            applied_prefix: ArchiveCursor::default(),
            catch_up: None,
            copy_counts: HashMap::new(),
        }
    }
}

impl Report {
    /// Returns what the report needs next, or `None` if it is complete.
    pub fn get_step(&self) -> Option<ReportStep> {
        match &self.catch_up {
            Some(CatchUp { target, missing, .. }) => Some(ReportStep::Chain {
                start: self.applied_prefix.position,
                end: target.position,
                missing: missing.clone(),
            }),
            None => (self.next_entry_page.map(ReportStep::Entries))
                .or(self.next_page.map(|start| ReportStep::Page { start })),
        }
    }

    /// Has the report requested again from its first page.
    pub fn restart(&mut self) {
        *self = Self { copy_counts: mem::take(&mut self.copy_counts), ..Self::default() };
    }

    /// Starts the report again if its signer has since announced the incarnation `latest`.
    pub fn reset_if_superseded(&mut self, latest: Incarnation) {
        if self.incarnation.is_some_and(|incarnation| incarnation < latest) {
            self.restart();
        }
    }

    /// Requests a page again if its archive position seems unreachable: its signer may have
    /// been faulty then, and be correct now. The next page's chain hash confirms `applied_prefix`.
    pub fn restart_if_stalled(&mut self, now: Duration) {
        if let Some(CatchUp { page_start, previous_end, progress_time, .. }) = self.catch_up
            && now.abs_diff(progress_time) >= CATCH_UP_TIMEOUT
        {
            (self.next_page, self.next_entry_page) = (Some(page_start), None);
            (self.reported_end, self.catch_up) = (previous_end, None);
        }
    }

    /// Adopts the locks of a page of the current attempt, whose announcements the ledger has recorded.
    pub fn adopt_page(
        &mut self,
        context: &mut Context,
        applied_ids: &HashSet<RecordId>,
        verified: &VerifiedPage,
    ) {
        let VerifiedPage { reporter, page, locks, verified_locks, .. } = verified;
        let view = build_view(&page.announcements);
        if self.get_step() != Some(ReportStep::Page { start: page.start })
            || page.next.is_some_and(|next| next <= page.start)
            || page.checkpoint > context.ledger.get_checkpoints().get_newest()
            || !has_own_incarnation(context, &view)
        {
            return;
        }
        // These are new only if the page whose job has verified them was ignored.
        let locks = context.ledger.select_new_locks(locks);
        if !verify_locks(&locks) {
            return;
        }
        let previous_end = self.reported_end;
        if !self.check_page_order(view.get_incarnation(*reporter), page.archive.position) {
            return;
        }
        if page.suffix_start.position > self.applied_prefix.position {
            self.applied_prefix = page.suffix_start;
        }
        let adopt_locks = |locks| context.ledger.adopt_locks(locks, context.now);
        let locks = Vec::from_iter(verified_locks.iter().chain([&locks]).flat_map(adopt_locks));
        self.next_page = page.next.map(|next| match next {
            ReportPage::REQUIRED_ENTRIES_START => ReportPage::AFTER_ENTRIES_START,
            next => next,
        });
        self.next_entry_page =
            (self.next_page == Some(ReportPage::AFTER_ENTRIES_START)).then_some(EntryQuery::FIRST);
        if page.next.is_none() || self.next_entry_page.is_some() || !locks.is_empty() {
            self.catch_up = Some(CatchUp {
                page_start: page.start,
                previous_end,
                target: page.archive,
                locks,
                missing: IndexSet::default(),
                progress_time: context.now,
            });
            self.extend_chain(context, applied_ids, self.applied_prefix.position, &[]);
        }
    }

    /// Stores the entries of a page of the current attempt, whose own signature is verified.
    pub fn adopt_entry_page(&mut self, context: &mut Context, signed: Signed<EntryPage>) {
        let Signed { signer: reporter, body: page, .. } = signed;
        if self.get_step() != Some(ReportStep::Entries(page.query))
            || page.next.is_some_and(|next| next <= page.query.start)
            || !has_own_incarnation(context, &page.view)
        {
            return;
        }
        let (mut slot_entries, mut expiries, mut network_entries) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut proposals = Vec::new();
        for entry in page.entries {
            match entry {
                ReportEntry::Slot(mut offered) => {
                    context.ledger.get_locks().retain_new_entries(&mut offered);
                    slot_entries.extend((!offered.entries.is_empty()).then_some(offered));
                }
                ReportEntry::Expiry(slot, mut offered) => {
                    if context.ledger.get_locks().retain_new_requests(&slot, &mut offered) {
                        expiries.push((slot, offered));
                    }
                }
                ReportEntry::Network(entry) => network_entries.push(entry),
                ReportEntry::Proposal(signed) => proposals
                    .extend(context.ledger.is_new_proposal(&signed.proposal).then_some(signed)),
            }
        }
        if context.ledger.adopt_network_entries(network_entries).is_err()
            || !verify_slot_entries(&context.signer.network, &slot_entries)
            || !verify_expiries(&context.signer.network, &expiries)
            || SignedProposal::verify_all(
                context.signer.network.get_id(),
                &Vec::from_iter(&proposals),
            )
            .contains(&false)
            || !self.check_page_order(page.view.get_incarnation(reporter), page.archive_end)
        {
            return;
        }
        context.ledger.adopt_expiries(expiries);
        proposals.into_iter().for_each(|signed| context.ledger.adopt_proposal(signed));
        let mut includes_transfers = false;
        for mut offered in slot_entries {
            // An earlier entry of this page may have superseded these.
            context.ledger.get_locks().retain_new_entries(&mut offered);
            let Some(SlotEntry::LockVote(vote)) = offered.entries.first() else { continue };
            let TransferEntries { slot, transfer_id, .. } = offered;
            let key = (slot, vote.signer);
            let needs_copy = !context.ledger.get_locks().has_transfer(&slot, &transfer_id);
            // Skipping only this entry could complete a report without a certified transfer.
            if needs_copy && self.copy_counts.get(&key) == Some(&MAX_COPY_COUNT) {
                return;
            }
            includes_transfers |= needs_copy;
            context.ledger.store_entries(offered);
            if needs_copy && context.ledger.get_locks().has_transfer(&slot, &transfer_id) {
                *self.copy_counts.entry(key).or_default() += 1;
            }
        }
        let is_repeated = includes_transfers && !page.query.includes_transfers;
        let start = if is_repeated { Some(page.query.start) } else { page.next };
        self.next_entry_page = start.map(|start| EntryQuery { start, includes_transfers });
    }

    /// Starts the report again, and returns false, unless a page with the reporter's `incarnation` and
    /// `archive_end` can follow the previous one.
    ///
    /// The relay chooses the order in which pages are signed. The last page's archive position must follow
    /// every page's locks, or a slot that was applied in between would be missed.
    fn check_page_order(&mut self, incarnation: Incarnation, archive_end: ArchivePosition) -> bool {
        let is_ordered = *self.incarnation.get_or_insert(incarnation) == incarnation
            && archive_end >= mem::replace(&mut self.reported_end, archive_end);
        if !is_ordered {
            self.restart();
        }
        is_ordered
    }

    /// Advances along the reporter's archive for as long as its records are in `applied_ids`. The `ids`
    /// from position `start` come from the relay, and the signed chain hash confirms them at the end.
    pub fn extend_chain(
        &mut self,
        context: &mut Context,
        applied_ids: &HashSet<RecordId>,
        start: ArchivePosition,
        ids: &[RecordId],
    ) {
        let Some(catch_up) = &mut self.catch_up else { return };
        if start != self.applied_prefix.position {
            return;
        }
        let is_keepalive = ids.is_empty();
        let remaining = start.count_records_until(catch_up.target.position);
        let ids = &ids[..remaining.min(ids.len() as u64) as usize];
        let (prefix, rest) =
            ids.split_at(ids.iter().take_while(|id| applied_ids.contains(id)).count());
        prefix.iter().for_each(|id| self.applied_prefix.advance(id));
        if is_keepalive || !prefix.is_empty() {
            catch_up.progress_time = context.now;
        }
        catch_up.missing =
            (0..rest.len()).filter(|offset| !applied_ids.contains(&rest[*offset])).collect();
        if self.applied_prefix == catch_up.target {
            // An honest reporter's locks are all next and funded now, or applied.
            let locks = Arc::new(Batch { transfers: mem::take(&mut catch_up.locks) });
            let locks = HashedBatch::new(locks, context.signer.network.get_id());
            context.ledger.adopt_locks(&locks, context.now);
            self.catch_up = None;
        } else if self.applied_prefix.position >= catch_up.target.position {
            self.restart();
        }
    }
}

/// Returns whether a reporter with `view` has recorded the incarnation of the current attempt.
fn has_own_incarnation(Context { ledger, signer, .. }: &Context, view: &IncarnationVector) -> bool {
    view.get_incarnation(signer.index) == ledger.get_incarnations().get_incarnation(signer.index)
}
