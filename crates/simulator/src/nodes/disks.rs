//! The three disks of a validator, and the faults that they suffer.

use std::sync::Arc;

use quorumpay_storage::{Disk, DiskImage, MemoryDisk, MemoryMachine};
use quorumpay_validator::{Disks, Store};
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
}

/// A loss of synced data on a stopped machine.
#[derive(Clone, Copy, Debug)]
pub enum Damage {
    /// Empties the data disk and the archive disk.
    WipeData,
    /// Empties some of the three disks.
    WipeSome,
    /// Restores an old image of the data disk, of the archive disk or of both. A rollback that
    /// includes the watermark is one of the f faults, so none does.
    RollBack,
    CorruptByte,
}

pub struct SimulatedDisks {
    pub machine: MemoryMachine,
    data: MemoryDisk,
    archive: MemoryDisk,
    watermark: MemoryDisk,
    /// The data disk and the archive disk at earlier times.
    images: Vec<[DiskImage; 2]>,
    /// Whether the archive may hold a corrupt entry, which only a read of that entry detects.
    pub has_corrupt_archive: bool,
}

impl SimulatedDisks {
    /// Creates the disks of an initialized validator.
    pub fn create(random: &mut Random) -> Self {
        let machine = MemoryMachine::new(random.random());
        let [data, archive, watermark] = [(); 3].map(|()| machine.create_disk());
        let mut disks = Self {
            machine,
            data,
            archive,
            watermark,
            images: Vec::new(),
            has_corrupt_archive: false,
        };
        Store::create(&disks.get_disks(), random.random()).expect("new disks have no fault");
        disks.save_images();
        disks
    }

    pub fn get_disks(&self) -> Disks {
        let [data, archive, watermark] =
            self.clone_disks().map(|disk| Arc::new(disk) as Arc<dyn Disk>);
        Disks { data, archive, watermark }
    }

    fn clone_disks(&self) -> [MemoryDisk; 3] {
        [self.data.clone(), self.archive.clone(), self.watermark.clone()]
    }

    /// Returns whether the data disk has a complete snapshot, whose name ends with its number.
    pub fn has_snapshot(&self) -> bool {
        let names = self.data.list_files().unwrap_or_default();
        names.iter().any(|name| {
            name.starts_with("snapshot.") && name.ends_with(|c: char| c.is_ascii_digit())
        })
    }

    fn save_images(&mut self) {
        // An image of a corrupt archive would bring the corruption back unnoticed.
        if !self.has_corrupt_archive {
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
                disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
            }
            DiskFault::FreeSpace => disks.iter().for_each(|disk| disk.set_capacity(None)),
            DiskFault::SaveImages => self.save_images(),
        }
    }

    pub fn inflict_damage(&mut self, scheduler: &mut Scheduler, damage: Damage) {
        let (disks, random) = (self.clone_disks(), &mut scheduler.random);
        let counter = match damage {
            Damage::WipeData => {
                disks[..2].iter().for_each(MemoryDisk::wipe);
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
                corrupt_used_byte(&disks[index], random);
                self.has_corrupt_archive |= index == 1;
                Counter::CorruptedDisks
            }
        };
        scheduler.coverage.increment(counter);
    }
}

/// Inverts a non-zero byte, because most of a log segment and of the watermark is unused padding.
fn corrupt_used_byte(disk: &MemoryDisk, random: &mut Random) {
    let mut files = Vec::from_iter(disk.save_image());
    files.retain(|(_, bytes)| bytes.iter().any(|byte| *byte != 0));
    if let Some((name, bytes)) = files.choose(random) {
        let offsets: Vec<u64> =
            (0..).zip(bytes).filter(|(_, byte)| **byte != 0).map(|(offset, _)| offset).collect();
        disk.corrupt_byte(name, random.draw_item(&offsets));
    }
}
