//! The interface to a key outside the process.

use std::{error::Error, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use quorumpay_protocol::{
    Address, Hash, NetworkId, Signature, SigningKey,
    access::{AccountQuery, QueryScope},
};
use tokio::time::timeout;

use crate::{RequestError, SIGNER_TIMEOUT, sign_account_query};

pub type SignerError = Box<dyn Error + Send + Sync>;

/// An account's key in an HSM or a KMS. It signs transfers, and the queries that read them.
///
/// An error or an invalid signature fails the payments of that transfer. [`SIGNER_TIMEOUT`] fails only
/// those that have a timeout of their own.
pub trait Signer: Send + Sync + 'static {
    /// Returns the RFC 8032 signature of the 32-byte message `digest`.
    fn sign_digest(&self, digest: Hash) -> BoxFuture<'_, Result<Signature, SignerError>>;
}

impl Signer for SigningKey {
    fn sign_digest(&self, digest: Hash) -> BoxFuture<'_, Result<Signature, SignerError>> {
        Box::pin(async move { Ok(self.sign(&digest)) })
    }
}

/// A [`Signer`] with its account and its timeout.
#[derive(Clone)]
pub struct AccountSigner {
    pub network_id: NetworkId,
    pub address: Address,
    pub signer: Arc<dyn Signer>,
}

impl AccountSigner {
    pub async fn sign_digest(&self, digest: Hash) -> Result<Signature, String> {
        match timeout(SIGNER_TIMEOUT, self.signer.sign_digest(digest)).await {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(_) => Err(format!("no signature after {SIGNER_TIMEOUT:?}")),
        }
    }

    pub async fn sign_query(
        &self,
        scope: QueryScope,
        now: Duration,
    ) -> Result<AccountQuery, RequestError> {
        sign_account_query(&self.network_id, self.address, scope, now, |digest| {
            self.sign_digest(digest)
        })
        .await
    }
}
