//! A checkpoint's rows, certificate and account proof, and the messages that carry them.

use quorumpay_protocol::{
    AccountState, Amount, ArchivePosition, Sequence,
    checkpoint::{CheckpointProgress, CheckpointVote, Chunk, Cut, EncodedRows, Row},
    testing::TestNetwork,
};
use serde_json::json;

use crate::{check_file, create_network, encode_hex};

#[test]
fn checkpoint_vectors_are_unchanged() {
    let mut rows = [0, 1, 200].map(|count| Row {
        address: TestNetwork::derive_address(count as usize),
        state: AccountState {
            balance: Amount(1000 - count),
            next_sequence: Sequence(count),
            credit_count: 2 * count,
        },
    });
    rows.sort_by_key(|row| row.address);
    let certificate = create_network().certify_rows(&rows);
    let (checkpoint, signature) = (certificate.checkpoint, certificate.signatures[0].clone());
    let chunk = Chunk { index: 0, rows: EncodedRows::new(&rows), path: Vec::new() };
    let progress = CheckpointProgress {
        certificate: None,
        cut: Some(Cut { turn_start_ms: 1, archive_end: ArchivePosition(2), transfer_count: 201 }),
        vote: Some(CheckpointVote { checkpoint, signature, announcements: Vec::new() }),
    };
    check_file(
        "checkpoints",
        json!({
            "root": checkpoint.root,
            "certificate": encode_hex(&certificate),
            "chunk": encode_hex(&chunk),
            "row_proofs": rows.map(|row| encode_hex(&chunk.prove_row(&row.address).unwrap())),
            "progress": encode_hex(&progress),
        }),
    );
}
