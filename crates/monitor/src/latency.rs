//! The validators' latency, as the gateways measure it.

use std::time::Duration;

use futures::future::join_all;
use quorumpay_client::stream::VoterStatistics;
use quorumpay_protocol::{Network, ValidatorIndex};
use serde::Serialize;
use tokio::time::timeout;

/// A handshake and a request between continents, twice over.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct VoteLatencies {
    /// The gateways that have answered.
    pub gateway_count: usize,
    /// The validator with over half of the tail, if there is one.
    pub tail_validator: Option<ValidatorIndex>,
    /// By validator index.
    pub validators: Vec<VoteLatency>,
}

/// Each option is `None` if no gateway has had recent traffic for it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct VoteLatency {
    /// The median of the gateways' medians.
    pub latency_us: Option<u32>,
    /// The share of the slowest records for which its vote completed the quorum, as the mean of the gateways.
    pub tail_share: Option<f64>,
    /// Whether over half of the gateways with traffic for it get no useful vote, although it claims to be active.
    pub is_refusing: bool,
}

impl VoteLatencies {
    /// Asks all gateways at once.
    pub async fn fetch(network: &Network) -> Self {
        let gateways = network.get_file().gateways.iter();
        let requests =
            gateways.map(|entry| timeout(GATEWAY_TIMEOUT, VoterStatistics::fetch(entry)));
        let reports = join_all(requests).await.into_iter().flatten().flatten();
        Self::merge_reports(network.get_committee().get_size(), reports.collect())
    }

    /// Every gateway has the same weight, whatever counts it claims.
    fn merge_reports(validator_count: usize, mut reports: Vec<VoterStatistics>) -> Self {
        reports.retain(|report| report.voters.len() == validator_count);
        let shares =
            Vec::from_iter(reports.iter().filter_map(VoterStatistics::compute_tail_shares));
        let validators = Vec::from_iter((0..validator_count).map(|index| {
            let mut latencies =
                Vec::from_iter(reports.iter().filter_map(|report| report.voters[index].latency_us));
            latencies.sort_unstable();
            let share_sum: f64 = shares.iter().map(|shares| shares[index]).sum();
            let refusal_count =
                reports.iter().filter(|report| report.voters[index].is_refusing).count();
            VoteLatency {
                is_refusing: 2 * refusal_count > latencies.len(),
                latency_us: latencies.get(latencies.len() / 2).copied(),
                tail_share: (!shares.is_empty()).then(|| share_sum / shares.len() as f64),
            }
        }));
        let tail_index = validators.iter().position(|entry| entry.tail_share > Some(0.5));
        let tail_validator = tail_index.map(|index| ValidatorIndex(index as u8));
        Self { gateway_count: reports.len(), tail_validator, validators }
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_client::stream::VoterEntry;

    use super::*;

    fn build_report(entries: &[(u32, u32)]) -> VoterStatistics {
        let build_entry = |&(latency_us, tail_record_count)| VoterEntry {
            latency_us: Some(latency_us),
            tail_record_count,
            is_refusing: latency_us == u32::MAX,
        };
        VoterStatistics { voters: entries.iter().map(build_entry).collect() }
    }

    #[test]
    fn one_gateway_of_three_cannot_blame_another_validator() {
        let honest = build_report(&[(10, 0), (90, 7)]);
        let (byzantine_validator, truncated) =
            (build_report(&[(u32::MAX, u32::MAX), (0, 0)]), build_report(&[(1, 1)]));
        let merged = VoteLatencies::merge_reports(
            2,
            vec![honest.clone(), byzantine_validator, truncated, honest],
        );
        assert_eq!((merged.gateway_count, merged.tail_validator), (3, Some(ValidatorIndex(1))));
        assert_eq!(
            Vec::from_iter(merged.validators.iter().map(|entry| entry.latency_us)),
            [Some(10), Some(90)]
        );
        assert!(!merged.validators[0].is_refusing);
    }

    #[test]
    fn equal_or_idle_validators_set_no_tail() {
        for record_count in [0, 5] {
            let merged =
                VoteLatencies::merge_reports(2, vec![build_report(&[(10, record_count); 2])]);
            assert_eq!(merged.tail_validator, None);
        }
    }
}
