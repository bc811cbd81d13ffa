//! An explicit-state model of checkpoint signing, across disk losses.
//!
//! Two transfers of different senders are certified, and validators apply them in any order. The
//! adversary publishes every cut, and tries to certify both cuts that hold exactly one of the two.
//! Any two cuts of which neither includes the other differ in such a pair of transfers.
//! `rules.rs` is the specification, and removing a [`Rule`] yields a counterexample.
//!
//! Abstractions 1 to 3 of the crate root apply. A loss raises the validator's incarnation at once,
//! because the crate root shows that a recovery picks one above every incarnation that has signed.

mod checker;
mod rules;

pub use checker::check_signing;
pub use rules::{Action, Rule, SigningModel};
