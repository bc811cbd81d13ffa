//! The three disks of a validator, and the faults that they suffer.

use std::{mem, sync::Arc};

use quorumpay_protocol::{KeyId, KeyVersion, ValidatorIndex};
use quorumpay_storage::{
    CommitPosition, Disk, DiskImage, Generations, Log, MemoryDisk, MemoryMachine,
};
use quorumpay_validator::{Disks, LedgerStore};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    Counter,
    environment::{Draw, Random, Scheduler},
};

/// A fault of a running machine that loses no synced data.
#[derive(Clone, Copy, Debug)]
pub enum DiskFault {
    /// The power fails after this many more writes and syncs, so also within a commit or a start-up.
    LosePowerAfter(u64),
    FailNextSync,
    /// Leaves this many bytes free on the data disk or on the archive disk.
    Fill(u64),
    FreeSpace,
    /// Saves the images for a later [`Damage::RollBack`].
    SaveImages,
    /// Makes some of the disks look absent at each start, as a wrong path or an unmounted volume does.
    Unmount,
    /// Ends [`DiskFault::Unmount`], and restarts a validator that is in standby.
    Mount,
}

/// A loss of synced data.
#[derive(Clone, Copy, Debug)]
pub enum Damage {
    /// Empties the data disk and the archive disk.
    WipeData,
    /// Also deletes the watermark, so that the recovery announces only one incarnation.
    WipeAll,
    /// Empties some of the three disks.
    WipeSome,
    /// Restores an old image of the data disk, of the archive disk or of both. A rollback that
    /// includes the watermark is one of the f faults, so none does.
    RollBack,
    CorruptByte,
    /// Corrupts several bytes of the transfers in the lock archive. An active validator keeps running.
    CorruptLock,
}

/// The disks that a wrong path hides.
pub struct MisplacedDisks {
    data: MemoryDisk,
    archive: MemoryDisk,
}

/// A machine that has lost power fails every read, unlike the copy.
fn copy_disk(disk: &MemoryDisk) -> MemoryDisk {
    let copy = MemoryMachine::new(0).create_disk();
    copy.load_image(&disk.save_image());
    copy
}

pub struct SimulatedDisks {
    pub machine: MemoryMachine,
    data: MemoryDisk,
    archive: MemoryDisk,
    watermark: MemoryDisk,
    /// The indexes of the unmounted disks, each of which `empty` replaces.
    unmounted: Vec<usize>,
    empty: MemoryDisk,
    /// The data disk and the archive disk at earlier times.
    images: Vec<[DiskImage; 2]>,
    /// Whether the archive may hold a corrupt entry, which only a read of that entry detects.
    pub has_corrupt_archive: bool,
    /// Whether they have ever been damaged, substituted or filled. A lock that a full disk keeps in memory is unreadable too.
    pub may_have_damage: bool,
    /// Whether they hold another seat's log, whose states the checker does not know for this one.
    pub has_foreign_log: bool,
}

impl SimulatedDisks {
    /// Creates the disks of an initialized validator.
    pub fn create(random: &mut Random, seat: ValidatorIndex) -> Self {
        let machine = MemoryMachine::new(random.random());
        let [data, archive, watermark, empty] = [(); 4].map(|()| machine.create_disk());
        let mut disks = Self {
            machine,
            data,
            archive,
            watermark,
            unmounted: Vec::new(),
            empty,
            images: Vec::new(),
            has_corrupt_archive: false,
            may_have_damage: false,
            has_foreign_log: false,
        };
        let owner = KeyId { seat, version: KeyVersion::GENESIS };
        LedgerStore::create(&disks.get_disks(), owner, random.random())
            .expect("new disks have no fault");
        disks.save_images();
        disks
    }

    pub fn get_disks(&self) -> Disks {
        let mut disks = self.clone_disks();
        self.unmounted.iter().for_each(|index| disks[*index] = self.empty.clone());
        let [data, archive, watermark] = disks.map(|disk| Arc::new(disk) as Arc<dyn Disk>);
        Disks { data, archive, watermark }
    }

    /// Substitutes empty disks or old copies for the data disk, the archive disk or both.
    pub fn substitute_disks(&mut self, random: &mut Random) -> MisplacedDisks {
        let (data, archive) = (self.data.clone(), self.archive.clone());
        self.may_have_damage = true;
        let images = self.images.choose(random).filter(|_| random.random());
        for index in random.draw_subset(&[0, 1]) {
            let substitute = self.machine.create_disk();
            images.inspect(|images| substitute.load_image(&images[index]));
            let hidden = mem::replace([&mut self.data, &mut self.archive][index], substitute);
            // `DiskFault::FreeSpace` does not reach a hidden disk.
            hidden.set_capacity(None);
        }
        MisplacedDisks { data, archive }
    }

    pub fn return_disks(&mut self, misplaced: MisplacedDisks) {
        (self.data, self.archive) = (misplaced.data, misplaced.archive);
    }

    /// Returns copies of the disks that a corrected path would name.
    pub fn copy_original_disks(&self, misplaced: &MisplacedDisks) -> Disks {
        let [data, archive, watermark] = [&misplaced.data, &misplaced.archive, &self.watermark]
            .map(|disk| Arc::new(copy_disk(disk)) as Arc<dyn Disk>);
        Disks { data, archive, watermark }
    }

    pub fn read_watermark(&self) -> Option<CommitPosition> {
        Log::read_watermark(&copy_disk(&self.watermark)).ok()
    }

    pub fn is_mounted(&self) -> bool {
        self.unmounted.is_empty()
    }

    /// Returns the contents of every disk, and of the one that replaces an unmounted disk.
    pub fn read_contents(&self) -> [DiskImage; 4] {
        [&self.data, &self.archive, &self.watermark, &self.empty].map(MemoryDisk::save_image)
    }

    /// Loads another validator's result of [`Self::read_contents`].
    pub fn load_foreign_images(&mut self, images: &[DiskImage; 4]) {
        self.clone_disks().iter().zip(images).for_each(|(disk, image)| disk.load_image(image));
        self.has_foreign_log = true;
    }

    fn clone_disks(&self) -> [MemoryDisk; 3] {
        [self.data.clone(), self.archive.clone(), self.watermark.clone()]
    }

    /// Returns whether the data disk has a complete snapshot, whose name ends with its number.
    pub fn has_snapshot(&self) -> bool {
        let logs = Generations::for_log(Arc::new(self.data.clone()));
        let names =
            logs.find_newest().and_then(|number| logs.list_names(number)).unwrap_or_default();
        names.iter().any(|name| {
            name.strip_prefix("snapshot.").is_some_and(|number| number.parse::<u64>().is_ok())
        })
    }

    fn save_images(&mut self) {
        // An image of a corrupt archive would bring the corruption back unnoticed.
        if !self.has_corrupt_archive && !self.has_foreign_log {
            self.images.push([self.data.save_image(), self.archive.save_image()]);
        }
    }

    pub fn inject_fault(&mut self, scheduler: &mut Scheduler, fault: DiskFault) {
        let disks = self.clone_disks();
        match fault {
            DiskFault::LosePowerAfter(operation_count) => {
                self.machine.lose_power_after(operation_count)
            }
            DiskFault::FailNextSync => {
                scheduler.coverage.increment(Counter::FailedSyncs);
                scheduler.random.draw_item(&disks).fail_next_sync();
            }
            DiskFault::Fill(free_bytes) => {
                let disk = scheduler.random.draw_item(&disks[..2]);
                self.may_have_damage = true;
                disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
            }
            DiskFault::FreeSpace => disks.iter().for_each(|disk| disk.set_capacity(None)),
            DiskFault::SaveImages => self.save_images(),
            DiskFault::Unmount => {
                // An empty archive directory is expected until the first commit.
                let watermark = self.read_watermark();
                let has_archive = watermark.is_some_and(|position| position.get_commit_count() > 0);
                let candidates: &[usize] = if has_archive { &[0, 1, 2] } else { &[0, 2] };
                self.unmounted = scheduler.random.draw_subset(candidates);
            }
            DiskFault::Mount => self.unmounted.clear(),
        }
    }

    pub fn inject_disk_fault(&mut self, scheduler: &mut Scheduler, damage: Damage) {
        let (disks, random) = (self.clone_disks(), &mut scheduler.random);
        self.may_have_damage = true;
        // After a partial loss, a recovery would continue the foreign log.
        let damage = if mem::take(&mut self.has_foreign_log) { Damage::WipeAll } else { damage };
        let counter = match damage {
            Damage::WipeData | Damage::WipeAll => {
                let disk_count = if matches!(damage, Damage::WipeAll) { 3 } else { 2 };
                disks[..disk_count].iter().for_each(MemoryDisk::wipe);
                self.has_corrupt_archive = false;
                Counter::WipedDisks
            }
            Damage::WipeSome => {
                random.draw_subset(&disks).iter().for_each(MemoryDisk::wipe);
                Counter::WipedDisks
            }
            Damage::RollBack => {
                let images =
                    self.images.choose(random).expect("the first images are saved at creation");
                for index in random.draw_subset(&[0, 1]) {
                    disks[index].load_image(&images[index]);
                }
                Counter::RolledBackDisks
            }
            Damage::CorruptByte => {
                let index = random.random_range(0..disks.len());
                corrupt_used_byte(&disks[index], "", random);
                self.has_corrupt_archive |= index == 1;
                Counter::CorruptedDisks
            }
            Damage::CorruptLock => {
                (0..3)
                    .for_each(|_| corrupt_used_byte(&self.archive, "archive.locks.data.", random));
                self.has_corrupt_archive = true;
                Counter::CorruptedDisks
            }
        };
        scheduler.coverage.increment(counter);
    }
}

/// Inverts a non-zero byte of a file whose name contains `pattern`. Most of a log segment and of the watermark is padding.
fn corrupt_used_byte(disk: &MemoryDisk, pattern: &str, random: &mut Random) {
    let mut files = Vec::from_iter(disk.save_image());
    files.retain(|(name, bytes)| name.contains(pattern) && bytes.iter().any(|byte| *byte != 0));
    if let Some((name, bytes)) = files.choose(random) {
        let offsets: Vec<u64> =
            (0..).zip(bytes).filter(|(_, byte)| **byte != 0).map(|(offset, _)| offset).collect();
        disk.corrupt_byte(name, random.draw_item(&offsets));
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn watermark_is_readable_while_the_power_is_off() {
        let disks = SimulatedDisks::create(&mut Random::seed_from_u64(0), ValidatorIndex(0));
        disks.machine.lose_power_after(0);
        assert!(disks.data.sync_directory().is_err());
        assert!(Log::read_watermark(&disks.watermark).is_err());
        assert!(disks.read_watermark().is_some());
    }
}
