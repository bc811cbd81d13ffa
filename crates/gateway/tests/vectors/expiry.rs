//! A revocation, a cancellation and a confirmation of one slot, each with its certificate.

use quorumpay_gateway::http::schema;
use quorumpay_protocol::{
    CertificateFile,
    expiry::{Certified, ExpiryBatch, ExpiryRequest},
    testing::TestNetwork,
};
use serde_json::json;

use crate::{check_file, create_network, encode_hex, transfers::sign_outputs};

#[test]
fn expiry_vectors_are_unchanged() {
    let test = create_network();
    let (network, signed) = (&test.network, sign_outputs(&test, 300, &[(12_500_000, b"")]));
    let describe = |request: ExpiryRequest| {
        assert!(request.verify(network));
        let (id, batch) = (request.compute_id(network.get_id()), ExpiryBatch::from(request));
        let mut case = json!({
            "leaf": id,
            "batch": encode_hex(&batch),
            "batch_id": batch.build_tree(network.get_id()).get_batch_id(),
        });
        match test.certify_expiries(&batch) {
            Certified::Revocations(proofs) => case["proof"] = encode_hex(&proofs[0].1).into(),
            Certified::Record(record) => {
                let certificate = record.verify(network).unwrap().extract_certificate(0).unwrap();
                assert_eq!(certificate.verify(network), Ok(id));
                case["json"] = json!(schema::Certificate::new(network, &certificate));
                case["file"] = hex::encode(CertificateFile::Transfer(certificate).encode()).into();
            }
        }
        case
    };
    let vectors = json!({
        "sender_seed": hex::encode(TestNetwork::derive_account_key(0).get_seed()),
        "transfer": schema::SignedTransfer::new(network, &signed),
        "revocation": describe(test.sign_revocation(0, 300)),
        "cancellation": describe(test.sign_cancellation(0, 300)),
        "confirmation": describe(test.sign_confirmation(0, &signed)),
    });
    check_file("expiry", vectors);
}
