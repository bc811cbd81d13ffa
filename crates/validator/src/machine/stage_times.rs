//! Histograms of the time that a listed gateway's batches and certificates spend in each stage.

use std::{collections::VecDeque, mem, time::Duration};

use metrics::{Histogram, histogram};

use super::{admission::AdmissionPermit, client::Role};

#[derive(Clone, Copy)]
pub(crate) enum Stage {
    /// From the complete frame to admission: decoding, and the state machine's inbox.
    VoteReceipt,
    /// Until a job takes the batch.
    VoteQueue,
    /// Until the state machine has the job's result.
    VoteVerification,
    /// Until the locks are durable.
    VoteCommit,
    /// As [`Self::VoteReceipt`], with the verification of the votes.
    CertificateReceipt,
    /// Until the state machine applies it.
    CertificateQueue,
    /// Until the transfers are durable.
    CertificateCommit,
}

impl Stage {
    const COUNT: usize = Self::CertificateCommit as usize + 1;

    pub fn register_histogram(self) -> Histogram {
        let (request, stage) = match self {
            Self::VoteReceipt => ("vote", "receipt"),
            Self::VoteQueue => ("vote", "queue"),
            Self::VoteVerification => ("vote", "verification"),
            Self::VoteCommit => ("vote", "commit"),
            Self::CertificateReceipt => ("certificate", "receipt"),
            Self::CertificateQueue => ("certificate", "queue"),
            Self::CertificateCommit => ("certificate", "commit"),
        };
        histogram!("quorumpay_validator_stage_seconds", "request" => request, "stage" => stage)
    }
}

#[derive(Default)]
pub(crate) struct StageTimes {
    histograms: [Option<Histogram>; Stage::COUNT],
    /// The stages that end with the next commit, each with its start time.
    next_commit: Vec<(Stage, Duration)>,
    running_commits: VecDeque<Vec<(Stage, Duration)>>,
}

impl StageTimes {
    /// Ends `stage` of the request, and starts its next.
    pub fn finish_stage(&mut self, now: Duration, permit: &mut AdmissionPermit, stage: Stage) {
        if permit.role == Role::Gateway {
            self.record_duration(stage, now.saturating_sub(permit.stage_started_at));
            permit.stage_started_at = now;
        }
    }

    /// Ends `stage` of the request once the next commit is durable.
    pub fn finish_stage_after_commit(&mut self, permit: &AdmissionPermit, stage: Stage) {
        if permit.role == Role::Gateway {
            self.next_commit.push((stage, permit.stage_started_at));
        }
    }

    pub fn start_commit(&mut self) {
        self.running_commits.push_back(mem::take(&mut self.next_commit));
    }

    pub fn finish_commit(&mut self, now: Duration) {
        for (stage, started_at) in self.running_commits.pop_front().unwrap_or_default() {
            self.record_duration(stage, now.saturating_sub(started_at));
        }
    }

    fn record_duration(&mut self, stage: Stage, duration: Duration) {
        self.histograms[stage as usize]
            .get_or_insert_with(|| stage.register_histogram())
            .record(duration);
    }
}
