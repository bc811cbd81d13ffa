//! The two kinds of file that verify offline: a whole checkpoint, and the proof of one account.

use std::{fmt::Display, fs::File, io::Read, path::Path};

use quorumpay_checkpoint::CheckpointFile;
use quorumpay_protocol::{
    Network,
    checkpoint::{Checkpoint, CheckpointCertificate, Row, RowProof},
    codec,
    limits::MAX_FRAME_BYTES,
};
use quorumpay_storage::OsDisk;

use crate::error::{CommandError, CommandResult, ErrorKind};

/// Longer than the address at the start of a checkpoint file, which a sender can choose.
const PROOF_HEADER: &[u8] = b"QuorumPay account proof, format version 1\n";

pub fn encode_proof(certificate: &CheckpointCertificate, proof: &RowProof) -> Vec<u8> {
    [PROOF_HEADER, &codec::encode(&(certificate, proof))].concat()
}

/// Returns what the file at `path` proves, or `None` if it is no proof.
pub fn verify_proof(network: &Network, path: &Path) -> CommandResult<Option<(Checkpoint, Row)>> {
    let bytes = read_prefix(path, MAX_FRAME_BYTES)?;
    let verify_body = |body| {
        let (certificate, proof): (CheckpointCertificate, RowProof) = codec::decode(body)?;
        certificate.verify(network.get_committee())?;
        proof.verify(&certificate.checkpoint)?;
        anyhow::Ok((certificate.checkpoint, proof.row))
    };
    bytes
        .strip_prefix(PROOF_HEADER)
        .map(verify_body)
        .transpose()
        .map_err(|error| report_invalid(path, error))
}

pub fn open_checkpoint(network: &Network, path: &Path) -> CommandResult<CheckpointFile> {
    read_prefix(path, 1)?;
    let (disk, name) = (OsDisk::new(path.with_file_name("")), path.file_name().unwrap_or_default());
    CheckpointFile::open(&disk, &name.to_string_lossy(), network.get_committee())
        .map_err(|error| report_invalid(path, format_args!("expected a checkpoint file: {error}")))
}

pub fn report_invalid(path: &Path, error: impl Display) -> CommandError {
    CommandError::new(ErrorKind::VerificationFailed, format_args!("{}: {error}", path.display()))
}

/// A file that cannot be read is invalid input, and no failed verification.
fn read_prefix(path: &Path, max_bytes: usize) -> CommandResult<Vec<u8>> {
    let mut bytes = Vec::new();
    match File::open(path).and_then(|file| file.take(max_bytes as u64).read_to_end(&mut bytes)) {
        Ok(_) => Ok(bytes),
        Err(error) => Err(CommandError::new(
            ErrorKind::InvalidInput,
            format_args!("cannot read {}: {error}", path.display()),
        )),
    }
}
