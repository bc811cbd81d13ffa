//! The bodies with which an owner closes a slot whose signed transfer has expired.

use quorumpay_driver::ExpiryOutcome;
use quorumpay_protocol::{Network, expiry};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Certificate, FieldError, decode_field, encode_field};

/// A signed revocation, cancellation or confirmation.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpiryRequest {
    /// Its binary encoding, in base64.
    #[schema(format = Byte)]
    pub request: String,
}

impl ExpiryRequest {
    pub fn new(request: &expiry::ExpiryRequest) -> Self {
        Self { request: encode_field(request) }
    }

    pub fn parse(&self) -> Result<expiry::ExpiryRequest, FieldError> {
        decode_field("request", &self.request)
    }
}

/// What became of a revocation, a cancellation or a confirmation.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum ExpiryResult {
    /// A quorum has accepted the revocation.
    Revoked {
        /// The binary encoding of the proof that a cancellation needs, in base64.
        #[schema(format = Byte)]
        proof: String,
    },
    /// The sequence is used. The transfer of a cancellation has no outputs.
    Closed { certificate: Certificate },
    /// Too few validators accept the request. The slot shows the cause.
    Refused,
    /// The issuer has frozen the account.
    Frozen,
}

impl ExpiryResult {
    pub fn new(network: &Network, outcome: &ExpiryOutcome) -> Self {
        match outcome {
            ExpiryOutcome::Revoked(proof) => Self::Revoked { proof: encode_field(proof) },
            ExpiryOutcome::Closed(certificate) => {
                Self::Closed { certificate: Certificate::new(network, certificate) }
            }
            ExpiryOutcome::Refused => Self::Refused,
            ExpiryOutcome::Frozen => Self::Frozen,
        }
    }

    /// Converts the result without verifying it.
    pub fn parse(&self, network: &Network) -> Result<ExpiryOutcome, FieldError> {
        Ok(match self {
            Self::Revoked { proof } => ExpiryOutcome::Revoked(decode_field("proof", proof)?),
            Self::Closed { certificate } => ExpiryOutcome::Closed(certificate.parse(network)?),
            Self::Refused => ExpiryOutcome::Refused,
            Self::Frozen => ExpiryOutcome::Frozen,
        })
    }
}
