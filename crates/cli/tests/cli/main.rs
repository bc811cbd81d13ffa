//! Tests of the `quorumpay` binary, with real processes, sockets and files.

mod bench;
mod genesis;
mod guides;
mod payroll;
mod shell;
mod wallet;
