//! Seeded workloads with a fault at every operation.
//!
//! The workload uses the crate as a validator does, and its whole state is the list of committed
//! payloads. After each fault the log must be intact, hold every payload that was acknowledged or
//! replayed before, hold at most the two that were in flight, and agree with the archive.

use std::sync::Arc;

use quorumpay_storage::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

struct Workload {
    fixture: Fixture,
    archive_disk: MemoryDisk,
    rng: ChaCha8Rng,
    acknowledged: Payloads,
    /// Payloads whose commit failed since the last acknowledgment.
    in_flight: Payloads,
    /// With 2, a frame may be written before the watermark of the previous one.
    pipeline_depth: usize,
}

impl Workload {
    fn new(seed: u64, fault_seed: u64, pipeline_depth: usize) -> Self {
        let fixture = Fixture::new(fault_seed);
        fixture.create_log(0);
        let (archive_disk, rng) = (fixture.machine.create_disk(), ChaCha8Rng::seed_from_u64(seed));
        Self {
            fixture,
            archive_disk,
            rng,
            acknowledged: Vec::new(),
            in_flight: Vec::new(),
            pipeline_depth,
        }
    }

    fn open_and_check(&mut self) -> Result<(Log, Archive)> {
        let (snapshot, _) = Log::open(&self.fixture.disks, CONFIG, 0)?;
        let durable_count = snapshot.map_or(0, |reader| reader.get_position().get_commit_count());
        let (log, payloads, integrity) = self.fixture.open_log()?;
        assert_eq!(integrity, Integrity::Intact);
        match payloads.strip_prefix(&self.acknowledged[..]).expect("lost an acknowledged commit") {
            [] => {}
            extra if extra.len() <= self.pipeline_depth => {
                assert!(
                    extra.iter().all(|each| self.in_flight.contains(each)),
                    "replayed a stale frame"
                )
            }
            extra => panic!("replayed {} unacknowledged commits", extra.len()),
        }
        self.acknowledged = payloads;

        let mut archive = Archive::open(Arc::new(self.archive_disk.clone()), "a", durable_count)?;
        archive.set_data_file_size(20_000);
        append_payloads(&mut archive, &self.acknowledged[durable_count as usize..])?;
        assert!(read_archive(&archive.get_reader())? == self.acknowledged, "the archive differs");
        Ok((log, archive))
    }

    fn run_process(&mut self, step_count: u32) -> Result<()> {
        let (mut log, mut archive) = self.open_and_check()?;
        for _ in 0..step_count {
            match self.rng.random_range(0..10) {
                0 => {
                    archive.get_reader().sync()?;
                    write_snapshot(&log, &self.acknowledged)?;
                }
                1..4 => drop(log.get_allocator().prepare()?),
                _ => {
                    let payloads =
                        Payloads::from_iter((0..self.pipeline_depth).map(|_| self.draw_payload()));
                    self.in_flight.extend_from_slice(&payloads);
                    match &payloads[..] {
                        [payload] => commit_payload(&mut log, payload)?,
                        _ => self.commit_pipelined(&mut log, &payloads)?,
                    }
                    self.in_flight.clear();
                    self.acknowledged.extend(payloads.last().cloned());
                    append_payloads(&mut archive, &payloads)?;
                }
            }
        }
        Ok(())
    }

    /// There are few distinct payloads, so that a frame is often rewritten unchanged.
    fn draw_payload(&mut self) -> Vec<u8> {
        let size = [1, 700, 4064, 4065, 9000, 20_000][self.rng.random_range(0..6)];
        vec![self.rng.random_range(1..3); size]
    }

    /// Writes both frames before the first watermark, and acknowledges the first payload.
    fn commit_pipelined(&mut self, log: &mut Log, payloads: &[Vec<u8>]) -> Result<()> {
        let [first, second] = [log.append(&payloads[0])?, log.append(&payloads[1])?];
        log.get_watermark_queue().commit(first, Uncommitted::new(()))?;
        self.acknowledged.push(payloads[0].clone());
        log.get_watermark_queue().commit(second, Uncommitted::new(())).map(drop)
    }

    fn run_until_fault(&mut self, step_count: u32) -> bool {
        match self.run_process(step_count) {
            Ok(()) => false,
            Err(StorageError::Io(error)) if error.kind() != std::io::ErrorKind::NotFound => true,
            Err(error) => panic!("a fault of the crash model caused: {error}"),
        }
    }
}

#[test]
fn survives_power_loss_at_every_operation() {
    for (seed, pipeline_depth) in (0..12).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        for operation_count in 0.. {
            let mut workload = Workload::new(seed, seed << 16 | operation_count, pipeline_depth);
            workload.fixture.machine.lose_power_after(operation_count);
            let has_failed = workload.run_until_fault(40);
            workload.fixture.machine.power_cycle();
            workload.run_process(5).unwrap();
            workload.open_and_check().unwrap();
            if !has_failed {
                assert!(operation_count > 100);
                break;
            }
        }
    }
}

#[test]
fn survives_repeated_power_losses_failed_syncs_and_full_disks() {
    for (seed, pipeline_depth) in (0..300).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut workload = Workload::new(seed, seed, pipeline_depth);
        let disks = [&workload.fixture.data, &workload.fixture.key, &workload.archive_disk];
        let (disks, machine) = (disks.map(Clone::clone), workload.fixture.machine.clone());
        for _ in 0..30 {
            let (disk, rng) = (&disks[workload.rng.random_range(0..3)], &mut workload.rng);
            let fault_kind = rng.random_range(0..4);
            match fault_kind {
                0 => disk.fail_next_sync(),
                1 => disk.set_capacity(Some(disk.get_used_bytes() + rng.random_range(0..9000))),
                _ => machine.lose_power_after(rng.random_range(0..40)),
            }
            workload.run_until_fault(8);
            disk.set_capacity(None);
            // Otherwise only the process restarts, and it sees the page cache.
            if !machine.is_powered() || workload.rng.random_bool(0.3) {
                machine.power_cycle();
            }
        }
        machine.power_cycle();
        while workload.run_until_fault(0) {}
    }
}

#[test]
fn loss_stays_visible_until_the_recovery_marker_is_durable() {
    let marker = b"recovery marker".to_vec();
    for (seed, operation_count) in (0..20).flat_map(|seed| (0..24).map(move |count| (seed, count)))
    {
        let fixture = Fixture::new(seed);
        let log = fixture.create_log(6);
        write_snapshot(&log, &make_payloads(0..6)).unwrap();
        match seed % 3 {
            0 => fixture.data.corrupt_byte("snapshot.000000000006", 100),
            1 => fixture.data.wipe(),
            _ => fixture.key.wipe(),
        }
        let open_or_reset = || match fixture.open_log() {
            Err(error) if error.is_data_loss() => {
                Ok((Log::reset(&fixture.disks, CONFIG, fixture.draw_nonce())?, true, vec![]))
            }
            result => {
                result.map(|(log, payloads, verdict)| (log, verdict != Integrity::Intact, payloads))
            }
        };
        fixture.machine.lose_power_after(operation_count);
        let result = open_or_reset().and_then(|(mut log, ..)| {
            log.mark_complete()?;
            commit_payload(&mut log, &marker)
        });
        fixture.machine.power_cycle();

        let (_, is_lost, payloads) = open_or_reset().unwrap();
        // An interrupted reset can discard only the damaged snapshot and expose the complete log.
        let is_complete = seed % 3 == 0 && payloads == make_payloads(0..6);
        assert!(is_lost || is_complete || payloads.last() == Some(&marker));
        assert!(result.is_err() || !is_lost);
        assert!(result.is_ok() || operation_count < 23, "the range must cover every operation");
    }
}

#[test]
fn open_syncs_the_names_that_a_killed_process_left_unsynced() {
    for seed in 0..20 {
        let fixture = Fixture::new(seed);
        fixture.create_log(1);
        for (disk, name) in [(&fixture.data, FIRST_SEGMENT), (&fixture.key, "watermark")] {
            disk.rename_file(name, "earlier-name").unwrap();
            disk.sync_directory().unwrap();
            disk.rename_file("earlier-name", name).unwrap();
        }
        commit_payloads(&mut fixture.open_log().unwrap().0, 1..2);
        assert_eq!(fixture.restart(), (make_payloads(0..2), Integrity::Intact));
    }
}

#[test]
fn recovery_records_an_incarnation_in_the_watermark_before_its_log_has_it() {
    for operation_count in 0.. {
        let fixture = Fixture::new(operation_count);
        fixture.create_log(2);
        let mut log = Log::reset(&fixture.disks, CONFIG, fixture.draw_nonce()).unwrap();
        log.set_incarnation(Some(1));
        fixture.machine.lose_power_after(operation_count);
        let result = commit_payload(&mut log, b"announcement");
        fixture.machine.power_cycle();

        let (log, payloads, _) = fixture.open_log().unwrap();
        assert!(payloads.is_empty() || log.get_incarnation() == Some(1));
        if result.is_ok() {
            break;
        }
    }
}
