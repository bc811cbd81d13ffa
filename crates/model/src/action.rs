//! The steps of an execution. Validators are identified by their index among the honest ones.

use std::fmt;

use crate::operation::Request;

/// One atomic step, chosen by the adversary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// `validator` stores `request` and signs a vote, which the adversary keeps for a certificate.
    Vote { validator: usize, request: Request },
    /// `validator` loses its disk, detects the loss and begins a recovery attempt.
    LoseDisk { validator: usize },
    /// `validator` loses its disk, and gets an earlier watermark, which has recorded `incarnation`.
    RestoreWatermark { validator: usize, incarnation: u8 },
    /// `validator` begins a new attempt with its disk intact: it restarted in mid-recovery, or was
    /// shown a higher announcement of its own.
    Restart { validator: usize },
    /// `source` signs a status for the current attempt of `validator`.
    Status { validator: usize, source: usize },
    /// `validator` announces an incarnation below none that its honest sources know. A Byzantine
    /// source may have shown it any earlier announcement.
    Announce { validator: usize, incarnation: u8 },
    /// `reporter` records the announcement of `validator` and signs the page that covers the slot.
    Report { validator: usize, reporter: usize },
    /// `reporter` signs a later page of its report, with its current view and archive position.
    ReportPage { validator: usize, reporter: usize },
    /// `validator` ends a round of reports that is not its last, and announces a higher incarnation.
    StartNextRound { validator: usize },
    /// `validator` catches up, adopts the reported views and locks, and becomes active.
    Finish { validator: usize },
    /// `validator` stores `request` without adding a vote to a certificate: by a vote that the
    /// adversary discards or, while recovering, from its old disk or a Byzantine report.
    Lock { validator: usize, request: Request },
    /// `validator` records an announcement of `subject`, current or abandoned.
    Record { validator: usize, subject: usize, incarnation: u8 },
    /// `validator` applies the certificate of `request`.
    Apply { validator: usize, request: Request },
    /// The honest owner signs `request`, which is its cancellation or its confirmation.
    Decide { request: Request },
    /// The disk of `validator` is rolled back to its watermark, which it cannot detect.
    RollBackToWatermark { validator: usize },
    /// `validator` restarts on a wrong directory and begins a recovery attempt. Its log still exists.
    MisplaceLog { validator: usize },
    /// `validator` restarts on the log that it had misplaced.
    ReturnLog { validator: usize },
    /// `validator` restarts on that log and on the watermark from before its recovery completed. The
    /// others hold one of its later votes, without which this is one of the f faults.
    RollBackHost { validator: usize },
    /// `validator` stops, and starts on its other host, which at first has only the key.
    SwitchHost { validator: usize },
    /// `validator` passes its start-up check, and becomes active as `incarnation`.
    Resume { validator: usize, incarnation: u8 },
    /// `validator` fails its start-up check, and begins a recovery attempt.
    FailCheck { validator: usize },
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Vote { validator, request } => write!(f, "v{validator} votes for {request}"),
            Self::LoseDisk { validator } => write!(f, "v{validator} loses its disk"),
            Self::RestoreWatermark { validator, incarnation } => {
                write!(f, "v{validator} loses its disk, and gets its watermark of {incarnation}")
            }
            Self::Restart { validator } => write!(f, "v{validator} begins a new attempt"),
            Self::Status { validator, source } => {
                write!(f, "v{source} signs a status for v{validator}")
            }
            Self::Announce { validator, incarnation } => {
                write!(f, "v{validator} announces incarnation {incarnation}")
            }
            Self::Report { validator, reporter } => {
                write!(f, "v{reporter} reports to v{validator}")
            }
            Self::ReportPage { validator, reporter } => {
                write!(f, "v{reporter} signs a later page for v{validator}")
            }
            Self::StartNextRound { validator } => write!(f, "v{validator} starts its next round"),
            Self::Finish { validator } => write!(f, "v{validator} finishes recovery"),
            Self::Lock { validator, request } => write!(f, "v{validator} stores {request}"),
            Self::Record { validator, subject, incarnation } => {
                write!(f, "v{validator} records incarnation {incarnation} of v{subject}")
            }
            Self::Apply { validator, request } => write!(f, "v{validator} applies {request}"),
            Self::Decide { request } => write!(f, "the owner signs {request}"),
            Self::RollBackToWatermark { validator } => {
                write!(f, "v{validator} is rolled back to its watermark")
            }
            Self::MisplaceLog { validator } => write!(f, "v{validator} misplaces its log"),
            Self::ReturnLog { validator } => write!(f, "v{validator} restarts on its old log"),
            Self::RollBackHost { validator } => {
                write!(f, "v{validator} restarts on its old log and its old watermark")
            }
            Self::SwitchHost { validator } => write!(f, "v{validator} moves to its other host"),
            Self::Resume { validator, incarnation } => {
                write!(f, "v{validator} resumes as incarnation {incarnation}")
            }
            Self::FailCheck { validator } => write!(f, "v{validator} fails its start-up check"),
        }
    }
}
