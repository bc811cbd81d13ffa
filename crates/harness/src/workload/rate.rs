//! Arrival rates that change over time.

use serde::Deserialize;

use super::{KeyPath, MAX_SECONDS, WorkloadError};

/// Arrivals per second of one source: a hundred times the highest rate that the design aims at.
pub(super) const MAX_RATE: f64 = 1e8;

/// A piecewise linear rate, constant before its first point and after its last.
#[derive(Clone, Debug, PartialEq)]
pub struct Rate {
    /// `(time_s, arrivals per second)`: at least one, ascending in time.
    points: Vec<(f64, f64)>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "`rate` is neither a number nor [[time_s, rate], ...]")]
pub(super) enum RateValue {
    Constant(f64),
    Points(Vec<(f64, f64)>),
}

impl RateValue {
    pub(super) fn validate(self, scope: &KeyPath) -> Result<Rate, WorkloadError> {
        let points = match self {
            Self::Constant(rate) => vec![(0.0, rate)],
            Self::Points(points) => points,
        };
        if points.is_empty() || !points.is_sorted_by(|left, right| left.0 <= right.0) {
            return Err(scope.build_error("rate", "needs at least one point, and ascending times"));
        }
        for (time_s, rate) in &points {
            scope.check_range("rate (time_s)", *time_s, 0.0, MAX_SECONDS)?;
            scope.check_range("rate", *rate, 0.0, MAX_RATE)?;
        }
        Ok(Rate { points })
    }
}

impl Rate {
    /// Returns the rate at `time_s` after the warm-up. A negative time gives the initial rate.
    pub fn get_value(&self, time_s: f64) -> f64 {
        let next = self.points.partition_point(|point| point.0 <= time_s);
        match (next.checked_sub(1).map(|index| self.points[index]), self.points.get(next)) {
            (Some((start_s, start)), Some((end_s, end))) => {
                start + (end - start) * (time_s - start_s) / (end_s - start_s)
            }
            (Some((_, last)), None) => last,
            (None, _) => self.points[0].1,
        }
    }

    pub fn get_peak(&self) -> f64 {
        self.points.iter().map(|point| point.1).fold(0.0, f64::max)
    }

    pub(super) fn scale(&mut self, factor: f64) {
        self.points.iter_mut().for_each(|point| point.1 *= factor);
    }
}
