//! The specification of delivery, deferral, retries, archiving and pruning.

use std::fmt;

use super::accounts::{Accounts, Certificate, MAX_ACCOUNT_COUNT, MAX_SLOT_COUNT};
use super::config::{Config, Rule};
use crate::config::ConfigError;
use crate::index_set::IndexSet;
use crate::operation::{Operation, SlotStatus};

/// One atomic step, chosen by the adversary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The validator applies, defers or skips a certificate, and acknowledges it.
    Deliver(Certificate),
    /// The validator applies a deferred certificate.
    Retry(Certificate),
    /// The checkpoint advances by a certificate that is settled at the validator.
    AdvanceCheckpoint(Certificate),
    /// The validator deletes the archive records that the checkpoint covers.
    Prune,
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Deliver(certificate) => write!(f, "deliver {certificate}"),
            Self::Retry(certificate) => write!(f, "retry {certificate}"),
            Self::AdvanceCheckpoint(certificate) => write!(f, "checkpoint {certificate}"),
            Self::Prune => write!(f, "prune the archive"),
        }
    }
}

/// One validator's ledger, and the certificates that it has acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub accounts: Accounts,
    /// Sorted, without duplicates.
    pub delivered: Vec<Certificate>,
    /// Sorted, without duplicates.
    pub deferred: Vec<Certificate>,
    /// The accounts that were scheduled for a retry and have an applicable deferred certificate.
    pub retry_accounts: IndexSet,
    /// The unpruned records, in apply order.
    pub archive: Vec<Certificate>,
    pub checkpoint: Accounts,
}

/// The transition system of one [`Config`].
#[derive(Clone, Debug)]
pub struct LedgerModel {
    pub(super) config: Config,
    /// Every certificate within the bounds.
    certificates: Vec<Certificate>,
}

impl LedgerModel {
    /// Validates `config` and enumerates its certificates.
    pub fn new(config: Config) -> Result<Self, ConfigError> {
        for (name, value, maximum) in [
            ("account count", config.account_count, MAX_ACCOUNT_COUNT),
            ("slot count", config.slot_count, MAX_SLOT_COUNT),
        ] {
            if !(1..=maximum).contains(&value) {
                return Err(ConfigError::LedgerBound { name, value, maximum });
            }
        }
        let mut certificates = Vec::new();
        for sender in 0..config.account_count {
            for sequence in 0..config.slot_count {
                let releases =
                    (0..=config.max_amount).map(|reserve| (Operation::Release(reserve), None));
                let transfers = (1..=config.max_amount).flat_map(|amount| {
                    (0..config.account_count)
                        .map(move |recipient| (Operation::Transfer(amount), Some(recipient)))
                });
                for (operation, recipient) in releases.chain(transfers) {
                    certificates.push(Certificate { sender, sequence, operation, recipient });
                }
            }
        }
        Ok(Self { config, certificates })
    }

    /// Appends the actions that are enabled in `state`.
    pub(super) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for &certificate in &self.certificates {
            if !state.delivered.iter().any(|&other| self.are_conflicting(certificate, other)) {
                actions.push(Action::Deliver(certificate));
            }
        }
        actions.extend(self.list_retries(state).map(Action::Retry));
        if !self.config.has_archive {
            return;
        }
        for &certificate in &state.delivered {
            if state.accounts.is_settled(certificate)
                && state.checkpoint.is_applicable(certificate, &self.config)
            {
                actions.push(Action::AdvanceCheckpoint(certificate));
            }
        }
        actions.push(Action::Prune);
    }

    /// Whether voting never certifies both `first` and `second`.
    fn are_conflicting(&self, first: Certificate, second: Certificate) -> bool {
        first.shares_slot(second)
            && first != second
            && first.operation.excludes_operation(second.operation)
            && (self.config.has_rule(Rule::ReserveCoversTransfer)
                || first.operation.takes_lock() && second.operation.takes_lock())
    }

    fn list_retries(&self, state: &State) -> impl Iterator<Item = Certificate> {
        state.deferred.iter().copied().filter(|&certificate| {
            state.retry_accounts.contains(certificate.sender.into())
                && state.accounts.is_applicable(certificate, &self.config)
        })
    }

    /// Executes `action`, which must be enabled in `state`.
    pub(super) fn apply_action(&self, state: &mut State, action: Action) {
        match action {
            Action::Deliver(certificate) => self.deliver_certificate(state, certificate),
            Action::Retry(certificate) => self.commit_certificate(state, certificate),
            Action::AdvanceCheckpoint(certificate) => {
                state.checkpoint.apply_certificate(certificate, &self.config);
            }
            Action::Prune => state.archive.retain(|&record| {
                !self.is_discardable(&state.checkpoint, record, Rule::PruneOnlySettled)
            }),
        }
    }

    fn deliver_certificate(&self, state: &mut State, certificate: Certificate) {
        insert_sorted(&mut state.delivered, certificate);
        if self.is_discardable(&state.accounts, certificate, Rule::AcknowledgeOnlySettled) {
            return;
        }
        if state.accounts.is_applicable(certificate, &self.config) {
            self.commit_certificate(state, certificate);
        } else if self.config.has_rule(Rule::DeferSeveralPerSlot)
            || !state.deferred.iter().any(|other| other.shares_slot(certificate))
        {
            insert_sorted(&mut state.deferred, certificate);
        }
    }

    /// Applies and archives `certificate`, and schedules the retries that it may enable.
    fn commit_certificate(&self, state: &mut State, certificate: Certificate) {
        let config = &self.config;
        let advances_sequence = state.accounts.get_status(certificate) == SlotStatus::Open;
        state.accounts.apply_certificate(certificate, config);
        if config.has_archive && (advances_sequence || config.has_rule(Rule::ArchiveUnsettled)) {
            state.archive.push(certificate);
        }
        state
            .deferred
            .retain(|&other| !self.is_discardable(&state.accounts, other, Rule::DeferUntilSettled));
        if advances_sequence || config.has_rule(Rule::RetryAfterRefund) {
            state.retry_accounts.insert(certificate.sender.into());
        }
        if let Some(recipient) = certificate.recipient {
            state.retry_accounts.insert(recipient.into());
        }
        state.retry_accounts = self.list_retries(state).map(|retry| retry.sender.into()).collect();
    }

    /// Whether `certificate` is settled in `accounts` or, without `rule`, its sequence has passed.
    fn is_discardable(&self, accounts: &Accounts, certificate: Certificate, rule: Rule) -> bool {
        if self.config.has_rule(rule) {
            accounts.is_settled(certificate)
        } else {
            accounts.get_status(certificate) != SlotStatus::Open
        }
    }
}

fn insert_sorted(certificates: &mut Vec<Certificate>, certificate: Certificate) {
    if let Err(index) = certificates.binary_search(&certificate) {
        certificates.insert(index, certificate);
    }
}
