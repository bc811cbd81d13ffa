//! Tests of an in-process indexer over scripted archives, through its HTTP API.

mod access;
mod api;
mod clocks;
mod conversion;
mod damage;
mod exports;
mod gaps;
mod identity;
mod parquet;
mod partitions;
mod reference;
mod restart;
mod resubmission;
mod retention;
mod search;
mod sources;
mod stream;
mod support;
mod upgrade;
