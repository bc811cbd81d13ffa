//! Refunds: payments that name a received payment, and together never exceed it.

use quorumpay_protocol::{Address, Amount, CertificateFile, Memo, Network, Output, TransferId};

use crate::{IdempotencyKey, Payment, WalletError};

const MEMO_PREFIX: &str = "refund ";
/// A memo has no room for the whole transfer id.
const MEMO_ID_BYTES: usize = 16;

/// A payment that returns all or part of a verified one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refund {
    /// Its memo names the original payment.
    pub(crate) payment: Payment,
    pub(crate) original: Output,
}

impl Refund {
    /// Returns the refund of the whole output at `output_index` of `certificate` to its sender, under the
    /// idempotency key `refund-TRANSFER_ID-OUTPUT_INDEX`. The default is the certificate's first output.
    pub fn new(
        network: &Network,
        certificate: &CertificateFile,
        output_index: Option<u16>,
    ) -> Result<Self, WalletError> {
        let transfer_id = certificate.verify(network)?;
        let mut outputs = certificate.iter_outputs();
        let (output_index, original) = outputs
            .find(|(index, _)| output_index.is_none_or(|only| only == *index))
            .ok_or(WalletError::NotRecipient)?;
        let output = Output {
            recipient: certificate.get_slot().sender,
            amount: original.amount,
            memo: build_memo(transfer_id, output_index),
        };
        let key = format!("refund-{transfer_id}-{output_index}").parse()?;
        Ok(Self { payment: Payment { key, output }, original: original.clone() })
    }

    /// Makes it a partial refund. Each part needs its own `key`.
    #[must_use]
    pub fn with_amount(mut self, key: IdempotencyKey, amount: Amount) -> Self {
        self.payment.output.amount = amount;
        self.with_key(key)
    }

    #[must_use]
    pub fn with_key(mut self, key: IdempotencyKey) -> Self {
        self.payment.key = key;
        self
    }

    /// Replaces the sender of the original payment, which may be a custodian's shared account.
    #[must_use]
    pub fn with_recipient(mut self, recipient: Address) -> Self {
        self.payment.output.recipient = recipient;
        self
    }

    pub fn get_payment(&self) -> &Payment {
        &self.payment
    }
}

fn build_memo(transfer_id: TransferId, output_index: u16) -> Memo {
    let prefix = hex::encode(&transfer_id.0[..MEMO_ID_BYTES]);
    Memo::new(format!("{MEMO_PREFIX}{prefix}:{output_index}").as_bytes())
        .expect("the memo has at most 45 bytes")
}

/// Returns whether `memo` names a refunded payment, as [`build_memo`] does.
pub(crate) fn is_refund_memo(memo: &Memo) -> bool {
    (memo.as_bytes().strip_prefix(MEMO_PREFIX.as_bytes()))
        .and_then(|name| name.split_at_checked(2 * MEMO_ID_BYTES))
        .is_some_and(|(id, rest)| id.iter().all(u8::is_ascii_hexdigit) && rest.starts_with(b":"))
}
