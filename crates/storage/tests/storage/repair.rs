//! The repair of damaged snapshots and archive entries.

use quorumpay_storage::*;

use crate::fixture::*;

const SNAPSHOT_NAME: &str = "snapshot.000000000003";

fn create_snapshot() -> (Fixture, DiskImage) {
    let fixture = Fixture::new(0);
    let chunks = [vec![1; 3000], vec![], (0..=u8::MAX).cycle().take(9000).collect(), vec![2; 77]];
    write_snapshot(&fixture.create_log(3), &chunks).unwrap();
    let image = fixture.data.save_image();
    (fixture, image)
}

#[test]
fn any_damaged_byte_of_a_snapshot_is_repaired_durably() {
    let (fixture, expected) = create_snapshot();
    assert!(!repair_snapshot(&fixture.data).unwrap());
    for offset in 0..expected[SNAPSHOT_NAME].len() - BLOCK_SIZE {
        fixture.data.corrupt_byte(SNAPSHOT_NAME, offset as u64);
        assert!(repair_snapshot(&fixture.data).unwrap(), "offset {offset}");
        fixture.machine.power_cycle();
        assert!(fixture.data.save_image() == expected, "offset {offset}");
    }
}

#[test]
fn one_zeroed_snapshot_block_is_repaired_and_two_are_left_unchanged() {
    let (fixture, intact) = create_snapshot();
    let file = fixture.data.open_file(SNAPSHOT_NAME, OpenMode::Write).unwrap();
    for block_count in [1, 2] {
        file.write_all_at(&vec![0; block_count * BLOCK_SIZE], BLOCK_SIZE as u64).unwrap();
        let expected = if block_count == 1 { intact.clone() } else { fixture.data.save_image() };
        assert_eq!(repair_snapshot(&fixture.data).unwrap(), block_count == 1);
        assert!(fixture.data.save_image() == expected);
    }
}
