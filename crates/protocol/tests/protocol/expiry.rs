//! Revocations, cancellations and confirmations.

use std::sync::Arc;

use quorumpay_protocol::{
    Batch, BatchTree, CONFIRMATION_FLAG, Certificate, CertificateError, EquivocationProof,
    PartialBatch, PrefixedBatch, Record, SignedTransfer, Transfer, VoteBody, codec,
    evidence::{Acceptance, Evidence},
    expiry::{Cancellation, Certified, ExpiryBatch, ExpiryRequest, MAX_EXPIRY_BATCH_REQUESTS},
    testing::{TestNetwork, limit_work},
};

fn build_batch(requests: impl IntoIterator<Item = ExpiryRequest>) -> ExpiryBatch {
    let [batch] = ExpiryBatch::split(requests).try_into().unwrap();
    batch
}

/// Returns cancellations of the accounts below `count`, whose revocations were in one batch.
fn sign_cancellations(test: &TestNetwork, count: usize) -> Vec<ExpiryRequest> {
    let revocations = build_batch((0..count).map(|sender| test.sign_revocation(sender, 0)));
    let Certified::Revocations(proofs) = test.certify_expiries(&revocations) else { panic!() };
    let sign_cancellation = |(index, proof): (usize, _)| {
        let slot = *revocations.get_requests()[index].get_slot();
        let key = TestNetwork::derive_account_key(index);
        ExpiryRequest::Cancellation(Cancellation::sign(test.network.get_id(), slot, proof, &key))
    };
    proofs.into_iter().map(sign_cancellation).collect()
}

#[test]
fn decisions_give_records_that_verify_in_every_form() {
    let test = TestNetwork::new(4, &[]);
    let confirmations = (0..3)
        .map(|sender| test.sign_confirmation(sender, &test.sign_transfer(sender, 0, &[(9, 1)])));
    for batch in [build_batch(sign_cancellations(&test, 3)), build_batch(confirmations)] {
        assert_eq!(codec::decode(&codec::encode(&batch)).as_ref(), Ok(&batch));
        assert!(ExpiryRequest::find_invalid(&test.network, batch.get_requests()).is_empty());
        let Certified::Record(record) = test.certify_expiries(&batch) else { panic!() };
        assert_eq!(record.encode().decode().as_ref(), Ok(&record));
        assert_eq!(Record::decode_compact(&record.encode_compact(&[]).0, 0).unwrap().0, record);
        assert!(Record::verify_all([Some(record.clone())], &test.network)[0].is_some());
        let certificate = record.verify(&test.network).unwrap().extract_certificate(2).unwrap();
        assert_eq!(
            certificate.verify(&test.network),
            Ok(batch.compute_ids(test.network.get_id())[2])
        );
        assert_eq!(certificate.iter_payments().count(), certificate.transfer.count_outputs());
    }
}

#[test]
fn certificate_of_a_revocation_certifies_no_transfer() {
    let test = TestNetwork::new(4, &[]);
    let ExpiryRequest::Cancellation(request) = test.sign_cancellation(0, 0) else { panic!() };
    let transfer = Transfer::new_cancellation(request.slot);
    let certificate = Certificate { transfer, proof: request.revocation_proof };
    assert_eq!(certificate.verify(&test.network), Err(CertificateError::InvalidSignature));
}

#[test]
fn votes_on_a_confirmation_do_not_combine_with_votes_on_its_transfer() {
    let test = TestNetwork::new(4, &[]);
    let signed = test.sign_transfer(0, 0, &[(1, 1)]);
    let ordinary = test.certify_batch(std::slice::from_ref(&signed));
    let confirmed = test.certify_decision(test.sign_confirmation(0, &signed));
    assert_eq!(confirmed.leaf_count, 1 | CONFIRMATION_FLAG);
    for (record, other) in [(&ordinary, &confirmed), (&confirmed, &ordinary)] {
        let votes = record.votes[..2].iter().chain(&other.votes[2..]).cloned().collect();
        let result = Record { votes, ..record.clone() }.verify(&test.network);
        assert_eq!(result.err(), Some(CertificateError::InvalidSignature));
    }
    // A partial vote would otherwise be an ordinary vote on the batch of the confirmation.
    let batch = Batch { transfers: vec![signed] };
    let ids = batch.compute_ids(test.network.get_id());
    let partial = PartialBatch::new(&batch, &BatchTree::build(&ids), confirmed.indexes);
    assert!(partial.build_tree(&ids).is_ok());
    assert!(PartialBatch { leaf_count: confirmed.leaf_count, ..partial }.build_tree(&ids).is_err());
}

#[test]
fn request_with_a_foreign_signature_or_proof_is_invalid() {
    let test = TestNetwork::new(4, &[]);
    let signed = test.sign_transfer(0, 0, &[(1, 1)]);
    let mut requests = sign_cancellations(&test, 4);
    requests.extend([test.sign_revocation(0, 0), test.sign_revocation(1, 0)]);
    requests.extend([0, 1, 0].map(|signer| test.sign_confirmation(signer, &signed)));
    use ExpiryRequest::*;
    let [
        Cancellation(a),
        Cancellation(b),
        Cancellation(c),
        Cancellation(d),
        Revocation(e),
        _,
        _,
        _,
        Confirmation(f),
    ] = &mut requests[..]
    else {
        panic!()
    };
    b.revocation_proof = a.revocation_proof.clone();
    c.revocation_proof.votes = c.revocation_proof.votes[..2].into();
    d.signature = a.signature;
    e.signature = a.signature;
    f.transfer.signature = f.signature;
    assert_eq!(ExpiryRequest::find_invalid(&test.network, &requests), [1, 2, 3, 4, 7, 8]);
}

#[test]
fn batches_have_one_kind_and_write_shared_votes_once() {
    let test = TestNetwork::new(40, &[]);
    let revocations = vec![test.sign_revocation(0, 0); MAX_EXPIRY_BATCH_REQUESTS + 1];
    let batches = ExpiryBatch::split(sign_cancellations(&test, 64).into_iter().chain(revocations));
    let lengths = Vec::from_iter(batches.iter().map(|batch| batch.get_requests().len()));
    assert_eq!(lengths, [MAX_EXPIRY_BATCH_REQUESTS, 1, 64]);
    assert!(codec::get_encoded_length(&batches[2]) < 64 * 350);
}

#[test]
fn no_batch_of_transfers_decodes_with_a_cancellation() {
    let test = TestNetwork::new(4, &[]);
    let transfer = Transfer::new_cancellation(*test.sign_revocation(0, 0).get_slot());
    let signed = transfer.sign(test.network.get_id(), &TestNetwork::derive_account_key(0));
    let error = codec::decode::<SignedTransfer>(&codec::encode(&signed)).unwrap_err();
    assert!(error.to_string().contains("has kind 2"), "{error}");
    let prefixed = PrefixedBatch {
        batch_id: Default::default(),
        batch: Arc::new(Batch { transfers: vec![signed] }),
        is_truncated: vec![true],
        hints: Default::default(),
    };
    assert_eq!(codec::decode::<PrefixedBatch>(&codec::encode(&prefixed)), Err(error));
}

#[test]
fn cancellation_beside_a_payment_is_neither_a_double_vote_nor_an_equivocation() {
    let test = TestNetwork::new(4, &[]);
    let [payment, rival] = [1, 2].map(|amount| test.sign_transfer(0, 0, &[(1, amount)]));
    let cancellation = Transfer::new_cancellation(*payment.transfer.get_slot())
        .sign(test.network.get_id(), &TestNetwork::derive_account_key(0));
    for (other, expected) in [(rival, true), (cancellation, false)] {
        let pair = [payment.clone(), other];
        let acceptances = pair.each_ref().map(|signed| {
            let tree = BatchTree::build(&[signed.transfer.compute_id(test.network.get_id())]);
            let vote = test.sign_vote(0, &tree.get_batch_id(), VoteBody::default());
            Acceptance::new(&signed.transfer, &tree, 0, vote)
        });
        assert_eq!(Evidence::DoubleVote(acceptances.into()).verify(&test.network), expected);
        assert_eq!(EquivocationProof(pair).verify(test.network.get_id()), expected);
    }
}

#[test]
fn vote_list_with_many_paths_is_verified_once() {
    let test = TestNetwork::new(40, &[]);
    let mut requests = sign_cancellations(&test, 1);
    let ExpiryRequest::Cancellation(valid) = requests[0].clone() else { panic!() };
    requests.extend((1..500).map(|sequence| {
        let mut forged = valid.clone();
        forged.slot.sequence += sequence;
        ExpiryRequest::Cancellation(forged)
    }));
    let [batch] = &ExpiryBatch::split(requests.clone())[..1] else { panic!() };
    let verify = |requests| ExpiryRequest::verify_all(&test.network, requests);
    assert!(verify(&requests[..1]));
    assert!(!limit_work(codec::get_encoded_length(batch), || verify(batch.get_requests())));
}

#[test]
fn request_around_a_suspension_is_valid_only_with_its_own_signature_and_proof() {
    use ExpiryRequest::*;
    let test = TestNetwork::new(4, &[]);
    let [signed, rival] = [1, 2].map(|amount| test.sign_transfer(0, 0, &[(1, amount)]));
    let valid = [
        test.sign_suspension(0, 0),
        test.sign_proven_revocation(0, 0),
        test.build_reinstatement(0, &signed),
        test.build_reinstated_transfer(0, &signed),
    ];
    for request in &valid {
        let batch = build_batch([request.clone(), request.clone()]);
        assert_eq!(codec::decode(&codec::encode(&batch)).as_ref(), Ok(&batch));
        assert!(request.verify(&test.network));
    }
    let [
        Suspension(suspension),
        ProvenRevocation(proven),
        Reinstatement(reinstatement),
        ReinstatedTransfer(reinstated),
    ] = valid
    else {
        panic!()
    };
    let Cancellation(cancellation) = test.sign_cancellation(0, 0) else { panic!() };
    let (slot, proof) = (suspension.slot, proven.suspension_proof.clone());
    use quorumpay_protocol::expiry as request;
    let invalid = [
        Revocation(request::Revocation { slot, signature: suspension.signature }),
        Suspension(request::Suspension { slot, signature: proven.signature }),
        ProvenRevocation(request::ProvenRevocation {
            signature: suspension.signature,
            ..proven.clone()
        }),
        ProvenRevocation(request::ProvenRevocation {
            suspension_proof: cancellation.revocation_proof.clone(),
            ..proven.clone()
        }),
        Cancellation(request::Cancellation { revocation_proof: proof.clone(), ..cancellation }),
        Reinstatement(request::Reinstatement {
            suspension_signature: proven.signature,
            ..reinstatement
        }),
        ReinstatedTransfer(request::ReinstatedTransfer { transfer: rival, ..reinstated.clone() }),
        ReinstatedTransfer(request::ReinstatedTransfer {
            reinstatement_proof: proof,
            ..reinstated
        }),
    ];
    assert_eq!(
        ExpiryRequest::find_invalid(&test.network, &invalid),
        Vec::from_iter(0..invalid.len())
    );
}
