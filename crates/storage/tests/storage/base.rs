//! The base that consecutive snapshots share.

use quorumpay_storage::*;

use crate::fixture::*;

/// Takes a snapshot whose base holds `make_payloads(0..row_count)`, and returns the number of inherited
/// rows. Five rows fill a part.
fn write_base(log: &mut Log, row_count: u8) -> Result<u8> {
    commit_payload(log, b"commit")?;
    let mut writer = SnapshotWriter::create(&log.get_allocator(), log.get_position())?;
    let inherited_count = writer.get_base_row_count() as u8;
    for row in make_payloads(inherited_count..row_count) {
        writer.append_to_base(&row, 1)?;
    }
    writer.append(&[row_count])?;
    writer.finish().map(|()| inherited_count)
}

fn build_chunks(row_count: u8) -> Payloads {
    [vec![vec![row_count]], make_payloads(0..row_count)].concat()
}

fn open_snapshot(disks: &LogDisks) -> SnapshotReader {
    Log::open(disks, CONFIG, 0).unwrap().0.unwrap()
}

fn read_chunks(mut snapshot: SnapshotReader) -> Payloads {
    std::iter::from_fn(|| snapshot.read_chunk().unwrap().map(<[u8]>::to_vec)).collect()
}

fn list_parts(fixture: &Fixture) -> Vec<String> {
    let names = fixture.data.list_files().unwrap().into_iter();
    names.filter(|name| name.starts_with("snapshot.base.")).collect()
}

#[test]
fn snapshot_inherits_the_full_parts_and_its_reader_survives_newer_snapshots() {
    let fixture = Fixture::new(0);
    let mut log = fixture.create_log(0);
    let readers =
        [(2, 0), (7, 0), (7, 7), (9, 7), (14, 7), (15, 14)].map(|(row_count, expected)| {
            assert_eq!(write_base(&mut log, row_count).unwrap(), expected);
            (row_count, open_snapshot(&fixture.disks))
        });
    assert_eq!(list_parts(&fixture).len(), 3);
    for (row_count, reader) in readers {
        assert!(read_chunks(reader) == build_chunks(row_count), "{row_count} rows");
    }
}

#[test]
fn power_loss_at_any_operation_leaves_one_whole_snapshot() {
    for operation_count in 0.. {
        let mut is_complete = false;
        for seed in 0..8 {
            let fixture = Fixture::new(seed);
            let mut log = fixture.create_log(0);
            [7, 9].into_iter().for_each(|row_count| _ = write_base(&mut log, row_count).unwrap());
            fixture.machine.lose_power_after(operation_count);
            is_complete = write_base(&mut log, 10).is_ok();
            fixture.machine.power_cycle();
            let chunks = read_chunks(open_snapshot(&fixture.disks));
            assert!(chunks == build_chunks(10) || (!is_complete && chunks == build_chunks(9)));

            assert_eq!(write_base(&mut fixture.open_log().unwrap().0, 12).unwrap(), 7);
            assert_eq!(list_parts(&fixture).len(), 2);
            assert!(fixture.restart() == (build_chunks(12), Integrity::Intact));
        }
        if is_complete {
            break;
        }
    }
}

#[test]
fn missing_damaged_or_exchanged_part_is_data_loss_and_a_missing_one_is_written_again() {
    let fixture = Fixture::new(0);
    let mut log = fixture.create_log(0);
    [7, 14].into_iter().for_each(|row_count| _ = write_base(&mut log, row_count).unwrap());
    let (original, parts) = (fixture.data.save_image(), list_parts(&fixture));
    let damages: [&dyn Fn(&mut DiskImage); 4] = [
        &|image| image.get_mut(&parts[0]).unwrap()[100..].fill(0),
        &|image| image.get_mut(&parts[1]).unwrap().truncate(64 + 3012),
        &|image| _ = image.insert(parts[0].clone(), original[&parts[1]].clone()),
        &|image| _ = image.remove(&parts[0]),
    ];
    for damage in damages {
        let mut image = original.clone();
        damage(&mut image);
        fixture.data.load_image(&image);
        assert!(expect_error(Log::inspect(&fixture.disks)).is_data_loss());
    }
    assert_eq!(write_base(&mut log, 14).unwrap(), 0);
    assert!(read_chunks(open_snapshot(&fixture.disks)) == build_chunks(14));
}

#[test]
fn damaged_block_of_a_part_is_repaired() {
    let fixture = Fixture::new(0);
    write_base(&mut fixture.create_log(0), 7).unwrap();
    fixture.data.corrupt_byte(&list_parts(&fixture)[0], 9000);
    assert!(repair_snapshot(&fixture.data).unwrap());
    assert!(fixture.restart().0 == build_chunks(7));
}

#[test]
fn backup_holds_the_base() {
    let (source, target) = (Fixture::new(0), Fixture::new(1));
    let mut log = source.create_log(0);
    [7, 9].into_iter().for_each(|row_count| _ = write_base(&mut log, row_count).unwrap());
    let backup = source.machine.create_disk();
    create_backup(&describe_source(&source.disks.data, &[]), &backup, || Ok(())).unwrap();
    restore_backup(&backup, &target.disks, &[], || Ok(())).unwrap();
    assert!(target.restart().0 == build_chunks(9));
}
