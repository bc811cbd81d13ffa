//! Tests of the `quorumpay` binary, with real processes, sockets and files.

mod access;
mod admission;
mod audit;
mod bench;
mod byzantine;
mod devnet;
mod exhaustion;
mod genesis;
mod guides;
mod history;
mod indexer;
mod network;
mod operations;
mod outages;
mod output_files;
mod payroll;
mod payroll_runs;
mod shell;
mod unreachable_validators;
mod untrusted_input;
mod validator;
mod versions;
mod wallet;
mod wallet_backend;
mod withheld_outputs;
mod workloads;
