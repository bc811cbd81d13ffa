//! Values of the `Authorization` header.

use std::time::Duration;

use quorumpay_protocol::{
    Sequence,
    access::{AccountQuery, QueryScope, TransferProof},
    testing::TestNetwork,
};
use serde_json::json;

use crate::{check_file, create_network, encode_hex};

#[test]
fn authorization_vectors_are_unchanged() {
    let (test, key) = (create_network(), TestNetwork::derive_account_key(0));
    let queries = [None, Some(0), Some(300), Some(u64::MAX)].map(|sequence| {
        let scope = sequence.map(Sequence).map_or(QueryScope::History, QueryScope::Slot);
        let now = Duration::from_secs(1_800_000_000);
        let query = AccountQuery::sign(test.network.get_id(), &key, scope, now);
        json!({
            "name": format!("{scope:?}"),
            "seed": hex::encode(key.get_seed()),
            "sequence": sequence.map(|sequence| sequence.to_string()),
            "expires_at": query.expires_at,
            "authorization": format!("{} {query}", AccountQuery::SCHEME),
        })
    });
    let transfers = [(1, 8), (3, 8), (1, 7), (3, 7)].map(|(output_count, sequence)| {
        let signed = test.sign_transfer(0, sequence, &vec![(1, 5); output_count]);
        let kind = signed.transfer.get_header().kind.get_number();
        let proof = encode_hex(&TransferProof::from(&signed));
        json!({
            "name": format!("kind {kind}, output count {output_count}"),
            "encoding": encode_hex(&signed),
            "authorization": format!("QuorumPay-Transfer {proof}"),
        })
    });
    check_file("authorization", json!({ "queries": queries, "transfers": transfers }));
}
