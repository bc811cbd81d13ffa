//! The edge cases of ZIP 215, on which Ed25519 libraries disagree.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use quorumpay_crypto::{SignedDigest, SigningKey, is_valid_public_key, verify_signature};
use serde_json::json;
use sha2::{Digest, Sha512};

use crate::check_file;

const DIGEST: [u8; 32] = [0x5a; 32];

/// Returns the non-canonical encoding of `y = 2^255 - 19 + offset`.
fn encode_unreduced(offset: u8) -> [u8; 32] {
    let mut bytes = [0xff; 32];
    (bytes[0], bytes[31]) = (0xed + offset, 0x7f);
    bytes
}

/// Returns all 14 encodings of the 8 points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let canonical = EIGHT_TORSION.map(|point| point.compress().0);
    let flip_sign = |mut bytes: [u8; 32]| {
        bytes[31] ^= 0x80;
        bytes
    };
    let encodings = canonical.into_iter().chain([0, 1].map(encode_unreduced));
    let mut encodings: Vec<_> = encodings.flat_map(|bytes| [bytes, flip_sign(bytes)]).collect();
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}

fn assemble_signature(public_key: [u8; 32], commitment: [u8; 32], s: [u8; 32]) -> SignedDigest {
    SignedDigest {
        public_key,
        digest: DIGEST,
        signature: [commitment, s].concat().try_into().unwrap(),
    }
}

/// Signs with the scalars `secret` and `nonce`, whatever torsion the two encodings add to them.
fn sign_raw(secret: u64, public_key: [u8; 32], nonce: u64, commitment: [u8; 32]) -> SignedDigest {
    let hash = Sha512::digest([commitment, public_key, DIGEST].concat());
    let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
    let s = Scalar::from(nonce) + challenge * Scalar::from(secret);
    assemble_signature(public_key, commitment, s.to_bytes())
}

/// Returns the encoding of `scalar` times the base point, plus the torsion point at `torsion_index`.
fn encode_point(scalar: u64, torsion_index: usize) -> [u8; 32] {
    (EdwardsPoint::mul_base(&scalar.into()) + EIGHT_TORSION[torsion_index]).compress().0
}

#[test]
fn signature_vectors_are_unchanged() {
    let key = SigningKey::from_seed(&[1; 32]);
    let plain = SignedDigest {
        public_key: key.get_public_key(),
        digest: DIGEST,
        signature: key.sign(&DIGEST),
    };
    let (identity, off_curve) = (encode_point(0, 0), Scalar::from(2u8).to_bytes());
    let mut order = (-Scalar::ONE).to_bytes();
    order[0] += 1;
    let mut cases = vec![
        ("RFC 8032", plain, true),
        ("another digest", SignedDigest { digest: [0; 32], ..plain }, false),
        ("A of mixed order", sign_raw(7, encode_point(7, 1), 9, encode_point(9, 0)), true),
        ("R of mixed order", sign_raw(7, encode_point(7, 0), 9, encode_point(9, 1)), true),
        (
            "non-canonical R is hashed as sent",
            sign_raw(7, encode_point(7, 0), 0, encode_unreduced(1)),
            true,
        ),
        ("S equals the group order", assemble_signature(identity, identity, order), false),
        ("A is not on the curve", assemble_signature(off_curve, identity, [0; 32]), false),
        ("R is not on the curve", assemble_signature(identity, off_curve, [0; 32]), false),
    ];
    let encodings = list_small_order_encodings();
    assert_eq!(encodings.len(), 14);
    for (public_key, commitment) in encodings.iter().zip(encodings.iter().rev()) {
        let signed = assemble_signature(*public_key, *commitment, [0; 32]);
        cases.push(("A and R of small order", signed, true));
    }
    let cases = cases.into_iter().map(|(name, signed, is_valid)| {
        assert_eq!(verify_signature(&signed), is_valid, "{name}");
        json!({
            "name": name,
            "public_key": hex::encode(signed.public_key),
            "digest": hex::encode(signed.digest),
            "signature": hex::encode(signed.signature),
            "is_valid": is_valid,
            "is_valid_validator_key": is_valid_public_key(&signed.public_key),
        })
    });
    check_file("signatures", cases.collect());
}
