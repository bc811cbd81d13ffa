//! The schedule of publishers. Validators derive it from their clocks, and no safety rule depends on it.

use std::time::Duration;

use quorumpay_protocol::ValidatorIndex;

/// The part of a turn that is not computing. Its first third passes before publishing, because a cut must
/// include what each signer had applied at the start, and a relay takes 2 s to list 39 peers. The rest is
/// for clock errors and round trips.
const MAX_MARGIN: Duration = Duration::from_secs(30);
/// A row of 45 bytes takes 1.4 µs at the paced write rate, and copying and sorting it 0.3 µs. Beside the
/// peak, the slowest validator of a quorum needs over 3 µs.
const DURATION_PER_ACCOUNT: Duration = Duration::from_micros(5);
/// The last turn of each cycle allows [`LONG_TURN_FACTOR`] times as long for each account.
const TURNS_PER_CYCLE: u64 = 8;
/// The computation then needs a twentieth of a core, which is what its priority gets beside two busy threads.
const LONG_TURN_FACTOR: u64 = 3;
/// Fewer accounts than this do not lengthen a turn.
const ACCOUNT_GROUP_SIZE: u32 = 1 << 16;
/// The rotation skips a validator after this prime number of turns. Otherwise the same one could start
/// every interval, and keep f honest validators from ever holding a checkpoint.
const TURNS_PER_SHIFT: u64 = 43;

/// The time for one attempt at a checkpoint. Every validator publishes a cut, and signs that of the first
/// one that has any, in an order that starts at the next validator in each turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Turn {
    number: u64,
    validator_count: usize,
    /// This and the other times count from the Unix epoch.
    pub start: Duration,
    pub publishing_time: Duration,
    pub end: Duration,
}

impl Turn {
    /// Returns the turn at `unix_time`.
    pub fn new(
        unix_time: Duration,
        interval: Duration,
        account_count: u64,
        validator_count: usize,
    ) -> Self {
        // Three significant bits change so rarely that validators agree although their counts differ.
        let group_count = (account_count / u64::from(ACCOUNT_GROUP_SIZE)) as u32;
        let group_count = group_count.next_multiple_of(group_count.next_power_of_two().div_ceil(8));
        let computing_duration = DURATION_PER_ACCOUNT * ACCOUNT_GROUP_SIZE * group_count;
        let margin = ((interval + computing_duration) / 2).min(MAX_MARGIN);
        let duration = margin + computing_duration;
        let (time_ms, duration_ms) =
            (unix_time.as_millis() as u64, duration.as_millis().max(1) as u64);
        let extension_ms = computing_duration.as_millis() as u64 * (LONG_TURN_FACTOR - 1);
        let cycle_ms = TURNS_PER_CYCLE * duration_ms + extension_ms;
        let number = time_ms / cycle_ms * TURNS_PER_CYCLE
            + (time_ms % cycle_ms / duration_ms).min(TURNS_PER_CYCLE - 1);
        let [start, end] = [number, number + 1].map(|number| {
            Duration::from_millis(number * duration_ms + number / TURNS_PER_CYCLE * extension_ms)
        });
        Self { number, validator_count, start, publishing_time: start + margin / 3, end }
    }

    pub fn get_publisher(&self, skipped_count: usize) -> ValidatorIndex {
        let first = self.number + self.number / TURNS_PER_SHIFT;
        ValidatorIndex(((first as usize + skipped_count) % self.validator_count) as u8)
    }

    /// Returns until when signers wait for a publisher whose clock may be behind.
    pub fn get_publishing_deadline(&self) -> Duration {
        self.publishing_time + (self.publishing_time - self.start) / 2
    }

    /// Returns the time from `unix_time` to the publishing time, or after that to the end.
    pub fn get_time_to_next_event(&self, unix_time: Duration) -> Duration {
        let event_time =
            if unix_time < self.publishing_time { self.publishing_time } else { self.end };
        event_time.saturating_sub(unix_time)
    }

    /// Returns the highest level at which 2^level such turns fit in [`MAX_MARGIN`], or 0.
    pub fn get_max_extension_level(&self) -> u32 {
        let turn_count = MAX_MARGIN.as_millis() / (self.end - self.start).as_millis();
        turn_count.max(1).ilog2()
    }

    /// Returns whether `later` follows this turn in the same aligned group of 2^`level` turns.
    pub fn shares_group_with(&self, later: Turn, level: u32) -> bool {
        self.number < later.number && self.number >> level == later.number >> level
    }

    pub fn get_start_ms(&self) -> u64 {
        self.start.as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the durations in seconds of the first nine turns.
    fn list_durations(interval_s: u64, account_count: u64) -> [u64; 9] {
        let find_turn = |time| Turn::new(time, Duration::from_secs(interval_s), account_count, 40);
        let mut time = Duration::ZERO;
        std::array::from_fn(|number| {
            let turn = find_turn(time);
            assert_eq!((turn.start, usize::from(turn.get_publisher(0))), (time, number));
            assert_eq!(find_turn(turn.end - Duration::from_nanos(1)), turn);
            time = turn.end;
            (turn.end - turn.start).as_secs()
        })
    }

    #[test]
    fn duration_follows_the_account_count_and_not_a_long_interval() {
        assert_eq!(list_durations(600, 1000), [30; 9]);
        for (interval_s, account_count) in [(60, 39_000_000), (86_400, 41_000_000)] {
            let expected = [239, 239, 239, 239, 239, 239, 239, 659, 239];
            assert_eq!(list_durations(interval_s, account_count), expected);
        }
    }

    #[test]
    fn every_validator_starts_an_interval_within_a_day() {
        let interval = Duration::from_mins(5);
        for validator_count in [4, 10, 40] {
            let turns =
                (0..288).map(|number| Turn::new(interval * number, interval, 1, validator_count));
            let publishers =
                std::collections::BTreeSet::from_iter(turns.map(|turn| turn.get_publisher(0)));
            assert_eq!(publishers.len(), validator_count);
        }
    }
}
