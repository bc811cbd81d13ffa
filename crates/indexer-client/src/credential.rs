//! The credentials that an indexer accepts.

use std::{fmt, str::FromStr};

use anyhow::bail;
use quorumpay_protocol::{
    access::{AccountQuery, Audience, TransferProof},
    codec,
};

const TOKEN_SCHEME: &str = "Bearer";
const TRANSFER_SCHEME: &str = "QuorumPay-Transfer";

/// The value of an `Authorization` header.
#[derive(Clone)]
pub enum Credential {
    /// The operator's token, which opens everything.
    Token(String),
    /// Opens the history or one slot of the account that has signed it.
    Query(AccountQuery),
    /// Opens that history only at the indexer that it names.
    BoundQuery(AccountQuery, Audience),
    /// Opens the slot of a signed transfer.
    Transfer(TransferProof),
}

impl fmt::Display for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Token(token) => write!(formatter, "{TOKEN_SCHEME} {token}"),
            Self::Query(query) => write!(formatter, "{} {query}", AccountQuery::SCHEME),
            Self::BoundQuery(query, Audience(hash)) => {
                write!(formatter, "{} {query}.{}", AccountQuery::SCHEME, hex::encode(hash))
            }
            Self::Transfer(proof) => {
                write!(formatter, "{TRANSFER_SCHEME} {}", hex::encode(codec::encode(proof)))
            }
        }
    }
}

impl FromStr for Credential {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (scheme, value) = text.split_once(' ').unwrap_or_default();
        let value = value.trim_start();
        if scheme.eq_ignore_ascii_case(TOKEN_SCHEME) {
            Ok(Self::Token(value.into()))
        } else if scheme.eq_ignore_ascii_case(AccountQuery::SCHEME) {
            Ok(match value.rsplit_once('.').filter(|(query, _)| query.contains('.')) {
                Some((query, hash)) => {
                    Self::BoundQuery(query.parse()?, Audience(hex::FromHex::from_hex(hash)?))
                }
                None => Self::Query(value.parse()?),
            })
        } else if scheme.eq_ignore_ascii_case(TRANSFER_SCHEME) {
            Ok(Self::Transfer(codec::decode(&hex::decode(value)?)?))
        } else {
            let query_scheme = AccountQuery::SCHEME;
            bail!("expected {query_scheme}, {TRANSFER_SCHEME} or {TOKEN_SCHEME}, and a value")
        }
    }
}
