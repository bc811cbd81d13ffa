//! The accounts, and the effect of one certificate on them.

use std::fmt;

use super::config::{Config, Rule};
use crate::operation::{Operation, SlotStatus};

/// Three accounts form a chain of credits that passes through an intermediate account.
pub const MAX_ACCOUNT_COUNT: u8 = 3;
/// Four slots allow several holds before a gap in the sequence.
pub const MAX_SLOT_COUNT: u8 = 4;

/// A certified transfer or release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Certificate {
    pub sender: u8,
    pub sequence: u8,
    pub operation: Operation,
    /// `None` for a release.
    pub recipient: Option<u8>,
}

impl Certificate {
    pub(super) fn shares_slot(self, other: Self) -> bool {
        (self.sender, self.sequence) == (other.sender, other.sequence)
    }
}

impl fmt::Display for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "slot {} of a{}: {}", self.sequence, self.sender, self.operation)?;
        self.recipient.map_or(Ok(()), |recipient| write!(f, " to a{recipient}"))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Account {
    /// Signed, so that an overdraft violates an invariant instead of overflowing.
    pub balance: i16,
    pub next_sequence: u8,
    pub credit_count: u8,
    /// The hold of each slot. As in a stored row, 0 means that there is none.
    pub holds: [u8; MAX_SLOT_COUNT as usize],
}

/// Entries beyond [`Config::account_count`] stay empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Accounts(pub [Account; MAX_ACCOUNT_COUNT as usize]);

impl Accounts {
    pub fn build_genesis(config: &Config) -> Self {
        let mut accounts = Self::default();
        for index in 0..config.account_count {
            accounts.get_account_mut(index).balance = config.genesis_balance.into();
        }
        accounts
    }

    pub fn get_account(&self, index: u8) -> &Account {
        &self.0[usize::from(index)]
    }

    pub fn get_account_mut(&mut self, index: u8) -> &mut Account {
        &mut self.0[usize::from(index)]
    }

    /// The sum of all balances and holds.
    pub fn compute_supply(&self) -> i16 {
        let holds = self.0.iter().flat_map(|account| account.holds).map(i16::from);
        self.0.iter().map(|account| account.balance).chain(holds).sum()
    }

    /// The status of the slot of `certificate`.
    pub fn get_status(&self, certificate: Certificate) -> SlotStatus {
        let sender = self.get_account(certificate.sender);
        match sender.holds[usize::from(certificate.sequence)] {
            _ if certificate.sequence >= sender.next_sequence => SlotStatus::Open,
            0 => SlotStatus::Closed,
            hold => SlotStatus::Held(hold),
        }
    }

    pub fn is_settled(&self, certificate: Certificate) -> bool {
        self.get_status(certificate).is_settled(certificate.operation)
    }

    /// Whether `certificate` is unsettled and need not be deferred.
    pub fn is_applicable(&self, certificate: Certificate, config: &Config) -> bool {
        if self.get_status(certificate) != SlotStatus::Open {
            return !self.is_settled(certificate);
        }
        let sender = self.get_account(certificate.sender);
        certificate.sequence == sender.next_sequence
            && (sender.balance >= certificate.operation.get_debit().into()
                || certificate.recipient.is_none() && !config.has_rule(Rule::DeferUnfundedRelease))
    }

    /// Applies `certificate`, which must be applicable.
    pub fn apply_certificate(&mut self, certificate: Certificate, config: &Config) {
        let status = self.get_status(certificate);
        let debit = i16::from(certificate.operation.get_debit());
        let sender = self.get_account_mut(certificate.sender);
        if status == SlotStatus::Open {
            sender.next_sequence += 1;
            sender.balance -= debit;
        } else if config.has_rule(Rule::RefundRemainder) {
            sender.balance += i16::from(status.get_hold()) - debit;
        }
        sender.holds[usize::from(certificate.sequence)] =
            status.apply_operation(certificate.operation).get_hold();
        if let Some(recipient) = certificate.recipient {
            self.credit_account(recipient, debit);
        }
    }

    pub fn credit_account(&mut self, index: u8, amount: i16) {
        let account = self.get_account_mut(index);
        account.balance += amount;
        account.credit_count += 1;
    }
}
