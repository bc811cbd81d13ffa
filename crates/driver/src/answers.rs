//! The validators' responses to one query of a wallet.

use quorumpay_protocol::{
    Network, Sequence, Signed, SlotEvidence, ValidatorIndex,
    message::{ReadReply, Response},
};

use crate::{Reply, SlotReport};

pub enum Answers {
    SignedRead { sequence: Sequence, replies: Vec<Signed<ReadReply>> },
    Slot(SlotEvidence),
}

impl Answers {
    /// Returns false if `response` does not answer the query.
    pub fn add_response(
        &mut self,
        network: &Network,
        validator: ValidatorIndex,
        response: Response,
    ) -> bool {
        match (self, response) {
            (Self::SignedRead { replies, .. }, Response::Read(reply))
                if reply.signer == validator && reply.body.accounts.len() == 1 =>
            {
                replies.push(reply);
            }
            (Self::Slot(evidence), Response::Slots(statuses)) => {
                let Ok([status]) = <[_; 1]>::try_from(statuses) else { return false };
                SlotEvidence::add_statuses(network.get_id(), [(evidence, status)]);
            }
            _ => return false,
        }
        true
    }

    /// Returns whether further replies would add nothing.
    pub fn is_complete(&self, network: &Network) -> bool {
        let committee = network.get_committee();
        match self {
            Self::SignedRead { sequence, replies } => {
                let states = replies.iter().map(|reply| reply.body.accounts[0]);
                let match_count = states.filter(|state| state.next_sequence == *sequence).count();
                match_count >= committee.get_quorum() || replies.len() == committee.get_size()
            }
            Self::Slot(evidence) => evidence.reply_count == committee.get_size(),
        }
    }

    /// Builds the reply from at least a quorum of responses.
    pub fn into_reply(self) -> Reply {
        match self {
            Self::SignedRead { replies, .. } => Reply::SignedAccounts(replies),
            Self::Slot(evidence) => Reply::Slot(SlotReport {
                reply_count: evidence.reply_count as u16,
                applied_count: evidence.applied_count as u16,
                gap_count: evidence.gap_count as u16,
                transfers: evidence.transfers.into_iter().map(|known| known.signed).collect(),
            }),
        }
    }
}
