//! Evidence of double signing, which anyone can verify with the network file.
//!
//! It consists only of the accused validator's own signatures, in a combination that one honest process
//! never produces, even across restarts and disk losses. So nobody else can fabricate it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BatchTree, Domain, Hash, IndexSet, KeyVersion, Network, Signed, Statement, Transfer,
    TransferHeader, TransferId, ValidatorIndex, Vote, codec::read_list,
    limits::MAX_BATCH_TRANSFERS,
};

/// Identifies one run of a validator process. It is random, so a signature that covers it was made after
/// the instance started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstanceId(pub [u8; 24]);

/// An instance's statement that it is running with the signer's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub instance: InstanceId,
    /// Another instance with the same key, whose heartbeat this one answers.
    pub observed: Option<InstanceId>,
}

impl Statement for Heartbeat {
    const DOMAIN: Domain = Domain::Heartbeat;
    type Context = ();
}

/// One vote that accepts one transfer, without the transfer's outputs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    pub header: TransferHeader,
    pub output_root: Hash,
    pub leaf_count: u16,
    pub index: u16,
    #[borsh(deserialize_with = "read_list")]
    pub path: Vec<Hash>,
    pub vote: Vote,
}

impl Acceptance {
    /// `transfer` is the leaf at `index` of `tree`, and `vote` is for that batch.
    pub fn new(transfer: &Transfer, tree: &BatchTree, index: usize, vote: Vote) -> Self {
        Self {
            header: transfer.get_header(),
            output_root: transfer.compute_output_root(),
            leaf_count: tree.get_leaf_count(),
            index: index as u16,
            path: tree.get_cover([index]),
            vote,
        }
    }

    /// Returns the transfer's id if the vote is valid and accepts it.
    fn verify(&self, network: &Network) -> Option<TransferId> {
        let index = Some(usize::from(self.index)).filter(|index| *index < MAX_BATCH_TRANSFERS)?;
        let id = self.header.compute_id(network.get_id(), &self.output_root);
        let indexes = IndexSet::from_iter([index]);
        let tree = BatchTree::build_partial(self.leaf_count, &indexes, &[id], &self.path).ok()?;
        let is_accepted = !self.vote.body.refused.contains(index);
        (is_accepted && self.vote.verify(network.get_committee(), &tree.get_batch_id()))
            .then_some(id)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Votes of one incarnation for different transfers of one slot. After a disk loss an honest
    /// validator may vote for another transfer, but only in a higher incarnation.
    DoubleVote(Box<[Acceptance; 2]>),
    /// Heartbeats that observe each other. Each instance signed after the other had started.
    DuplicateInstance(Box<[Signed<Heartbeat>; 2]>),
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum EvidenceKind {
    DoubleVote,
    DuplicateInstance,
}

/// What a piece of [`Evidence`] claims. A validator keeps one piece for each, and for each key of a double vote.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Accusation {
    pub validator: ValidatorIndex,
    pub kind: EvidenceKind,
}

impl Evidence {
    /// Returns the claim, which holds only if [`Self::verify`] succeeds.
    pub fn get_accusation(&self) -> Accusation {
        let (validator, kind) = match self {
            Self::DoubleVote(pair) => (pair[0].vote.signer, EvidenceKind::DoubleVote),
            Self::DuplicateInstance(pair) => (pair[0].signer, EvidenceKind::DuplicateInstance),
        };
        Accusation { validator, kind }
    }

    /// Returns the key of a double vote. Other evidence is valid only for the current key.
    pub fn get_key_version(&self) -> Option<KeyVersion> {
        let Self::DoubleVote(pair) = self else { return None };
        Some(pair[0].vote.get_incarnation().get_key_version())
    }

    /// Returns what two pieces have in common if one of them suffices.
    pub fn get_identity(&self) -> (Accusation, Option<KeyVersion>) {
        (self.get_accusation(), self.get_key_version())
    }

    pub fn verify(&self, network: &Network) -> bool {
        match self {
            Self::DoubleVote(pair) => {
                let [first, second] = &**pair;
                first.vote.signer == second.vote.signer
                    && first.vote.get_incarnation() == second.vote.get_incarnation()
                    && first.header.excludes_other_id(&second.header)
                    && first
                        .verify(network)
                        .zip(second.verify(network))
                        .is_some_and(|(a, b)| a != b)
            }
            Self::DuplicateInstance(pair) => {
                let [first, second] = &**pair;
                first.signer == second.signer
                    && first.body.instance != second.body.instance
                    && first.body.observed == Some(second.body.instance)
                    && second.body.observed == Some(first.body.instance)
                    && pair.iter().all(|heartbeat| heartbeat.verify(network.get_committee(), &()))
            }
        }
    }
}

/// The body of [`Request::DoubleSigning`](crate::message::Request::DoubleSigning).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DoubleSigningRequest {
    /// Returns the validator's heartbeat, in answer to the one that an exchange has returned, if any.
    SignHeartbeat(Option<Signed<Heartbeat>>),
    /// Replaces the signer's latest heartbeat, and returns that if it is from another instance. Only
    /// the relays and delegates of the signer and of the receiving validator may send it.
    ExchangeHeartbeat(Signed<Heartbeat>),
    /// Stores valid evidence, unless the validator has evidence for the same [`Accusation`].
    SubmitEvidence(Evidence),
    /// A double vote shows two transfers, so a validator that has one gives a public client only the
    /// accusations.
    ListEvidence,
}
