//! Follows the archives of validators, the **sources**, and delivers each record that a **sink** lacks.
//!
//! The sink is a relay's validator or an indexer's store. It verifies the records; the follower
//! never decodes one. Each source has a cursor and a bounded queue of the records that it has listed
//! and the sink lacks. The queues advance independently over one shared table, so a faulty source
//! blocks only its own queue, and a record is fetched once however many sources list it.
//!
//! ```text
//! listing -> missing -> fetch -> pipeline -> sink
//!  (ids)     (table)   (bytes)   (batches)
//! ```
//!
//! | a source that | costs |
//! | --- | --- |
//! | stalls | a hedge delay for one chunk, and then pauses for twice the time of its fetch |
//! | sends slowly | the same; several together cost up to about 4 s, on a link that probes show to be fast |
//! | serves other bytes, or a non-causal order | one drain of the pipeline, and is then suspended |
//! | lists endless unknown ids | one full queue |
//! | lists endless known ids | one page in each of its turns, once it is past twice the sink's length |
//! | serves valid duplicates | as many bytes as it served usefully, 1 MiB, and then 128 KiB/s or as much as f others |
//! | keeps changing its chain hash | one reset of its cursor in each backoff delay |
//!
//! A sink that lacks pruned records first obtains a checkpoint through a [`CheckpointDownload`].

mod config;
mod downlink;
mod download;
mod effect;
mod fetch;
mod follower;
mod listing;
mod missing;
mod pipeline;
mod probe;

pub use config::{
    FollowerConfig, MAX_RESPONSE_DURATION, PAGE_INTERVAL, PAGE_LENGTH, RecordForm, SinkState,
};
pub use downlink::Downlink;
pub use download::{CheckpointDownload, ChunkFetch};
pub use effect::{Effect, SourceFault};
pub use fetch::Chunk;
pub use follower::ArchiveFollower;
pub use listing::{ListOutcome, Listing};
pub use pipeline::ApplyBatch;
