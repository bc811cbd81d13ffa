//! The segment files, which hold the commits in their order, and the location of each record in them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use quorumpay_protocol::codec;
use quorumpay_storage::{Disk, File, OpenMode, replace_file};

use super::record::{Location, RecordReader};
use crate::store::Result;

pub const SEGMENT_SUFFIX: &str = ".records";
/// The [`Location`] of each record of a sealed segment.
const LOCATIONS_SUFFIX: &str = ".locations";
/// A segment's share of the log, which bounds the expired records that a snapshot cannot delete yet.
const SHARE_DIVISOR: u64 = 64;
/// The most index files that are open: those of ten levels.
const MAX_RUN_COUNT: u64 = 64;

/// Returns how many of its segments' files the store keeps open.
fn count_cached_files(open_file_limit: u64) -> u64 {
    (open_file_limit / 16).clamp(16, 900)
}

/// Returns the descriptors that the store needs: its cache, as many again for the queries and the writers,
/// and the index files.
pub fn count_store_descriptors(open_file_limit: u64) -> u64 {
    2 * count_cached_files(open_file_limit) + MAX_RUN_COUNT
}

pub fn build_segment_name(id: u64) -> String {
    format!("{id:010}{SEGMENT_SUFFIX}")
}

fn build_locations_name(id: u64) -> String {
    format!("{id:010}{LOCATIONS_SUFFIX}")
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    pub id: u64,
    /// The numbers of its records.
    pub first: u64,
    pub end: u64,
    pub length: u64,
    /// Until they are in their file.
    #[borsh(skip)]
    locations: Option<Vec<Location>>,
}

impl Segment {
    /// Returns the name and the length of each file of a sealed segment.
    pub fn list_files(&self) -> [(String, u64); 2] {
        let locations_length = (self.end - self.first) * Location::BYTES as u64;
        [
            (build_segment_name(self.id), self.length),
            (build_locations_name(self.id), locations_length),
        ]
    }
}

pub struct Segments {
    disk: Arc<dyn Disk>,
    /// The last one is active.
    list: RwLock<Vec<Segment>>,
    /// By the segment's id, and whether it is the file of locations.
    files: quick_cache::sync::Cache<(u64, bool), Arc<dyn File>>,
}

impl Segments {
    pub fn new(disk: Arc<dyn Disk>, sealed: Vec<Segment>, open_file_limit: u64) -> Self {
        let files = quick_cache::sync::Cache::new(count_cached_files(open_file_limit) as usize);
        Self { disk, list: sealed.into(), files }
    }

    /// Makes the empty segment `id` the active one. Its first record is `first`.
    pub fn start_segment(&self, id: u64, first: u64) {
        self.list.write().push(Segment {
            id,
            first,
            end: first,
            length: 0,
            locations: Some(Vec::new()),
        });
    }

    /// Adds the records at `locations` to the active segment, which then has `length` bytes.
    pub fn append_records(&self, locations: impl ExactSizeIterator<Item = Location>, length: u64) {
        let mut list = self.list.write();
        let active = list.last_mut().expect("a segment is active");
        (active.end, active.length) = (active.end + locations.len() as u64, length);
        active.locations.get_or_insert_default().extend(locations);
    }

    /// Returns `None` if no segment has the record `number`.
    pub fn open_record(&self, number: u64) -> Result<Option<RecordReader>> {
        let list = self.list.read();
        let segment = list.get(list.partition_point(|segment| segment.end <= number));
        let Some(segment) = segment.filter(|segment| segment.first <= number) else {
            return Ok(None);
        };
        let (id, index) = (segment.id, (number - segment.first) as usize);
        let location = segment.locations.as_ref().map(|locations| locations[index]);
        drop(list);
        let location = match location {
            Some(location) => location,
            None => {
                let mut bytes = [0; Location::BYTES];
                self.open_file(id, true)?
                    .read_exact_at(&mut bytes, (index * Location::BYTES) as u64)?;
                codec::decode(&bytes)?
            }
        };
        RecordReader::open(number, self.open_file(id, false)?, location).map(Some)
    }

    fn open_file(&self, id: u64, has_locations: bool) -> Result<Arc<dyn File>> {
        self.files.get_or_insert_with(&(id, has_locations), || {
            let name =
                if has_locations { build_locations_name(id) } else { build_segment_name(id) };
            Ok(self.disk.open_file(&name, OpenMode::Read)?.into())
        })
    }

    /// Returns the bytes of the segments that a start replays.
    pub fn count_replayed_bytes(&self) -> u64 {
        let list = self.list.read();
        list.iter()
            .rev()
            .take_while(|segment| segment.locations.is_some())
            .map(|segment| segment.length)
            .sum()
    }

    /// Returns whether the active segment has `min_bytes`, and its share of the log.
    pub fn is_active_segment_full(&self, min_bytes: u64) -> bool {
        let list = self.list.read();
        let total_bytes: u64 = list.iter().map(|segment| segment.length).sum();
        list.last()
            .is_some_and(|active| active.length >= min_bytes.max(total_bytes / SHARE_DIVISOR))
    }

    /// Returns whether a snapshot would delete a record before `start`, or must seal the active segment first.
    pub fn has_expired_segment(&self, start: u64) -> bool {
        match &self.list.read()[..] {
            [active] => active.first < start,
            [oldest, ..] => oldest.end <= start,
            [] => false,
        }
    }

    /// Writes the locations of the segments before `active_id`, and returns those that end after `start`.
    pub fn save_locations(&self, active_id: u64, start: u64) -> Result<Vec<Segment>> {
        let mut sealed = self.list.read().clone();
        sealed.retain(|segment| {
            segment.id < active_id && segment.end > start && segment.end > segment.first
        });
        for segment in &mut sealed {
            let Some(locations) = segment.locations.take() else { continue };
            let bytes = Vec::from_iter(locations.iter().flat_map(codec::encode));
            replace_file(&*self.disk, &build_locations_name(segment.id), &bytes)?;
        }
        Ok(sealed)
    }

    /// Replaces the segments before `active_id` with `sealed`, which a durable snapshot lists, and deletes
    /// the files of all others.
    pub fn delete_unlisted_segments(&self, active_id: u64, sealed: Vec<Segment>) -> Result<()> {
        let ids = Vec::from_iter(sealed.iter().map(|segment| segment.id));
        let mut list = self.list.write();
        let count = list.partition_point(|segment| segment.id < active_id);
        list.splice(..count, sealed);
        drop(list);
        for name in self.disk.list_files()? {
            let stem = [SEGMENT_SUFFIX, LOCATIONS_SUFFIX]
                .iter()
                .find_map(|suffix| name.split_once(suffix));
            if let Some(id) = stem.and_then(|(id, _)| id.parse().ok())
                && id < active_id
                && ids.binary_search(&id).is_err()
            {
                self.disk.remove_file(&name)?;
                self.files.remove(&(id, name.ends_with(LOCATIONS_SUFFIX)));
            }
        }
        Ok(())
    }
}
