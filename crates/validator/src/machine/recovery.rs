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
//! start, disk lost ----> Attesting -- q - 1 active validators --> Reporting -- q reports ------'
//! ```

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use foldhash::HashSet;
use quorumpay_protocol::{
    Announcement, Incarnation, RecordId, Signed, ValidatorIndex, Vote,
    message::{Rejection, Response},
    recovery::{Attestation, Challenge, Phase, RecoveryInput, RecoveryTask},
};
use rand::Rng;

use super::{
    Class, ConnectionId, Job, Validator,
    admission::Ticket,
    effect::JobResult,
    reports::{Cutoff, Report},
};

/// Each announcement costs every validator a log entry, so one signer gets one per interval.
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) enum Stage {
    #[default]
    Active,
    /// The start-up check, or the first step of a recovery if the incarnation table says so.
    Attesting {
        challenge: Challenge,
        attesters: BTreeSet<ValidatorIndex>,
    },
    Reporting {
        challenge: Challenge,
        reports: BTreeMap<ValidatorIndex, Report>,
    },
}

/// The records of which every slot is applied here. It exists only during a recovery.
#[derive(Default)]
pub(super) struct SettledRecords {
    pub ids: HashSet<RecordId>,
    /// Whether `ids` includes the validator's own archive.
    is_loaded: bool,
}

#[derive(Default)]
pub(super) struct Recovery {
    pub stage: Stage,
    pub settled: Option<SettledRecords>,
    last_announcements: BTreeMap<ValidatorIndex, Duration>,
    /// The report that this validator is serving on each connection.
    pub cutoffs: BTreeMap<ConnectionId, Cutoff>,
}

impl Recovery {
    pub fn settle_record(&mut self, id: RecordId) {
        if let Some(settled) = &mut self.settled {
            settled.ids.insert(id);
        }
    }
}

impl Validator {
    pub(super) fn get_phase(&self) -> Phase {
        match self.recovery.stage {
            Stage::Active => Phase::Active,
            _ if self.ledger.get_incarnations().is_recovering() => Phase::Recovering,
            _ => Phase::Checking,
        }
    }

    /// Starts the start-up check, or a new attempt to recover if the incarnation table says so.
    pub(super) fn start_attempt(&mut self) {
        let challenge = Challenge { subject: self.index, nonce: self.rng.random() };
        self.recovery.stage = Stage::Attesting { challenge, attesters: BTreeSet::new() };
        // The locks that this attempt adopts replace votes from before any cutoff.
        self.recovery.cutoffs.clear();
        if self.ledger.get_incarnations().is_recovering() && self.recovery.settled.is_none() {
            self.recovery.settled = Some(SettledRecords::default());
            let archive = self.archives.records.clone();
            self.outbox.push_job_after_commit(Job::new(Class::Relay, move || {
                // Without these ids, the relay has to hand over the same records again.
                let entries =
                    archive.read_index(0, archive.get_length() as usize).unwrap_or_default();
                JobResult::RecordIds(entries.into_iter().map(|(id, _)| RecordId(id)).collect())
            }));
        }
    }

    pub(super) fn load_settled_records(&mut self, ids: Vec<RecordId>) {
        if let Some(settled) = &mut self.recovery.settled {
            settled.ids.extend(ids);
            settled.is_loaded = true;
        }
    }

    /// Reacts to a signature of its own that the validator does not remember.
    fn start_recovery(&mut self) {
        // An attempt that has yet to choose its incarnation will choose a higher one.
        let is_attesting = matches!(self.recovery.stage, Stage::Attesting { .. });
        if !(is_attesting && self.get_phase() == Phase::Recovering) {
            tracing::warn!(
                "found a later signature of this validator than its log has; recovering"
            );
            self.ledger.set_recovering(true);
            self.start_attempt();
        }
    }

    fn is_forgotten(&self, vote: &Vote) -> bool {
        let incarnation = self.ledger.get_incarnations().get_incarnation(self.index);
        vote.signer == self.index
            && vote.get_progress() > (incarnation, self.ledger.get_log().get_position())
    }

    /// Starts a recovery if an applied certificate holds a forgotten vote.
    pub(super) fn check_own_votes(&mut self) {
        let latest = self.ledger.get_incarnations().get_latest_vote(self.index);
        if self.get_phase() != Phase::Recovering
            && latest.is_some_and(|(_, v)| self.is_forgotten(v))
        {
            self.start_recovery();
        }
    }

    /// Records the announcements of a request, except those of a signer that announces too often.
    pub(super) fn record_announcements(
        &mut self,
        list: Vec<Announcement>,
    ) -> Result<(), Rejection> {
        for announcement in list {
            let last = self.recovery.last_announcements.get(&announcement.signer);
            let is_allowed = announcement.signer == self.index
                || last.is_none_or(|time| *time + MIN_ANNOUNCEMENT_INTERVAL <= self.now);
            if is_allowed && self.ledger.get_incarnations().is_new(&announcement) {
                if !announcement.verify(self.network.get_committee(), &()) {
                    return Err(Rejection::InvalidSignature);
                }
                self.recovery.last_announcements.insert(announcement.signer, self.now);
                self.adopt_announcement(announcement);
            }
        }
        Ok(())
    }

    /// Raises the view to a verified announcement. The validator never votes in an incarnation of
    /// its own that it learned this way: no quorum may have recorded that one.
    pub(super) fn adopt_announcement(&mut self, announcement: Announcement) {
        if announcement.signer == self.index && self.ledger.get_incarnations().is_new(&announcement)
        {
            self.start_recovery();
        }
        self.ledger.record_announcement(announcement);
    }

    pub(super) fn sign_attestation(&mut self, ticket: Ticket, challenge: &Challenge) {
        let incarnations = self.ledger.get_incarnations();
        let attestation = Attestation {
            phase: self.get_phase(),
            latest_vote: incarnations.get_latest_vote(challenge.subject).cloned(),
            latest_announcement: incarnations.get_announcement(challenge.subject).cloned(),
        };
        let signed = self.signer.sign_statement(challenge, attestation);
        self.respond(ticket, Response::Attestation(Box::new(signed)));
    }

    pub(super) fn handle_recovery_input(&mut self, ticket: Ticket, input: RecoveryInput) {
        match input {
            RecoveryInput::Poll => {}
            RecoveryInput::Attestation(attestation) => self.handle_attestation(*attestation),
            RecoveryInput::Page(page) => return self.verify_page(ticket, page),
            RecoveryInput::Chain { reporter, start, ids } => {
                self.extend_chain(reporter, start, &ids)
            }
        }
        self.respond_with_task(ticket);
    }

    fn handle_attestation(&mut self, signed: Signed<Attestation>) {
        let network = self.network.clone();
        let committee = network.get_committee();
        let Stage::Attesting { challenge, .. } = self.recovery.stage else { return };
        if signed.signer == self.index || !signed.verify(committee, &challenge) {
            return;
        }
        // Only the validator's own signatures count as evidence, so a liar can only withhold it.
        let (phase, Attestation { phase: attester_phase, latest_vote, latest_announcement }) =
            (self.get_phase(), signed.body);
        if latest_vote
            .is_some_and(|(id, vote)| self.is_forgotten(&vote) && vote.verify(committee, &id))
        {
            self.start_recovery();
        }
        let own = latest_announcement.filter(|announcement| announcement.signer == self.index);
        if let Some(announcement) = own.filter(|announcement| announcement.verify(committee, &())) {
            self.adopt_announcement(announcement);
        }
        // A whole network restarts with every validator checking. For a new incarnation, only an
        // attester that is known to remember announcements will do.
        let is_counted = self.get_phase() == phase
            && (attester_phase == Phase::Active
                || (attester_phase, phase) == (Phase::Checking, Phase::Checking));
        let Stage::Attesting { attesters, .. } = &mut self.recovery.stage else { return };
        if is_counted
            && attesters.insert(signed.signer)
            && attesters.len() == committee.get_quorum() - 1
        {
            match phase {
                Phase::Recovering => self.announce_incarnation(challenge),
                _ => self.become_active(),
            }
        }
    }

    fn announce_incarnation(&mut self, challenge: Challenge) {
        let Incarnation(previous) = self.ledger.get_incarnations().get_incarnation(self.index);
        let Some(incarnation) = previous.checked_add(1).map(Incarnation) else {
            // A reused incarnation would not fence the forgotten votes, so the recovery never ends.
            return tracing::error!(
                incarnation = previous,
                "the validator's key has signed the highest incarnation; it is compromised"
            );
        };
        tracing::info!(incarnation = incarnation.0, "announcing a new incarnation");
        self.ledger.record_announcement(self.signer.sign_statement(&(), incarnation));
        let reporters = self.iter_others().map(|reporter| (reporter, Report::default()));
        self.recovery.stage = Stage::Reporting { challenge, reports: reporters.collect() };
    }

    pub(super) fn become_active(&mut self) {
        if self.ledger.get_incarnations().is_recovering() {
            self.ledger.set_recovering(false);
        }
        // This is repeated at each start, because a restart may follow a recovery at once.
        if self.ledger.get_incarnations().get_incarnation(self.index) > Incarnation(0) {
            self.ledger.withhold_locked_accounts();
        }
        (self.recovery.stage, self.recovery.settled) = (Stage::Active, None);
        tracing::info!("the validator is active");
    }

    fn iter_others(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        let own = self.index;
        self.network.get_committee().iter_indexes().filter(move |index| *index != own)
    }

    pub(super) fn respond_with_task(&mut self, ticket: Ticket) {
        self.review_reports();
        let is_loaded = self.recovery.settled.as_ref().is_some_and(|settled| settled.is_loaded);
        let task = match &self.recovery.stage {
            Stage::Active => RecoveryTask::Idle,
            Stage::Attesting { challenge, attesters } => RecoveryTask::Attest {
                challenge: *challenge,
                missing: self.iter_others().filter(|index| !attesters.contains(index)).collect(),
            },
            Stage::Reporting { challenge, reports } => RecoveryTask::Report {
                challenge: *challenge,
                announcements: self.ledger.get_incarnations().get_announcements(),
                steps: (reports.iter().filter(|_| is_loaded))
                    .filter_map(|(reporter, report)| Some((*reporter, report.get_step()?)))
                    .collect(),
            },
        };
        self.respond(ticket, Response::Task(task));
    }
}
