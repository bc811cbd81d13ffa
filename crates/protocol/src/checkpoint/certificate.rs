//! The statement that validators sign about a state, and a quorum of those signatures.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, CertificateError, Committee, Domain, IncarnationVector, KeyVersion, Signed, StateRoot,
    Statement, ValidatorIndex, codec::read_validator_list, vote::prepare_quorum,
};

/// The format of a [`Checkpoint`] and of its rows. The signatures cover it, so a later version can
/// add fields to both while earlier checkpoints stay valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CheckpointVersion {
    V0,
}

/// The state after the transfers below each account's next sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub version: CheckpointVersion,
    /// In seconds since the Unix epoch. The state includes every transfer that an honest signer had
    /// applied at this time.
    pub time_s: u64,
    /// The sum of the next sequences. Of two certified checkpoints, the one with the higher count
    /// includes the other, and equal counts mean equal rows.
    pub transfer_count: u64,
    pub row_count: u32,
    /// The sum of the balances.
    pub supply: Amount,
    pub root: StateRoot,
}

impl Checkpoint {
    /// Compares two certified checkpoints. Several turns can certify the same rows.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.transfer_count, self.time_s) > (other.transfer_count, other.time_s)
    }
}

/// The signer's view, which fences a signature that a validator forgot when it lost its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignerView(pub IncarnationVector);

impl Statement for SignerView {
    const DOMAIN: Domain = Domain::Checkpoint;
    type Context = Checkpoint;

    fn get_key_version(&self, signer: ValidatorIndex) -> Option<KeyVersion> {
        Some(self.0.get_incarnation(signer).get_key_version())
    }
}

pub type CheckpointSignature = Signed<SignerView>;

/// A checkpoint with the compatible signatures of a quorum, ascending by signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointCertificate {
    pub checkpoint: Checkpoint,
    #[borsh(deserialize_with = "read_validator_list")]
    pub signatures: Vec<CheckpointSignature>,
}

impl CheckpointCertificate {
    pub fn verify(&self, committee: &Committee) -> Result<(), CertificateError> {
        let signatures =
            prepare_quorum(committee, &self.checkpoint, &self.signatures, |view| &view.0)?;
        let is_valid = committee.get_prepared_keys().verify_batch(&signatures);
        is_valid.then_some(()).ok_or(CertificateError::InvalidCheckpointSignature)
    }
}
