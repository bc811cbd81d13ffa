//! Fairness among an account's devices. It affects only when a device starts a ballot.
//!
//! A device needs several round trips within one slot, so a faster one can use every slot. A device that
//! has lost two slots therefore asks the others, through the validators, to pause.

use std::time::Duration;

use quorumpay_protocol::{
    Sequence,
    proposal::{MAX_PAUSE, PauseRequest, get_device_number},
};

use super::{RestoreState, WalletMachine};
use crate::Store;

/// Covers the delay after the failed ballot that carries a request.
const MIN_PAUSE: Duration = Duration::from_millis(500);
/// Losing a slot takes two round trips, and up to six follow a request.
const PAUSE_FACTOR: u32 = 4;
/// Above [`MAX_PAUSE`], `pause_ms` only ranks the requests. This divisor lets it grow for 12 minutes.
const RANK_DIVISOR: u32 = 16;
/// Below this number of payments, round trips take longer than the upload.
const MIN_PAYMENT_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct Pauses {
    /// The next sequence and the position of the queue at the last poll.
    position: Option<(Sequence, u64)>,
    pub own: OwnRequest,
    /// Limits each transfer until the queue is empty, so that its ballot fits the other devices' pause.
    pub max_payment_count: Option<usize>,
    /// No pause of the first unfinished payment lasts beyond this.
    max_end_time: Option<Duration>,
    /// The device for which this one pauses, and the end of that pause.
    granted: Option<(u8, Duration)>,
    /// Whether validators have shown that device's request in the present slot.
    is_confirmed: bool,
}

#[derive(Default)]
pub(super) struct OwnRequest {
    first_loss_time: Option<Duration>,
    pub pause_ms: u16,
    /// Whether the request must leave before the next state query.
    pub is_due: bool,
}

impl Pauses {
    pub fn is_paused(&self, now: Duration) -> bool {
        self.is_confirmed && self.granted.is_some_and(|(_, end_time)| now < end_time)
    }
}

impl<S: Store> WalletMachine<S> {
    /// Records the slots that were used since the last poll.
    pub(super) fn refresh_pauses(&mut self, now: Duration) {
        let (sequence, queue_start) =
            (self.state.header.next_sequence, self.state.get_queue_position());
        let previous = self.pauses.position.replace((sequence, queue_start));
        let Some((previous_sequence, previous_start)) = previous else {
            return;
        };
        let is_waiting = self.iter_next_outputs().next().is_some()
            || matches!(self.restore, RestoreState::Running(_));
        self.pauses.max_payment_count.take_if(|_| !is_waiting);
        if let Some((start_time, payment_count)) = self.agreement.get_planned_ballot()
            && sequence != previous_sequence
            && queue_start == previous_start
            && payment_count > MIN_PAYMENT_COUNT
            && now.saturating_sub(start_time) > MAX_PAUSE / 2
        {
            self.pauses.max_payment_count = Some(MIN_PAYMENT_COUNT.max(payment_count / 2));
        }
        if !is_waiting || queue_start != previous_start {
            (self.pauses.own, self.pauses.max_end_time) = Default::default();
        } else if sequence != previous_sequence && !self.is_next_slot_used() {
            let own = &mut self.pauses.own;
            own.is_due = own.first_loss_time.is_some();
            let elapsed = now.saturating_sub(*own.first_loss_time.get_or_insert(now));
            if own.is_due {
                let pause =
                    (MIN_PAUSE + PAUSE_FACTOR * elapsed).min(MAX_PAUSE + elapsed / RANK_DIVISOR);
                own.pause_ms = pause.as_millis().try_into().unwrap_or(u16::MAX);
            }
        }
        if sequence != previous_sequence {
            self.pauses.is_confirmed = false;
            let last = self.state.get_last_certificate().map(|last| &last.transfer);
            let last = last.filter(|transfer| self.is_from_other_device(transfer));
            if let Some(device) = last.and_then(get_device_number) {
                self.state.set_min_pause_sequence(device, sequence);
                self.pauses.granted.take_if(|(requester, _)| *requester == device);
            }
        }
    }

    /// Pauses for the device that has waited longest, if that is longer than this one has.
    ///
    /// Anyone can replay a request. So the store records that one pause has served all of that device's
    /// requests up to the present slot.
    pub(super) fn grant_pause(&mut self, now: Duration, requests: &[PauseRequest]) {
        let get_rank =
            |each: &&PauseRequest| (each.header.terms.pause_ms, each.get_device_number());
        let own_rank = (self.pauses.own.pause_ms, self.get_own_number());
        let granted = self.pauses.granted.filter(|(_, end_time)| now < *end_time);
        let is_granted = |device| granted.is_some_and(|(requester, _)| requester == device);
        let is_new = |request: &PauseRequest| {
            request.sequence >= self.state.get_min_pause_sequence(request.get_device_number())
        };
        let eligible = requests.iter().filter(|request| {
            let rank @ (_, device) = get_rank(request);
            device != own_rank.1 && rank > own_rank && (is_new(request) || is_granted(device))
        });
        let longest = eligible.max_by_key(get_rank);
        self.pauses.is_confirmed = longest.is_some();
        if let Some(request) = longest.filter(|request| is_new(request)) {
            let device = request.get_device_number();
            self.state.set_min_pause_sequence(device, self.state.header.next_sequence + 1);
            let max_end_time = *self.pauses.max_end_time.get_or_insert(now + MAX_PAUSE);
            self.pauses.granted = Some((device, max_end_time.min(now + request.get_duration())));
        }
    }
}
