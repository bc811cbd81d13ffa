//! The work of jobs: hashing, verification, signing and archive reads. None of it touches the ledger.

pub(super) mod archives;
pub(super) mod batches;
pub(super) mod certificates;
pub(super) mod checkpoint_builder;
mod cut_reader;
pub(super) mod damage;
pub(super) mod damaged_slot;
pub(super) mod download;
pub(super) mod entry_pages;
pub(super) mod pages;
pub(super) mod proofs;
