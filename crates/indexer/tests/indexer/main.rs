//! Tests of an in-process indexer over scripted archives, through its HTTP API.

mod api;
mod restart;
mod sources;
mod support;
