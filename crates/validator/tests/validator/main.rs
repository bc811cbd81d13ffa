//! Tests of the real state machine and store on in-memory disks.

mod admission;
mod catch_up;
mod certificates;
mod clock;
mod counterexamples;
mod damaged_files;
mod double_signing;
mod flow_control;
mod format;
mod full_disk;
mod known_issues;
mod lock_archive;
mod lookups;
mod partial_votes;
mod prefixed_votes;
mod proofs;
mod queries;
mod restart;
mod returning_log;
mod scrub;
mod shares;
mod standby;
mod support;
mod verification;
mod withheld_accounts;
mod workers;
