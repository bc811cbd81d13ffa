//! What a gateway has recently measured of each validator's votes. It is unsigned, and only for monitoring.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    GatewayEntry,
    codec::{self, read_list},
};

use crate::{ConnectionError, stream::CLIENT_OPTIONS};

/// A whole frame, too short for any operation. A gateway answers it with a frame of [`VoterStatistics`].
pub const STATISTICS_FRAME: &[u8] = &[0xfe];

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoterStatistics {
    /// By validator index.
    #[borsh(deserialize_with = "read_list")]
    pub voters: Vec<VoterEntry>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoterEntry {
    /// The median time from a batch to its vote, or `None` if it has not been asked recently.
    pub latency_us: Option<u32>,
    /// For how many of the gateway's slowest records its vote completed the quorum.
    pub tail_record_count: u32,
    /// Whether it claims to be active, but has refused or ignored the gateway's recent batches.
    pub is_refusing: bool,
}

impl VoterStatistics {
    /// Asks `gateway` over a new connection, without a timeout for the reply.
    pub async fn fetch(gateway: &GatewayEntry) -> Result<Self, ConnectionError> {
        let GatewayEntry { endpoint, public_key, .. } = gateway;
        let (mut receiver, sender) =
            quorumpay_transport::connect(endpoint, *public_key, None, CLIENT_OPTIONS).await?;
        // If the connection is closed, the receiver reports why.
        sender.try_send(STATISTICS_FRAME.into()).ok();
        Ok(codec::decode(&receiver.receive().await?)?)
    }

    /// Returns each validator's share of the slowest records, or `None` if there is no record.
    pub fn compute_tail_shares(&self) -> Option<Vec<f64>> {
        let counts = self.voters.iter().map(|voter| f64::from(voter.tail_record_count));
        let total: f64 = counts.clone().sum();
        (total > 0.0).then(|| counts.map(|count| count / total).collect())
    }
}
