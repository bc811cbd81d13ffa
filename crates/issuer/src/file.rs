//! The files that pass between the issuer's machines, operators and owners: a magic number, a version
//! and a value in the protocol's encoding.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{codec, issuer::SeizureProof};

use crate::{Error, Proposal, RecoveryRequest};

const FORMAT_VERSION: u8 = 1;
/// Two million addresses.
const MAX_FILE_BYTES: usize = 64 << 20;

pub trait IssuerFile: BorshSerialize + BorshDeserialize {
    const MAGIC: [u8; 4];
    const KIND: &'static str;

    fn encode_file(&self) -> Vec<u8> {
        codec::encode(&(Self::MAGIC, FORMAT_VERSION, self))
    }

    fn load_file(path: &Path) -> Result<Self, Error> {
        let build_error = |cause| Error::InvalidFile {
            path: path.display().to_string(),
            kind: Self::KIND,
            cause,
        };
        let bytes = quorumpay_input::read_file(path, MAX_FILE_BYTES)
            .map_err(|error| build_error(error.to_string()))?;
        match bytes.strip_prefix(&Self::MAGIC) {
            Some([FORMAT_VERSION, rest @ ..]) => {
                codec::decode(rest).map_err(|each| each.to_string())
            }
            Some([version, ..]) => {
                Err(format!("it has version {version}, expected {FORMAT_VERSION}"))
            }
            _ => Err(format!("it does not start with {}", Self::MAGIC.escape_ascii())),
        }
        .map_err(build_error)
    }
}

impl IssuerFile for Proposal {
    const MAGIC: [u8; 4] = *b"QPIP";
    const KIND: &'static str = "proposal of the issuer";
}

impl IssuerFile for SeizureProof {
    const MAGIC: [u8; 4] = *b"QPSP";
    const KIND: &'static str = "proof of a seizure";
}

impl IssuerFile for RecoveryRequest {
    const MAGIC: [u8; 4] = *b"QPRR";
    const KIND: &'static str = "recovery request";
}
