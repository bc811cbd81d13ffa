//! Every verification path of every backend against `ed25519-consensus`, a separate ZIP 215 library.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_consensus::VerificationKey;
use quorumpay_crypto::{
    Backend, CoordinateHint, MISSING_HINT, PreparedKeys, PreparedSignature, SignedDigest,
    SigningKey, find_invalid, has_small_order, is_valid_public_key, verify_batch, verify_signature,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha512};

fn create_rng() -> StdRng {
    StdRng::seed_from_u64(215)
}

fn sign_random_digest(key: &SigningKey, rng: &mut StdRng) -> SignedDigest {
    let digest = rng.random();
    SignedDigest { public_key: key.get_public_key(), digest, signature: key.sign(&digest) }
}

fn create_valid_batch(size: usize) -> Vec<SignedDigest> {
    let mut rng = create_rng();
    (0..size).map(|_| sign_random_digest(&SigningKey::from_seed(&rng.random()), &mut rng)).collect()
}

fn join_signature(commitment: [u8; 32], response: [u8; 32]) -> [u8; 64] {
    [commitment, response].as_flattened().try_into().unwrap()
}

fn get_response(signed: &SignedDigest) -> Scalar {
    Scalar::from_bytes_mod_order(signed.signature[32..].try_into().unwrap())
}

fn verify_with_reference(signed: &SignedDigest) -> bool {
    VerificationKey::try_from(signed.public_key)
        .and_then(|key| key.verify(&signed.signature.into(), &signed.digest))
        .is_ok()
}

/// Returns `p + x`, or `p - x` if `is_negated`, modulo `2^256`.
fn add_to_modulus(x: [u8; 32], is_negated: bool) -> [u8; 32] {
    let mut result = [0xff_u8; 32];
    (result[0], result[31]) = (0xed, 0x7f);
    let operation = if is_negated { u8::borrowing_sub } else { u8::carrying_add };
    let mut carry = false;
    for (byte, operand) in result.iter_mut().zip(x) {
        (*byte, carry) = operation(*byte, operand, carry);
    }
    result
}

/// The `produced` hints as they are, negated, non-canonical, wrong, and in a mixture of all kinds.
fn list_hint_variants(produced: &[CoordinateHint]) -> Vec<Vec<CoordinateHint>> {
    let mutations: [fn([u8; 32]) -> [u8; 32]; 5] = [
        |x| x,
        |x| add_to_modulus(x, true),
        |x| add_to_modulus(x, false),
        |x| x.map(|byte| byte ^ 1),
        |_| [0; 32],
    ];
    let mutate_hints = |select_mutation: &dyn Fn(usize) -> usize| {
        let mut hints = produced.to_vec();
        for (index, x) in hints.iter_mut().enumerate() {
            *x = mutations[select_mutation(index)](*x);
        }
        hints
    };
    let mut variants: Vec<_> = (0..4).map(|mutation| mutate_hints(&|_| mutation)).collect();
    variants.push(mutate_hints(&|index| index / 19 % mutations.len()));
    variants
}

/// Asserts that each backend finds exactly `expected_invalid`: as is, with each kind of hint, and
/// with prepared keys.
#[track_caller]
fn assert_invalid_indices(batch: &[SignedDigest], expected_invalid: &[usize]) {
    let mut public_keys: Vec<_> = batch.iter().map(|signed| signed.public_key).collect();
    public_keys.sort();
    public_keys.dedup();
    let prepared_batch: Vec<_> = batch
        .iter()
        .map(|signed| PreparedSignature {
            key_index: public_keys.binary_search(&signed.public_key).unwrap(),
            digest: signed.digest,
            signature: signed.signature,
        })
        .collect();
    let expected = (expected_invalid.is_empty(), expected_invalid.to_vec());
    for backend in Backend::list_supported() {
        let actual = (backend.verify_batch(batch), backend.find_invalid(batch));
        assert_eq!(actual, expected, "{backend:?}, {} signatures", batch.len());
        let mut produced = vec![MISSING_HINT; batch.len()];
        assert_eq!(backend.find_invalid_with_hints(batch, &mut produced), expected_invalid);
        // The search for invalid signatures takes no hints, and would conceal a false rejection.
        for (variant, mut hints) in list_hint_variants(&produced).into_iter().enumerate() {
            let is_valid = backend.verify_batch_with_hints(batch, &mut hints);
            assert_eq!(is_valid, expected.0, "{backend:?}, hint variant {variant}");
        }
        let keys = PreparedKeys::with_backend(backend, &public_keys);
        let actual = (keys.verify_batch(&prepared_batch), keys.find_invalid(&prepared_batch));
        assert_eq!(actual, expected, "{backend:?}, {} prepared signatures", batch.len());
    }
}

/// Checks `cases` alone, as a batch, and after a forgery (which forces individual verification)
/// against the reference. Returns the number of valid cases.
#[track_caller]
fn compare_with_reference(cases: &[SignedDigest]) -> usize {
    let mut invalid_indices = Vec::new();
    for (index, case) in cases.iter().enumerate() {
        let is_valid = verify_with_reference(case);
        assert_invalid_indices(&[*case], if is_valid { &[] } else { &[0] });
        // Four copies reach the AVX2 kernel, which leaves smaller batches to the library.
        assert_invalid_indices(&[*case; 4], if is_valid { &[] } else { &[0, 1, 2, 3] });
        invalid_indices.extend((!is_valid).then_some(index));
    }
    assert_invalid_indices(cases, &invalid_indices);
    let valid_count = cases.len() - invalid_indices.len();
    let forgery = SignedDigest { digest: [0; 32], ..create_valid_batch(1)[0] };
    invalid_indices.push(cases.len());
    assert_invalid_indices(&[cases, &[forgery]].concat(), &invalid_indices);
    valid_count
}

/// The encodings with `y` in `0..19` or `p - 1..p + 19`, with both parity bits.
fn list_boundary_encodings() -> Vec<[u8; 32]> {
    let encode = |first_byte, fill| {
        [0, 0x80].map(|parity| {
            let mut encoding = [fill; 32];
            (encoding[0], encoding[31]) = (first_byte, fill & 0x7f | parity);
            encoding
        })
    };
    (0..19).map(|y| encode(y, 0)).chain((0xec..=0xff).map(|y| encode(y, 0xff))).flatten().collect()
}

/// The 8 canonical and 6 non-canonical encodings of the points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings = list_boundary_encodings();
    encodings.retain(|encoding| {
        let point = curve25519_dalek::edwards::CompressedEdwardsY(*encoding).decompress();
        point.is_some_and(|point| point.is_small_order())
    });
    encodings.extend(EIGHT_TORSION.map(|point| point.compress().0));
    encodings.sort();
    encodings.dedup();
    encodings
}

#[test]
fn signing_matches_the_reference() {
    let mut rng = create_rng();
    for _ in 0..32 {
        let (seed, digest): ([u8; 32], [u8; 32]) = rng.random();
        let (key, reference) =
            (SigningKey::from_seed(&seed), ed25519_consensus::SigningKey::from(seed));
        assert_eq!(key.get_seed(), &seed);
        assert_eq!(key.get_public_key(), reference.verification_key().to_bytes());
        assert_eq!(key.sign(&digest), reference.sign(&digest).to_bytes());
    }
}

#[test]
fn debug_output_of_a_signing_key_shows_only_the_public_key() {
    let key = SigningKey::from_seed(&[7; 32]);
    let expected =
        format!("SigningKey {{ public_key: {}, .. }}", hex::encode(key.get_public_key()));
    assert_eq!(format!("{key:?}"), expected);
}

#[test]
fn free_functions_use_a_working_backend() {
    let mut batch = create_valid_batch(3);
    assert!(verify_batch(&batch) && verify_signature(&batch[1]));
    batch[1].digest[0] ^= 1;
    assert!(!verify_batch(&batch) && !verify_signature(&batch[1]));
    assert_eq!(find_invalid(&batch), [1]);
}

#[test]
fn all_196_small_order_cases_are_valid() {
    let encodings = list_small_order_encodings();
    let mut cases = Vec::new();
    for &public_key in &encodings {
        for &commitment in &encodings {
            let signature = join_signature(commitment, [0; 32]);
            cases.push(SignedDigest { public_key, digest: [1; 32], signature });
        }
    }
    assert_eq!(compare_with_reference(&cases), 196);
}

#[test]
fn mixed_order_keys_and_commitments_are_valid() {
    let mut rng = create_rng();
    let mut cases = Vec::new();
    for key_torsion in EIGHT_TORSION {
        for commitment_torsion in EIGHT_TORSION {
            let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(rng.random()));
            let public_key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_torsion).compress().0;
            let digest = rng.random();
            let hash = Sha512::digest([commitment, public_key, digest].as_flattened());
            let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            let signature = join_signature(commitment, response.to_bytes());
            cases.push(SignedDigest { public_key, digest, signature });
        }
    }
    assert_eq!(compare_with_reference(&cases), 64);
}

#[test]
fn boundary_encodings_are_valid_only_if_they_have_small_order() {
    let identity = EdwardsPoint::default().compress().0;
    let mut cases = Vec::new();
    for encoding in list_boundary_encodings() {
        for (public_key, commitment) in [(encoding, identity), (identity, encoding)] {
            let signature = join_signature(commitment, [0; 32]);
            cases.push(SignedDigest { public_key, digest: [2; 32], signature });
        }
    }
    // y is 0, 1, p - 1, p or p + 1, with two parity bits, in two positions.
    assert_eq!(compare_with_reference(&cases), 20);
}

#[test]
fn adding_the_group_order_to_s_invalidates_a_signature() {
    let mut cases = create_valid_batch(20);
    // With the identity as A and R, s = 0 is valid, so this case has s = L exactly.
    let identity = EdwardsPoint::default().compress().0;
    (cases[0].public_key, cases[0].signature) = (identity, join_signature(identity, [0; 32]));
    for case in &mut cases {
        let mut carry = true;
        for (byte, addend) in case.signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            (*byte, carry) = byte.carrying_add(addend, carry);
        }
    }
    assert_eq!(compare_with_reference(&cases), 0);
}

#[test]
fn flipping_any_bit_invalidates_a_signature() {
    let mut cases = create_valid_batch(1024);
    for (bit_index, case) in cases.iter_mut().enumerate() {
        let mut bytes =
            case.public_key.iter_mut().chain(&mut case.digest).chain(&mut case.signature);
        *bytes.nth(bit_index / 8).unwrap() ^= 1 << (bit_index % 8);
    }
    assert_eq!(compare_with_reference(&cases), 0);
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_detected() {
    for second_index in [1, 8] {
        let mut batch = create_valid_batch(9);
        for (index, error) in [(0, Scalar::ONE), (second_index, -Scalar::ONE)] {
            let response = get_response(&batch[index]) + error;
            batch[index].signature[32..].copy_from_slice(response.as_bytes());
        }
        assert_invalid_indices(&batch, &[0, second_index]);
    }
}

#[test]
fn batch_sizes_around_lane_window_and_chunk_boundaries_verify() {
    let pool = create_valid_batch(2049);
    assert_invalid_indices(&[], &[]);
    for size in (1..=42).chain([62, 63, 64, 65, 191, 192, 382, 383, 384, 2048, 2049]) {
        let mut batch = pool[..size].to_vec();
        assert_invalid_indices(&batch, &[]);
        batch[size - 1].digest[0] ^= 1;
        assert_invalid_indices(&batch, &[size - 1]);
    }
}

#[test]
fn one_invalid_signature_is_found_at_each_index() {
    let valid_batch = create_valid_batch(67);
    for index in 0..valid_batch.len() {
        let mut batch = valid_batch.clone();
        batch[index].digest[31] ^= 0x80;
        assert_invalid_indices(&batch, &[index]);
    }
}

#[test]
fn sparse_and_dense_forgeries_are_found_in_a_large_batch() {
    let valid_batch = create_valid_batch(700);
    for forged_indices in [&[0][..], &[127, 128], &[255, 256, 699], &[5, 130, 300, 400, 698]] {
        let mut batch = valid_batch.clone();
        forged_indices.iter().for_each(|&index| batch[index].digest[0] ^= 1);
        assert_invalid_indices(&batch, forged_indices);
    }
}

#[test]
fn kernels_produce_equal_hints_in_every_chunk_and_replace_wrong_ones() {
    let batch = create_valid_batch(2049);
    let mut expected = None;
    // The first backend is the library, which produces no hints.
    for backend in Backend::list_supported().into_iter().skip(1) {
        for initial_hint in [MISSING_HINT, [7; 32]] {
            let mut hints = vec![initial_hint; batch.len()];
            assert!(backend.verify_batch_with_hints(&batch, &mut hints));
            assert!(!hints.contains(&initial_hint), "{backend:?}");
            assert!(*expected.get_or_insert_with(|| hints.clone()) == hints, "{backend:?}");
        }
    }
}

#[test]
fn many_signatures_by_few_keys_verify() {
    let mut rng = create_rng();
    let keys = [1, 2, 3].map(|byte| SigningKey::from_seed(&[byte; 32]));
    let mut batch: Vec<_> =
        (0..300).map(|index| sign_random_digest(&keys[index % 3], &mut rng)).collect();
    batch.extend_from_within(..10);
    assert_invalid_indices(&batch, &[]);
    batch[4].public_key = keys[0].get_public_key();
    assert_invalid_indices(&batch, &[4]);
}

/// Set `QUORUMPAY_FUZZ_SEEDS` to run more than 64 seeds.
#[test]
fn randomly_mutated_batches_match_the_reference() {
    let seed_count = std::env::var("QUORUMPAY_FUZZ_SEEDS").map_or(64, |text| text.parse().unwrap());
    let encodings = [list_boundary_encodings(), list_small_order_encodings()].concat();
    for seed in 0..seed_count {
        let mut rng = StdRng::seed_from_u64(seed);
        let mutation_probability = [0.0, 0.02, 0.5][rng.random_range(0..3)];
        let mut batch = Vec::new();
        for _ in 0..rng.random_range(1..80) {
            let mut signed = sign_random_digest(&SigningKey::from_seed(&rng.random()), &mut rng);
            let is_mutated = rng.random_bool(mutation_probability);
            let [commitment, response] = signed.signature.as_chunks_mut().0 else { unreachable!() };
            for field in [&mut signed.public_key, commitment, response] {
                match rng.random_range(0..5) {
                    0 if is_mutated => *field = [0; 32],
                    1 if is_mutated => *field = rng.random(),
                    2 | 3 if is_mutated => *field = encodings[rng.random_range(0..encodings.len())],
                    _ => {}
                }
            }
            batch.push(signed);
        }
        let expected: Vec<_> =
            (0..batch.len()).filter(|&index| !verify_with_reference(&batch[index])).collect();
        assert_invalid_indices(&batch, &expected);
        batch.retain(verify_with_reference);
        assert_invalid_indices(&batch, &[]);
    }
}

/// `y = 2` is not on the curve.
const UNDECODABLE_KEY: [u8; 32] = {
    let mut encoding = [0; 32];
    encoding[0] = 2;
    encoding
};

#[test]
fn missing_and_undecodable_prepared_keys_affect_only_their_own_signatures() {
    let SignedDigest { public_key, digest, signature } = create_valid_batch(1)[0];
    let batch = [0, 1, 2, 1, usize::MAX].map(|key_index| PreparedSignature {
        key_index,
        digest,
        signature,
    });
    for backend in Backend::list_supported() {
        let keys = PreparedKeys::with_backend(backend, &[UNDECODABLE_KEY, public_key]);
        for prepared in batch {
            assert_eq!(keys.verify_batch(&[prepared; 4]), prepared.key_index == 1, "{backend:?}");
        }
        assert_eq!(keys.find_invalid(&batch), [0, 2, 4], "{backend:?}");
        assert_eq!(PreparedKeys::with_backend(backend, &[]).find_invalid(&batch), [0, 1, 2, 3, 4]);
    }
}

#[test]
fn valid_public_keys_decode_and_have_large_order() {
    assert!(is_valid_public_key(&SigningKey::from_seed(&[0; 32]).get_public_key()));
    assert!(!is_valid_public_key(&UNDECODABLE_KEY));
    assert!(!list_small_order_encodings().iter().any(is_valid_public_key));

    let valid_keys =
        Vec::from_iter((0..41).map(|byte| SigningKey::from_seed(&[byte; 32]).get_public_key()));
    for backend in Backend::list_supported() {
        assert!((0..=41).all(|count| backend.are_valid_public_keys(&valid_keys[..count])));
        for invalid_key in list_small_order_encodings().into_iter().chain([UNDECODABLE_KEY]) {
            for index in 0..valid_keys.len() {
                let mut keys = valid_keys.clone();
                keys[index] = invalid_key;
                assert!(!backend.are_valid_public_keys(&keys), "{backend:?}, index {index}");
            }
        }
    }
}

#[test]
fn small_order_comparison_matches_exactly_the_small_order_encodings() {
    let encodings = list_small_order_encodings();
    for encoding in &encodings {
        assert!(has_small_order(encoding));
        for bit in 0..256 {
            let mut neighbor = *encoding;
            neighbor[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(has_small_order(&neighbor), encodings.contains(&neighbor));
        }
    }
}
