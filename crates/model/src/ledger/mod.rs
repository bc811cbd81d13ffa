//! An explicit-state model of the apply rules, with releases, holds and deferral.
//!
//! One validator receives certificates in any order and any number of times. The adversary may
//! deliver every certificate within the bounds of a [`Config`] that conflicts with no earlier one,
//! which is what the slot model guarantees. So one search covers every such set of certificates,
//! including sets with gaps or unfunded debits, whose certificates stay deferred.
//!
//! Whenever no retry is pending, the accounts must equal those that `reference.rs` computes from
//! the set alone. `rules.rs` is the specification, and removing a [`Rule`] yields a counterexample.
//!
//! A transfer has one output, possibly to its sender. Retries run in any order, and interleave with
//! deliveries. A checkpoint is any state that settled certificates can produce, even one that this
//! validator never had.

mod accounts;
mod checker;
mod config;
mod reference;
mod rules;

pub use accounts::Certificate;
pub use checker::check_ledger;
pub use config::{Config, Rule};
pub use rules::{Action, LedgerModel};
