//! Relays and real validators in virtual time. A faulty validator is a real one whose responses to
//! other validators' relays are rewritten.

mod abandoned;
mod catch_up;
mod checkpoints;
mod cluster;
mod double_signing;
mod duplicates;
mod expiry;
mod faulty_peers;
mod full_disk;
mod orders;
mod pruning;
mod recovery;
mod repair;
mod server;
mod slow_link;
mod state_sync;
