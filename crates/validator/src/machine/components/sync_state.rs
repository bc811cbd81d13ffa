//! Decides whether the validator is catching up. It then says so in its status, publishes no cut, and
//! declines single certificates of larger batches. It still votes and answers reads.
//!
//! All of this must hold:
//!
//! - **It has been absent:** stopped, cut off from its relay, all gateways or all peers, or unable to write.
//!   Dishonest parties can withhold certificates and release them late, but cannot cause an absence.
//!   A validator that is merely slow has had none.
//! - **Its relay supplies old transfers** that the validator lacked, by the median time of their votes.
//! - **They arrive fast.** Each one earns a short period of refusal, so a small backlog, a slow link or
//!   a stalled relay causes none.

use std::time::Duration;

use crate::machine::client::Role;

/// Ten missed polls of the own relay, five of each other relay, and two of each gateway.
const MIN_ABSENCE: Duration = Duration::from_secs(10);
/// An absence counts for this long after its end or the last refusal: several of a relay's reconnections.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
/// An absence counts for at most this long, which bounds what a supply of withheld certificates can
/// add to it. Catch-up at twice the live rate makes up for an absence of this length.
const MAX_CATCH_UP_DURATION: Duration = Duration::from_mins(10);
/// A gateway's deadline. A validator that lacks only younger transfers is a little behind.
const MIN_TRANSFER_AGE: Duration = Duration::from_secs(2);
/// Refusal lasts above 20,000 transfers/s. Catch-up at that rate needs no more than idle time.
const CREDIT_PER_TRANSFER: Duration = Duration::from_micros(50);
/// Refusal starts at 15,000 transfers, which is more than one reply to a relay holds.
const MIN_CREDIT: Duration = Duration::from_millis(750);
/// Refusal ends at most this long after the last old transfer.
const MAX_CREDIT: Duration = Duration::from_secs(1);
/// Bounds the wait for the end of the relay's initial catch-up, which a stopped relay never reports.
const INITIAL_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct SyncState {
    last_relay_request_time: Option<Duration>,
    last_gateway_request_time: Option<Duration>,
    last_delegate_request_time: Option<Duration>,
    absence_end: Duration,
    /// When the credit that old transfers have earned runs out.
    credit_end: Duration,
    refusal_end: Duration,
    initial_catch_up_deadline: Duration,
    is_initial_catch_up_complete: bool,
}

impl SyncState {
    pub fn is_catching_up(&self, now: Duration) -> bool {
        now < self.refusal_end
    }

    /// Returns whether the validator may be far behind, although no old transfers have shown that yet.
    pub fn is_initial_catch_up_pending(&self, now: Duration) -> bool {
        !self.is_initial_catch_up_complete && now < self.initial_catch_up_deadline
    }

    /// Records a request that arrives during the start-up check or a recovery.
    pub fn extend_initial_catch_up(&mut self, now: Duration) {
        self.initial_catch_up_deadline = now + INITIAL_CATCH_UP_TIMEOUT;
    }

    pub fn complete_initial_catch_up(&mut self) {
        self.is_initial_catch_up_complete = true;
    }

    /// Records a request that arrives while the validator can write.
    pub fn record_request(&mut self, now: Duration, role: Role) {
        let last_time = match role {
            Role::Relay => &mut self.last_relay_request_time,
            Role::Gateway => &mut self.last_gateway_request_time,
            Role::Delegate => &mut self.last_delegate_request_time,
            Role::Public => return,
        };
        if last_time.replace(now).is_none_or(|time| now >= time + MIN_ABSENCE) {
            self.absence_end = now;
        }
    }

    /// Records that the own relay has supplied `transfer_count` new transfers, certified `age` ago.
    pub fn record_catch_up(&mut self, now: Duration, age: Duration, transfer_count: u32) {
        let deadline = (self.absence_end.max(self.refusal_end) + CATCH_UP_TIMEOUT)
            .min(self.absence_end + MAX_CATCH_UP_DURATION);
        if now >= deadline || age < MIN_TRANSFER_AGE {
            return;
        }
        let credit = self.credit_end.saturating_sub(now) + CREDIT_PER_TRANSFER * transfer_count;
        self.credit_end = now + credit.min(MAX_CREDIT);
        if credit >= MIN_CREDIT || self.is_catching_up(now) {
            self.refusal_end = self.credit_end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICKS_PER_SECOND: u32 = 10;
    const OLD: Duration = Duration::from_mins(2);
    const CONNECTED: &[Role] = &[Role::Relay, Role::Gateway, Role::Delegate];

    struct Timeline {
        state: SyncState,
        now: Duration,
    }

    impl Timeline {
        /// Returns a validator that has been connected and current for a minute.
        fn start() -> Self {
            let mut timeline = Self { state: SyncState::default(), now: Duration::from_hours(1) };
            timeline.run_seconds(60, CONNECTED, OLD, 0);
            timeline
        }

        /// Supplies `rate` transfers/s of `age` while `roles` send requests. Returns the seconds of refusal.
        fn run_seconds(&mut self, seconds: u32, roles: &[Role], age: Duration, rate: u32) -> u32 {
            let mut refusal_ticks = 0;
            for _ in 0..seconds * TICKS_PER_SECOND {
                self.now += Duration::from_secs(1) / TICKS_PER_SECOND;
                roles.iter().for_each(|role| self.state.record_request(self.now, *role));
                self.state.record_catch_up(self.now, age, rate / TICKS_PER_SECOND);
                refusal_ticks += u32::from(self.state.is_catching_up(self.now));
            }
            refusal_ticks.div_ceil(TICKS_PER_SECOND)
        }
    }

    #[test]
    fn refusal_follows_each_kind_of_absence_and_ends_within_a_second_of_the_backlog() {
        for roles in [
            &[][..],
            &[Role::Relay, Role::Public],
            &[Role::Gateway],
            &[Role::Relay, Role::Delegate],
        ] {
            let mut timeline = Timeline::start();
            assert_eq!(timeline.run_seconds(120, roles, OLD, 0), 0);
            assert_eq!(timeline.run_seconds(60, CONNECTED, OLD, 500_000), 60);
            assert_eq!(timeline.run_seconds(60, CONNECTED, Duration::from_secs(1), 500_000), 1);
        }
    }

    #[test]
    fn withheld_certificates_cause_no_refusal_even_after_a_short_stall() {
        let mut timeline = Timeline::start();
        assert_eq!(timeline.run_seconds(60, CONNECTED, OLD, 500_000), 0);
        timeline.run_seconds(9, &[], OLD, 0);
        assert_eq!(timeline.run_seconds(60, CONNECTED, OLD, 500_000), 0);
    }

    #[test]
    fn slow_catch_up_causes_no_refusal_and_an_endless_one_is_cut_off() {
        for (rate, expected_seconds) in [(15_000, 0), (500_000, 601)] {
            let mut timeline = Timeline::start();
            timeline.run_seconds(120, &[], OLD, 0);
            assert_eq!(timeline.run_seconds(3600, CONNECTED, OLD, rate), expected_seconds);
        }
    }
}
