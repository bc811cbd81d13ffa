//! The entry point for fuzzing every decoder of disk bytes.

use std::sync::Arc;

use crate::{
    Archive, Disk, DiskImage, Integrity, Log, LogConfig, LogDisks, MemoryDisk, MemoryMachine,
    Result, SnapshotWriter, Uncommitted, create_backup, restore_backup,
};

const CONFIG: LogConfig =
    LogConfig { segment_size: 8192, prepared_segment_count: 1, recycled_segment_limit: 1 };
const ARCHIVE_NAME: &str = "entries";
const PAYLOADS: [&[u8]; 5] = [b"first", b"second", b"third", b"fourth", b"fifth"];
/// The number of payloads in the snapshot, and of durable archive entries.
const SNAPSHOT_COUNT: usize = 2;

/// Builds valid files of every format, damages them as `input` describes, and reads them all.
///
/// Each 5 bytes of `input` are one mutation: a file, an operation, a 16-bit offset and a value.
///
/// # Panics
///
/// If a decoder panics or returns bytes that were not written, if an error is not a data loss, or
/// if an incomplete log is reported as intact.
pub fn check_damaged_files(input: &[u8]) {
    let machine = MemoryMachine::new(0);
    let (disk, backup) = (machine.create_disk(), machine.create_disk());
    let disks = LogDisks { data: Arc::new(disk.clone()), watermark: Arc::new(disk.clone()) };
    write_files(&disks, &backup).expect("an undamaged disk accepts writes");
    mutate_files([&disk, &backup], input);

    let restore_and_read = || {
        let disks = LogDisks { data: Arc::new(machine.create_disk()), ..disks.clone() };
        restore_backup(&backup, &disks, &[(&*disks.data, ARCHIVE_NAME)], || Ok(()))?;
        read_log(&disks).and(read_archive(&disks.data))
    };
    for result in [read_log(&disks), read_archive(&disks.data), restore_and_read()] {
        assert!(result.as_ref().err().is_none_or(|error| error.is_data_loss()), "{result:?}");
    }
}

fn write_files(disks: &LogDisks, backup: &dyn Disk) -> Result<()> {
    let mut log = Log::create(disks, CONFIG, 1)?;
    let mut archive = Archive::open(disks.data.clone(), ARCHIVE_NAME, 0)?;
    for (index, payload) in PAYLOADS.iter().enumerate() {
        if index == SNAPSHOT_COUNT {
            let mut writer = SnapshotWriter::create(&log.get_allocator(), log.get_position())?;
            PAYLOADS[..index].iter().try_for_each(|chunk| writer.append(chunk))?;
            writer.finish()?;
        }
        log.commit(payload, Uncommitted::new(()))?;
        archive.append([0; 32], [0; 32], payload)?;
    }
    archive.flush()?;
    let source = crate::BackupSource {
        data: &disks.data,
        commit_count: Some(PAYLOADS.len() as u64),
        archives: vec![(&disks.data, ARCHIVE_NAME)],
        referenced_archive: None,
        count_entries: |position, _| Ok(vec![position.get_commit_count()]),
        check_payload: |_, _| Ok(()),
    };
    create_backup(&source, backup, || Ok(())).map(drop)
}

fn mutate_files(disks: [&MemoryDisk; 2], input: &[u8]) {
    let mut images: [DiskImage; 2] = disks.map(MemoryDisk::save_image);
    let mut files: Vec<&mut Vec<u8>> = images.iter_mut().flat_map(DiskImage::values_mut).collect();
    for &[file_index, operation, offset_low, offset_high, value] in input.as_chunks().0 {
        let source = files[usize::from(value) % files.len()].clone();
        let file_index = usize::from(file_index) % files.len();
        let file = &mut *files[file_index];
        let offset = usize::from(u16::from_le_bytes([offset_low, offset_high])) % (file.len() + 1);
        match operation % 8 {
            0 => file.truncate(offset),
            1 => file.insert(offset, value),
            2 => *file = source,
            _ => file.get_mut(offset).into_iter().for_each(|byte| *byte = value),
        }
    }
    disks.iter().zip(&images).for_each(|(disk, image)| disk.load_image(image));
}

fn read_log(disks: &LogDisks) -> Result<()> {
    let (snapshot, mut replay) = Log::open(disks, CONFIG, 2)?;
    let mut expected = PAYLOADS.into_iter();
    if let Some(mut snapshot) = snapshot {
        while let Some(chunk) = snapshot.read_chunk()? {
            assert_eq!(Some(chunk), expected.next());
        }
    }
    while let Some(payload) = replay.read_payload()? {
        assert_eq!(Some(payload), expected.next());
    }
    let (mut log, integrity) = replay.finish()?;
    assert!(integrity != Integrity::Intact || expected.next().is_none(), "undetected loss");
    log.get_allocator().prepare()?;
    log.commit(b"next", Uncommitted::new(())).map(drop)
}

fn read_archive(disk: &Arc<dyn Disk>) -> Result<()> {
    let reader = Archive::open(disk.clone(), ARCHIVE_NAME, SNAPSHOT_COUNT as u64)?.get_reader();
    for (number, expected) in (0..).zip(&PAYLOADS[..SNAPSHOT_COUNT]) {
        assert_eq!(reader.read_entry(number)?.map(|entry| entry.payload), Some(expected.to_vec()));
    }
    Ok(())
}
