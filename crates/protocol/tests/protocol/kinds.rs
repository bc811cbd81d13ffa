//! What kind 1 adds to kind 0.

use quorumpay_crypto::sha256;
use quorumpay_protocol::{
    Amount, BatchTree, CertificateFile, IncarnationVector, Memo, Output, Randomness, Record, Seed,
    Sequence, SignedTransfer, Slot, Transfer, TransferError, access::TransferProof, codec, compact,
    evidence::Acceptance, testing::TestNetwork,
};

const SEED: Seed = *b"0123456789abcdef";

fn build_slot() -> Slot {
    Slot { sender: TestNetwork::derive_address(0), sequence: Sequence(3) }
}

fn build_outputs(count: usize) -> Vec<Output> {
    let recipients = (1..=count).map(TestNetwork::derive_address);
    recipients
        .map(|recipient| Output { recipient, amount: Amount(5), memo: Memo::default() })
        .collect()
}

fn sign_transfer(test: &TestNetwork, output_count: usize, seed: Option<Seed>) -> SignedTransfer {
    let transfer = match seed {
        None => Transfer::new(build_slot(), build_outputs(output_count)),
        Some(seed) => Transfer::new_randomized(build_slot(), build_outputs(output_count), seed),
    };
    transfer.unwrap().sign(test.network.get_id(), &TestNetwork::derive_account_key(0))
}

#[test]
fn equal_payments_for_one_slot_have_different_ids() {
    let test = TestNetwork::new(4, &[]);
    for output_count in [1, 2] {
        let [plain, first, second] = [None, Some([0; 16]), Some(SEED)].map(|seed| {
            sign_transfer(&test, output_count, seed).verify(test.network.get_id()).unwrap()
        });
        assert!(plain != first && plain != second && first != second);
    }
}

#[test]
fn payee_confirms_a_correct_guess_of_its_neighbor_only_in_kind_0() {
    let test = TestNetwork::new(4, &[]);
    let is_guess_confirmed = |seed| {
        let certificate = test.certify_transfer(&sign_transfer(&test, 2, seed));
        let payment = certificate.extract_payment(0).unwrap();
        let guess = [&TestNetwork::derive_address(2).0[..], &5u64.to_le_bytes()].concat();
        let own_salt = payment.salt.unwrap_or_default();
        [sha256(&[&[3], &guess]), sha256(&[&[25], &own_salt, &guess])]
            .contains(&payment.output_path[0])
    };
    assert!(is_guess_confirmed(None));
    assert!(!is_guess_confirmed(Some(SEED)));
}

#[test]
fn payment_certificates_evidence_and_proofs_have_no_seed_and_no_other_salt() {
    let test = TestNetwork::new(4, &[]);
    let signed = sign_transfer(&test, 5, Some(SEED));
    let (id, certificate) =
        (signed.verify(test.network.get_id()).unwrap(), test.certify_transfer(&signed));
    let salts: Vec<_> = certificate.iter_payments().map(|payment| payment.salt.unwrap()).collect();
    let list_secrets = |bytes: Vec<u8>| -> Vec<Seed> {
        let is_disclosed = |secret: &Seed| bytes.windows(4).any(|window| window == &secret[..4]);
        salts.iter().copied().chain([SEED]).filter(is_disclosed).collect()
    };
    assert_eq!(list_secrets(codec::encode(&certificate)), [SEED]);
    for (payment, salt) in certificate.iter_payments().zip(&salts) {
        let file = CertificateFile::Payment(payment).encode();
        assert_eq!(CertificateFile::decode(&file).unwrap().verify(&test.network), Ok(id));
        assert_eq!(list_secrets(file), [*salt]);
    }
    let vote = certificate.proof.votes[0].clone();
    let acceptance = Acceptance::new(&signed.transfer, &BatchTree::build(&[id]), 0, vote);
    assert!(list_secrets(codec::encode(&(acceptance, TransferProof::from(&signed)))).is_empty());
}

#[test]
fn every_kind_survives_the_wire_and_the_compact_form() {
    let test = TestNetwork::new(4, &[]);
    let transfers =
        [1, 2, 4096].map(|count| [None, Some(SEED)].map(|seed| sign_transfer(&test, count, seed)));
    let record = test.certify_batch(transfers.as_flattened());
    assert_eq!(record.encode().decode().as_ref(), Ok(&record));
    assert_eq!(Record::decode_compact(&record.encode_compact(&[]).0, 0).unwrap().0, record);
    for proof in transfers.as_flattened().iter().map(TransferProof::from) {
        assert_eq!(codec::decode(&codec::encode(&proof)), Ok(proof));
    }
}

#[test]
fn compact_form_refuses_an_unknown_kind_and_a_second_encoding() {
    let decode_with_shape = |shape: &[u8]| {
        let bytes = [&[1, 0], shape, b"0123", &[1, 5, 0]].concat();
        compact::read_transfer(&mut &bytes[..], 1, &mut Vec::new())
            .map_err(|error| error.to_string())
    };
    assert_eq!(
        decode_with_shape(&[0]).unwrap().expect_payment().get_randomness(),
        Randomness::Nonce(*b"0123")
    );
    assert!(decode_with_shape(&[0x81, 0x40]).unwrap_err().contains("needs the shape 0"));
    assert!(decode_with_shape(&[0x81, 0x80, 0x01]).unwrap_err().contains("kind 2 has 1 outputs"));
    assert!(decode_with_shape(&[0x81, 0xc0, 0x01]).unwrap_err().contains("kind 3 is unknown"));
}

#[test]
fn nonce_needs_one_output_and_seed_needs_several() {
    let build =
        |count, randomness| Transfer::from_parts(build_slot(), build_outputs(count), randomness);
    assert_eq!(build(2, Randomness::Nonce([0; 4])), Err(TransferError::UnexpectedNonce(2)));
    assert_eq!(build(1, Randomness::Seed(SEED)), Err(TransferError::UnexpectedSeed));
}

#[test]
fn transfer_is_one_word_larger_than_its_slot_and_output() {
    assert_eq!(size_of::<Transfer>(), size_of::<Slot>() + size_of::<Output>() + 8);
}

/// `journal/future-encodings.md` relies on no stored data having these values.
#[test]
fn values_for_future_encodings_are_rejected() {
    let mut bytes = codec::encode(&sign_transfer(&TestNetwork::new(4, &[]), 1, None));
    for kind in [0, 2, 3, 0x80, 0x81] {
        bytes[0] = kind;
        assert_eq!(codec::decode::<SignedTransfer>(&bytes).is_ok(), kind == 0);
    }
    for incarnation in [0, 1] {
        let view = codec::decode::<IncarnationVector>(&[1, 7, incarnation, 0, 0, 0]);
        assert_eq!(view.is_ok(), incarnation > 0);
    }
}
