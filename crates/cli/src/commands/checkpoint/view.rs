//! The printed forms of a checkpoint and of one of its rows.

use std::fmt;

use quorumpay_protocol::{
    Amount, Network, Sequence, StateRoot,
    checkpoint::{Checkpoint, Row},
};
use serde::Serialize;

#[derive(Serialize)]
pub struct CheckpointView {
    time_s: u64,
    transfer_count: u64,
    account_count: u32,
    supply: Amount,
    root: StateRoot,
}

impl From<Checkpoint> for CheckpointView {
    fn from(
        Checkpoint { time_s, transfer_count, row_count, supply, root, .. }: Checkpoint,
    ) -> Self {
        Self { time_s, transfer_count, account_count: row_count, supply, root }
    }
}

impl fmt::Display for CheckpointView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { time_s, transfer_count, account_count, supply, root } = self;
        let time =
            jiff::Timestamp::from_second(time_s.cast_signed()).unwrap_or(jiff::Timestamp::MAX);
        write!(
            formatter,
            "{time}: {account_count} accounts hold {supply} after {transfer_count} transfers, root {root}"
        )
    }
}

/// Its fields are also the columns of the export.
#[derive(Serialize)]
pub struct RowView {
    address: String,
    balance: Amount,
    next_sequence: Sequence,
    credit_count: u64,
}

impl RowView {
    pub fn new(network: &Network, Row { address, state }: &Row) -> Self {
        Self {
            address: network.format_address(address),
            balance: state.balance,
            next_sequence: state.next_sequence,
            credit_count: state.credit_count,
        }
    }
}

impl fmt::Display for RowView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { address, balance, next_sequence, credit_count } = self;
        write!(
            formatter,
            "{address} holds {balance} after {next_sequence} debits and {credit_count} credits"
        )
    }
}
