//! Fast signing with keys that protect nothing. The signatures are exactly those of RFC 8032.
//!
//! The public key is not derived, which halves the cost of a key that signs once. Signatures of one
//! message under two different public keys reveal the secret scalar, and so does the timing of the
//! SIMD kernel. AWS-LC's C function is called directly because `aws-lc-rs` derives the public key in
//! every constructor.
#![allow(unsafe_code)]

use quorumpay_crypto::{SignedDigest, SigningKey};
use quorumpay_protocol::{NetworkId, SignedTransfer, Transfer, compute_transfer_ids};

/// An RFC 8032 secret key.
pub type Seed = [u8; 32];

/// Returns what [`Transfer::sign`] returns if `seed` is the sender's, and else a forgery.
pub fn sign_transfer(network_id: &NetworkId, seed: &Seed, transfer: Transfer) -> SignedTransfer {
    let mut signed = SignedDigest {
        public_key: transfer.get_slot().sender.0,
        digest: transfer.compute_id(network_id).0,
        signature: [0; 64],
    };
    sign_digest(seed, &mut signed);
    SignedTransfer { transfer, signature: signed.signature }
}

/// Does what [`sign_transfer`] does, for `transfers[i]` with `seeds[i]`.
pub fn sign_transfers(
    network_id: &NetworkId,
    seeds: &[Seed],
    transfers: &mut [&mut SignedTransfer],
) {
    let ids = compute_transfer_ids(network_id, transfers.iter().map(|each| &each.transfer));
    let mut batch = Vec::from_iter(transfers.iter().zip(ids).map(|(signed, id)| SignedDigest {
        public_key: signed.transfer.get_slot().sender.0,
        digest: id.0,
        signature: [0; 64],
    }));
    sign_digests(seeds, &mut batch);
    transfers.iter_mut().zip(batch).for_each(|(signed, each)| signed.signature = each.signature);
}

pub fn derive_public_keys(seeds: &[Seed]) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = select_kernel(seeds.len()) {
        return kernel.derive_disposable_keys(seeds);
    }
    seeds.iter().map(|seed| SigningKey::from_seed(seed).get_public_key()).collect()
}

pub fn sign_digests(seeds: &[Seed], batch: &mut [SignedDigest]) {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = select_kernel(seeds.len()) {
        return kernel.sign_with_disposable_keys(seeds, batch);
    }
    seeds.iter().zip(batch).for_each(|(seed, signed)| sign_digest(seed, signed));
}

/// Returns the process's SIMD kernel if it is faster than AWS-LC for `key_count` keys.
#[cfg(target_arch = "x86_64")]
fn select_kernel(key_count: usize) -> Option<quorumpay_ed25519_simd::Kernel> {
    use quorumpay_crypto::Backend;

    let Backend::Simd(kernel) = Backend::get_selected() else { return None };
    // The thresholds are measured in journal/load-generator.md.
    (key_count >= if kernel.uses_avx512() { 2 } else { 64 }).then_some(kernel)
}

fn sign_digest(seed: &Seed, signed: &mut SignedDigest) {
    let private_key = [*seed, signed.public_key];
    // SAFETY: the function writes 64 bytes, and reads the message and a 64-byte key.
    let status = unsafe {
        aws_lc_sys::ED25519_sign(
            signed.signature.as_mut_ptr(),
            signed.digest.as_ptr(),
            signed.digest.len(),
            private_key.as_flattened().as_ptr(),
        )
    };
    assert_eq!(status, 1, "ED25519_sign returned status {status}");
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn signatures_equal_those_of_signing_keys() {
        let test = TestNetwork::new(4, &[9; 20]);
        let seeds =
            Vec::from_iter((0..20).map(|index| *TestNetwork::derive_account_key(index).get_seed()));
        let sign = |index| test.sign_transfer(index, 0, &[(1, 1), (2, 2)][index % 2..]);
        let (id, expected) = (test.network.get_id(), Vec::from_iter((0..20).map(sign)));
        assert_eq!(sign_transfer(id, &seeds[0], expected[0].transfer.clone()), expected[0]);
        for count in [0, 1, 20] {
            let mut actual = expected[..count].to_vec();
            actual.iter_mut().for_each(|signed| signed.signature = [0; 64]);
            sign_transfers(id, &seeds[..count], &mut Vec::from_iter(&mut actual));
            assert_eq!(actual, expected[..count]);
        }
    }

    #[cfg(target_arch = "x86_64")]
    #[test]
    fn every_kernel_derives_and_signs_as_aws_lc_does() {
        use crate::accounts::derive_secret;

        for kernel in quorumpay_ed25519_simd::Kernel::list_supported() {
            for count in [0, 1, 7, 8, 9, 5_000] {
                let seeds = Vec::from_iter((0..count).map(|index| derive_secret(count, "", index)));
                let expected = Vec::from_iter(seeds.iter().map(|seed| {
                    let (key, digest) = (SigningKey::from_seed(seed), seed.map(|byte| !byte));
                    let (public_key, signature) = (key.get_public_key(), key.sign(&digest));
                    SignedDigest { public_key, digest, signature }
                }));
                let keys = kernel.derive_disposable_keys(&seeds).into_iter().zip(&expected);
                let mut actual = Vec::from_iter(keys.map(|(public_key, signed)| SignedDigest {
                    public_key,
                    digest: signed.digest,
                    signature: [0; 64],
                }));
                kernel.sign_with_disposable_keys(&seeds, &mut actual);
                assert!(actual == expected, "{kernel:?} differs for {count} keys");
            }
        }
    }
}
