//! The parts of the validator. Each owns its state, and borrows the `Context` for a call.

pub(super) mod account_reads;
pub(super) mod archive_server;
pub(super) mod attestations;
mod batch_cache;
pub(super) mod certificate_pipeline;
pub(super) mod checkpoint_receiver;
pub(super) mod checkpoints;
mod confirmations;
mod cover_cache;
pub(super) mod double_signing;
pub(super) mod expiry_votes;
mod incarnation_range;
pub(super) mod lock_queries;
mod page_queue;
pub(super) mod payment_certificates;
pub(super) mod preflights;
pub(super) mod proposals;
mod query_queue;
pub(super) mod record_queries;
pub(super) mod recovery;
pub(super) mod repairs;
mod report;
pub(super) mod report_server;
pub(super) mod reported_sequences;
mod sync_state;
mod verification_load;
pub(super) mod vote_pipeline;
