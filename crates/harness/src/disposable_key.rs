//! Signing without deriving the public key, which halves the cost of a key that signs once.
//!
//! AWS-LC's C function is called directly because `aws-lc-rs` derives the public key in every
//! constructor. Signatures of one message under two different public keys reveal the secret scalar,
//! so this is only for keys that protect nothing.
#![allow(unsafe_code)]

use quorumpay_protocol::{Address, NetworkId, SignedTransfer, Transfer};

/// The seed, then the public key: AWS-LC's 64-byte private key format.
pub struct DisposableKey([[u8; 32]; 2]);

impl DisposableKey {
    /// The signatures are valid only if `address` is the public key of `seed`.
    pub(crate) fn new(seed: [u8; 32], address: Address) -> Self {
        Self([seed, address.0])
    }

    /// Returns what [`Transfer::sign`] returns for the key of the same seed.
    pub fn sign_transfer(&self, network_id: &NetworkId, transfer: Transfer) -> SignedTransfer {
        let id = transfer.compute_id(network_id).0;
        let mut signature = [0; 64];
        // SAFETY: the function writes 64 bytes, and reads `id.len()` bytes and a 64-byte key.
        let status = unsafe {
            aws_lc_sys::ED25519_sign(
                signature.as_mut_ptr(),
                id.as_ptr(),
                id.len(),
                self.0.as_flattened().as_ptr(),
            )
        };
        assert_eq!(status, 1, "ED25519_sign returned status {status}");
        SignedTransfer { transfer, signature }
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn signature_equals_that_of_a_signing_key() {
        let test = TestNetwork::new(4, &[1]);
        let (key, expected) =
            (TestNetwork::derive_account_key(0), test.sign_transfer(0, 0, &[(1, 1)]));
        let disposable_key = DisposableKey::new(*key.get_seed(), Address::from(&key));
        let actual = disposable_key.sign_transfer(test.network.get_id(), expected.transfer.clone());
        assert_eq!(actual, expected);
    }
}
