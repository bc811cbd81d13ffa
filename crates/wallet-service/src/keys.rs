//! Where the accounts' keys are.

use std::sync::Arc;

use futures::future::BoxFuture;
use quorumpay_crypto::sha256;
use quorumpay_protocol::{Address, SigningKey};
use quorumpay_wallet::{AccountKey, Signer, SignerError};
use zeroize::Zeroizing;

const DERIVATION_DOMAIN: &[u8] = b"QuorumPay wallet service account key 1";

/// The key of one account.
pub struct AccountKeyHandle {
    pub(crate) key: AccountKey,
    pub(crate) signer: Arc<dyn Signer>,
}

impl AccountKeyHandle {
    /// Returns the handle of a key in an HSM or a KMS.
    pub fn from_signer(address: Address, signer: Arc<dyn Signer>) -> Self {
        Self { key: AccountKey::External(address), signer }
    }
}

impl From<SigningKey> for AccountKeyHandle {
    fn from(key: SigningKey) -> Self {
        Self { key: key.clone().into(), signer: Arc::new(key) }
    }
}

/// Maps each account name to a key of its own, which nothing else signs with.
pub trait KeySource: Send + Sync + 'static {
    /// Returns a public name for the whole set of keys. A store opens only with the one of its creation.
    fn get_identity(&self) -> String;

    /// Returns the key of `account`, which is the same at every call, also the first.
    fn load_key<'a>(
        &'a self,
        account: &'a str,
    ) -> BoxFuture<'a, Result<AccountKeyHandle, SignerError>>;
}

/// Derives every key from the seed of one master key.
pub struct SeedKeys(pub SigningKey);

impl SeedKeys {
    pub fn derive_key(&self, account: &str) -> SigningKey {
        // The name is hashed first, so that no input extends another.
        let name_hash = sha256(&[account.as_bytes()]);
        let seed = Zeroizing::new(sha256(&[DERIVATION_DOMAIN, self.0.get_seed(), &name_hash]));
        SigningKey::from_seed(&seed)
    }
}

impl KeySource for SeedKeys {
    fn get_identity(&self) -> String {
        format!("seed with the public key {}", hex::encode(self.0.get_public_key()))
    }

    fn load_key<'a>(
        &'a self,
        account: &'a str,
    ) -> BoxFuture<'a, Result<AccountKeyHandle, SignerError>> {
        Box::pin(async move { Ok(self.derive_key(account).into()) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another derivation would lose every account's money.
    #[test]
    fn derivation_matches_its_test_vector() {
        let key = SeedKeys(SigningKey::from_seed(&[7; 32])).derive_key("alice");
        assert_eq!(
            hex::encode(key.get_seed()),
            "2eb3661b650d0ab56866a2805340145bd9e6bcb8a63f9c7aa1aae62802195cba"
        );
    }
}
