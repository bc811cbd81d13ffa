//! Equivocation proofs that relays submit.

use quorumpay_protocol::{
    EquivocationProof, SignedTransfer,
    message::{Request, Response, SlotStatus},
};

use crate::support::Cluster;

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
