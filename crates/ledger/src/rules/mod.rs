//! The rules of the protocol, as pure functions of one transfer and its sender's state.
//!
//! The two rules share no code on purpose. A new condition for votes is always safe. The same
//! condition in the apply rule could let one certificate disable another, and validators would then
//! diverge by delivery order.

mod apply;
mod expiry;
#[cfg(test)]
mod tests;
mod vote;

pub use self::{
    apply::{ApplyDecision, decide_apply},
    expiry::find_expiry_refusal,
    vote::{LockState, VoteDecision, decide_vote, precheck_vote},
};
