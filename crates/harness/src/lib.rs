//! Tools that test and measure a network of real processes.

pub mod accounts;
pub mod bench;
pub mod byzantine;
pub mod cluster;
pub mod deployment;
pub mod disposable_key;
pub mod faults;
pub mod generator;
pub mod history;
mod http_identity;
pub mod process_id;
pub mod report;
pub mod wallet_service;
pub mod workload;
