//! The global state: the honest validators, and the signed messages that the adversary holds.

use crate::index_set::IndexSet;
use crate::scenario::MAX_REQUEST_COUNT;

const _: () = assert!(MAX_REQUEST_COUNT <= IndexSet::CAPACITY);

/// The honest validators of the largest modelled committee: n - f with n = 7.
pub const MAX_HONEST_COUNT: usize = 5;

/// One value per honest validator. Entries beyond the committee keep their default.
pub type PerValidator<T> = [T; MAX_HONEST_COUNT];

/// What a validator or a set of reports holds for the slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot {
    /// Whether a certificate of the slot is applied.
    pub is_closed: bool,
    /// The indexes of the locked or inherited transfers. An active validator has at most two.
    pub locks: IndexSet,
    /// The indexes of the accepted or inherited revocation, cancellation and confirmations.
    pub expiry_requests: IndexSet,
    /// The latest reported lock vote of each validator.
    pub lock_votes: PerValidator<Option<LockVote>>,
}

/// A validator's signature of its only lock, in a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LockVote {
    pub incarnation: u8,
    pub request_index: u8,
}

impl Slot {
    pub const CLOSED: Self = Self {
        is_closed: true,
        locks: IndexSet::EMPTY,
        expiry_requests: IndexSet::EMPTY,
        lock_votes: [None; MAX_HONEST_COUNT],
    };

    /// Whether the locks conflict, so that a validator votes for no transfer.
    pub fn has_conflict(self) -> bool {
        self.locks.len() > 1
    }
}

/// The highest known incarnation of each validator. The holder's own entry is its incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct View(pub PerValidator<u8>);

impl View {
    /// Raises the entry of `subject` to at least `incarnation`.
    pub fn record_incarnation(&mut self, subject: usize, incarnation: u8) {
        self.0[subject] = self.0[subject].max(incarnation);
    }

    /// Raises every entry to at least its value in `other`.
    pub fn merge_view(&mut self, other: View) {
        for (subject, incarnation) in other.0.into_iter().enumerate() {
            self.record_incarnation(subject, incarnation);
        }
    }
}

/// Votes, statuses or reports of distinct honest validators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessageSet {
    pub signers: PerValidator<bool>,
    /// The maximum of the messages' views. If the messages are pairwise compatible, each signer's
    /// entry is the incarnation that it signed with.
    pub view: View,
}

impl MessageSet {
    pub fn count_signers(&self) -> usize {
        self.signers.iter().filter(|&&has_signed| has_signed).count()
    }

    /// Whether a message of `signer` with `view` is compatible with those of all other signers:
    /// neither view has a higher incarnation for the other's signer than that signer's own.
    pub fn is_compatible(&self, signer: usize, view: View) -> bool {
        self.view.0[signer] <= view.0[signer]
            && (0..MAX_HONEST_COUNT)
                .filter(|&other| other != signer && self.signers[other])
                .all(|other| view.0[other] <= self.view.0[other])
    }

    pub fn add_message(&mut self, signer: usize, view: View) {
        self.signers[signer] = true;
        self.view.merge_view(view);
    }
}

/// A validator's progress through recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    /// Not recovering.
    #[default]
    Active,
    /// Collecting statuses, in order to choose an incarnation.
    Polling,
    /// Collecting the first round of reports, which confirms the highest known incarnation.
    FirstRound,
    /// Collecting the reports that confirm its successor, in which a log may have resumed.
    SecondRound,
    /// Collecting the reports that end the recovery.
    Announced,
    /// Collecting statuses for the start-up check of a log that has returned.
    Checking,
}

impl Phase {
    pub fn is_recovering(self) -> bool {
        matches!(self, Self::Polling | Self::FirstRound | Self::SecondRound | Self::Announced)
    }
}

/// The contents of a log that is not in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub slot: Slot,
    pub view: View,
}

/// What a host stores besides the log in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Host {
    /// The highest incarnation in the watermark, if that owns a range.
    pub recorded_incarnation: Option<u8>,
    /// The log that was last misplaced.
    pub old_log: Option<Log>,
    /// Whether the watermark has the position of `old_log`.
    pub names_old_log: bool,
}

impl Host {
    /// A host without a watermark.
    pub const EMPTY: Self =
        Self { recorded_incarnation: None, old_log: None, names_old_log: false };
}

impl Default for Host {
    fn default() -> Self {
        Self { recorded_incarnation: Some(0), ..Self::EMPTY }
    }
}

/// The other host of a validator that has two. Only one runs at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StoppedHost {
    pub log: Log,
    pub is_recovering: bool,
    pub host: Host,
}

/// A set of incarnations that always contains 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IncarnationSet([u8; 32]);

impl IncarnationSet {
    pub fn insert(&mut self, incarnation: u8) {
        self.0[usize::from(incarnation / 8)] |= 1 << (incarnation % 8);
    }

    pub fn contains(&self, incarnation: u8) -> bool {
        incarnation == 0 || self.0[usize::from(incarnation / 8)] >> (incarnation % 8) & 1 == 1
    }
}

/// An honest validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Validator {
    pub phase: Phase,
    pub slot: Slot,
    pub view: View,
    /// The statuses (while polling) or reports (once announced) that carry this attempt's nonce.
    pub replies: MessageSet,
    /// The merged locks and archives of the reports in `replies`.
    pub reported_slot: Slot,
    /// The view at the watermark's log position. Tracked only if the watermark omits reports.
    pub watermark_view: View,
    pub host: Host,
    pub stopped_host: Option<StoppedHost>,
    /// The highest incarnation in a vote of this validator that the others' statuses show.
    pub attested_vote: u8,
    /// The adversary holds all of them, and an old watermark may have recorded any.
    pub announcements: IncarnationSet,
    /// By request index, the highest incarnation of a lock vote that the adversary could have obtained.
    pub lock_vote_incarnations: [Option<u8>; MAX_REQUEST_COUNT],
}

/// A state of the whole system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct State {
    pub validators: PerValidator<Validator>,
    /// The votes that the adversary holds, by request index.
    pub votes: [MessageSet; MAX_REQUEST_COUNT],
    /// The indexes of the cancellation and the confirmation that an honest owner has signed.
    pub decisions: IndexSet,
    /// Each validator's highest announcement.
    pub announced: View,
    pub loss_count: u8,
    pub restart_count: u8,
    pub misplacement_count: u8,
    pub switch_count: u8,
}
