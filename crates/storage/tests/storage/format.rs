//! Test vectors of the disk formats, and random damage through the fuzzing entry point.

use std::fmt::Write;

use quorumpay_storage::*;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

/// A change to `formats.txt` requires a test that the earlier files still open.
#[test]
fn files_match_the_test_vectors() {
    let fixture = Fixture::new(0);
    let mut log = fixture.create_log(0);
    commit_payload(&mut log, b"payload").unwrap();
    write_snapshot(&log, &[b"chunk".to_vec()]).unwrap();
    let mut archive = Archive::open(fixture.disks.data.clone(), "a", 0).unwrap();
    append_payloads(&mut archive, &[b"entry".to_vec()]).unwrap();
    let backup = fixture.machine.create_disk();
    create_backup(&describe_source(&fixture.disks.data, &[]), &backup, || Ok(())).unwrap();

    let mut files = backup.save_image();
    files.extend(fixture.data.save_image().into_iter().chain(fixture.key.save_image()));
    let mut actual = String::new();
    for (name, contents) in files {
        writeln!(actual, "{name}, {} bytes", contents.len()).unwrap();
        for (row, bytes) in contents.chunks(32).enumerate() {
            if bytes.iter().any(|&byte| byte != 0) {
                writeln!(actual, "  {:04x} {}", row * 32, hex::encode(bytes)).unwrap();
            }
        }
    }
    assert!(actual == include_str!("formats.txt"), "the files are now:\n{actual}");
}

/// Releases 0.1.0 and 0.2.0 wrote these rows in the test above.
#[test]
fn watermark_without_an_incarnation_opens() {
    let fixture = Fixture::new(0);
    commit_payload(&mut fixture.create_log(0), b"payload").unwrap();
    let mut contents = [0; 2 * BLOCK_SIZE];
    for (offset, row) in [
        (0x0000, "5150574d010000002800000002000000000000000100000000000000bf4c2c25"),
        (0x0020, "12675ec901000000000000000010000000000000de2e49913a45204d00000000"),
        (0x1000, "5150574d01000000280000000100000000000000000000000000000001000000"),
        (0x1020, "0000000000000000000000000000000000000000e9e52408d29d5a5400000000"),
    ] {
        hex::decode_to_slice(row, &mut contents[offset..][..32]).unwrap();
    }
    replace_file(&fixture.key, WATERMARK_NAME, &contents).unwrap();
    // The second start reads one copy in each format.
    for _ in 0..2 {
        let (log, payloads, integrity) = fixture.open_log().unwrap();
        assert_eq!((payloads, integrity), (vec![b"payload".to_vec()], Integrity::Intact));
        assert_eq!(log.get_incarnation(), Some(0));
    }
}

#[test]
fn random_damage_causes_no_panic_and_no_wrong_data() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for index in 0..10_000 {
        let mut mutations = vec![[0; 5]; index % 5];
        for mutation in &mut mutations {
            rng.fill(mutation);
            // Headers are at the start of the first two blocks.
            mutation[3] &= 0x10;
        }
        fuzzing::check_damaged_files(mutations.as_flattened());
    }
}
