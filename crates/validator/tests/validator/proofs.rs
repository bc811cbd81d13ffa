//! Equivocation proofs that relays submit.

use quorumpay_protocol::{
    EquivocationProof, SignedTransfer,
    message::{Request, Response, SlotStatus},
};
use quorumpay_storage::{Disk, OpenMode};

use crate::support::{BALANCE, Cluster};

fn corrupt_signature(signed: &SignedTransfer) -> SignedTransfer {
    let mut forged = signed.clone();
    forged.signature[0] ^= 1;
    forged
}

fn query_proof(cluster: &mut Cluster, signed: &SignedTransfer) -> Option<EquivocationProof> {
    let request = Request::QuerySlots(vec![signed.into()]);
    match cluster.send_request(0, request) {
        Response::Slots(mut statuses) => match statuses.remove(0) {
            SlotStatus::Open { proof, .. } => proof.map(|proof| *proof),
            status => panic!("expected an open slot, got {status:?}"),
        },
        response => panic!("expected slots, got {response:?}"),
    }
}

#[test]
fn proof_for_an_unlocked_slot_needs_both_signatures() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.submit_proof(0, [corrupt_signature(&a), b.clone()]);
    cluster.submit_proof(0, [a.clone(), corrupt_signature(&b)]);
    assert_eq!(query_proof(&mut cluster, &a), None);

    cluster.submit_proof(0, [a.clone(), b.clone()]);
    assert_eq!(query_proof(&mut cluster, &a), Some(EquivocationProof([a, b])));
}

#[test]
fn proof_for_a_locked_slot_keeps_the_signature_of_the_lock() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0], &a);
    cluster.submit_proof(0, [a.clone(), corrupt_signature(&b)]);
    cluster.submit_proof(0, [a.clone(), a.clone()]);
    assert_eq!(query_proof(&mut cluster, &a), None);

    cluster.submit_proof(0, [b.clone(), corrupt_signature(&a)]);
    let expected = Some(EquivocationProof([a.clone(), b]));
    assert_eq!(query_proof(&mut cluster, &a), expected);
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    assert_eq!(query_proof(&mut cluster, &a), expected);
}

#[test]
fn proofs_that_take_several_steps_are_all_durable_at_the_reply() {
    const PROOF_COUNT: usize = 300;
    let mut cluster = Cluster::start(4, PROOF_COUNT);
    let proofs = (0..PROOF_COUNT).map(|sender| {
        EquivocationProof([1, 2].map(|amount| cluster.sign_transfer(sender, amount)))
    });
    assert_eq!(cluster.send_request(0, Request::SubmitProofs(proofs.collect())), Response::Done);
    cluster.restart_node(0);
    assert_eq!(cluster.get_status(0).proof_count, PROOF_COUNT as u64);
}

/// A recovery ignores unfunded transfers, and takes two equal ones for a lock.
#[test]
fn abstention_is_reported_only_with_two_distinct_funded_transfers() {
    let names = ["archive.locks.data.000000000000", "archive.locks.index"];
    for (stale_amounts, is_reported) in [
        ([BALANCE + 1, BALANCE + 2], false),
        ([2, BALANCE + 1], false),
        ([BALANCE + 1, 2], false),
        ([3, BALANCE], true),
    ] {
        let mut cluster = Cluster::start(4, 1);
        cluster.submit_proof(1, stale_amounts.map(|amount| cluster.sign_transfer(0, amount)));
        let stale = cluster.nodes[1].archive.save_image();
        let [first, second] = cluster.sign_equivocation();
        cluster.collect_votes(&[0, 1], &first);
        cluster.collect_votes(&[2], &second);
        cluster.wipe_and_recover(1, &[0, 2]);
        for name in names {
            let file =
                cluster.nodes[1].archive.open_file(&format!("{name}@1"), OpenMode::Write).unwrap();
            file.write_all_at(&stale[name], 0).unwrap();
        }

        cluster.wipe_and_announce(0, &[1, 2]);
        let response = cluster.request_page(0, 1, 0);
        assert_eq!(matches!(response, Response::Report(_)), is_reported, "{stale_amounts:?}");
    }
}
