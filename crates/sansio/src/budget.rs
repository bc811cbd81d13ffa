//! A bounded share for secondary work: a fraction of the primary work, with a floor per second.

use std::time::Duration;

/// A token bucket that fills with time and with deposits. Work may start while the balance is positive,
/// and may leave a debt, so work of any size fits.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    floor_per_s: u64,
    /// The time in which the floor fills the bucket.
    fill_duration: Duration,
    /// The time from which the balance is positive.
    available_time: Duration,
}

impl Budget {
    /// Starts with the balance `capacity`, which is also its maximum.
    pub const fn new(floor_per_s: u64, capacity: usize) -> Self {
        let fill_duration = to_duration(capacity, floor_per_s);
        Self { floor_per_s, fill_duration, available_time: Duration::ZERO }
    }

    pub fn is_available(&self, now: Duration) -> bool {
        now >= self.available_time
    }

    pub fn get_available_time(&self) -> Duration {
        self.available_time
    }

    /// Returns the balance, rounded up, or 0 while there is a debt.
    pub fn get_balance(&self, now: Duration) -> usize {
        let duration =
            now.checked_sub(self.available_time).map(|time| time.min(self.fill_duration));
        duration
            .map_or(0, |duration| (duration.as_secs_f64() * self.floor_per_s as f64) as usize + 1)
    }

    pub fn withdraw_cost(&mut self, now: Duration, cost: usize) {
        let full_time = now.saturating_sub(self.fill_duration) + Duration::from_nanos(1);
        self.available_time =
            self.available_time.max(full_time) + to_duration(cost, self.floor_per_s);
    }

    /// Withdraws `cost` if the balance is positive, and returns whether it was.
    pub fn try_withdraw_cost(&mut self, now: Duration, cost: usize) -> bool {
        let is_available = self.is_available(now);
        if is_available {
            self.withdraw_cost(now, cost);
        }
        is_available
    }

    pub fn deposit_cost(&mut self, cost: usize) {
        self.available_time =
            self.available_time.saturating_sub(to_duration(cost, self.floor_per_s));
    }
}

const fn to_duration(cost: usize, rate_per_s: u64) -> Duration {
    Duration::from_nanos((cost as u64).saturating_mul(1_000_000_000) / rate_per_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_allows_its_capacity_its_floor_and_its_deposits() {
        let mut budget = Budget::new(10, 50);
        let count_withdrawals = |budget: &mut Budget, time_s| {
            (0..).take_while(|_| budget.try_withdraw_cost(Duration::from_secs(time_s), 1)).count()
        };
        assert_eq!(count_withdrawals(&mut budget, 100), 50);
        assert_eq!(count_withdrawals(&mut budget, 102), 20);
        budget.deposit_cost(7);
        assert_eq!(count_withdrawals(&mut budget, 102), 7);
        budget.deposit_cost(700);
        assert_eq!(count_withdrawals(&mut budget, 102), 50);
        budget.withdraw_cost(Duration::from_secs(102), 100);
        assert_eq!(count_withdrawals(&mut budget, 113), 10);
    }
}
