//! Building blocks of state machines without I/O. Time is an input: a monotonic `Duration`.

mod backoff;
mod budget;
mod decaying_sum;
mod fair_budget;
mod latency_comparison;
mod request_table;
mod timer;

pub use backoff::{Backoff, BackoffTimer};
pub use budget::Budget;
pub use decaying_sum::DecayingSum;
pub use fair_budget::{ClientId, FairBudget};
pub use latency_comparison::LatencyComparison;
pub use request_table::{PendingRequest, RequestTable};
pub use timer::Timer;
