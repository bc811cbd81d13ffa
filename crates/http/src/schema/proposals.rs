//! The bodies with which an account's devices choose a transfer.

use quorumpay_protocol::proposal;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{FieldError, decode_field, encode_field};

/// A device's signed proposal.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProposalRequest {
    /// Its binary encoding, in base64.
    #[schema(format = Byte)]
    pub proposal: String,
    /// Whether to wait up to a second for the validators beyond a quorum.
    pub awaits_all: bool,
    /// Whether the response may have a `grant`, which is shorter, and costs the validators less.
    #[serde(default)]
    pub accepts_grant: bool,
}

impl ProposalRequest {
    pub fn new(signed: &proposal::SignedProposal, awaits_all: bool) -> Self {
        Self { proposal: encode_field(signed), awaits_all, accepts_grant: !awaits_all }
    }

    pub fn parse(&self) -> Result<proposal::SignedProposal, FieldError> {
        decode_field("proposal", &self.proposal)
    }
}

/// The validators' signed answers to a proposal.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AcceptorReport {
    /// Their binary encoding, in base64.
    #[schema(format = Byte)]
    pub report: String,
    /// If `report` is empty, the binary encoding of the `PreflightProof` that a quorum has granted the proposal, in base64.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(format = Byte, nullable = false)]
    pub grant: Option<String>,
}

impl AcceptorReport {
    pub fn new(report: &proposal::AcceptorReport) -> Self {
        Self { report: encode_field(report), grant: report.grant.as_ref().map(encode_field) }
    }

    pub fn parse(&self) -> Result<proposal::AcceptorReport, FieldError> {
        let grant = self.grant.as_ref().map(|text| decode_field("grant", text)).transpose()?;
        Ok(proposal::AcceptorReport { grant, ..decode_field("report", &self.report)? })
    }
}
