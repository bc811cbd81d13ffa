//! One payment of a history, as text, JSON or CSV.

use std::fmt;

use jiff::Timestamp;
use quorumpay_indexer_client::{VerifiedPayment, schema::Direction};
use quorumpay_protocol::{Amount, Memo, Network, Sequence, TransferId};
use serde::Serialize;

#[derive(Serialize)]
pub(super) struct Row {
    pub indexed_at: String,
    pub direction: Direction,
    pub amount: Amount,
    pub counterparty: String,
    /// Invalid UTF-8 becomes U+FFFD; `memo_hex` has the exact bytes.
    pub memo: String,
    pub memo_hex: String,
    pub transfer_id: TransferId,
    pub output_index: u16,
    pub sequence: Sequence,
    #[serde(skip)]
    pub memo_bytes: Memo,
    #[serde(skip)]
    pub date: Timestamp,
}

impl Row {
    pub(super) fn new(network: &Network, payment: VerifiedPayment) -> Self {
        let VerifiedPayment { direction, transfer_id, output_index, slot, output, date, .. } =
            payment;
        let counterparty = match direction {
            Direction::Debit => output.recipient,
            Direction::Credit => slot.sender,
        };
        Self {
            indexed_at: format!("{date:.3}"),
            direction,
            amount: output.amount,
            counterparty: network.format_address(&counterparty),
            memo: String::from_utf8_lossy(output.memo.as_bytes()).into(),
            memo_hex: hex::encode(output.memo.as_bytes()),
            transfer_id,
            output_index,
            sequence: slot.sequence,
            memo_bytes: output.memo,
            date,
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, preposition) = match self.direction {
            Direction::Debit => ('-', "to"),
            Direction::Credit => ('+', "from"),
        };
        let Self { indexed_at, amount, counterparty, .. } = self;
        write!(formatter, "{indexed_at} {sign}{amount} {preposition} {counterparty}")?;
        match self.memo_bytes.escape_text().as_str() {
            "" => Ok(()),
            memo => write!(formatter, ", memo: {memo}"),
        }
    }
}
