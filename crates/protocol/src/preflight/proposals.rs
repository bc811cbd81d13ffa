//! Proposals that share a validator's signature, as the leaves of a batch of preflights.
//!
//! Without a competing device, every validator has the same [`AcceptorState`] after a proposal, and one bit
//! expresses it. A device whose proposal is refused here repeats it alone, and gets the states.
//!
//! [`AcceptorState`]: crate::proposal::AcceptorState

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Predicate, Preflight, PreflightBatch};
use crate::{
    NetworkId,
    codec::{build_decode_error, get_encoded_length, read_list_length},
    proposal::{Proposal, SignedProposal},
};

/// A validator records a batch in one step.
pub const MAX_BATCH_PROPOSALS: usize = 256;
/// A cancellation with its proof fits. A larger proposal costs more than a signature, and should be uploaded once.
const MAX_BATCHED_BYTES: usize = 8 << 10;

/// 1 to [`MAX_BATCH_PROPOSALS`] proposals.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ProposalBatch(pub Vec<SignedProposal>);

impl BorshDeserialize for ProposalBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match read_list_length(reader, MAX_BATCH_PROPOSALS)? {
            0 => Err(build_decode_error("the batch has no proposal")),
            count => (0..count)
                .map(|_| SignedProposal::deserialize_reader(reader))
                .collect::<Result<_, _>>()
                .map(Self),
        }
    }
}

impl ProposalBatch {
    pub fn to_preflights(&self, network_id: &NetworkId) -> PreflightBatch {
        PreflightBatch(self.0.iter().map(|each| each.proposal.to_preflight(network_id)).collect())
    }
}

impl Proposal {
    /// A request for a pause is never simply granted.
    pub fn is_batchable(&self) -> bool {
        self.terms.pause_ms == 0 && get_encoded_length(self) <= MAX_BATCHED_BYTES
    }

    /// Returns its leaf, which needs no nonce, because the ballot has one.
    pub fn to_preflight(&self, network_id: &NetworkId) -> Preflight {
        let predicate = Predicate::Granted(self.compute_digest(network_id));
        Preflight::for_account([0; 16], self.slot.sender, predicate)
    }
}
