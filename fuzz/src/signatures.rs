//! Every verification backend against `ed25519-consensus`, a separate ZIP 215 library.

use ed25519_consensus::VerificationKey;
use quorumpay_crypto::{Backend, MISSING_HINT, PreparedKeys, PreparedSignature, SignedDigest};

use crate::fixture::ACCOUNT_KEYS;

/// More than two groups of the widest kernel.
const MAX_BATCH_LENGTH: usize = 20;

/// Each 34 bytes describe one signature: a valid one, in which the first two bytes select the fields
/// to replace, with the other 32 bytes or with a value at the edge of the field.
fn build_signature(&[fields, edge, ref bytes @ ..]: &[u8; 34]) -> SignedDigest {
    let key = &ACCOUNT_KEYS[usize::from(edge) % ACCOUNT_KEYS.len()];
    let signature = key.sign(bytes);
    let [commitment, response] = signature.as_chunks::<32>().0.try_into().expect("64 bytes");
    let mut values = [key.get_public_key(), commitment, response];
    for (index, value) in values.iter_mut().enumerate() {
        let mut replace_with_edge = |low_byte: u8, fill: u8| {
            *value = [fill; 32];
            (value[0], value[31]) = (low_byte, fill & 0x7f | bytes[index] & 0x80);
        };
        match fields >> (2 * index) & 3 {
            _ if fields >> 6 == 0 => {}
            1 => replace_with_edge(edge >> (2 * index) & 1, 0),
            2 => replace_with_edge(0xec + (edge >> (2 * index) & 3), 0xff),
            3 => *value = *bytes,
            _ => {}
        }
    }
    let signature = values[1..].as_flattened().try_into().expect("64 bytes");
    SignedDigest { public_key: values[0], digest: *bytes, signature }
}

/// Keeps the x-coordinate, or makes it negated (`p - x`), non-canonical (`p + x`), wrong or missing.
fn mutate_coordinate(x: &mut [u8; 32], selector: u8) {
    let operation = match selector % 16 {
        0..4 => u8::borrowing_sub,
        4 => u8::carrying_add,
        5 => return x[usize::from(selector / 16)] ^= 1,
        6 => return x.fill(0),
        _ => return,
    };
    let mut modulus = [0xff; 32];
    (modulus[0], modulus[31]) = (0xed, 0x7f);
    let mut carry = false;
    for (byte, modulus_byte) in x.iter_mut().zip(modulus) {
        (*byte, carry) = operation(modulus_byte, *byte, carry);
    }
}

fn verify_with_reference(signed: &SignedDigest) -> bool {
    VerificationKey::try_from(signed.public_key)
        .and_then(|key| key.verify(&signed.signature.into(), &signed.digest))
        .is_ok()
}

pub fn check_signatures(input: &[u8]) {
    let batch =
        Vec::from_iter(input.as_chunks().0.iter().take(MAX_BATCH_LENGTH).map(build_signature));
    let invalid = Vec::from_iter((0..batch.len()).filter(|i| !verify_with_reference(&batch[*i])));
    let expected = (invalid.is_empty(), invalid);
    let public_keys = Vec::from_iter(batch.iter().map(|signed| signed.public_key));
    let prepared = Vec::from_iter(batch.iter().enumerate().map(|(key_index, signed)| {
        PreparedSignature { key_index, digest: signed.digest, signature: signed.signature }
    }));
    for backend in Backend::list_supported() {
        let actual = (backend.verify_batch(&batch), backend.find_invalid(&batch));
        assert_eq!(actual, expected, "{backend:?}");
        let mut hints = vec![MISSING_HINT; batch.len()];
        assert_eq!(backend.find_invalid_with_hints(&batch, &mut hints), expected.1, "{backend:?}");
        let is_valid = backend.verify_batch_with_hints(&batch, &mut hints);
        assert_eq!(is_valid, expected.0, "{backend:?} with its own hints");
        for (hint, signed) in hints.iter_mut().zip(&batch) {
            mutate_coordinate(hint, signed.digest[3]);
        }
        let is_valid = backend.verify_batch_with_hints(&batch, &mut hints);
        assert_eq!(is_valid, expected.0, "{backend:?} with mutated hints");
        // Preparing a key costs as much as many verifications.
        if batch.len() <= 4 {
            let keys = PreparedKeys::with_backend(backend, &public_keys);
            let actual = (keys.verify_batch(&prepared), keys.find_invalid(&prepared));
            assert_eq!(actual, expected, "{backend:?} with prepared keys");
        }
    }
}
