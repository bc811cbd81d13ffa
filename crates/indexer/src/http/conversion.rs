//! Converts the store's results to the JSON bodies of the API.

use quorumpay_http::schema::{Amount, Bytes32, Integer};
use quorumpay_indexer_client::schema::{Gap, Payment};
use quorumpay_protocol::Network;

use crate::store;

pub fn convert_payment(network: &Network, payment: store::Payment) -> Payment {
    Payment {
        transfer_id: Bytes32(payment.transfer_id.0),
        output_index: payment.output_index,
        sender: network.format_address(&payment.slot.sender),
        sequence: payment.slot.sequence.into(),
        recipient: network.format_address(&payment.output.recipient),
        amount: Amount(payment.output.amount),
        memo_hex: payment.output.memo.as_bytes().into(),
        indexed_at: payment.vote_time,
    }
}

pub fn convert_gap(gap: store::AccountGap) -> Option<Gap> {
    (gap != store::AccountGap::default()).then_some(Gap {
        expired_transfer_count: Integer(gap.count_expired_transfers()),
        expired_credit_count: Integer(gap.expired_credit_count),
        missing_transfer_count: Integer(gap.missing_transfer_count),
        missing_credit_count: Integer(gap.missing_credit_count),
    })
}
