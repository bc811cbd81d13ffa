//! One payment of a history, as text, JSON or CSV.

use std::fmt;

use anyhow::{Result, ensure};
use quorumpay_indexer_client::schema::{Direction, HistoryEntry};
use quorumpay_protocol::{Address, Amount, Memo, Network, Sequence, TransferId};
use serde::Serialize;

/// A history entry whose text has been validated, because the indexer is not trusted.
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
}

impl Row {
    pub(super) fn new(network: &Network, account: &Address, entry: &HistoryEntry) -> Result<Self> {
        let HistoryEntry { direction, payment, .. } = entry;
        let (own, other) = match direction {
            Direction::Debit => (&payment.sender, &payment.recipient),
            Direction::Credit => (&payment.recipient, &payment.sender),
        };
        ensure!(network.parse_address(own)? == *account, "it lists a payment of {own}");
        Ok(Self {
            indexed_at: format!("{:.3}", payment.indexed_at),
            direction: *direction,
            amount: payment.amount.0,
            counterparty: network.format_address(&network.parse_address(other)?),
            memo: String::from_utf8_lossy(&payment.memo_hex).into(),
            memo_hex: hex::encode(&payment.memo_hex),
            transfer_id: TransferId(payment.transfer_id.0),
            output_index: payment.output_index,
            sequence: payment.sequence.into(),
            memo_bytes: Memo::new(&payment.memo_hex)?,
        })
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
