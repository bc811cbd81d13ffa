//! Tests of an in-process indexer over scripted archives, through its HTTP API.

mod access;
mod api;
mod restart;
mod retention;
mod sources;
mod support;
mod upgrade;
