//! The interface to a key outside the process.

use std::{error::Error, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use quorumpay_protocol::{
    Address, Hash, NetworkId, Signature, SigningKey,
    access::{AccountQuery, QueryScope},
    preflight::{Preflight, SignedPreflight},
    proposal::{Proposal, SignedProposal},
};
use tokio::time::timeout;

use crate::{RequestError, SIGNER_TIMEOUT, check_signature, sign_account_query};

pub type SignerError = Box<dyn Error + Send + Sync>;

/// An account's key in an HSM or a KMS. It signs transfers, and the queries that read them.
///
/// An error or an invalid signature fails the payments of that transfer. [`SIGNER_TIMEOUT`] fails only
/// those that have a timeout of their own.
pub trait Signer: Send + Sync + 'static {
    /// Returns the RFC 8032 signature of the 32-byte message `digest`.
    fn sign_digest(&self, digest: Hash) -> BoxFuture<'_, Result<Signature, SignerError>>;

    /// Returns whether the key is in this process. Its preflights and proposals then skip the check of the
    /// signature, which costs several times as much as making it.
    #[doc(hidden)]
    fn is_local(&self) -> bool {
        false
    }
}

impl Signer for SigningKey {
    fn sign_digest(&self, digest: Hash) -> BoxFuture<'_, Result<Signature, SignerError>> {
        Box::pin(async move { Ok(self.sign(&digest)) })
    }

    fn is_local(&self) -> bool {
        true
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

    pub async fn sign_preflight(
        &self,
        preflight: Preflight,
    ) -> Result<SignedPreflight, RequestError> {
        let Some(digest) = preflight.compute_digest(&self.network_id) else {
            return Ok(preflight.into());
        };
        Ok(SignedPreflight { preflight, signature: Some(self.sign_request(digest).await?) })
    }

    pub async fn sign_proposal(&self, proposal: Proposal) -> Result<SignedProposal, RequestError> {
        let signature = self.sign_request(proposal.compute_digest(&self.network_id)).await?;
        Ok(SignedProposal { proposal, signature })
    }

    async fn sign_request(&self, digest: Hash) -> Result<Signature, RequestError> {
        match self.sign_digest(digest).await {
            Ok(signature) if self.signer.is_local() => Ok(signature),
            result => check_signature(&self.address, digest, result),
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
