//! Who waits for each transfer. The attempt of a transfer in a batch outlives its submitters' deadlines, so
//! that a late vote still counts and a resubmission causes no second request.

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    time::Duration,
};

use quorumpay_protocol::{TransferId, codec::get_encoded_length};
use quorumpay_sansio::ClientId;
use smallvec::SmallVec;

use crate::{
    CertifiedTransfer, Outcome, PendingReason, Refusal, Reply, candidate::Candidate,
    context::Context, peers::REQUEST_LIFETIME,
};

/// The shortest time between two scans for expired submitters: 1% of a gateway's timeout.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(20);
/// Eight times the largest default window, in 16 MB.
const MAX_OVERDUE_TRANSFERS: usize = 1 << 19;
/// The copies of one conflicting transfer, which may be 3,000 times as long as each submission.
const MAX_COPIED_BYTES: usize = 1 << 20;

/// One submission of a transfer.
pub struct Submitter<T> {
    pub tag: T,
    pub client: ClientId,
    pub notify_spendable: bool,
    pub deadline: Duration,
}

pub type Submitters<T> = SmallVec<[Submitter<T>; 1]>;

/// What all submissions of one transfer id share.
pub struct Attempt<T> {
    submitters: Submitters<T>,
    /// Until this time, the transfer or its certificate may be on a slow link, and no submitter
    /// expires while a quorum is connected.
    pub transit_deadline: Duration,
    /// Whether more than f validators have refused it. It then ends with its last submitter, unless
    /// `is_retrying`.
    is_refused: bool,
    /// Whether its submitters have been reported as unproductive.
    is_unproductive: bool,
    /// Whether it has entered another batch since its last refusal.
    is_retrying: bool,
    /// The reply at a deadline.
    pub pending_reason: PendingReason,
    /// For each kind of lookup, whether one of an unconfirmed hint is running.
    pub has_lookup: [bool; 2],
    pub retry_count: u8,
    /// The transfer, while it waits to enter another batch.
    pub waiting: Option<Box<Candidate>>,
}

impl<T> Attempt<T> {
    pub fn has_submitters(&self) -> bool {
        !self.submitters.is_empty()
    }

    /// Returns the deadline of the submitter that has waited longest.
    pub fn get_first_deadline(&self) -> Option<Duration> {
        self.submitters.first().map(|submitter| submitter.deadline)
    }

    /// Returns the transfer for its next batch, if it waits for one.
    pub fn start_retry(&mut self) -> Option<Box<Candidate>> {
        self.is_retrying |= self.waiting.is_some();
        self.waiting.take()
    }
}

pub struct Attempts<T> {
    timeout: Duration,
    attempts: HashMap<TransferId, Attempt<T>>,
    /// No deadline is more than [`MIN_SCAN_INTERVAL`] earlier.
    scan_time: Option<Duration>,
    /// The transfers whose submitter was told to resend them while their votes were still being collected.
    overdue: HashSet<TransferId>,
    overdue_expiry_time: Duration,
}

impl<T: Clone> Attempts<T> {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            attempts: HashMap::default(),
            scan_time: None,
            overdue: HashSet::default(),
            overdue_expiry_time: Duration::ZERO,
        }
    }

    /// Returns true once for each time that the transfer was overdue.
    pub fn take_overdue(&mut self, compute_id: impl FnOnce() -> TransferId) -> bool {
        !self.overdue.is_empty() && self.overdue.remove(&compute_id())
    }

    /// Returns whether that has started an attempt, instead of joining one.
    pub fn add_submitter(
        &mut self,
        context: &mut Context<T>,
        id: TransferId,
        submitter: Submitter<T>,
        upload_time: Duration,
    ) -> bool {
        self.scan_time.get_or_insert(submitter.deadline);
        match self.attempts.entry(id) {
            Entry::Occupied(attempt) => {
                context.output.unproductive.push(submitter.tag.clone());
                attempt.into_mut().submitters.push(submitter);
                false
            }
            Entry::Vacant(entry) => {
                context.output.new_transfer_count += 1;
                entry.insert(Attempt {
                    transit_deadline: submitter.deadline + upload_time,
                    submitters: SmallVec::from_buf([submitter]),
                    is_refused: false,
                    is_unproductive: false,
                    is_retrying: false,
                    pending_reason: PendingReason::NoQuorum,
                    has_lookup: [false; 2],
                    retry_count: 0,
                    waiting: None,
                });
                true
            }
        }
    }

    pub fn get_attempt_mut(&mut self, id: &TransferId) -> Option<&mut Attempt<T>> {
        self.attempts.get_mut(id)
    }

    /// Records that more than f validators have refused the transfer, or one with evidence.
    pub fn record_refusal(&mut self, context: &mut Context<T>, id: &TransferId) {
        let Some(attempt) = self.attempts.get_mut(id) else { return };
        (attempt.is_refused, attempt.is_retrying) = (true, false);
        self.limit_transit(id, context.get_time());
        self.record_unproductive(context, id);
    }

    /// Lowers `transit_deadline` to one timeout after `upload_end_time`.
    pub fn limit_transit(&mut self, id: &TransferId, upload_end_time: Duration) {
        let Some(attempt) = self.attempts.get_mut(id) else { return };
        attempt.transit_deadline = attempt.transit_deadline.min(upload_end_time + self.timeout);
    }

    /// Reports the submitters as unproductive, once for each attempt.
    pub fn record_unproductive(&mut self, context: &mut Context<T>, id: &TransferId) {
        let Some(attempt) = self.attempts.get_mut(id) else { return };
        if !std::mem::replace(&mut attempt.is_unproductive, true) {
            let tags = attempt.submitters.iter().map(|submitter| submitter.tag.clone());
            context.output.unproductive.extend(tags);
        }
    }

    /// Ends the attempt, and returns those who still wait for it.
    pub fn take_submitters(&mut self, id: &TransferId) -> Submitters<T> {
        self.attempts.remove(id).map(|attempt| attempt.submitters).unwrap_or_default()
    }

    /// Ends the attempt unless it has a submitter. Returns whether it has ended.
    pub fn end_abandoned_attempt(&mut self, id: &TransferId) -> bool {
        let is_abandoned = !self.attempts.get(id).is_some_and(Attempt::has_submitters);
        if is_abandoned {
            self.attempts.remove(id);
            self.overdue.remove(id);
        }
        is_abandoned
    }

    /// Ends the attempt with `outcome`.
    pub fn send_outcome(
        &mut self,
        context: &mut Context<T>,
        id: &TransferId,
        outcome: Outcome<CertifiedTransfer>,
    ) {
        self.overdue.remove(id);
        let max_copy_count = match &outcome {
            Outcome::Refused(Refusal::Equivocation(other)) => {
                MAX_COPIED_BYTES / get_encoded_length(other)
            }
            _ => usize::MAX,
        };
        for (index, submitter) in self.take_submitters(id).into_iter().enumerate() {
            let outcome =
                if index < max_copy_count { outcome.clone() } else { Outcome::Overloaded };
            context.send_reply(submitter.tag, Reply::Outcome(outcome));
        }
    }

    /// Answers the submitters whose deadline has passed, and returns the attempts that end with that.
    /// Returns `None` if no scan is due.
    pub fn poll_deadlines(&mut self, context: &mut Context<T>) -> Option<Vec<TransferId>> {
        if self.overdue.capacity() > 0 && context.get_time() >= self.overdue_expiry_time {
            self.overdue = HashSet::default();
        }
        self.scan_time.take_if(|_| self.attempts.is_empty());
        if !self.scan_time.is_some_and(|time| context.timer.poll_deadline(time)) {
            return None;
        }
        let (now, mut expired, mut ended) = (context.get_time(), Vec::new(), Vec::new());
        let is_quorum_connected = context.is_quorum_connected();
        self.attempts.retain(|id, attempt| {
            if is_quorum_connected && now < attempt.transit_deadline {
                return true;
            }
            let count = attempt.submitters.partition_point(|submitter| submitter.deadline <= now);
            if count > 0 && !attempt.is_refused && self.overdue.len() < MAX_OVERDUE_TRANSFERS {
                self.overdue.insert(*id);
                self.overdue_expiry_time = now + REQUEST_LIFETIME;
            }
            let submitters = attempt.submitters.drain(..count);
            expired.extend(submitters.map(|submitter| (*id, submitter, attempt.pending_reason)));
            let has_ended =
                attempt.is_refused && !attempt.is_retrying && attempt.submitters.is_empty();
            ended.extend(has_ended.then_some(*id));
            !has_ended
        });
        // The order of the table must not affect the output.
        expired.sort_by_key(|(id, submitter, _)| (submitter.deadline, id.0));
        for (_, submitter, reason) in expired {
            context.send_reply(submitter.tag, Reply::Outcome(Outcome::Pending(reason)));
        }
        let submitters = self.attempts.values().filter_map(|attempt| attempt.submitters.first());
        let deadline = submitters.map(|submitter| submitter.deadline).min();
        self.scan_time = deadline.map(|time| time.max(now + MIN_SCAN_INTERVAL));
        self.scan_time.inspect(|time| context.timer.arm_timeout(*time));
        Some(ended)
    }
}
