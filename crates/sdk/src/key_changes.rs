//! Fetches key changes from a gateway once a reply has needed one.

use quorumpay_http::schema;
use quorumpay_protocol::{Address, CertificateFile, FinalityProof, limits::KEY_CHANGE_PAGE_LENGTH};
use quorumpay_wallet_core::RequestError;

use crate::{SdkError, client::Client, server::Server};

impl Client {
    /// Asks the gateways in turn until the committee has another key change, and returns whether it has.
    /// A gateway that is cut off from the validators, or dishonest, answers without one.
    pub async fn fetch_new_key_changes(&self, address: Address) -> bool {
        let committee = self.network.get_committee();
        let change_count = committee.count_key_changes();
        for gateway in self.list_servers(address) {
            // A failure can follow valid pages.
            gateway.fetch_key_changes().await.ok();
            if committee.count_key_changes() > change_count {
                return true;
            }
        }
        false
    }

    /// Returns whether the committee has the key of each vote of `proof`, after a fetch if it lacks one.
    pub async fn fetch_proof_keys(&self, address: Address, proof: &FinalityProof) -> bool {
        let committee = self.network.get_committee();
        while proof.votes.iter().any(|vote| committee.get_public_key(vote.get_key_id()).is_none()) {
            if !self.fetch_new_key_changes(address).await {
                return false;
            }
        }
        true
    }

    /// Attaches the key changes that the proof of an expiry needs, or removes a proof that would not verify.
    pub async fn complete_proof(&self, error: &mut SdkError) {
        let SdkError::Expired { proof, .. } = error else { return };
        let Some(bytes) = proof.take() else { return };
        let file = CertificateFile::decode(&bytes).expect("the proof is an encoded file");
        if self.fetch_proof_keys(file.get_slot().sender, file.get_proof()).await {
            *proof = Some(file.with_key_changes(self.network.get_committee()).encode().into());
        }
    }
}

impl Server<'_> {
    /// Runs `operation`, and repeats it if it has failed for lack of a key change.
    pub async fn run_with_key_changes<T, F: Future<Output = Result<T, RequestError>>>(
        self,
        operation: impl Fn(Self) -> F,
    ) -> Result<T, RequestError> {
        let committee = self.0.network.get_committee();
        let change_count = committee.count_key_changes();
        let result = operation(self).await;
        if committee.has_missing_key_hint() {
            // After a failure here, the next reply that needs the change repeats the hint.
            self.fetch_key_changes().await.ok();
            committee.take_missing_key_hint();
        }
        match result {
            Err(_) if committee.count_key_changes() > change_count => operation(self).await,
            result => result,
        }
    }

    pub async fn fetch_key_changes(self) -> Result<(), RequestError> {
        let (committee, mut start) = (self.0.network.get_committee(), 0);
        // Only valid, distinct changes continue the list.
        while start <= committee.count_key_changes() {
            let body: schema::KeyChanges = self.0.get_json(&format!("key-changes/{start}")).await?;
            let page = body.parse().map_err(|error| self.0.report_invalid(error))?;
            let is_last = page.len() < KEY_CHANGE_PAGE_LENGTH;
            committee.add_key_changes(page).map_err(|error| self.0.report_invalid(error))?;
            if is_last {
                break;
            }
            start += KEY_CHANGE_PAGE_LENGTH;
        }
        Ok(())
    }
}
