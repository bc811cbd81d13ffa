//! Detects that the validator is so far behind that it should reject batches instead of voting.
//!
//! It would refuse a large part of each batch, which gateways then retry at every validator, and it
//! would lock the rest without being able to apply their certificates. Refusing whole batches leaves
//! its time to catch-up. Both conditions must last, so withheld certificates alone cannot cause it.

use std::time::Duration;

use quorumpay_protocol::message::ApplyResult;

use crate::machine::client::TrafficClass;

/// About a tenth of a second of one gateway's certificates, all declined.
const MIN_SCORE: u32 = 24;
/// Votes resume this soon after the relay has nothing more to hand over.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct LagDetector {
    /// Rises with each declined certificate of a listed gateway, and falls with each other one.
    score: u32,
    /// Until when the relay counts as handing over new records.
    progress_end: Duration,
}

impl LagDetector {
    pub fn record_results(&mut self, now: Duration, class: TrafficClass, results: &[ApplyResult]) {
        for result in results {
            match (class, result) {
                (TrafficClass::Gateway, ApplyResult::Declined) => {
                    self.score = (self.score + 1).min(2 * MIN_SCORE)
                }
                (TrafficClass::Gateway, _) => self.score = self.score.saturating_sub(1),
                (TrafficClass::Relay, ApplyResult::Applied(_)) => {
                    self.progress_end = now + PROGRESS_TIMEOUT
                }
                _ => {}
            }
        }
    }

    pub fn is_catching_up(&self, now: Duration) -> bool {
        self.score >= MIN_SCORE && now < self.progress_end
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::RecordId;

    use super::*;

    #[test]
    fn catching_up_needs_declined_gateway_records_and_a_relay_that_makes_progress() {
        let (applied, now) = ([ApplyResult::Applied(RecordId::default()); 100], Duration::ZERO);
        let mut detector = LagDetector::default();
        detector.record_results(now, TrafficClass::Relay, &applied);
        detector.record_results(now, TrafficClass::Public, &[ApplyResult::Declined; 100]);
        assert!(!detector.is_catching_up(now));
        detector.record_results(now, TrafficClass::Gateway, &[ApplyResult::Declined; 100]);
        assert!(detector.is_catching_up(now));
        assert!(!detector.is_catching_up(now + PROGRESS_TIMEOUT));
        detector.record_results(now, TrafficClass::Gateway, &applied);
        assert!(!detector.is_catching_up(now));
    }
}
