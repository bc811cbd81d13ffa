//! An explicit-state model of voting and disk-loss recovery, checked with [`stateright`].
//!
//! A dishonest sender has signed two transfers, A and B, for one slot. The adversary controls the
//! sender, every client and relay, and f validators, and chooses when honest validators lose their
//! disks. The safety property is that A and B are never both certified. [`Action`] lists the steps,
//! and `protocol.rs` is their specification. Removing a [`Rule`] yields a counterexample.
//!
//! # Abstractions
//!
//! Each one preserves every execution that certifies both transfers.
//!
//! 1. **Byzantine validators have no state.** Each one joins every quorum with an empty view and a
//!    maximal incarnation, which is compatible with every honest message, so a quorum of k needs
//!    k - f honest signers. Whatever else they can report is covered by [`Action::Lock`],
//!    [`Action::Record`], [`Action::Apply`] and the choice in [`Action::Announce`]. So are honest
//!    reports beyond the quorum.
//! 2. **The adversary decides when a message is signed whether it will use it.** A double-spend
//!    uses one set of votes per transfer, and a recovery attempt one set of statuses and one of
//!    reports. The state holds these partial sets instead of a network. Their members stay in them
//!    for any length of time, also after the signer has lost its disk. An unused message changes
//!    only its signer, as [`Action::Lock`] or [`Action::Record`] does.
//! 3. **A rollback is a wipe** followed by [`Action::Lock`], [`Action::Record`] and
//!    [`Action::Apply`], which rebuild the contents of any old disk.
//! 4. **A report starts at the page that covers the slot.** Views and archives only grow within an
//!    incarnation, so earlier pages add nothing to the maximum over pages.
//! 5. **Symmetry.** Honest validators are interchangeable, and so are the two transfers.
//! 6. **Monotonicity**, unless [`Config::all_actions`] is set. A lock, an applied certificate or a
//!    higher entry for another validator in a view never enables a step. Deleting the actions that
//!    only add those leaves a valid execution with the same certificates, so they are omitted.
//!
//! # Assumptions
//!
//! Signatures cannot be forged, nonces do not repeat, and a validator remembers across a restart
//! that it is recovering. Every loss of signed state is detected. A restart without a loss changes
//! nothing outside recovery, because state is durable before a signature leaves. Both transfers are
//! funded. Liveness is not checked.

mod action;
mod checker;
mod config;
mod protocol;
mod state;
mod symmetry;

pub use action::Action;
pub use checker::{Outcome, Search, check_model};
pub use config::{Config, ConfigError, Rule};
pub use protocol::{Protocol, Replay};
pub use state::Transfer;
