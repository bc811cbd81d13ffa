//! The memory layout of the accounts: one cache line each in creation order, and a hash index.

mod account;
mod account_table;
mod annotations;
mod finder;
mod index;
mod memory;
mod parallel;
mod rows;

pub use self::{
    account::{Account, AccountView},
    account_table::AccountTable,
    annotations::{Annotations, Flag},
    finder::{AccountFinder, IndexView, SharedAccountFinder},
    memory::{PREFETCH_GROUP_LENGTH, prefetch},
    parallel::{Broadcast, get_loader_count},
    rows::{AccountMut, AddressReader},
};
