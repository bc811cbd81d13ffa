//! The ledger's rules, and its reconstruction from a snapshot and a log.

mod apply;
mod durability;
mod report;
mod support;
mod vote;
