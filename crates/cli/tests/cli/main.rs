//! Tests of the `quorumpay` binary, with real processes, sockets and files.

mod bench;
mod audit;
mod byzantine;
mod devnet;
mod genesis;
mod guides;
mod network;
mod outages;
mod payroll;
mod shell;
mod validator;
mod wallet;
