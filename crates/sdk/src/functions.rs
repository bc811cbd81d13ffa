//! The functions that need no I/O.

use quorumpay_crypto::{SignedDigest, verify_signature};
use quorumpay_http::schema;
use quorumpay_protocol::{
    self as protocol, Address, Amount, CertificateFile, Network, Sequence, SigningKey,
    access::{AccountQuery, QueryScope, TransferProof},
    codec,
};
use quorumpay_wallet_core::PaymentUri;
// A forked child inherits the state of `rand::rng()`.
use rand::{Rng, TryRngCore, rngs::OsRng};
use serde::Deserialize;
use serde_bytes::{ByteArray, ByteBuf};

use crate::{
    SdkError,
    error::select_name,
    transport::format_authorization,
    values::{
        AnyCertificate, Bytes32, Certificate, Credit, Payment, SignedTransfer, Transfer, Value,
        VerifiedPayment, parse_expiry,
    },
};

/// A function with its arguments.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(target_family = "wasm", serde(rename_all_fields = "camelCase"))]
pub enum Function {
    ParseAmount { text: String },
    FormatAmount { units: u64 },
    DerivePublicKey { seed: Bytes32 },
    SignDigest { seed: Bytes32, digest: Bytes32 },
    VerifySignature { public_key: Bytes32, digest: Bytes32, signature: ByteArray<64> },
    RandomizeTransfer { transfer: Transfer },
    EncodeSignedTransfer { signed: SignedTransfer },
    DecodeSignedTransfer { encoding: ByteBuf },
    BuildTransferProof { signed: SignedTransfer },
    EncodeCertificateFile { certificate: AnyCertificate },
    DecodeCertificateFile { contents: ByteBuf },
    ExtractPayments { certificate: Certificate },
}

impl Function {
    pub fn evaluate(self) -> Result<Value, SdkError> {
        Ok(match self {
            Self::ParseAmount { text } => Value::Integer(text.parse::<Amount>()?.0),
            Self::FormatAmount { units } => Value::Text(Amount(units).to_string()),
            Self::DerivePublicKey { seed } => {
                Value::from_bytes(SigningKey::from_seed(&seed).get_public_key())
            }
            Self::SignDigest { seed, digest } => {
                Value::from_bytes(SigningKey::from_seed(&seed).sign(&digest))
            }
            Self::VerifySignature { public_key, digest, signature } => {
                let (public_key, digest, signature) = (*public_key, *digest, *signature);
                Value::Bool(verify_signature(&SignedDigest { public_key, digest, signature }))
            }
            Self::RandomizeTransfer { transfer } => {
                let transfer = transfer.parse()?;
                let (slot, outputs) = (*transfer.get_slot(), transfer.get_outputs());
                Value::Transfer(
                    (&protocol::Transfer::new_randomized(
                        slot,
                        outputs,
                        OsRng.unwrap_err().random(),
                    )?)
                        .into(),
                )
            }
            Self::EncodeSignedTransfer { signed } => {
                Value::from_bytes(codec::encode(&signed.parse()?))
            }
            Self::DecodeSignedTransfer { encoding } => Value::SignedTransfer(
                (&codec::decode::<protocol::SignedTransfer>(&encoding)?).into(),
            ),
            Self::BuildTransferProof { signed } => {
                let proof = codec::encode(&TransferProof::from(&signed.parse()?));
                Value::Text(format!("QuorumPay-Transfer {}", hex::encode(proof)))
            }
            Self::EncodeCertificateFile { certificate } => {
                Value::from_bytes(certificate.parse()?.encode())
            }
            Self::DecodeCertificateFile { contents } => {
                Value::AnyCertificate((&CertificateFile::decode(&contents)?).into())
            }
            Self::ExtractPayments { certificate } => Value::Disclosures(
                certificate.parse()?.iter_payments().map(|payment| (&payment).into()).collect(),
            ),
        })
    }
}

/// A function that also takes a network. A `json` argument or result is the text of the HTTP API's form.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(target_family = "wasm", serde(rename_all_fields = "camelCase"))]
pub enum NetworkFunction {
    GetSummary {},
    FormatAddress {
        public_key: Bytes32,
    },
    ParseAddress {
        text: String,
    },
    FormatPaymentRequest {
        recipient: String,
        amount: u64,
        reference: String,
        expires_at_ms: Option<f64>,
    },
    ParsePaymentRequest {
        uri: String,
    },
    ComputeTransferId {
        transfer: Transfer,
    },
    FormatTransferJson {
        transfer: Transfer,
    },
    ParseTransferJson {
        json: String,
    },
    FormatCertificateJson {
        certificate: Certificate,
    },
    ParseCertificateJson {
        json: String,
    },
    VerifyCertificate {
        certificate: AnyCertificate,
    },
    VerifyPayment {
        certificate: AnyCertificate,
        expected: Credit,
        output_index: Option<u16>,
    },
    ComputeQueryDigest {
        query: UnsignedQuery,
    },
    FormatQuery {
        query: UnsignedQuery,
        signature: ByteArray<64>,
    },
}

/// An account's query for its history, or for the slot at `sequence`. Times are Unix times in seconds.
#[derive(Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct UnsignedQuery {
    public_key: Bytes32,
    sequence: Option<u64>,
    expires_at: Option<u64>,
    now: u64,
}

impl UnsignedQuery {
    fn get_expiry(&self) -> u64 {
        self.expires_at.unwrap_or(self.now.saturating_add(AccountQuery::DEFAULT_LIFETIME.as_secs()))
    }
}

impl NetworkFunction {
    pub fn evaluate(self, network: &Network) -> Result<Value, SdkError> {
        Ok(match self {
            Self::GetSummary {} => Value::Network(network.into()),
            Self::FormatAddress { public_key } => {
                Value::Text(network.format_address(&Address(*public_key)))
            }
            Self::ParseAddress { text } => Value::from_bytes(network.parse_address(&text)?.0),
            Self::FormatPaymentRequest { recipient, amount, reference, expires_at_ms } => {
                let (recipient, expiry) =
                    (network.parse_address(&recipient)?, parse_expiry(expires_at_ms)?);
                Value::Text(
                    PaymentUri::new(recipient, Amount(amount), &reference, expiry)?.format(network),
                )
            }
            Self::ParsePaymentRequest { uri } => {
                Value::Payment(Payment::new(network, &PaymentUri::parse(network, &uri)?.into()))
            }
            Self::ComputeTransferId { transfer } => {
                Value::from_bytes(transfer.parse_certified()?.compute_id(network.get_id()).0)
            }
            Self::FormatTransferJson { transfer } => Value::Text(serde_json::to_string(
                &schema::Transfer::new(network, &transfer.parse()?),
            )?),
            Self::ParseTransferJson { json } => Value::Transfer(
                (&serde_json::from_str::<schema::Transfer>(&json)?.parse(network)?).into(),
            ),
            Self::FormatCertificateJson { certificate } => {
                let certificate = schema::Certificate::new(network, &certificate.parse()?);
                Value::Text(serde_json::to_string(&certificate)?)
            }
            Self::ParseCertificateJson { json } => {
                let certificate: schema::Certificate = serde_json::from_str(&json)?;
                Value::Certificate((&certificate.parse(network)?).into())
            }
            Self::VerifyCertificate { certificate } => {
                Value::Text(certificate.parse()?.verify(network)?.to_string())
            }
            Self::VerifyPayment { certificate, expected, output_index } => Value::VerifiedPayment(
                verify_payment(network, &certificate.parse()?, &expected, output_index)?,
            ),
            Self::ComputeQueryDigest { query } => {
                let scope =
                    query.sequence.map(Sequence).map_or(QueryScope::History, QueryScope::Slot);
                let (address, expires_at) = (Address(*query.public_key), query.get_expiry());
                Value::from_bytes(AccountQuery::compute_digest(
                    network.get_id(),
                    &address,
                    scope,
                    expires_at,
                ))
            }
            Self::FormatQuery { query, signature } => {
                let query = AccountQuery { expires_at: query.get_expiry(), signature: *signature };
                Value::Text(format_authorization(query))
            }
        })
    }
}

/// Succeeds if `certificate` is valid, and exactly one of its outputs equals `expected` and is at
/// `output_index`, if there is one.
fn verify_payment(
    network: &Network,
    certificate: &CertificateFile,
    expected: &Credit,
    output_index: Option<u16>,
) -> Result<VerifiedPayment, SdkError> {
    let output = expected.parse(network)?;
    let indexes: Vec<u16> = (certificate.iter_outputs())
        .filter(|(index, other)| {
            **other == output && output_index.is_none_or(|only| only == *index)
        })
        .map(|(index, _)| index)
        .collect();
    let memo = expected.memo.escape_ascii();
    let payment = format!("{} to {}, memo \"{memo}\"", output.amount, expected.recipient);
    let detail = match (&indexes[..], output_index) {
        (&[output_index], _) => {
            let transfer_id = certificate.verify(network)?.to_string();
            let sender = network.format_address(&certificate.get_slot().sender);
            return Ok(VerifiedPayment { transfer_id, output_index, sender });
        }
        ([], None) => format!("no output pays {payment}"),
        ([], Some(index)) => format!("no output at index {index} pays {payment}"),
        _ => {
            let name = select_name("output_index", "outputIndex");
            format!("outputs {indexes:?} each pay {payment}: pass `{name}`")
        }
    };
    Err(SdkError::Verification { detail })
}
