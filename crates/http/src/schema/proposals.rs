//! The bodies with which an account's devices choose a transfer.

use base64::{Engine, prelude::BASE64_STANDARD};
use quorumpay_protocol::{codec, proposal};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::FieldError;

/// A device's signed proposal.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProposalRequest {
    /// Its binary encoding, in base64.
    #[schema(format = Byte)]
    pub proposal: String,
    /// Whether to wait up to a second for the validators beyond a quorum.
    pub awaits_all: bool,
}

impl ProposalRequest {
    pub fn new(signed: &proposal::SignedProposal, awaits_all: bool) -> Self {
        Self { proposal: BASE64_STANDARD.encode(codec::encode(signed)), awaits_all }
    }

    pub fn parse(&self) -> Result<proposal::SignedProposal, FieldError> {
        let bytes = decode_base64("proposal", &self.proposal)?;
        codec::decode(&bytes).map_err(|error| FieldError::new("proposal", error))
    }
}

/// The validators' signed answers to a proposal.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AcceptorReport {
    /// Their binary encoding, in base64.
    #[schema(format = Byte)]
    pub report: String,
}

impl AcceptorReport {
    pub fn new(report: &proposal::AcceptorReport) -> Self {
        Self { report: BASE64_STANDARD.encode(codec::encode(report)) }
    }

    pub fn parse(&self) -> Result<proposal::AcceptorReport, FieldError> {
        let bytes = decode_base64("report", &self.report)?;
        codec::decode(&bytes).map_err(|error| FieldError::new("report", error))
    }
}

fn decode_base64(field: &str, text: &str) -> Result<Vec<u8>, FieldError> {
    BASE64_STANDARD.decode(text).map_err(|error| FieldError::new(field, error))
}
