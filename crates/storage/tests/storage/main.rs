//! Tests of the public interface.

mod archive;
mod backup;
mod base;
mod crash;
mod disk;
mod fixture;
mod format;
mod integrity;
mod pipeline;
mod repair;
mod space;
