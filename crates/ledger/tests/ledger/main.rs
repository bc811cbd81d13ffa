//! The ledger's rules, and its reconstruction from a snapshot and a log.

mod apply;
mod cut;
mod durability;
mod expiry;
mod lock_price;
mod openings;
mod prepared;
mod proposals;
mod report;
mod support;
mod vote;
