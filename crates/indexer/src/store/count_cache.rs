//! Remembers how far the credits of each account have been counted.

use super::{indexes::Key, position::Position};

/// About 4 MB.
pub const MAX_CACHED_COUNTS: usize = 1 << 16;

/// For each account, a position and the number of its credits before that position.
pub type CountCache = quick_cache::sync::Cache<Key, (Position, u64)>;
