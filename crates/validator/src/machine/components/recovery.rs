//! The start-up check, and recovery from an old or empty disk.
//!
//! A validator that has lost its disk has forgotten votes that an attacker may still hold. It fences
//! them with a new incarnation: once a quorum of others has recorded that, their later votes are
//! incompatible with the forgotten ones. Any transfer that could still complete a quorum is then
//! locked or applied at an honest member of that quorum, whose report reveals it.
//!
//! ```text
//! start, disk intact --> Checking --- q - 1 attestations, none with a later own signature --> Active
//!                           | a later own signature, here or in any other phase                ^
//! start, disk lost ----> Attesting --> Confirming, once or twice --> Reporting -- q reports -'
//! ```
//!
//! A quorum confirms each incarnation before the validator announces a higher one. `incarnation_range.rs`
//! explains the numbers.
//!
//! A new key's incarnations exceed all those of the seat's earlier keys. It takes the first path only on the intact
//! log of one of those, with the attestations of [`succession`]. With only the watermark of that log, it collects
//! those attestations before it recovers, so that the log can return.
//!
//! The watermark names the lost log until the recovery completes. If that log returns before then,
//! it takes the first path, on which the announcements of the abandoned recovery are expected.

mod succession;

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

use quorumpay_ledger::Ledger;
use quorumpay_protocol::{
    Announcement, BatchId, Incarnation, KeyId, KeyVersion, RecordId, Signed, ValidatorIndex, Vote,
    message::{Rejection, Response},
    recovery::{Attestation, Challenge, Phase, RecoveryInput, RecoveryTask},
};
use rand::Rng;

use super::{
    attestations::AttestationRound,
    confirmations::Confirmations,
    double_signing::DuplicateMarker,
    incarnation_range::{IncarnationRange, is_range_start},
    page_queue::PageQueue,
    report::Report,
};
use crate::machine::{
    Archives,
    admission::AdmissionPermit,
    client::TrafficClass,
    context::Context,
    effect::WatermarkUpdate,
    job::{Job, JobResult},
    work::pages::{PageResult, VerifiedPage},
};

/// Each announcement costs every validator a log entry, so one signer gets one per interval for each
/// round of a recovery.
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the memory for an archive that no checkpoint covers yet: four default checkpoint intervals at
/// 1,600 records/s.
const MAX_LOADED_ID_COUNT: u64 = 2_000_000;

enum Stage {
    Active,
    /// The start-up check, or the start of a recovery if the incarnation table says so.
    Attesting(AttestationRound),
    /// The start-up check of a new key, or what precedes its recovery beside an earlier key's watermark.
    Succeeding {
        challenge: Challenge,
        attesters: Confirmations,
    },
    Confirming {
        challenge: Challenge,
        confirmations: Confirmations,
        /// Whether the attempt has yet to raise the highest incarnation that it has found.
        is_first_round: bool,
    },
    Reporting {
        challenge: Challenge,
        reports: BTreeMap<ValidatorIndex, Report>,
    },
}

/// The records of which every slot is applied here.
#[derive(Default)]
struct AppliedRecordIds {
    ids: HashSet<RecordId>,
    /// Whether `ids` includes the suffix of the validator's own archive.
    is_loaded: bool,
}

pub(crate) struct Recovery {
    stage: Stage,
    own_key: KeyId,
    range: IncarnationRange,
    has_been_active: bool,
    duplicate_marker: Arc<DuplicateMarker>,
    /// Exists only during a recovery.
    applied: Option<AppliedRecordIds>,
    /// By the signer's key, by whether the announcement starts a range, and by its parity.
    announcement_times: BTreeMap<(KeyId, bool, u32), Duration>,
    archives: Archives,
    pages: PageQueue,
}

impl Recovery {
    /// Starts the start-up check, or continues the recovery that the ledger has recorded.
    pub fn start(
        context: &mut Context,
        archives: Archives,
        recorded_incarnation: Option<Incarnation>,
        log_owner: Option<KeyId>,
        duplicate_marker: Arc<DuplicateMarker>,
    ) -> Self {
        let Context { ledger, signer, .. } = context;
        let own_key = signer.network.get_committee().find_key(&signer.key.get_public_key());
        let own_key = own_key.expect("the store has found the key");
        let incarnations = ledger.get_incarnations();
        let logged_version = incarnations.get_incarnation(signer.index).get_key_version();
        let is_new_key = logged_version < own_key.version && !incarnations.is_recovering();
        // The owner has a higher version than the log if `validator init` has run with a new key.
        let is_successor =
            is_new_key && log_owner.is_some_and(|owner| owner.version <= logged_version);
        if is_new_key && !is_successor {
            tracing::info!(%own_key, "the key is new; recovering the locks of its seat");
            ledger.set_recovering(true);
        }
        let awaits_log = !is_new_key
            && logged_version < own_key.version
            && log_owner.zip(recorded_incarnation).is_some_and(|(owner, recorded)| {
                owner.version < own_key.version && recorded.get_key_version() == owner.version
            });
        let recorded = recorded_incarnation.filter(|recorded| {
            let version = recorded.get_key_version();
            version == own_key.version || awaits_log || (is_successor && version == logged_version)
        });
        let mut recovery = Self {
            stage: Stage::Active,
            own_key,
            range: IncarnationRange { recorded },
            has_been_active: false,
            duplicate_marker,
            applied: None,
            announcement_times: BTreeMap::new(),
            archives,
            pages: PageQueue::default(),
        };
        if is_successor || awaits_log {
            let (challenge, attesters) = (create_challenge(context), Confirmations::default());
            recovery.stage = Stage::Succeeding { challenge, attesters };
        } else {
            recovery.start_attempt(context);
        }
        recovery
    }

    pub fn get_phase(&self, ledger: &Ledger) -> Phase {
        match self.stage {
            _ if self.is_replaced(ledger) => Phase::Replaced,
            _ if self.duplicate_marker.is_set() => Phase::Duplicate,
            Stage::Active => Phase::Active,
            _ if ledger.get_incarnations().is_recovering() => Phase::Recovering,
            _ => Phase::Checking,
        }
    }

    fn is_replaced(&self, ledger: &Ledger) -> bool {
        ledger.get_network().get_committee().get_key_version(self.own_key.seat)
            > self.own_key.version
    }

    pub fn get_watermark_update(&self) -> WatermarkUpdate {
        WatermarkUpdate {
            recorded_incarnation: self.range.recorded,
            active_key: self.has_been_active.then_some(self.own_key),
        }
    }

    pub fn add_applied_id(&mut self, id: RecordId) {
        if let Some(applied) = &mut self.applied {
            applied.ids.insert(id);
        }
    }

    pub fn add_archived_ids(&mut self, ids: Vec<RecordId>) {
        if let Some(applied) = &mut self.applied {
            applied.ids.extend(ids);
            applied.is_loaded = true;
        }
    }

    /// Starts a recovery if an applied certificate holds a forgotten vote.
    pub fn check_own_votes(&mut self, context: &mut Context) {
        let latest = context.ledger.get_incarnations().get_latest_vote(context.signer.index);
        if !context.ledger.get_incarnations().is_recovering()
            && latest.is_some_and(|(_, vote)| is_forgotten(context, vote))
        {
            self.start_recovery(context);
        }
    }

    /// Records the announcements of a request, except those of a signer that announces too often.
    pub fn record_announcements(
        &mut self,
        context: &mut Context,
        announcements: Vec<Announcement>,
    ) -> Result<(), Rejection> {
        for announcement in announcements {
            let key = (
                KeyId { seat: announcement.signer, version: announcement.body.get_key_version() },
                is_range_start(announcement.body),
                announcement.body.get_count() % 2,
            );
            let last_time = self.announcement_times.get(&key);
            let is_allowed = announcement.signer == context.signer.index
                || last_time.is_none_or(|time| *time + MIN_ANNOUNCEMENT_INTERVAL <= context.now);
            if is_allowed && context.ledger.get_incarnations().is_new(&announcement) {
                if !announcement.verify(context.signer.network.get_committee(), &()) {
                    return Err(Rejection::InvalidSignature);
                }
                self.announcement_times.insert(key, context.now);
                self.adopt_announcement(context, announcement);
            }
        }
        Ok(())
    }

    pub fn sign_attestation(
        &self,
        context: &Context,
        challenge: &Challenge,
    ) -> Signed<Attestation> {
        let incarnations = context.ledger.get_incarnations();
        let attestation = Attestation {
            phase: self.get_phase(&context.ledger),
            latest_vote: incarnations.get_latest_vote(challenge.subject).cloned(),
            latest_announcement: incarnations.get_announcement(challenge.subject).cloned(),
        };
        context.signer.sign_statement(challenge, attestation)
    }

    /// Takes an input from the relay, and answers with the task that follows it.
    pub fn handle_input(
        &mut self,
        context: &mut Context,
        permit: AdmissionPermit,
        input: RecoveryInput,
    ) {
        if let Stage::Attesting(round) = &mut self.stage
            && context.ledger.get_incarnations().is_recovering()
        {
            round.restart_if_expired(context.now, &mut context.rng);
        }
        match input {
            RecoveryInput::Poll => {}
            RecoveryInput::Attestation(attestation) => {
                self.handle_attestation(context, *attestation)
            }
            RecoveryInput::KeyAttestation(attestation) => {
                self.handle_key_attestation(context, *attestation)
            }
            RecoveryInput::Page(page) => {
                if let Stage::Confirming { challenge, .. } | Stage::Reporting { challenge, .. } =
                    self.stage
                {
                    return self.pages.push_page(context, permit, challenge, *page);
                }
            }
            RecoveryInput::Entries(page) => {
                if let Stage::Reporting { challenge, reports } = &mut self.stage
                    && let Some(report) = reports.get_mut(&page.signer)
                    && page.verify(context.signer.network.get_committee(), challenge)
                {
                    report.adopt_entry_page(context, *page);
                }
            }
            RecoveryInput::Chain { reporter, start, ids } => {
                if let Some((report, applied_ids)) = self.find_report(reporter) {
                    report.extend_chain(context, applied_ids, start, &ids);
                }
            }
        }
        self.send_task(context, permit);
    }

    /// Continues [`Self::handle_input`] with the `result` of a job for a page.
    pub fn adopt_page(
        &mut self,
        context: &mut Context,
        permit: AdmissionPermit,
        result: PageResult,
    ) {
        self.pages.finish_job(context, permit, result);
        while let Some((permit, verified)) = self.pages.pop_page() {
            self.adopt_verified_page(context, permit, verified);
        }
    }

    fn adopt_verified_page(
        &mut self,
        context: &mut Context,
        permit: AdmissionPermit,
        verified: Option<VerifiedPage>,
    ) {
        if let Some(verified) = verified {
            for announcement in &verified.page.announcements {
                self.adopt_announcement(context, announcement.clone());
            }
            if let Stage::Confirming { challenge, confirmations, .. } = &mut self.stage
                && *challenge == verified.challenge
            {
                confirmations.add_page(context, verified.reporter, &verified.page);
            } else if let Stage::Reporting { challenge, .. } = self.stage
                && challenge == verified.challenge
                && let Some((report, applied_ids)) = self.find_report(verified.reporter)
            {
                report.adopt_page(context, applied_ids, &verified);
            }
        }
        self.send_task(context, permit);
    }

    /// Has all reports requested again, so that they start after a checkpoint that is being installed.
    /// The new nonce excludes pages that were requested before.
    pub fn restart_reports(&mut self, context: &mut Context) {
        if let Stage::Reporting { challenge, reports } = &mut self.stage {
            challenge.nonce = context.rng.random();
            reports.values_mut().for_each(Report::restart);
        }
    }

    fn find_report(
        &mut self,
        reporter: ValidatorIndex,
    ) -> Option<(&mut Report, &HashSet<RecordId>)> {
        let Stage::Reporting { reports, .. } = &mut self.stage else { return None };
        Some((reports.get_mut(&reporter)?, &self.applied.as_ref()?.ids))
    }

    /// Starts the start-up check, or an attempt to recover if the incarnation table says so.
    fn start_attempt(&mut self, context: &mut Context) {
        self.range.recorded.take_if(|recorded| recorded.get_key_version() != self.own_key.version);
        let round = AttestationRound::start(context.now, context.signer.index, &mut context.rng);
        self.stage = Stage::Attesting(round);
        if context.ledger.get_incarnations().is_recovering() && self.applied.is_none() {
            self.applied = Some(AppliedRecordIds::default());
            let archive = self.archives.records.clone();
            let covered_end = context.ledger.get_checkpoints().get_oldest_prefix().end;
            context.outbox.queue_job_after_commit(Job::new(TrafficClass::Relay, move || {
                // Without these ids, the relay has to submit the same records again.
                let start = (covered_end.0.max(archive.get_start().number))
                    .max(archive.get_length().saturating_sub(MAX_LOADED_ID_COUNT));
                let entries = archive.read_index(start, usize::MAX).unwrap_or_default();
                JobResult::ArchivedIds(entries.into_iter().map(|(id, _)| RecordId(id)).collect())
            }));
        }
    }

    /// Reacts to a signature of its own that the validator does not remember.
    fn start_recovery(&mut self, context: &mut Context) {
        let is_recovering = context.ledger.get_incarnations().is_recovering();
        if !is_recovering {
            // The watermark has missed the signature too, so its range has another owner.
            self.range.recorded = None;
        }
        // An attempt that has yet to choose its incarnation will choose a higher one.
        if !(is_recovering && matches!(self.stage, Stage::Attesting(_))) {
            tracing::warn!(
                "found a later signature of this validator than its log has; recovering"
            );
            context.ledger.set_recovering(true);
            self.start_attempt(context);
        }
    }

    /// Raises the view to a verified announcement. The validator never votes in an incarnation of
    /// its own that it learned this way: no quorum may have recorded that one.
    fn adopt_announcement(&mut self, context: &mut Context, announcement: Announcement) {
        if announcement.signer == context.signer.index
            && context.ledger.get_incarnations().is_new(&announcement)
        {
            // Raising the incarnation now would hide later votes from the start-up check.
            if Some(announcement.body) <= self.range.recorded {
                return;
            }
            self.start_recovery(context);
        }
        context.ledger.record_announcement(announcement);
    }

    fn check_attested_vote(&mut self, context: &mut Context, latest_vote: Option<(BatchId, Vote)>) {
        let committee = context.signer.network.get_committee();
        if latest_vote
            .is_some_and(|(id, vote)| is_forgotten(context, &vote) && vote.verify(committee, &id))
        {
            self.start_recovery(context);
        }
    }

    fn handle_attestation(&mut self, context: &mut Context, signed: Signed<Attestation>) {
        let (network, own_index) = (context.signer.network.clone(), context.signer.index);
        let committee = network.get_committee();
        let Stage::Attesting(round) = &self.stage else { return };
        if !round.verify_attestation(committee, &signed) {
            return;
        }
        // Only the validator's own signatures count as evidence, so an attester can only withhold it.
        let phase = self.get_phase(&context.ledger);
        let Attestation { phase: attester_phase, latest_vote, latest_announcement } = signed.body;
        self.check_attested_vote(context, latest_vote);
        let own = latest_announcement.filter(|announcement| announcement.signer == own_index);
        if let Some(announcement) = own.filter(|announcement| announcement.verify(committee, &())) {
            self.adopt_announcement(context, announcement);
        }
        // A whole network restarts with every validator checking. A new incarnation needs attesters
        // that are known to remember announcements.
        let is_counted = self.get_phase(&context.ledger) == phase
            && (attester_phase == Phase::Active
                || (attester_phase, phase) == (Phase::Checking, Phase::Checking));
        let Stage::Attesting(round) = &mut self.stage else { return };
        if is_counted {
            round.add_attester(signed.signer);
        }
        let count = round.get_attester_count();
        match phase {
            Phase::Checking if count == committee.get_quorum() - 1 => self.become_active(context),
            // q - 1 would be safe. But an announcement forces this key's other hosts into a recovery
            // too, so it waits until a recovery can complete.
            Phase::Recovering if count == committee.get_quorum() => {
                // With this one, no announcement of a leaked earlier key can restart the attempt.
                let first = (self.own_key.version != KeyVersion::GENESIS)
                    .then(|| Incarnation::new(self.own_key.version, 1));
                if let Some(incarnation) = self.range.recorded.or(first) {
                    announce_incarnation(context, incarnation);
                }
                self.start_confirmations(context, true);
            }
            _ => {}
        }
    }

    fn start_confirmations(&mut self, context: &mut Context, is_first_round: bool) {
        let (challenge, confirmations) = (create_challenge(context), Confirmations::default());
        self.stage = Stage::Confirming { challenge, confirmations, is_first_round };
    }

    /// Announces the next incarnation once a quorum has confirmed the present one.
    fn review_confirmations(&mut self, context: &mut Context) {
        let Stage::Confirming { confirmations, is_first_round, .. } = &mut self.stage else {
            return;
        };
        if confirmations.count_compatible(context)
            < context.signer.network.get_committee().get_quorum()
        {
            return;
        }
        let confirmed = context.ledger.get_incarnations().get_incarnation(context.signer.index);
        let Some(incarnation) = self.range.choose_incarnation(confirmed) else {
            // A reused incarnation would not fence the forgotten votes, so the recovery never ends.
            self.stage =
                Stage::Reporting { challenge: create_challenge(context), reports: BTreeMap::new() };
            return tracing::error!(
                incarnation = confirmed.0,
                "the validator's key has signed the highest incarnation; it is compromised"
            );
        };
        tracing::info!(incarnation = incarnation.0, "announcing a new incarnation");
        announce_incarnation(context, incarnation);
        // A log may have resumed in this incarnation, unknown to an old watermark.
        if *is_first_round && !is_range_start(incarnation) {
            return self.start_confirmations(context, false);
        }
        let reports = iter_others(context).map(|reporter| (reporter, Report::default())).collect();
        self.stage = Stage::Reporting { challenge: create_challenge(context), reports };
    }

    /// Discards each report whose signer has a later incarnation, which leaves the reports
    /// pairwise compatible, restarts stalled ones, and ends the recovery if a quorum is complete.
    fn review_reports(&mut self, context: &mut Context) {
        let Stage::Reporting { reports, .. } = &mut self.stage else {
            return;
        };
        for (reporter, report) in reports.iter_mut() {
            report
                .reset_if_superseded(context.ledger.get_incarnations().get_incarnation(*reporter));
            report.restart_if_stalled(context.now);
        }
        let complete_count = reports.values().filter(|report| report.get_step().is_none()).count();
        if complete_count >= context.signer.network.get_committee().get_quorum() {
            self.become_active(context);
        }
    }

    fn become_active(&mut self, Context { ledger, signer, .. }: &mut Context) {
        if ledger.get_incarnations().is_recovering() {
            ledger.set_recovering(false);
        }
        // Others may have recorded the announcements of a recovery that this log's return has ended.
        let logged = ledger.get_incarnations().get_incarnation(signer.index);
        match self.range.recorded.filter(|recorded| *recorded > logged) {
            Some(recorded) => ledger.record_announcement(signer.sign_statement(&(), recorded)),
            None => self.range.recorded = Some(logged),
        }
        self.stage = Stage::Active;
        self.applied = None;
        self.has_been_active = true;
        tracing::info!("the validator is active");
    }

    fn send_task(&mut self, context: &mut Context, permit: AdmissionPermit) {
        if self.is_replaced(&context.ledger) {
            let response = Response::Task(RecoveryTask::Halted);
            return context.outbox.queue_reply_after_commit(permit, response);
        }
        self.review_confirmations(context);
        self.review_reports(context);
        let is_loaded = self.applied.as_ref().is_some_and(|applied| applied.is_loaded);
        let build_report_task = |challenge: &Challenge, steps| RecoveryTask::Report {
            challenge: *challenge,
            announcements: context.ledger.get_incarnations().get_announcements(),
            steps,
            checkpoint: context.ledger.get_checkpoints().get_newest(),
        };
        let (entry_end, has_damage) =
            (context.ledger.get_network_entries().get_end(), !self.archives.damage.is_empty());
        let task = match &self.stage {
            _ if self.duplicate_marker.is_set() => RecoveryTask::Halted,
            Stage::Active if entry_end > 0 => RecoveryTask::Spread { entry_end, has_damage },
            Stage::Active if has_damage => RecoveryTask::Repair,
            Stage::Active => RecoveryTask::Idle,
            Stage::Attesting(round) => round.build_task(context.signer.network.get_committee()),
            Stage::Succeeding { challenge, attesters } => {
                let missing = iter_others(context).filter(|index| !attesters.contains(*index));
                RecoveryTask::AttestKey { challenge: *challenge, missing: missing.collect() }
            }
            Stage::Confirming { challenge, confirmations, .. } => {
                let steps = iter_others(context)
                    .filter_map(|reporter| Some((reporter, confirmations.get_step(reporter)?)));
                build_report_task(challenge, steps.collect())
            }
            Stage::Reporting { challenge, reports } => {
                let steps = (reports.iter().filter(|_| is_loaded))
                    .filter_map(|(reporter, report)| Some((*reporter, report.get_step()?)));
                build_report_task(challenge, steps.collect())
            }
        };
        context.outbox.queue_reply_after_commit(permit, Response::Task(task));
    }
}

fn announce_incarnation(Context { ledger, signer, .. }: &mut Context, incarnation: Incarnation) {
    ledger.record_announcement(signer.sign_statement(&(), incarnation));
}

fn create_challenge(context: &mut Context) -> Challenge {
    Challenge { subject: context.signer.index, nonce: context.rng.random() }
}

/// Returns whether `vote` is this validator's own, from after the end of its log.
fn is_forgotten(Context { ledger, signer, .. }: &Context, vote: &Vote) -> bool {
    let incarnation = ledger.get_incarnations().get_incarnation(signer.index);
    vote.signer == signer.index
        && vote.get_progress() > (incarnation, ledger.get_log().get_position())
}

fn iter_others(Context { signer, .. }: &Context) -> impl Iterator<Item = ValidatorIndex> {
    signer.network.get_committee().iter_indexes().filter(|index| *index != signer.index)
}
