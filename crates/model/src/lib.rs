//! Explicit-state models of the protocol, checked with [`stateright`]. The crate root models voting
//! and disk-loss recovery for one slot, [`checkpoint`] the signing of checkpoints, [`pruning`] their
//! use, [`key_changes`] a seat with several keys, [`freeze`] the issuer's orders, [`devices`] the agreement
//! among one account's devices, [`ownership`] the rules by which one of them skips it, and [`unpaid_reports`] and
//! [`backups`] the report that a payment is never made.
//!
//! An owner has signed the requests of a [`Scenario`] for one slot. The adversary controls every
//! client and relay, f validators and, unless [`Scenario::has_honest_owner`] is set, the owner. It
//! chooses when honest validators lose their disks. Two transfers must never both be certified, and
//! a slot never be both paid and cancelled ([`invariant`]). [`Action`] lists the steps, and
//! `protocol/` is their specification. Removing a [`Rule`] yields a counterexample.
//!
//! # Abstractions
//!
//! Each one preserves every execution that certifies two conflicting requests.
//!
//! 1. **Byzantine validators have no state.** Each one joins every quorum with an empty view and a
//!    maximal incarnation, which is compatible with every honest message, so a quorum of k needs
//!    k - f honest signers. Whatever else they can report is covered by [`Action::Lock`],
//!    [`Action::Record`], [`Action::Apply`] and the choice in [`Action::Announce`]. So are honest
//!    reports beyond the quorum.
//! 2. **The adversary decides when a message is signed whether it will use it.** A double-spend
//!    uses one set of votes per request, and a recovery attempt one set of statuses and one of
//!    reports. The state holds these partial sets instead of a network. Their members stay in them
//!    for any length of time, also after the signer has lost its disk. An unused message changes
//!    only its signer, as [`Action::Lock`] or [`Action::Record`] does.
//! 3. **A rollback is a wipe** followed by [`Action::Lock`], [`Action::Record`] and
//!    [`Action::Apply`], which rebuild the contents of any old disk.
//! 4. **A report starts at the page that covers the slot.** Views and archives only grow within an
//!    incarnation, so earlier pages add nothing to the maximum over pages.
//! 5. **Symmetry.** Honest validators are interchangeable, and so are two equal transfers.
//! 6. **Monotonicity**, unless [`Config::all_actions`] is set. A stored request, an applied
//!    certificate or a higher entry for another validator in a view never enables a step. Deleting
//!    the actions that only add those leaves a valid execution with the same certificates, so they
//!    are omitted. The exception is a third lock, which displaces one from an abstaining
//!    validator's pair: with three transfers, every recovery may inherit any of them. So may
//!    one with [`Scenario::has_expiry`]. The availability invariant needs every lock, because a lock
//!    vote displaces its signer's earlier one, and [`invariant::CLOSABLE_SLOT`] every stored request.
//!
//! # Assumptions
//!
//! Signatures cannot be forged, nonces do not repeat, and a validator remembers across a restart
//! that it is recovering. Every loss of signed state is detected. A restart without a loss changes
//! nothing outside recovery, because state is durable before a signature leaves. Of liveness, only
//! [`invariant::PROGRESS`] and [`invariant::CLOSABLE_SLOT`] are checked. A validator's two hosts never
//! run together, and a watermark is copied or restored only beside an empty disk.

mod action;
pub mod backups;
mod checker;
pub mod checkpoint;
mod config;
pub mod devices;
pub mod freeze;
mod index_set;
pub mod invariant;
pub mod key_changes;
mod operation;
pub mod ownership;
mod protocol;
pub mod pruning;
mod scenario;
mod search;
mod state;
mod symmetry;
pub mod unpaid_reports;

pub use action::Action;
pub use checker::check_model;
pub use config::{Config, ConfigError, Rule};
pub use operation::{Operation, Request};
pub use protocol::{Protocol, Replay};
pub use scenario::Scenario;
pub use search::{Outcome, Search};
