//! Certificate verification, and the encodings that it rests on.

mod access;
mod balance_changes;
mod certificates;
mod encodings;
mod expiry;
mod key_changes;
mod kinds;
mod orders;
mod vote_lists;
