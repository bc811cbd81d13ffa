//! Decides when this relay looks at each old lock of its own validator.
//!
//! Every slot ranks the relays. A page of listed slots passes through rounds, and round `r` takes
//! the slots for which this relay's rank is below `2^r`. So one relay acts first, and a lock that a
//! single validator holds is reached within `log2(n)` rounds. Before each later round the page is
//! listed again from its cursor, which drops the slots that were applied or proven meanwhile.
//! A slot that had a proof from the start gets the first round only. [`super::retries`] follows the rounds.

use std::{
    collections::{HashSet, VecDeque},
    mem,
    time::Duration,
};

use quorumpay_protocol::{
    LockPosition, Network, Slot, ValidatorIndex,
    message::{Request, Response},
};
use quorumpay_sansio::Timer;

use super::retries::{LockRange, MIN_LIST_INTERVAL, RangeQueue};
use crate::rank::Ranking;

const LIST_INTERVAL: Duration = Duration::from_millis(500);
/// Each slot that repeats its rounds delays the next page of the rescan: 10 s for a full page.
const RESCAN_DELAY_PER_SLOT: Duration = Duration::from_millis(5);
/// The interval while there is a backlog: ten times the rate of 5,000 equivocations/s.
const BACKLOG_INTERVAL: Duration = Duration::from_millis(20);
/// Covers the first relay's list interval, its query and the delivery of its result.
const ROUND_INTERVAL: Duration = Duration::from_millis(1500);
/// The first round that may complete a transfer which less than a quorum has locked. The wait lets
/// the late second transfer of an equivocating sender arrive.
const FIRST_MINORITY_ROUND: u32 = 2;
/// Pages of at most 164 KB. Ten seconds of rounds at 5,000 equivocations/s need about 60. Beyond
/// the bound, slots wait in the validator's list.
const MAX_PAGES: usize = 128;

/// A slot to query now.
#[derive(Clone, Copy)]
pub(crate) struct DueSlot {
    pub(super) slot: Slot,
    pub(super) needs_quorum_of_locks: bool,
    /// In a later round, a proof shows that another relay has queried the slot meanwhile.
    pub(super) is_first_round: bool,
    /// Whether the slot has already passed through all its rounds.
    pub(super) is_rescan: bool,
}

pub(crate) struct Page {
    range: LockRange,
    slots: Vec<Slot>,
    round: u32,
    is_rescan: bool,
}

/// What a `ListLocks` request is for.
pub(crate) enum ListKind {
    Scan,
    Rescan(LockRange),
    NextRound(Page),
}

pub(super) struct Schedule {
    ranking: Ranking,
    /// The start of the new locks.
    cursor: LockPosition,
    /// `None` while a request is in flight, like `rescan_time`.
    scan_time: Option<Duration>,
    /// The ranges with slots that had no proof in their last round.
    rescan_ranges: RangeQueue,
    rescan_time: Option<Duration>,
    /// Ascending by the time of the next round.
    pages: VecDeque<(Duration, Page)>,
    relisting_count: usize,
}

impl Schedule {
    pub(super) fn new(network: &Network, own_validator: ValidatorIndex, now: Duration) -> Self {
        Self {
            ranking: Ranking::new(network, own_validator),
            cursor: LockPosition::ZERO,
            scan_time: Some(now),
            rescan_ranges: RangeQueue::default(),
            rescan_time: Some(now),
            pages: VecDeque::new(),
            relisting_count: 0,
        }
    }

    /// Returns the next request that is due.
    pub(super) fn poll_request(&mut self, timer: &mut Timer) -> Option<(Request, ListKind)> {
        if self.pages.front().is_some_and(|(time, _)| timer.poll_deadline(*time)) {
            let (_, page) = self.pages.pop_front()?;
            self.relisting_count += 1;
            let request = Request::ListLocks { cursor: page.range.start, includes_proven: false };
            return Some((request, ListKind::NextRound(page)));
        }
        if self.pages.len() + self.relisting_count >= MAX_PAGES {
            return None;
        }
        if self.scan_time.take_if(|time| timer.poll_deadline(*time)).is_some() {
            let request = Request::ListLocks { cursor: self.cursor, includes_proven: true };
            return Some((request, ListKind::Scan));
        }
        self.rescan_time.filter(|time| timer.poll_deadline(*time))?;
        let range = self.rescan_ranges.poll_range(timer)?;
        self.rescan_time = None;
        let request = Request::ListLocks { cursor: range.start, includes_proven: false };
        Some((request, ListKind::Rescan(range)))
    }

    /// Returns the listed slots that this relay queries now. Each range of new locks also goes to
    /// `proven_ranges`, because its slots may get a proof at any time.
    pub(super) fn handle_list(
        &mut self,
        kind: ListKind,
        response: Option<Response>,
        now: Duration,
        proven_ranges: &mut RangeQueue,
    ) -> Vec<DueSlot> {
        let is_rescan = matches!(kind, ListKind::Rescan(_));
        let (slots, range) = match kind {
            ListKind::Scan => {
                self.scan_time = Some(now + LIST_INTERVAL);
                let Some(Response::Locks { slots, cursor, has_more }) = response else {
                    return Vec::new();
                };
                if has_more {
                    self.scan_time = Some(now + BACKLOG_INTERVAL);
                }
                let range = mem::replace(&mut self.cursor, cursor)..cursor;
                if !slots.is_empty() {
                    proven_ranges.push_range(now, range.clone());
                }
                (slots, range)
            }
            ListKind::Rescan(range) => {
                let (slots, range) =
                    self.rescan_ranges.handle_list(now, range, response).unwrap_or_default();
                let delay = MIN_LIST_INTERVAL.max(RESCAN_DELAY_PER_SLOT * slots.len() as u32);
                self.rescan_time = Some(now + delay);
                (slots, range)
            }
            ListKind::NextRound(page) => return self.handle_relist(page, response, now),
        };
        self.run_round(Page { range, slots, round: 0, is_rescan }, now)
    }

    fn handle_relist(
        &mut self,
        mut page: Page,
        response: Option<Response>,
        now: Duration,
    ) -> Vec<DueSlot> {
        self.relisting_count -= 1;
        let Some(Response::Locks { slots, .. }) = response else {
            self.pages.push_back((now + ROUND_INTERVAL, page));
            return Vec::new();
        };
        let pending: HashSet<Slot> = slots.into_iter().collect();
        page.slots.retain(|slot| pending.contains(slot));
        self.run_round(page, now)
    }

    fn run_round(&mut self, mut page: Page, now: Duration) -> Vec<DueSlot> {
        let rank_limit = 1 << page.round;
        let needs_quorum_of_locks = page.round < FIRST_MINORITY_ROUND;
        let due = page.slots.iter().filter(|slot| self.ranking.compute_rank(slot) < rank_limit);
        let (is_first_round, is_rescan) = (page.round == 0, page.is_rescan);
        let due = due
            .map(|slot| DueSlot { slot: *slot, needs_quorum_of_locks, is_first_round, is_rescan })
            .collect();
        // A committee has at least four members, so the last round is a minority round.
        if !page.slots.is_empty() && rank_limit < self.ranking.validator_count {
            page.round += 1;
            self.pages.push_back((now + ROUND_INTERVAL, page));
        } else if !page.slots.is_empty() {
            self.rescan_ranges.push_range(now, page.range);
        }
        due
    }
}
