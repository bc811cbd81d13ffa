//! Reports this validator's locks, entries and archive position to one that recovers.

use std::collections::BTreeMap;

use quorumpay_ledger::{AccountIndex, CoveredPrefix, Ledger};
use quorumpay_protocol::{
    Announcement, CheckpointRank, Incarnation, LogPosition,
    codec::get_encoded_length,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::{Rejection, Response},
    recovery::{Challenge, EntryCursor, EntryPage, EntryQuery, Phase, ReportEntry, ReportPage},
};

use super::{archive_server::ArchiveServer, recovery::Recovery};
use crate::machine::{
    admission::AdmissionPermit,
    client::ConnectionId,
    context::Context,
    work::{
        entry_pages::{ReportedSlot, fill_entry_page, fill_expiry_page},
        pages::build_view,
    },
};

/// The log position whose locks all pages of one report list. A later lock was voted for with the
/// subject's new incarnation in view, so no forgotten vote can join that vote. Without the cutoff,
/// senders that lock slots faster than the pages advance would keep a recovery from ending.
struct Cutoff {
    scope: CutoffScope,
    log_position: LogPosition,
}

/// A cutoff applies only while all of these are unchanged.
#[derive(PartialEq)]
struct CutoffScope {
    challenge: Challenge,
    subject_incarnation: Incarnation,
    /// The locks that the reporter adopts in a recovery replace votes from before the cutoff.
    own_incarnation: Incarnation,
}

pub(crate) struct ReportServer {
    page_length: usize,
    /// Any delegate may request a report, so each connection has its own, which no other can move. It
    /// lasts as long as the connection, because a catch-up of any length may lie between two pages.
    cutoffs: BTreeMap<ConnectionId, Cutoff>,
}

/// Records the announcements of a report request, and succeeds if the validator may then report.
pub(crate) fn record_request_view(
    context: &mut Context,
    recovery: &mut Recovery,
    challenge: Challenge,
    announcements: Vec<Announcement>,
) -> Result<(), Rejection> {
    let announced = build_view(&announcements).get_incarnation(challenge.subject);
    recovery.record_announcements(context, announcements)?;
    if recovery.get_phase(&context.ledger) != Phase::Active {
        return Err(Rejection::NotActive);
    }
    // The rate limit of announcements has skipped the subject's.
    if context.ledger.get_incarnations().get_incarnation(challenge.subject) < announced {
        return Err(Rejection::Overloaded);
    }
    Ok(())
}

fn may_have_entry_pages(ledger: &Ledger) -> bool {
    let locks = ledger.get_locks();
    locks.may_report_entries()
        || locks.get_expiry_count() > 0
        || ledger.get_network_entries().get_end() > 0
        || ledger.has_proposals()
}

impl ReportServer {
    pub fn new(page_length: usize) -> Self {
        Self { page_length, cutoffs: BTreeMap::new() }
    }

    /// Sends the page from account `start`, after [`record_request_view`] has succeeded. The subject
    /// has `checkpoint`.
    pub fn send_page(
        &mut self,
        context: &Context,
        server: &mut ArchiveServer,
        permit: AdmissionPermit,
        challenge: Challenge,
        start: u32,
        checkpoint: CheckpointRank,
    ) {
        let (cutoff, ledger) =
            (self.choose_cutoff(context, permit.connection, challenge), &context.ledger);
        let (accounts, next) =
            ledger.get_locks().list_locks(AccountIndex(start), self.page_length, cutoff);
        let next = next.map(|account| account.0).or_else(|| {
            (start < ReportPage::AFTER_ENTRIES_START && may_have_entry_pages(ledger))
                .then_some(ReportPage::AFTER_ENTRIES_START)
        });
        let identities = Vec::from_iter(
            accounts.iter().map(|(account, _)| ledger.get_locks().identify_lock(*account)),
        );
        let announcements = ledger.get_incarnations().get_announcements();
        let (archive, checkpoints) =
            (ledger.get_log().get_archive_cursor(), *ledger.get_checkpoints());
        let prefix = server
            .get_archives()
            .find_prefix(&checkpoints, checkpoint)
            .unwrap_or(checkpoints.get_oldest_prefix());
        // The subject could not fetch a damaged record that no other validator has.
        let damage_end = server.get_archives().find_damage_end();
        let newest = checkpoints.find_prefix(checkpoints.get_newest());
        let skips_damage =
            |newest: &CoveredPrefix| prefix.end < damage_end && damage_end <= newest.end;
        let prefix = newest.filter(skips_damage).unwrap_or(prefix);
        let signer = context.signer.clone();
        let store_status = server.get_archives().store_status.clone();
        server.queue_query_after_commit(context, permit, move |archives| {
            // A restart could otherwise forget the subject's announcement without a recovery.
            if !store_status.can_sign_reports() {
                return Ok(Response::Rejected(Rejection::NotActive));
            }
            let (suffix_start, checkpoint) = archives.read_suffix_start(prefix)?;
            let mut page = ReportPage {
                start,
                next,
                announcements,
                locks: Vec::new(),
                archive,
                suffix_start,
                checkpoint: checkpoint.max(checkpoints.get_last_installation().checkpoint),
            };
            let mut byte_count = 0;
            for ((account, locations), identity) in accounts.into_iter().zip(identities) {
                let lock_count = page.locks.len() + locations.len();
                if byte_count >= TARGET_LIST_BYTES || lock_count > MAX_LIST_LENGTH {
                    page.next = Some(account.0);
                    break;
                }
                let transfers =
                    archives.read_lock(signer.network.get_id(), &identity, locations)?;
                byte_count += transfers.iter().map(get_encoded_length).sum::<usize>();
                page.locks.extend(transfers);
            }
            Ok(Response::Report(signer.sign_statement(&challenge, page).into()))
        });
    }

    /// Sends the entry page for `query`, after [`record_request_view`] has succeeded.
    pub fn send_entry_page(
        &mut self,
        context: &Context,
        server: &mut ArchiveServer,
        permit: AdmissionPermit,
        challenge: Challenge,
        query: EntryQuery,
    ) {
        let (cutoff, ledger) =
            (self.choose_cutoff(context, permit.connection, challenge), &context.ledger);
        let (locks, mut slots, mut expiries) = (ledger.get_locks(), Vec::new(), Vec::new());
        let (network_entries, mut entries) = (ledger.get_network_entries(), Vec::new());
        let proposal_start = ledger.has_proposals().then_some(EntryCursor::Proposal { account: 0 });
        let network_start = (network_entries.get_end() > 0)
            .then_some(EntryCursor::Network { position: 0 })
            .or(proposal_start);
        let next = match query.start {
            EntryCursor::Slot { account, .. } => {
                let (accounts, next) =
                    locks.list_entry_locks(AccountIndex(account), self.page_length, cutoff);
                slots.extend(accounts.into_iter().map(|(account, locations)| ReportedSlot {
                    account,
                    identity: locks.identify_lock(account),
                    locations,
                    entries: locks.get_entries(account),
                }));
                let has_expiries = locks.get_expiry_count() > 0;
                (next.map(|account| EntryCursor::from_account(account.0)))
                    .or(has_expiries.then_some(EntryCursor::Expiry { account: 0 }))
                    .or(network_start)
            }
            EntryCursor::Expiry { account } => {
                let limit = self.page_length.min(MAX_LIST_LENGTH);
                let next;
                (expiries, next) = locks.list_expiries(AccountIndex(account), limit, cutoff);
                next.map(|account| EntryCursor::Expiry { account: account.0 }).or(network_start)
            }
            // It has no cutoff, because a later entry may have replaced one from before that.
            EntryCursor::Network { position } => {
                let (listed, next) = network_entries.list_entries(position);
                entries.extend(listed.into_iter().map(|(_, entry)| ReportEntry::Network(entry)));
                next.map(|position| EntryCursor::Network { position }).or(proposal_start)
            }
            // It has no cutoff either, because a later ballot replaces an earlier one.
            EntryCursor::Proposal { account } => {
                self.list_proposals(ledger, AccountIndex(account), &mut entries)
            }
        };
        let mut page = EntryPage {
            query,
            next,
            view: build_view(&ledger.get_incarnations().get_announcements()),
            archive_end: ledger.get_log().get_archive_cursor().position,
            entries,
        };
        let signer = context.signer.clone();
        let store_status = server.get_archives().store_status.clone();
        server.queue_query_after_commit(context, permit, move |archives| {
            if !store_status.can_sign_reports() {
                return Ok(Response::Rejected(Rejection::NotActive));
            }
            fill_entry_page(archives, &signer, slots, &mut page)?;
            fill_expiry_page(expiries, &mut page);
            Ok(Response::ReportEntries(signer.sign_statement(&challenge, page).into()))
        });
    }

    /// Fills a page with the proposals of the accounts from `start`, and returns the start of the next.
    fn list_proposals(
        &self,
        ledger: &Ledger,
        start: AccountIndex,
        entries: &mut Vec<ReportEntry>,
    ) -> Option<EntryCursor> {
        let mut byte_count = 0;
        for (index, (account, proposals)) in ledger.iter_proposals(start).enumerate() {
            if index == self.page_length
                || byte_count >= TARGET_LIST_BYTES
                || entries.len() + proposals.len() > MAX_LIST_LENGTH
            {
                return Some(EntryCursor::Proposal { account: account.0 });
            }
            byte_count += proposals.iter().map(get_encoded_length).sum::<usize>();
            entries.extend(proposals.into_iter().map(ReportEntry::Proposal));
        }
        None
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.cutoffs.remove(&connection);
    }

    fn choose_cutoff(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        challenge: Challenge,
    ) -> LogPosition {
        let incarnations = context.ledger.get_incarnations();
        let scope = CutoffScope {
            challenge,
            subject_incarnation: incarnations.get_incarnation(challenge.subject),
            own_incarnation: incarnations.get_incarnation(context.signer.index),
        };
        let current = self.cutoffs.get(&connection).filter(|cutoff| cutoff.scope == scope);
        let log_position =
            current.map_or(context.ledger.get_log().get_position(), |cutoff| cutoff.log_position);
        self.cutoffs.insert(connection, Cutoff { scope, log_position });
        log_position
    }
}
