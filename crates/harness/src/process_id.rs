//! The name of one process of a network.

use std::fmt;

use crate::workload::Role;

/// A relay has the index of its validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProcessId {
    pub role: Role,
    pub index: usize,
}

impl ProcessId {
    pub const fn validator(index: usize) -> Self {
        Self { role: Role::Validator, index }
    }

    pub const fn relay(index: usize) -> Self {
        Self { role: Role::Relay, index }
    }

    pub const fn gateway(index: usize) -> Self {
        Self { role: Role::Gateway, index }
    }

    pub const fn indexer(index: usize) -> Self {
        Self { role: Role::Indexer, index }
    }

    pub fn get_role_name(self) -> &'static str {
        match self.role {
            Role::Validator => "validator",
            Role::Relay => "relay",
            Role::Gateway => "gateway",
            Role::Indexer => "indexer",
        }
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.get_role_name(), self.index)
    }
}
