//! The keys of emulated wallets. A thread signs their pending digests together, like its transfers.

use std::sync::Arc;

use futures::future::BoxFuture;
use quorumpay_crypto::SignedDigest;
use quorumpay_protocol::{Hash, Signature};
use quorumpay_wallet::{AccountSigner, Signer, SignerError};
use tokio::sync::{mpsc, oneshot};

use crate::{disposable_key::sign_digests, generator::Plan};

/// The index of an account, a digest, and the receiver of its signature.
type SignatureRequest = (u32, Hash, oneshot::Sender<Signature>);

const MAX_BATCH_SIGNATURES: usize = 256;

#[derive(Clone)]
pub struct BatchSigner(mpsc::UnboundedSender<SignatureRequest>);

impl BatchSigner {
    /// Starts a task that ends with the last clone.
    pub fn start(plan: &Plan) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<SignatureRequest>();
        let (accounts, mut requests) = (plan.accounts.clone(), Vec::new());
        tokio::spawn(async move {
            while receiver.recv_many(&mut requests, MAX_BATCH_SIGNATURES).await > 0 {
                let prepare_signature = |&(account, digest, _): &SignatureRequest| {
                    let public_key = accounts.get_address(account).0;
                    let unsigned = SignedDigest { public_key, digest, signature: [0; 64] };
                    (accounts.derive_seed(account), unsigned)
                };
                let (seeds, mut batch): (Vec<_>, Vec<_>) =
                    requests.iter().map(prepare_signature).unzip();
                sign_digests(&seeds, &mut batch);
                for ((.., responder), signed) in requests.drain(..).zip(batch) {
                    responder.send(signed.signature).ok();
                }
            }
        });
        Self(sender)
    }

    pub fn create_account_signer(&self, plan: &Plan, account: u32) -> AccountSigner {
        AccountSigner {
            network_id: *plan.network.get_id(),
            address: plan.accounts.get_address(account),
            signer: Arc::new(AccountKey { account, signer: self.clone() }),
        }
    }
}

struct AccountKey {
    account: u32,
    signer: BatchSigner,
}

impl Signer for AccountKey {
    fn sign_digest(&self, digest: Hash) -> BoxFuture<'_, Result<Signature, SignerError>> {
        let (responder, signature) = oneshot::channel();
        self.signer.0.send((self.account, digest, responder)).ok();
        Box::pin(async { Ok(signature.await?) })
    }

    fn is_local(&self) -> bool {
        true
    }
}
