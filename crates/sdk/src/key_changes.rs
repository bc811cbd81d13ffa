//! Fetches key changes from a gateway once a reply has needed one.

use quorumpay_http::schema;
use quorumpay_protocol::{CertificateFile, limits::KEY_CHANGE_PAGE_LENGTH};
use quorumpay_wallet_core::RequestError;

use crate::{SdkError, client::Client, server::Server};

impl Client {
    /// Attaches the key changes that the proof of an expiry needs, so that it verifies offline.
    pub async fn complete_proof(&self, error: &mut SdkError) {
        let SdkError::Expired { proof: Some(bytes), .. } = error else { return };
        let mut file = CertificateFile::decode(bytes).expect("the proof is an encoded file");
        let committee = self.network.get_committee();
        if !file.get_proof_mut().attach_key_changes(committee) {
            self.fetch_key_changes(file.get_slot().sender).await;
        }
        *bytes = file.with_key_changes(committee).encode().into();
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
