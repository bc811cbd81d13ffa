//! Restores an account whose store is older than its transfers, as after the recovery of a backup.

use quorumpay_http::schema::Integer;
use quorumpay_protocol::Certificate;
use quorumpay_wallet::{
    Action, ActionResult, Progress, RestorePolicy, RestoreState, WalletError,
    fetch_last_certificate,
};

use super::{Responder, worker::Worker};
use crate::{
    ServiceError,
    schema::{Restoration, RestoreOptions},
    store::Rollback,
};

pub(super) struct RunningRestore {
    /// Those of the latest call.
    options: RestoreOptions,
    responders: Vec<Responder>,
}

type RestoreOutcome = (Vec<Responder>, Result<Restoration, ServiceError>);

impl RestoreOptions {
    fn get_policy(&self) -> RestorePolicy {
        if self.accept_quorum { RestorePolicy::Quorum } else { RestorePolicy::AllValidators }
    }
}

impl Worker<'_> {
    pub(super) fn start_restore(&mut self, options: RestoreOptions, responder: Responder) {
        let mut responders = self.restore.take().map_or(Vec::new(), |restore| restore.responders);
        responders.retain(|responder| !responder.is_closed());
        responders.push(responder);
        self.machine.request_restore(options.get_policy());
        self.restore = Some(RunningRestore { options, responders });
    }

    /// Returns the outcome if the restore has ended.
    pub(super) async fn advance_restore(&mut self) -> Result<Option<RestoreOutcome>, ServiceError> {
        let Some(RunningRestore { options, .. }) = self.restore else { return Ok(None) };
        let progress = self.machine.get_progress();
        let outcome = match progress.restore {
            RestoreState::Running(_) => return Ok(None),
            RestoreState::Needed if progress.account_lock.is_none() => {
                self.machine.request_restore(options.get_policy());
                return Ok(None);
            }
            RestoreState::Needed => Err(progress.get_restore_error()),
            RestoreState::Unconfirmed { reply_count } => {
                // After a rollback, only the absent validator may have the account's last transfer.
                if self.view.get_rollback().is_accepted {
                    self.machine.withdraw_restore();
                }
                let validator_count = self.accounts.network.get_committee().get_size();
                Err(WalletError::RestoreUnconfirmed { reply_count, validator_count })
            }
            RestoreState::NotNeeded => {
                self.import_history().await?;
                if options.accept_missing_history {
                    if self.machine.get_progress().missing_transfer_count > 0 {
                        self.view.set_tracked_history(false)?;
                    }
                    self.machine.accept_missing_history();
                }
                self.view.set_rollback(Rollback { is_accepted: true, ..self.view.get_rollback() });
                let progress = self.machine.get_progress();
                Ok(Restoration {
                    next_sequence: progress.next_sequence.into(),
                    missing_transfer_count: Integer(progress.missing_transfer_count),
                })
            }
        };
        Ok(self.restore.take().map(|restore| (restore.responders, outcome.map_err(Into::into))))
    }

    /// Imports the last transfer from the validators, and the other missing ones that an indexer retains, until one fails.
    async fn import_history(&mut self) -> Result<(), ServiceError> {
        let Progress { next_sequence, missing_sequences, .. } = self.machine.get_progress();
        if missing_sequences.last().is_some_and(|range| range.end == next_sequence.0)
            && let Some(last) = next_sequence.get_previous()
            && let Some(found) =
                fetch_last_certificate(&self.accounts.network, &self.signer, last).await
        {
            self.import_certificate(&found).await?;
        }
        for mut range in self.machine.get_progress().missing_sequences {
            while !range.is_empty() {
                let end =
                    range.end.min(range.start + quorumpay_wallet::MAX_FETCHED_CERTIFICATES as u64);
                let action = Action::FetchCertificates(range.start..end);
                let result = self.accounts.routes.perform_action(&self.signer, 0, action).await;
                let ActionResult::FetchCertificates(certificates) = result else { return Ok(()) };
                range.start += certificates.len().max(1) as u64;
                for certificate in certificates {
                    self.import_certificate(&certificate).await?;
                }
            }
        }
        Ok(())
    }

    async fn import_certificate(&mut self, certificate: &Certificate) -> Result<(), ServiceError> {
        // An import fails without any change: for a missing entry, or an invalid certificate.
        while self.machine.import_certificate(certificate).is_err()
            && self.view.fetch_missing(&self.accounts.store, &self.record.name).await?
        {}
        Ok(())
    }
}
