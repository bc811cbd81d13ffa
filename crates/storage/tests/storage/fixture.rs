//! A simulated machine with a log whose state is the list of its payloads.

use std::sync::Arc;

use quorumpay_storage::*;

pub const CONFIG: LogConfig =
    LogConfig { segment_size: 4 * 4096, prepared_segment_count: 2, recycled_segment_limit: 8 };
pub const FIRST_SEGMENT: &str = "log.segment.000000000001";

pub type Payloads = Vec<Vec<u8>>;

pub struct Fixture {
    pub machine: MemoryMachine,
    pub data: MemoryDisk,
    pub key: MemoryDisk,
    pub disks: LogDisks,
    last_nonce: std::cell::Cell<u64>,
}

impl Fixture {
    pub fn new(seed: u64) -> Self {
        let machine = MemoryMachine::new(seed);
        let (data, key) = (machine.create_disk(), machine.create_disk());
        let disks = LogDisks { data: Arc::new(data.clone()), watermark: Arc::new(key.clone()) };
        Self { machine, data, key, disks, last_nonce: (seed << 32).into() }
    }

    pub fn draw_nonce(&self) -> u64 {
        self.last_nonce.update(|nonce| nonce + 1);
        self.last_nonce.get()
    }

    /// Creates a log with the commits `make_payloads(0..commit_count)`.
    pub fn create_log(&self, commit_count: u8) -> Log {
        let mut log = Log::create(&self.disks, CONFIG, self.draw_nonce()).unwrap();
        commit_payloads(&mut log, 0..commit_count);
        log
    }

    pub fn open_log(&self) -> Result<(Log, Payloads, Integrity)> {
        open_log(&self.disks, self.draw_nonce())
    }

    /// Reopens the log after a power loss.
    pub fn restart(&self) -> (Payloads, Integrity) {
        self.machine.power_cycle();
        let inspection = Log::inspect(&self.disks).unwrap();
        let (_, payloads, integrity) = self.open_log().unwrap();
        assert_eq!(inspection.integrity, integrity);
        (payloads, integrity)
    }
}

/// Returns the log, the snapshot's chunks followed by the replayed payloads, and the verdict.
pub fn open_log(disks: &LogDisks, nonce: u64) -> Result<(Log, Payloads, Integrity)> {
    let (snapshot, mut replay) = Log::open(disks, CONFIG, nonce)?;
    let mut payloads = Payloads::new();
    if let Some(mut snapshot) = snapshot {
        while let Some(chunk) = snapshot.read_chunk()? {
            payloads.push(chunk.to_vec());
        }
    }
    while let Some(payload) = replay.read_payload()? {
        payloads.push(payload.to_vec());
    }
    let (log, integrity) = replay.finish()?;
    Ok((log, payloads, integrity))
}

/// Returns payloads that span several sectors of one block each.
pub fn make_payloads(values: std::ops::Range<u8>) -> Payloads {
    values.map(|value| vec![value + 1; 3000]).collect()
}

pub fn commit_payload(log: &mut Log, payload: &[u8]) -> Result<()> {
    log.commit(payload, Uncommitted::new(())).map(Durable::into_inner)
}

pub fn commit_payloads(log: &mut Log, values: std::ops::Range<u8>) {
    make_payloads(values).iter().for_each(|payload| commit_payload(log, payload).unwrap());
}

/// Commits `make_payloads(values)` as the end of a recovery.
pub fn complete_recovery(log: &mut Log, values: std::ops::Range<u8>) {
    log.mark_complete().unwrap();
    commit_payloads(log, values);
}

pub fn write_snapshot(log: &Log, payloads: &[Vec<u8>]) -> Result<()> {
    let mut writer = SnapshotWriter::create(&log.get_allocator(), log.get_position())?;
    payloads.iter().try_for_each(|payload| writer.append(payload))?;
    writer.finish()
}

pub fn prepare_segments(log: &Log) {
    while log.get_allocator().prepare().unwrap() {}
}

pub fn append_payloads(archive: &mut Archive, payloads: &[Vec<u8>]) -> Result<()> {
    for payload in payloads {
        archive.append([payload[0]; 32], [!payload[0]; 32], payload)?;
    }
    archive.flush()
}

pub fn read_archive(reader: &ArchiveReader) -> Result<Payloads> {
    let mut payloads = Vec::new();
    reader.visit_payloads(0, usize::MAX, usize::MAX, |payload| {
        payloads.push(payload.to_vec());
        Ok::<_, StorageError>(())
    })?;
    for (number, payload) in (0..).zip(&payloads) {
        assert_eq!(reader.read_entry(number)?.unwrap().payload, *payload);
    }
    Ok(payloads)
}

pub fn expect_error<T>(result: Result<T>) -> StorageError {
    result.err().expect("expected an error")
}

/// Each archive is on `data`, and has one entry for each commit.
pub fn describe_source<'a>(data: &'a Arc<dyn Disk>, archive_names: &[&'a str]) -> BackupSource<'a> {
    BackupSource {
        data,
        commit_count: None,
        archives: archive_names.iter().map(|name| (data, *name)).collect(),
        referenced_archive: None,
        count_entries: |position, _| Ok(vec![position.get_commit_count()]),
        check_payload: |_, _| Ok(()),
    }
}
