//! Decides, without I/O, how complete the store is, and when to compare it with a checkpoint.
//!
//! A transfer is *accounted for* if the store has it, or if the gaps count it. A source's list accounts for
//! all that the source had applied, unless it claims an omission beyond the last compared checkpoint. Two
//! quorums share an honest validator, so a quorum of such lists accounts for all that a quorum had applied.
//!
//! ```text
//! Idle --> Downloading --> Listing --> Comparing --> Idle
//!               `-------------`--> Backoff --> Idle
//! ```

mod omissions;
#[cfg(test)]
mod simulation;

use std::{collections::BTreeMap, time::Duration};

use quorumpay_protocol::{CheckpointRank, Committee, ValidatorIndex};

pub use self::omissions::Omissions;

/// A source is current for this long after it listed only records that the store now holds.
const CURRENT_DURATION: Duration = Duration::from_secs(10);
pub const RETRY_DELAY: Duration = Duration::from_secs(2);
const REVIEW_INTERVAL: Duration = Duration::from_secs(60);
/// A comparison for claims that may be false is followed by a pause of this many times its duration.
const CLAIM_PAUSE_FACTOR: u32 = 10;
/// A transfer that no quorum has applied is in no checkpoint, so the wait for a newer one is limited.
const MAX_STALE_CHECKPOINTS: usize = 2;

/// What the caller does before it polls again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// No comparison is due, so records may expire.
    Expire,
    /// Download a checkpoint of at least this rank, and call [`Completeness::handle_download`].
    Download(CheckpointRank),
    Wait,
    /// Read the exports, compare the store with the downloaded checkpoint, and call
    /// [`Completeness::handle_comparison`].
    Compare,
}

#[derive(Clone, Copy)]
pub struct DownloadedCheckpoint {
    pub rank: CheckpointRank,
    /// Whether it lacks a transfer that has expired, and so cannot give exact counts.
    pub is_stale: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error("recovering history that the validators have pruned")]
    Recovering,
    #[error("current with {actual} sources, expected {expected}")]
    TooFewSources { actual: usize, expected: usize },
}

#[derive(Clone, Copy)]
enum Phase {
    Idle,
    Downloading,
    /// The store first gets what the sources had at `download_time`, so that no gap counts that.
    Listing {
        rank: CheckpointRank,
        download_time: Duration,
    },
    Comparing(CheckpointRank),
    Backoff {
        end_time: Duration,
    },
}

#[derive(Default)]
struct ListTimes {
    attempt_end: Duration,
    /// A lower bound of the time of the last complete list. Indexing the records of one list can take minutes,
    /// so an attempt counts from the end of the one before it, not from its own end.
    complete_list: Option<Duration>,
}

/// Times count from its creation.
pub struct Completeness {
    /// Among f + 1 validators one is honest.
    required_count: usize,
    /// A quorum, or all sources if they are fewer.
    complete_count: usize,
    /// The honest ones among `complete_count` sources, and at least 1.
    honest_count: usize,
    is_following_quorum: bool,
    list_times: BTreeMap<ValidatorIndex, ListTimes>,
    omissions: Omissions,
    phase: Phase,
    /// The checkpoints that were refused as stale since the last comparison.
    stale_ranks: Vec<CheckpointRank>,
    /// The start of the current comparison, if the claims that caused it may be false.
    claim_start_time: Option<Duration>,
    claim_pause_end: Duration,
    /// The omissions that become obsolete once other sources account for this time.
    review: Option<(Duration, Omissions)>,
    /// A time for which the store is not known to be complete yet, and the caller's date for it.
    pending_mark: Option<(Duration, u64)>,
}

impl Completeness {
    /// `omissions` are the saved ones of the `source_count` sources.
    pub fn new(committee: &Committee, source_count: usize, omissions: Omissions) -> Self {
        let (quorum, max_faulty) = (committee.get_quorum(), committee.get_max_faulty());
        let complete_count = source_count.min(quorum);
        Self {
            required_count: source_count.min(max_faulty + 1),
            complete_count,
            honest_count: complete_count.saturating_sub(max_faulty).max(1),
            is_following_quorum: complete_count == quorum,
            list_times: BTreeMap::new(),
            omissions,
            phase: Phase::Idle,
            stale_ranks: Vec::new(),
            claim_start_time: None,
            claim_pause_end: Duration::ZERO,
            review: None,
            pending_mark: None,
        }
    }

    /// The caller saves them after each change, before any later cursor of a source.
    pub fn get_omissions(&self) -> &Omissions {
        &self.omissions
    }

    /// Records that a list of `source` omits records which the checkpoint `rank` covers.
    pub fn handle_omission(&mut self, source: ValidatorIndex, rank: CheckpointRank) {
        let claim = self.omissions.ranks.entry(source).or_default();
        *claim = rank.max(*claim);
    }

    /// Records the end of an attempt to store all that `source` lists. Its attempts must not overlap.
    pub fn handle_attempt(&mut self, now: Duration, source: ValidatorIndex, has_reached_end: bool) {
        let times = self.list_times.entry(source).or_default();
        if has_reached_end {
            times.complete_list = Some(times.attempt_end);
        }
        times.attempt_end = now;
    }

    /// `is_outdated` tells that the store may have gained payments which its gaps still count.
    pub fn poll_action(&mut self, now: Duration, is_outdated: bool) -> Action {
        match self.phase {
            Phase::Downloading | Phase::Comparing(_) => Action::Wait,
            Phase::Backoff { end_time } if now < end_time => Action::Wait,
            Phase::Listing { rank, download_time } => {
                if self.count_lists_since(download_time, |_| true) >= self.complete_count {
                    self.phase = Phase::Comparing(rank);
                    return Action::Compare;
                }
                // A comparison that leaves the indexer ready must not stop the retention unnoticed.
                if !self.are_sources_current(now) && self.find_proven_rank().is_none() {
                    tracing::warn!(
                        "too few sources are current for a comparison with a checkpoint"
                    );
                    self.end_comparison(now, Phase::Backoff { end_time: now + RETRY_DELAY });
                }
                Action::Wait
            }
            Phase::Idle | Phase::Backoff { .. } => self.start_comparison(now, is_outdated),
        }
    }

    /// Ends [`Action::Download`]. `None` is a failure.
    pub fn handle_download(&mut self, now: Duration, checkpoint: Option<DownloadedCheckpoint>) {
        if let Some(DownloadedCheckpoint { rank, is_stale }) = checkpoint {
            if !is_stale || self.stale_ranks.len() >= MAX_STALE_CHECKPOINTS {
                self.phase = Phase::Listing { rank, download_time: now };
                return;
            }
            tracing::warn!("the checkpoint of {rank} transfers lacks a transfer that has expired");
            self.stale_ranks.push(rank);
        }
        self.end_comparison(now, Phase::Backoff { end_time: now + RETRY_DELAY });
    }

    /// Ends [`Action::Compare`], once the gaps are durable.
    pub fn handle_comparison(&mut self, now: Duration) {
        let Phase::Comparing(rank) = self.phase else { panic!("no comparison has started") };
        self.omissions.compared_rank = rank;
        self.stale_ranks.clear();
        self.end_comparison(now, Phase::Idle);
    }

    /// Returns the `date_ms` of an earlier call, once all that a quorum had applied at that call is accounted
    /// for. Fewer sources than a quorum can all lack a final transfer.
    pub fn poll_complete_date(&mut self, now: Duration, date_ms: u64) -> Option<u64> {
        let complete = self.pending_mark.filter(|(time, _)| {
            self.is_following_quorum && self.is_current(now) && self.is_accounted_for(*time)
        });
        if complete.is_some() || self.pending_mark.is_none() {
            self.pending_mark = Some((now, date_ms));
        }
        complete.map(|(_, date_ms)| date_ms)
    }

    /// Returns whether every transfer is accounted for that all honest sources had applied
    /// [`CURRENT_DURATION`] ago.
    pub fn is_current(&self, now: Duration) -> bool {
        self.are_sources_current(now) && self.find_claimed_rank().is_none()
    }

    pub fn check_readiness(&self, now: Duration) -> Result<(), NotReady> {
        match (self.count_current_sources(now), self.required_count) {
            _ if self.find_proven_rank().is_some() => Err(NotReady::Recovering),
            (actual, expected) if actual < expected => {
                Err(NotReady::TooFewSources { actual, expected })
            }
            _ => Ok(()),
        }
    }

    pub fn count_current_sources(&self, now: Duration) -> usize {
        self.count_lists_since(now.saturating_sub(CURRENT_DURATION), |_| true)
    }

    fn start_comparison(&mut self, now: Duration, is_outdated: bool) -> Action {
        let are_sources_current = self.are_sources_current(now);
        let outdated_rank =
            (is_outdated && are_sources_current).then_some(self.omissions.compared_rank);
        let due_rank = self.find_proven_rank().or(outdated_rank);
        let is_claim_due = are_sources_current && now >= self.claim_pause_end;
        let find_unproven_rank = || {
            let rank = self.find_claimed_rank().or_else(|| self.review_omissions(now));
            rank.filter(|_| is_claim_due)
        };
        let Some(rank) = due_rank.or_else(find_unproven_rank) else {
            self.phase = Phase::Idle;
            return Action::Expire;
        };
        (self.phase, self.claim_start_time) =
            (Phase::Downloading, due_rank.is_none().then_some(now));
        let min_rank = self.stale_ranks.last().map(|stale| CheckpointRank(stale.0 + 1));
        Action::Download(rank.max(min_rank.unwrap_or_default()))
    }

    fn end_comparison(&mut self, now: Duration, next: Phase) {
        self.phase = next;
        if let Some(start_time) = self.claim_start_time.take() {
            self.claim_pause_end = now + CLAIM_PAUSE_FACTOR * (now - start_time).max(RETRY_DELAY);
        }
    }

    /// Forgets omissions that other sources have supplied, so that they do not accumulate. If a
    /// quorum of lists needs a source with an omission, it returns the lowest claim.
    fn review_omissions(&mut self, now: Duration) -> Option<CheckpointRank> {
        if self.review.as_ref().is_some_and(|(time, _)| now < *time + REVIEW_INTERVAL) {
            return None;
        }
        let (time, old) = self.review.replace((now, self.omissions.clone()))?;
        if !self.is_accounted_for(time) {
            let is_listed = self.count_lists_since(time, |_| true) >= self.complete_count;
            return self
                .omissions
                .find_lowest_claim(1)
                .filter(|_| self.is_following_quorum && is_listed);
        }
        let ranks = &mut self.omissions.ranks;
        ranks.retain(|source, rank| !old.has_omitted(*source) || old.ranks[source] < *rank);
        self.review = Some((now, self.omissions.clone()));
        None
    }

    /// Returns a checkpoint that an honest source has claimed, or all sources, and that no gap accounts for.
    fn find_proven_rank(&self) -> Option<CheckpointRank> {
        self.omissions.find_uncompared_rank(self.required_count)
    }

    /// Returns a checkpoint that every honest current source may have omitted. With fewer sources than
    /// a quorum, that takes fewer than f + 1 claims, which may all be false.
    fn find_claimed_rank(&self) -> Option<CheckpointRank> {
        self.omissions.find_lowest_claim(self.honest_count)
    }

    fn are_sources_current(&self, now: Duration) -> bool {
        self.count_current_sources(now) >= self.complete_count
    }

    /// Returns whether enough sources without an omission have listed all that they had at `time`.
    fn is_accounted_for(&self, time: Duration) -> bool {
        self.count_lists_since(time, |source| !self.omissions.has_omitted(source))
            >= self.complete_count
    }

    fn count_lists_since(
        &self,
        time: Duration,
        is_selected: impl Fn(ValidatorIndex) -> bool,
    ) -> usize {
        let lists = self.list_times.iter().filter(|(source, _)| is_selected(**source));
        lists.filter(|(_, times)| times.complete_list >= Some(time)).count()
    }
}
