//! The Unix times from which a pipeline no longer sends its operations.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

#[derive(Default)]
pub struct AbortTimes {
    by_tag: HashMap<u64, Duration>,
    ascending: BTreeSet<(Duration, u64)>,
}

impl AbortTimes {
    pub fn insert_tags(&mut self, tags: impl Iterator<Item = u64>, unix_time: Duration) {
        for tag in tags {
            self.by_tag.insert(tag, unix_time);
            self.ascending.insert((unix_time, tag));
        }
    }

    pub fn remove_tags(&mut self, tags: impl IntoIterator<Item = u64>) {
        if !self.by_tag.is_empty() {
            for (tag, unix_time) in
                tags.into_iter().filter_map(|tag| self.by_tag.remove_entry(&tag))
            {
                self.ascending.remove(&(unix_time, tag));
            }
        }
    }

    /// Reads the clock only if an operation has a time.
    pub fn iter_due_tags(&self, get_unix_time: fn() -> Duration) -> impl Iterator<Item = u64> {
        self.ascending
            .iter()
            .take_while(move |(time, _)| *time <= get_unix_time())
            .map(|(_, tag)| *tag)
    }
}
