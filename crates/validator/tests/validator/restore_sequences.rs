//! A breadth-first search over all short sequences of restores, starts and undos, on right and wrong paths,
//! and with a kill at every disk operation.

use std::{
    collections::{BTreeMap, HashSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    mem,
    sync::Arc,
};

use quorumpay_protocol::recovery::Phase;
use quorumpay_storage::{Disk, DiskImage, MemoryDisk, MemoryMachine, OpenMode};
use quorumpay_validator::{Disks, LedgerStore, LossPolicy, OpenError};

use crate::{
    copied_files::{create_backup, find_restored_generation, roll_back_log, undo_restore_on},
    interrupted_states::undo_renaming_restore,
    standby::start_with_every_file,
    support::Cluster,
};

/// The indexes of the data directory and the archive directory in [`Search::disks`].
pub type Paths = [usize; 2];

/// No restore or start needs as many disk operations.
const MAX_OPERATION_COUNT: u64 = 1000;
const WATERMARK_INDEX: usize = 2;
pub const RIGHT_PATHS: Paths = [0, 1];
const ALL_PATHS: [Paths; 3] = [RIGHT_PATHS, [3, 1], [0, 4]];

#[derive(Clone, Copy, Debug)]
enum Operation {
    Restore { backup_index: usize, paths: Paths },
    Start(Paths),
    Undo,
}

/// A [`DiskImage`] that preserves hard links.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct LinkedImage {
    pub files: DiskImage,
    /// The name in `files` for each other name of a file.
    pub links: BTreeMap<String, String>,
}

impl LinkedImage {
    /// Omits temporary files, which nothing reads.
    fn save(disk: &MemoryDisk) -> Self {
        let (mut files, mut links, mut names) =
            (disk.save_image(), BTreeMap::new(), BTreeMap::new());
        files.retain(|name, _| {
            let id = disk.open_file(name, OpenMode::Read).unwrap().get_id().unwrap();
            let first_name = names.entry(id).or_insert_with(|| name.clone());
            if first_name != name {
                links.insert(name.clone(), first_name.clone());
            }
            first_name == name && !name.ends_with(".tmp")
        });
        Self { files, links }
    }

    pub fn load(&self, disk: &MemoryDisk) {
        disk.load_image(&self.files);
        self.links.iter().for_each(|(link_name, name)| disk.link_file(name, link_name).unwrap());
        disk.sync_directory().unwrap();
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct State {
    pub images: [LinkedImage; 5],
    /// The paths of the restore that is not undone yet, and its `discarded.N.` if it has renamed files.
    pub restore: Option<(Paths, Option<String>)>,
    pub kill_count: usize,
}

pub struct Search {
    cluster: Cluster,
    backups: Vec<MemoryDisk>,
    machine: MemoryMachine,
    /// How an operation is interrupted: by a kill, or by a power loss.
    pub interrupt: fn(&MemoryMachine),
    pub disks: [MemoryDisk; 5],
}

impl Search {
    /// Starts from the files of validator 0.
    fn new(cluster: Cluster, backups: Vec<MemoryDisk>) -> Self {
        let machine = MemoryMachine::new(0);
        let disks = [(); 5].map(|()| machine.create_disk());
        disks.iter().zip(cluster.save_images(0)).for_each(|(disk, image)| disk.load_image(&image));
        Self { cluster, backups, machine, interrupt: MemoryMachine::cancel_power_loss, disks }
    }

    fn get_disks(&self, [data, archive]: Paths) -> Disks {
        let [data, archive, watermark] =
            [data, archive, WATERMARK_INDEX].map(|index| Arc::new(self.disks[index].clone()));
        Disks { data, archive, watermark }
    }

    fn save_images(&self) -> [LinkedImage; 5] {
        self.disks.each_ref().map(LinkedImage::save)
    }

    pub fn load_state(&self, state: &State) {
        state.images.iter().zip(&self.disks).for_each(|(image, disk)| image.load(disk));
    }

    pub fn open_store(&self, paths: Paths, loss_policy: LossPolicy) -> Result<Phase, OpenError> {
        let (test, settings) = (&self.cluster.test, self.cluster.nodes[0].settings.clone());
        let (network, disks) = (test.network.clone(), self.get_disks(paths));
        LedgerStore::open(network, || Ok(&test.genesis[..]), &disks, settings, loss_policy, [0; 32])
            .map(|components| components.validator.get_status().phase)
    }

    /// Like a process, it permits a recovery only after an attempt without one.
    pub fn start_validator(&self, paths: Paths) -> Result<Phase, OpenError> {
        match self.open_store(paths, LossPolicy::Refuse) {
            Err(OpenError::Incomplete { .. }) => self.open_store(paths, LossPolicy::Recover),
            result => result,
        }
    }

    pub fn passes_check(&self) -> bool {
        self.get_disks(RIGHT_PATHS)
            .verify_files(self.cluster.test.network.get_id(), self.cluster.nodes[0].index)
            .is_ok()
    }

    /// If the check passes, docs/operations/runbook.md asks for no undo. The operator then starts the validator, unless
    /// the restore has copied nothing.
    fn undo_restore(&self, state: &State) {
        let Some((paths, prefix)) = &state.restore else { return };
        let disks = paths.map(|index| &self.disks[index]);
        let has_marker =
            disks[0].list_files().unwrap().iter().any(|name| name.starts_with("log.restored"));
        match (self.passes_check(), prefix) {
            (true, _) if !has_marker => {}
            (true, _) => drop(self.start_validator(RIGHT_PATHS).unwrap()),
            (false, Some(prefix)) => undo_renaming_restore(disks, prefix),
            (false, None) => undo_restore_on(disks),
        }
    }

    /// Kills `operation` after `operation_count` disk operations. Returns the next state, and whether
    /// `operation` was complete by then.
    fn apply_operation(
        &self,
        state: &State,
        operation: Operation,
        operation_count: u64,
    ) -> (State, bool) {
        self.load_state(state);
        let mut restore = state.restore.clone();
        self.machine.lose_power_after(operation_count);
        let result = match operation {
            Operation::Restore { backup_index, paths } => {
                let (backup, disks) = (self.backups[backup_index].clone(), self.get_disks(paths));
                let find_generation =
                    || find_restored_generation(&self.disks[paths[0]].save_image());
                let old_generation = find_generation();
                let result = disks.restore_backup(Arc::new(backup), None).map(drop);
                (self.interrupt)(&self.machine);
                restore = (find_generation() != old_generation).then_some((paths, None));
                result
            }
            Operation::Start(paths) => self.start_validator(paths).map(drop),
            Operation::Undo => {
                self.machine.cancel_power_loss();
                self.undo_restore(state);
                restore = None;
                Ok(())
            }
        };
        if !matches!(operation, Operation::Undo) {
            (self.interrupt)(&self.machine);
        }
        assert!(
            result.is_ok() || operation_count < MAX_OPERATION_COUNT,
            "{operation:?}: {result:?}"
        );
        let kill_count = state.kill_count + usize::from(result.is_err());
        (State { images: self.save_images(), restore, kill_count }, result.is_ok())
    }

    fn list_operations(&self, state: &State) -> Vec<Operation> {
        let mut operations = ALL_PATHS.map(Operation::Start).to_vec();
        match state.restore {
            Some(_) => operations.push(Operation::Undo),
            None => operations.extend((0..self.backups.len()).flat_map(|backup_index| {
                ALL_PATHS.map(|paths| Operation::Restore { backup_index, paths })
            })),
        }
        operations
    }

    /// Returns a violation in `state`. Once its restore is undone, the log must return if and only if
    /// `is_log_intact`. `validator check` must predict each start.
    pub fn find_violation(&self, state: &State, is_log_intact: bool) -> Option<String> {
        self.load_state(state);
        let passes_check = self.passes_check();
        let result = self.open_store(RIGHT_PATHS, LossPolicy::Refuse);
        if passes_check != result.is_ok() {
            return Some(format!("the check returns {passes_check}, and the start {result:?}"));
        }
        self.load_state(state);
        self.undo_restore(state);
        let refusal = self.open_store(RIGHT_PATHS, LossPolicy::Refuse);
        let phase = match refusal {
            Ok(phase) => phase,
            Err(_) => self.open_store(RIGHT_PATHS, LossPolicy::Recover).unwrap(),
        };
        ((phase == Phase::Checking) != is_log_intact).then(|| format!("{phase:?}: {refusal:?}"))
    }

    /// Checks every sequence of up to `max_length` operations, of which up to `max_kill_count` are killed.
    fn check_sequences(&self, max_length: usize, max_kill_count: usize, is_log_intact: bool) {
        let initial = State { images: self.save_images(), restore: None, kill_count: 0 };
        let violations = self.search_from(&initial, max_length, max_kill_count, is_log_intact);
        assert!(violations.is_empty(), "{}", violations.join("\n"));
    }

    /// Returns the violations of [`Self::check_sequences`] from `initial`.
    pub fn search_from(
        &self,
        initial: &State,
        max_length: usize,
        max_kill_count: usize,
        is_log_intact: bool,
    ) -> Vec<String> {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let (mut visited, mut violations) = (HashSet::new(), Vec::new());
        let mut frontier = vec![(initial.clone(), String::new())];
        for length in 1..=max_length {
            for (state, trace) in mem::take(&mut frontier) {
                for operation in self.list_operations(&state) {
                    let first_count =
                        if state.kill_count < max_kill_count { 0 } else { MAX_OPERATION_COUNT };
                    for operation_count in first_count.. {
                        let (next, is_complete) =
                            self.apply_operation(&state, operation, operation_count);
                        if visited.insert(hasher.hash_one(&next)) {
                            let kill = if is_complete {
                                String::new()
                            } else {
                                format!(" killed after {operation_count}")
                            };
                            let trace = format!("{trace}{operation:?}{kill}; ");
                            match self.find_violation(&next, is_log_intact) {
                                Some(violation) => violations.push(trace + &violation),
                                None if length < max_length => frontier.push((next, trace)),
                                None => {}
                            }
                        }
                        if is_complete {
                            break;
                        }
                    }
                }
            }
        }
        self.load_state(initial);
        violations
    }
}

/// Its second backup has more records than the log.
pub fn create_search_with_intact_log() -> Search {
    let mut cluster = start_with_every_file();
    let own_backup = create_backup(&cluster);
    for transfer in cluster.sign_transfers(3..6) {
        cluster.collect_votes(&[1, 2], &transfer);
        cluster.apply_certificate(1, &transfer);
    }
    let longer_backup = cluster.nodes[1].machine.create_disk();
    cluster.nodes[1].get_disks().create_backup(Arc::new(longer_backup.clone())).unwrap();
    Search::new(cluster, vec![own_backup, longer_backup])
}

#[test]
fn intact_log_returns_after_every_short_sequence() {
    let search = create_search_with_intact_log();
    search.check_sequences(5, 0, true);
    search.check_sequences(2, 2, true);
}

#[test]
fn intact_log_returns_after_every_short_sequence_after_an_undone_restore() {
    let search = create_search_with_intact_log();
    let mut state = State { images: search.save_images(), restore: None, kill_count: 0 };
    let restore = Operation::Restore { backup_index: 1, paths: RIGHT_PATHS };
    for operation in [restore, Operation::Start(RIGHT_PATHS), Operation::Undo] {
        (state, _) = search.apply_operation(&state, operation, MAX_OPERATION_COUNT);
    }
    search.check_sequences(2, 1, true);
}

#[test]
fn rolled_back_log_is_refused_after_every_short_sequence() {
    let mut cluster = start_with_every_file();
    let backups = roll_back_log(&mut cluster);
    let search = Search::new(cluster, backups.into());
    search.check_sequences(5, 0, false);
    search.check_sequences(2, 1, false);
}

#[test]
fn power_losses_change_no_result_of_a_short_sequence() {
    let mut cluster = start_with_every_file();
    let backups = roll_back_log(&mut cluster);
    let rolled_back = Search::new(cluster, backups.into());
    for (mut search, is_log_intact) in
        [(create_search_with_intact_log(), true), (rolled_back, false)]
    {
        search.interrupt = MemoryMachine::power_cycle;
        search.check_sequences(2, 1, is_log_intact);
    }
}
