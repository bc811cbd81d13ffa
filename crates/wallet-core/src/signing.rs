//! Keys that a wallet holds, and keys that stay in an HSM or a KMS.

use std::time::Duration;

use quorumpay_crypto::{SignedDigest, verify_signature};
use quorumpay_protocol::{
    Address, Hash, NetworkId, Signature, SignedTransfer, SigningKey, Transfer,
    access::{AccountQuery, QueryScope},
    expiry::{Cancellation, Confirmation, ExpiryRequest, ProvenRevocation, Revocation, Suspension},
    preflight::{Preflight, SignedPreflight},
    proposal::{Proposal, SignedProposal},
};

use crate::{ExpiryStep, RequestError};

/// A KMS answers in tens of milliseconds, and its client library retries within seconds.
pub const SIGNER_TIMEOUT: Duration = Duration::from_secs(10);

/// What signs a wallet's transfers.
#[derive(Clone, Debug)]
pub enum AccountKey {
    Local(SigningKey),
    /// Each signature is an [`Action::Sign`](crate::Action::Sign).
    External(Address),
}

impl From<SigningKey> for AccountKey {
    fn from(key: SigningKey) -> Self {
        Self::Local(key)
    }
}

impl AccountKey {
    pub fn get_address(&self) -> Address {
        match self {
            Self::Local(key) => key.into(),
            Self::External(address) => *address,
        }
    }
}

/// Does what [`AccountQuery::sign`] does, with any signer of `address`.
pub async fn sign_account_query<F: Future<Output = Result<Signature, String>>>(
    network_id: &NetworkId,
    address: Address,
    scope: QueryScope,
    now: Duration,
    sign_digest: impl FnOnce(Hash) -> F,
) -> Result<AccountQuery, RequestError> {
    let expires_at = now.saturating_add(AccountQuery::DEFAULT_LIFETIME).as_secs();
    let digest = AccountQuery::compute_digest(network_id, &address, scope, expires_at);
    let signature = check_signature(&address, digest, sign_digest(digest).await)?;
    Ok(AccountQuery { expires_at, signature })
}

/// Does what [`Proposal::sign`] does, with any signer of the slot's sender.
pub async fn sign_proposal<F: Future<Output = Result<Signature, String>>>(
    network_id: &NetworkId,
    proposal: Proposal,
    sign_digest: impl FnOnce(Hash) -> F,
) -> Result<SignedProposal, RequestError> {
    let digest = proposal.compute_digest(network_id);
    let signature = check_signature(&proposal.slot.sender, digest, sign_digest(digest).await)?;
    Ok(SignedProposal { proposal, signature })
}

/// Does what [`Preflight::sign`] does, with any signer of the preflight's account.
pub async fn sign_preflight<F: Future<Output = Result<Signature, String>>>(
    network_id: &NetworkId,
    preflight: Preflight,
    sign_digest: impl FnOnce(Hash) -> F,
) -> Result<SignedPreflight, RequestError> {
    let Some((slot, digest)) =
        preflight.get_private_slot().zip(preflight.compute_digest(network_id))
    else {
        return Ok(preflight.into());
    };
    let signature = check_signature(&slot.sender, digest, sign_digest(digest).await)?;
    Ok(SignedPreflight { preflight, signature: Some(signature) })
}

/// Signs `step` with any signer of the slot's sender. A confirmation takes two signatures.
pub async fn sign_expiry_step<F: Future<Output = Result<Signature, String>>>(
    network_id: &NetworkId,
    step: &ExpiryStep,
    sign_digest: impl Fn(Hash) -> F,
) -> Result<ExpiryRequest, RequestError> {
    let slot = *step.get_slot();
    let sign = |digest| {
        let signature = sign_digest(digest);
        async move { check_signature(&slot.sender, digest, signature.await) }
    };
    let decision = match step {
        ExpiryStep::Revoke(_) => {
            let signature = sign(Suspension::compute_id(network_id, &slot).0).await?;
            return Ok(ExpiryRequest::Suspension(Suspension { slot, signature }));
        }
        ExpiryStep::CompleteRevocation(_, proof) => {
            let signature = sign(Revocation::compute_id(network_id, &slot).0).await?;
            let suspension_proof = (**proof).clone();
            return Ok(ExpiryRequest::ProvenRevocation(ProvenRevocation {
                slot,
                signature,
                suspension_proof,
            }));
        }
        ExpiryStep::Decide(decision) => decision,
    };
    let id = decision.compute_id(network_id);
    let signature = sign(id.0).await?;
    Ok(match decision.get_revocation_proof().cloned() {
        Some(revocation_proof) => {
            ExpiryRequest::Cancellation(Cancellation { slot, signature, revocation_proof })
        }
        None => ExpiryRequest::Confirmation(Confirmation {
            transfer: SignedTransfer { transfer: Transfer::clone(decision), signature },
            signature: sign(Confirmation::compute_digest(&slot, &id)).await?,
        }),
    })
}

/// Returns a signer's signature of `digest`, or `signer_failed` unless it is valid for `address`.
#[doc(hidden)]
pub fn check_signature(
    address: &Address,
    digest: Hash,
    result: Result<Signature, String>,
) -> Result<Signature, RequestError> {
    let cause = match result {
        Ok(signature)
            if verify_signature(&SignedDigest { public_key: address.0, digest, signature }) =>
        {
            return Ok(signature);
        }
        Ok(_) => "its signature is not valid for the account's key".into(),
        Err(cause) => cause,
    };
    Err(RequestError::new("signer_failed", cause))
}
