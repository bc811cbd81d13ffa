//! The bodies of a preflight.

use quorumpay_protocol::preflight::{PreflightProof, SignedPreflight};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{FieldError, decode_field, encode_field};

/// Predicates about an account and its recipients.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PreflightRequest {
    /// The binary encoding of a `SignedPreflight`, in base64.
    #[schema(format = Byte)]
    pub preflight: String,
}

impl PreflightRequest {
    pub fn new(signed: &SignedPreflight) -> Self {
        Self { preflight: encode_field(signed) }
    }

    pub fn parse(&self) -> Result<SignedPreflight, FieldError> {
        decode_field("preflight", &self.preflight)
    }
}

/// A quorum's signed decision on each predicate. The client verifies it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PreflightResponse {
    /// The binary encoding of a `PreflightProof`, in base64.
    #[schema(format = Byte)]
    pub proof: String,
}

impl PreflightResponse {
    pub fn new(proof: &PreflightProof) -> Self {
        Self { proof: encode_field(proof) }
    }

    pub fn parse(&self) -> Result<PreflightProof, FieldError> {
        decode_field("proof", &self.proof)
    }
}
