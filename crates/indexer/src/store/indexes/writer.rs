//! Adds runs to the indexes, and flushes and merges them in the background.

use std::{
    collections::BTreeMap,
    mem,
    panic::resume_unwind,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
};

use itertools::Itertools;
use quorumpay_protocol::recovery::ArchiveCursor;

use super::{
    Entry, Indexes, Order, merge_in_order,
    run::{Run, Span},
};
use crate::store::{Result, StoreError};

/// A commit merges runs in memory up to this length, which takes under a millisecond.
const MAX_MERGED_ENTRIES: usize = 1 << 16;
/// The files of one merge.
const MERGE_WIDTH: usize = 4;
/// No merge yields more than this part of the retained records, which bounds the entries that have expired
/// and are not deleted yet. The oldest level then has up to 32 files, and each other one about 4.
const MAX_SHARE_DIVISOR: u64 = 8;

pub struct IndexWriter {
    indexes: Arc<Indexes>,
    /// The end of the part of the log that the indexes cover.
    end: ArchiveCursor,
    /// The runs in memory that no flush has taken, and their number of payments.
    buffer: (Vec<Arc<Run>>, usize),
    max_buffered_payments: usize,
    flush_thread: Option<JoinHandle<Result<()>>>,
    /// By the level of their inputs, so that a long merge does not delay the short ones.
    merge_threads: BTreeMap<u8, JoinHandle<Result<()>>>,
    is_closing: Arc<AtomicBool>,
}

impl IndexWriter {
    pub fn new(indexes: Arc<Indexes>, end: ArchiveCursor, max_buffered_payments: usize) -> Self {
        let (buffer, flush_thread, merge_threads, is_closing) = Default::default();
        Self {
            indexes,
            end,
            buffer,
            max_buffered_payments,
            flush_thread,
            merge_threads,
            is_closing,
        }
    }

    pub fn get_end(&self) -> ArchiveCursor {
        self.end
    }

    /// Atomically publishes the sorted `entries` of the records up to `end`, which have `payment_count` payments.
    pub fn append_entries(
        &mut self,
        mut entries: Vec<Entry>,
        payment_count: usize,
        end: ArchiveCursor,
    ) -> Result<()> {
        let mut span =
            Span { first: self.end.get_record_count(), end, level: 0, salt: self.indexes.salt };
        while let Some(last) = self.buffer.0.pop_if(|last| {
            let length = get_entries(last).len();
            length <= 2 * entries.len() && length + entries.len() <= MAX_MERGED_ENTRIES
        }) {
            entries = get_entries(&last).iter().copied().merge(entries).collect();
            span.first = last.span.first;
        }
        let run = Arc::new(Run::from_sorted(span, entries));
        self.indexes.publish_run(run.clone())?;
        self.buffer.0.push(run);
        (self.end, self.buffer.1) = (end, self.buffer.1 + payment_count);
        Ok(())
    }

    /// Starts the flush and the merges that are due, and reports the failure of an earlier one.
    pub fn start_background_work(&mut self) -> Result<()> {
        let is_full = self.buffer.1 >= self.max_buffered_payments;
        self.flush_thread
            .take_if(|thread| is_full || thread.is_finished())
            .map_or(Ok(()), join_thread)?;
        if is_full {
            let (indexes, (runs, _)) = (self.indexes.clone(), mem::take(&mut self.buffer));
            self.flush_thread = Some(thread::spawn(move || {
                let entries = runs.iter().map(|run| get_entries(run).iter().copied()).kmerge();
                let span = Span { end: runs[runs.len() - 1].span.end, ..runs[0].span };
                indexes.publish_run(Run::write(&*indexes.disk, span, entries.map(Ok))?.into())
            }));
        }
        let finished = self.merge_threads.extract_if(.., |_, thread| thread.is_finished());
        finished.map(|(_, thread)| thread).try_for_each(join_thread)?;
        let runs = self.indexes.runs.read().clone();
        let record_count =
            self.end.get_record_count() - runs.first().map_or(0, |run| run.span.first);
        for inputs in runs.windows(MERGE_WIDTH) {
            let (first, last) = (inputs[0].span, inputs[MERGE_WIDTH - 1].span);
            let is_input = |run: &Arc<Run>| {
                run.get_buffered_entries().is_none() && run.span.level == first.level
            };
            if inputs.iter().all(is_input)
                && (last.get_end() - first.first) * MAX_SHARE_DIVISOR <= record_count
                && !self.merge_threads.contains_key(&first.level)
            {
                let span = Span { end: last.end, level: first.level + 1, ..first };
                self.merge_threads.insert(first.level, self.start_merge(inputs.to_vec(), span));
            }
        }
        Ok(())
    }

    fn start_merge(&self, inputs: Vec<Arc<Run>>, span: Span) -> JoinHandle<Result<()>> {
        let (indexes, is_closing) = (self.indexes.clone(), self.is_closing.clone());
        thread::spawn(move || {
            let entries =
                merge_in_order(inputs.iter().map(|run| run.iter_file()), Order::Ascending);
            let entries = entries.map(|entry| {
                if is_closing.load(Relaxed) { Err(StoreError::Poisoned) } else { entry }
            });
            indexes.publish_run(Run::write(&*indexes.disk, span, entries)?.into())
        })
    }
}

impl Drop for IndexWriter {
    /// The next start repeats what fails or is cancelled here.
    fn drop(&mut self) {
        self.is_closing.store(true, Relaxed);
        for thread in
            mem::take(&mut self.merge_threads).into_values().chain(self.flush_thread.take())
        {
            join_thread(thread).ok();
        }
    }
}

fn get_entries(run: &Run) -> &[Entry] {
    run.get_buffered_entries().expect("the buffer's runs are in memory")
}

fn join_thread(thread: JoinHandle<Result<()>>) -> Result<()> {
    thread.join().unwrap_or_else(|panic| resume_unwind(panic))
}
