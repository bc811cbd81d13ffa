//! Error responses in the format of RFC 9457.

use std::fmt::Display;

use axum::{
    Json,
    extract::rejection::{PathRejection, QueryRejection},
    http::{
        HeaderValue, StatusCode,
        header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use metrics::counter;
use quorumpay_driver::Failure;
use serde::Serialize;
use utoipa::ToSchema;

use crate::schema::{FieldError, Integer, TransferResult};

pub const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";
/// A rate limit's burst refills within a second, and the admission window adapts faster still.
const RETRY_AFTER_S: HeaderValue = HeaderValue::from_static("1");
/// A detail may quote the request. This fits two addresses and the longest explanation.
const MAX_DETAIL_BYTES: usize = 512;

/// The cause of a problem, for programs.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemCode {
    InvalidRequest,
    Unauthorized,
    NotFound,
    MethodNotAllowed,
    RequestTimeout,
    TooLarge,
    UnsupportedMediaType,
    RateLimited,
    Overloaded,
    NoQuorum,
    SequenceNotReached,
    InvalidCertificate,
    InvalidTransfer,
    InsufficientFunds,
    Equivocation,
    OpeningFee,
    SmallOrderRecipient,
    Frozen,
    Superseded,
    SequenceGap,
    OutcomeUnknown,
    UnknownCursor,
    NotRetained,
    WrongPartition,
    StorageFailure,
    UnsupportedVersion,
}

impl ProblemCode {
    fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest | Self::UnsupportedVersion => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::UnsupportedMediaType => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Self::RateLimited | Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::NoQuorum => StatusCode::GATEWAY_TIMEOUT,
            Self::InvalidCertificate | Self::InvalidTransfer => StatusCode::UNPROCESSABLE_ENTITY,
            Self::SequenceNotReached
            | Self::InsufficientFunds
            | Self::Equivocation
            | Self::OpeningFee
            | Self::SmallOrderRecipient
            | Self::Frozen
            | Self::Superseded
            | Self::SequenceGap
            | Self::OutcomeUnknown
            | Self::UnknownCursor => StatusCode::CONFLICT,
            Self::NotRetained => StatusCode::GONE,
            Self::WrongPartition => StatusCode::MISDIRECTED_REQUEST,
            Self::StorageFailure => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

/// An error in the format of RFC 9457. If a transfer was submitted, the members of its
/// `TransferResult` are present too.
#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    /// The reason phrase of the HTTP status.
    title: &'static str,
    status: u16,
    code: ProblemCode,
    /// The cause and its values, for people.
    detail: String,
    /// The Unix time in seconds of the gateway or validator at which a slot's signed query is not valid.
    /// Repeat the request with the same nonce, and a query that is valid at this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    verifier_time: Option<Integer>,
    #[serde(flatten)]
    #[schema(ignore)]
    result: Option<Box<TransferResult>>,
}

impl Problem {
    pub fn new(code: ProblemCode, detail: impl Display) -> Self {
        let (status, mut detail) = (code.get_status(), detail.to_string());
        detail.truncate(detail.floor_char_boundary(MAX_DETAIL_BYTES));
        let title = status.canonical_reason().unwrap_or_default();
        Self { title, status: status.as_u16(), code, detail, verifier_time: None, result: None }
    }

    pub fn get_code(&self) -> ProblemCode {
        self.code
    }

    pub fn with_result(self, result: TransferResult) -> Self {
        Self { result: Some(result.into()), ..self }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = self.code.get_status();
        counter!("quorumpay_http_problems_total", "status" => self.status.to_string()).increment(1);
        let is_transient =
            [StatusCode::TOO_MANY_REQUESTS, StatusCode::GATEWAY_TIMEOUT].contains(&status);
        let retry_after = is_transient.then_some([(RETRY_AFTER, RETRY_AFTER_S)]);
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "QuorumPay")]);
        let content_type = [(CONTENT_TYPE, PROBLEM_CONTENT_TYPE)];
        (status, content_type, retry_after, challenge, Json(self)).into_response()
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        let code = match failure {
            Failure::Overloaded => ProblemCode::Overloaded,
            Failure::NoQuorum | Failure::Unreachable | Failure::Unsupported => {
                ProblemCode::NoQuorum
            }
            Failure::SequenceNotReached => ProblemCode::SequenceNotReached,
            Failure::Frozen => ProblemCode::Frozen,
            Failure::InvalidCertificate => ProblemCode::InvalidCertificate,
            Failure::InvalidProof(_) => ProblemCode::Unauthorized,
        };
        let verifier_time = match failure {
            Failure::InvalidProof(error) => error.get_verifier_time(),
            _ => None,
        };
        let verifier_time = verifier_time.map(|time| Integer(time.as_secs()));
        Self { verifier_time, ..Self::new(code, failure) }
    }
}

impl From<FieldError> for Problem {
    fn from(error: FieldError) -> Self {
        Self::new(ProblemCode::InvalidRequest, error)
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        Self::new(ProblemCode::InvalidRequest, rejection.body_text())
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Self::new(ProblemCode::InvalidRequest, rejection.body_text())
    }
}
