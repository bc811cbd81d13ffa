//! The id and the body of a webhook.

use base64::{Engine, prelude::BASE64_STANDARD};
use quorumpay_protocol::Network;
use quorumpay_wallet::VerifiedPayment;
use serde_json::json;

pub struct Message {
    /// Equal for every delivery of one payment, from any indexer. It has no `.`, which separates the signed parts.
    pub id: String,
    pub body: String,
}

impl Message {
    pub fn new(network: &Network, payment: &VerifiedPayment) -> Self {
        let VerifiedPayment { transfer_id, output_index, slot, output, date, certificate, .. } =
            payment;
        let body = json!({
            "type": "payment.received",
            "timestamp": format!("{date:.3}"),
            "data": {
                "transfer_id": transfer_id.to_string(),
                "output_index": output_index,
                "sender": network.format_address(&slot.sender),
                "sequence": slot.sequence.to_string(),
                "recipient": network.format_address(&output.recipient),
                "amount": output.amount.to_string(),
                "reference": str::from_utf8(output.memo.as_bytes()).ok(),
                "memo_hex": hex::encode(output.memo.as_bytes()),
                "certificate_file": certificate.as_ref().map(|file| BASE64_STANDARD.encode(file.encode())),
            },
        });
        Self { id: format!("{transfer_id}_{output_index}"), body: body.to_string() }
    }
}
