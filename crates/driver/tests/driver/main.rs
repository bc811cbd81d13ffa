//! The quorum driver against scripted validators. Latencies are in virtual time, so they are exact.

mod behavior;
mod delay;
mod delivery;
mod double_votes;
mod expiries;
mod faults;
mod hints;
mod key_changes;
mod lagging;
mod openings;
mod prefixes;
mod preflights;
mod proposals;
mod reads;
mod restricted;
mod simulation;
mod voting;
