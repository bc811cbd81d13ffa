//! The protocol's types in the shape of the hosts' public types.

use std::time::Duration;

use quorumpay_driver as driver;
use quorumpay_protocol::{
    self as protocol, AccountState, Address, Amount, CertificateFile, Memo, Network, Randomness,
    Sequence, Slot, TransferKind, codec, message::SlotState,
};
use quorumpay_wallet_core::{self as core, RequestError, RestoreState, RetryReason};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteArray, ByteBuf};

use crate::{
    SdkError,
    error::select_name,
    network::NetworkSummary,
    readers::{DailyTotals, FeedEvent, FinalPayment},
};

pub type Bytes32 = ByteArray<32>;

/// The result of a function or a call. The host knows which to expect.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Value {
    None,
    Bool(bool),
    Integer(u64),
    Text(String),
    Bytes(ByteBuf),
    Network(NetworkSummary),
    Transfer(Transfer),
    SignedTransfer(SignedTransfer),
    Certificate(Certificate),
    AnyCertificate(AnyCertificate),
    Disclosures(Vec<Disclosure>),
    VerifiedPayment(VerifiedPayment),
    Account(Account),
    Accounts(Vec<Account>),
    SlotReport(SlotReport),
    Progress(Progress),
    PaymentQuote(PaymentQuote),
    Payment(Payment),
    FeedEvent(FeedEvent),
    FinalPayments(Vec<FinalPayment>),
    DailyTotals(Vec<DailyTotals>),
    UnfinishedPayments(Vec<UnfinishedPayment>),
    FailedPayments(Vec<FailedPayment>),
}

impl Value {
    pub fn from_bytes(bytes: impl Into<Vec<u8>>) -> Self {
        Self::Bytes(ByteBuf::from(bytes))
    }
}

/// An output as an application states it.
#[derive(Deserialize)]
pub struct Credit {
    pub recipient: String,
    pub amount: u64,
    pub memo: ByteBuf,
}

impl Credit {
    pub fn parse(&self, network: &Network) -> Result<protocol::Output, SdkError> {
        let (recipient, memo) = (network.parse_address(&self.recipient)?, Memo::new(&self.memo)?);
        Ok(protocol::Output { recipient, amount: Amount(self.amount), memo })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Output {
    recipient: Bytes32,
    amount: u64,
    memo: ByteBuf,
}

impl From<&protocol::Output> for Output {
    fn from(protocol::Output { recipient, amount, memo }: &protocol::Output) -> Self {
        Self {
            recipient: recipient.0.into(),
            amount: amount.0,
            memo: ByteBuf::from(memo.as_bytes()),
        }
    }
}

impl Output {
    fn parse(&self) -> Result<protocol::Output, SdkError> {
        let (recipient, memo) = (Address(*self.recipient), Memo::new(&self.memo)?);
        Ok(protocol::Output { recipient, amount: Amount(self.amount), memo })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Transfer {
    sender: Bytes32,
    sequence: u64,
    outputs: Vec<Output>,
    nonce: Option<ByteArray<4>>,
    seed: Option<ByteArray<16>>,
}

impl From<&protocol::Transfer> for Transfer {
    fn from(transfer: &protocol::Transfer) -> Self {
        let Slot { sender, sequence } = transfer.get_slot();
        let (nonce, seed) = match transfer.get_randomness() {
            Randomness::None => (None, None),
            Randomness::Nonce(nonce) => (Some(nonce.into()), None),
            Randomness::Seed(seed) => (None, Some(seed.into())),
        };
        let outputs = transfer.get_outputs().iter().map(Output::from).collect();
        Self { sender: sender.0.into(), sequence: sequence.0, outputs, nonce, seed }
    }
}

impl Transfer {
    pub fn parse(&self) -> Result<protocol::Transfer, SdkError> {
        let transfer = self.parse_certified()?;
        Ok(transfer.check_payment().map(|()| transfer)?)
    }

    /// Also accepts a cancellation, which has no outputs.
    pub fn parse_certified(&self) -> Result<protocol::Transfer, SdkError> {
        let randomness = match (self.nonce, self.seed) {
            (None, None) => Randomness::None,
            (Some(nonce), None) => Randomness::Nonce(*nonce),
            (None, Some(seed)) => Randomness::Seed(*seed),
            (Some(_), Some(_)) => {
                Err(SdkError::report_malformed("transfer has a nonce and a seed"))?
            }
        };
        let outputs: protocol::Outputs =
            self.outputs.iter().map(Output::parse).collect::<Result<_, _>>()?;
        let slot = Slot { sender: Address(*self.sender), sequence: Sequence(self.sequence) };
        Ok(protocol::Transfer::from_certified_parts(slot, outputs, randomness)?)
    }
}

#[derive(Serialize, Deserialize)]
pub struct SignedTransfer {
    transfer: Transfer,
    signature: ByteArray<64>,
}

impl From<&protocol::SignedTransfer> for SignedTransfer {
    fn from(signed: &protocol::SignedTransfer) -> Self {
        Self { transfer: (&signed.transfer).into(), signature: signed.signature.into() }
    }
}

impl SignedTransfer {
    pub fn parse(&self) -> Result<protocol::SignedTransfer, SdkError> {
        Ok(protocol::SignedTransfer {
            transfer: self.transfer.parse()?,
            signature: *self.signature,
        })
    }
}

#[derive(Serialize, Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct FinalityProof {
    leaf_count: u16,
    index: u16,
    path: Vec<Bytes32>,
    /// The encoding of the votes, and then that of the attached key changes if there are any.
    votes: ByteBuf,
}

impl From<&protocol::FinalityProof> for FinalityProof {
    fn from(proof: &protocol::FinalityProof) -> Self {
        let path = proof.path.iter().copied().map(Bytes32::from).collect();
        let mut votes = ByteBuf::from(codec::encode(&proof.votes));
        if !proof.key_changes.is_empty() {
            codec::encode_into(&proof.key_changes, &mut votes);
        }
        Self { leaf_count: proof.leaf_count, index: proof.index, path, votes }
    }
}

impl FinalityProof {
    fn parse(&self) -> Result<protocol::FinalityProof, SdkError> {
        let (votes, key_changes) = (codec::decode(&self.votes).map(|votes| (votes, Vec::new())))
            .or_else(|error| codec::decode(&self.votes).map_err(|_| error))?;
        let (&Self { leaf_count, index, .. }, path) = (self, self.path.iter().map(|hash| **hash));
        Ok(protocol::FinalityProof { leaf_count, index, path: path.collect(), votes, key_changes })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Certificate {
    transfer: Transfer,
    proof: FinalityProof,
}

impl From<&protocol::Certificate> for Certificate {
    fn from(protocol::Certificate { transfer, proof }: &protocol::Certificate) -> Self {
        Self { transfer: transfer.into(), proof: proof.into() }
    }
}

impl Certificate {
    /// Attaches the key changes that `certificate` needs, so that its file verifies offline.
    pub fn with_key_changes(network: &Network, certificate: &protocol::Certificate) -> Self {
        let mut proof = certificate.proof.clone();
        proof.attach_key_changes(network.get_committee());
        Self { transfer: (&certificate.transfer).into(), proof: (&proof).into() }
    }

    pub fn parse(&self) -> Result<protocol::Certificate, SdkError> {
        Ok(protocol::Certificate {
            transfer: self.transfer.parse_certified()?,
            proof: self.proof.parse()?,
        })
    }
}

#[derive(Serialize, Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct TransferHeader {
    sender: Bytes32,
    sequence: u64,
    output_count: u16,
    kind: u8,
    nonce: Option<ByteArray<4>>,
}

/// A payment certificate without its proof, which all payments of a transfer share.
#[derive(Serialize, Deserialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct Disclosure {
    header: TransferHeader,
    output_index: u16,
    salt: Option<ByteArray<16>>,
    output: Output,
    output_path: Vec<Bytes32>,
}

impl From<&protocol::PaymentCertificate> for Disclosure {
    fn from(payment: &protocol::PaymentCertificate) -> Self {
        let protocol::TransferHeader { kind, slot, output_count } = payment.header;
        let nonce = match kind {
            TransferKind::Nonce(nonce) => Some(nonce.into()),
            _ => None,
        };
        let (sender, sequence, kind) = (slot.sender.0.into(), slot.sequence.0, kind.get_number());
        Self {
            header: TransferHeader { sender, sequence, output_count, kind, nonce },
            output_index: payment.output_index,
            salt: payment.salt.map(Into::into),
            output: (&payment.output).into(),
            output_path: payment.output_path.iter().copied().map(Bytes32::from).collect(),
        }
    }
}

impl Disclosure {
    fn parse(&self, proof: &FinalityProof) -> Result<protocol::PaymentCertificate, SdkError> {
        let TransferHeader { sender, sequence, output_count, kind, nonce } = self.header;
        let kind = match (kind, nonce, self.salt, output_count) {
            (0, None, None, _) => TransferKind::Plain,
            (1, Some(nonce), None, 1) => TransferKind::Nonce(*nonce),
            (1, None, Some(_), 2..) => TransferKind::Salted,
            _ => Err(SdkError::report_malformed(format_args!(
                "the nonce and the salt do not fit kind {kind} with {output_count} output(s)"
            )))?,
        };
        let slot = Slot { sender: Address(*sender), sequence: Sequence(sequence) };
        Ok(protocol::PaymentCertificate {
            header: protocol::TransferHeader { kind, slot, output_count },
            output_index: self.output_index,
            salt: self.salt.map(|salt| *salt),
            output: self.output.parse()?,
            output_path: self.output_path.iter().map(|hash| **hash).collect(),
            proof: proof.parse()?,
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AnyCertificate {
    Transfer(Certificate),
    Payment(Disclosure, FinalityProof),
}

impl From<&CertificateFile> for AnyCertificate {
    fn from(file: &CertificateFile) -> Self {
        match file {
            CertificateFile::Transfer(certificate) => Self::Transfer(certificate.into()),
            CertificateFile::Payment(payment) => {
                Self::Payment(payment.into(), (&payment.proof).into())
            }
        }
    }
}

impl AnyCertificate {
    pub fn parse(&self) -> Result<CertificateFile, SdkError> {
        match self {
            Self::Transfer(certificate) => certificate.parse().map(CertificateFile::Transfer),
            Self::Payment(disclosure, proof) => {
                disclosure.parse(proof).map(CertificateFile::Payment)
            }
        }
    }
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct VerifiedPayment {
    /// In hexadecimal.
    pub transfer_id: String,
    pub output_index: u16,
    pub sender: String,
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct Account {
    balance: u64,
    next_sequence: u64,
    credit_count: u64,
}

impl From<AccountState> for Account {
    fn from(AccountState { balance, next_sequence, credit_count }: AccountState) -> Self {
        Self { balance: balance.0, next_sequence: next_sequence.0, credit_count }
    }
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct SlotReport {
    reply_count: u16,
    applied_count: u16,
    gap_count: u16,
    unlocked_count: u16,
    transfers: Vec<SignedTransfer>,
}

impl From<driver::SlotReport> for SlotReport {
    fn from(report: driver::SlotReport) -> Self {
        let driver::SlotReport { reply_count, applied_count, gap_count, states, transfers, .. } =
            report;
        let unlocked_count =
            states.iter().filter(|state| state.body == SlotState::Unlocked).count() as u16;
        let transfers = transfers.iter().map(Into::into).collect();
        Self { reply_count, applied_count, gap_count, unlocked_count, transfers }
    }
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct Progress {
    next_sequence: u64,
    proven_balance: u64,
    unfinished_count: u32,
    undelivered_count: u32,
    needs_restore: bool,
    obstacle: Option<RequestError>,
    missing_transfer_count: u32,
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct PaymentQuote {
    opening_fee: u64,
    proven_balance: u64,
}

impl From<core::PaymentQuote> for PaymentQuote {
    fn from(quote: core::PaymentQuote) -> Self {
        Self { opening_fee: quote.opening_fee.0, proven_balance: quote.proven_balance.0 }
    }
}

impl From<core::Progress> for Progress {
    fn from(progress: core::Progress) -> Self {
        let obstacle = progress.obstacle.map(|obstacle| match obstacle {
            RetryReason::Request(error) => error,
            RetryReason::AccountLocked(_) => RequestError::new("account_locked", obstacle),
            RetryReason::Refused(driver::Refusal::Frozen) => RequestError::new("frozen", obstacle),
            RetryReason::InvalidReply => RequestError::new("invalid_reply", obstacle),
            RetryReason::Pending(_) => RequestError::new("outcome_unknown", obstacle),
            _ => RequestError::new("sequence_not_reached", obstacle),
        });
        Self {
            next_sequence: progress.next_sequence.0,
            proven_balance: progress.proven_balance.0,
            unfinished_count: progress.unfinished_count as u32,
            undelivered_count: progress.undelivered_count as u32,
            needs_restore: progress.restore != RestoreState::NotNeeded,
            obstacle,
            missing_transfer_count: progress.missing_transfer_count.try_into().unwrap_or(u32::MAX),
        }
    }
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct Payment {
    key: String,
    recipient: String,
    amount: u64,
    memo: ByteBuf,
    expires_at_ms: Option<f64>,
}

impl Payment {
    pub fn new(network: &Network, request: &core::PaymentRequest) -> Self {
        let core::Payment { key, output } = &request.payment;
        Self {
            key: key.as_str().into(),
            recipient: network.format_address(&output.recipient),
            amount: output.amount.0,
            memo: ByteBuf::from(output.memo.as_bytes()),
            expires_at_ms: request.expires_at.map(|time| time.as_millis() as f64),
        }
    }
}

/// Converts a host's expiry time, in milliseconds since the Unix epoch.
pub fn parse_expiry(time_ms: Option<f64>) -> Result<Option<Duration>, SdkError> {
    if time_ms.is_some_and(|time_ms| time_ms.is_nan() || time_ms < 0.0) {
        let name = select_name("expires_at", "expiresAt");
        return Err(SdkError::report_malformed(format_args!(
            "{name} is not a valid time after 1970"
        )));
    }
    Ok(time_ms.map(|time_ms| Duration::from_millis(time_ms.round() as u64)))
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct UnfinishedPayment {
    key: String,
    recipient: String,
    amount: u64,
    memo: ByteBuf,
    is_signed: bool,
    expires_at_ms: Option<f64>,
}

impl UnfinishedPayment {
    pub fn new(network: &Network, unfinished: &core::UnfinishedPayment) -> Self {
        let core::Payment { key, output } = &unfinished.payment;
        Self {
            key: key.as_str().into(),
            recipient: network.format_address(&output.recipient),
            amount: output.amount.0,
            memo: ByteBuf::from(output.memo.as_bytes()),
            is_signed: unfinished.is_signed,
            expires_at_ms: unfinished.expires_at.map(|time| time.as_millis() as f64),
        }
    }
}

#[derive(Serialize)]
#[cfg_attr(target_family = "wasm", serde(rename_all = "camelCase"))]
pub struct FailedPayment {
    key: String,
    recipient: String,
    amount: u64,
    memo: ByteBuf,
    expires_at_ms: Option<f64>,
    pub error: SdkError,
}

impl FailedPayment {
    pub fn new(network: &Network, failed: &core::FailedPayment) -> Self {
        let core::Payment { key, output } = &failed.payment;
        Self {
            key: key.as_str().into(),
            recipient: network.format_address(&output.recipient),
            amount: output.amount.0,
            memo: ByteBuf::from(output.memo.as_bytes()),
            expires_at_ms: failed.expires_at.map(|time| time.as_millis() as f64),
            error: failed.to_error().into(),
        }
    }
}
