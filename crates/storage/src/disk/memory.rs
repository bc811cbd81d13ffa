//! A simulated disk that injects, deterministically from a seed, every fault of the crash model.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::inode::Inode;
use super::{BLOCK_SIZE, Disk, File, OpenMode};

/// A deep copy of a disk: the contents of each file, by name.
pub type DiskImage = BTreeMap<String, Vec<u8>>;

/// Locked only while the machine's state is locked.
type SharedInode = Arc<Mutex<Inode>>;
type Entries = BTreeMap<String, SharedInode>;

/// A creation or a link (no old name), a removal (no new name) or a rename.
#[derive(Debug)]
struct EntryChange {
    inode: SharedInode,
    old_name: Option<String>,
    new_name: Option<String>,
}

impl EntryChange {
    /// Does nothing if the change depends on an earlier change that `entries` lacks.
    fn apply_to(&self, entries: &mut Entries) {
        if let Some(old_name) = &self.old_name {
            if !entries.get(old_name).is_some_and(|inode| Arc::ptr_eq(inode, &self.inode)) {
                return;
            }
            entries.remove(old_name);
        }
        if let Some(new_name) = &self.new_name {
            entries.insert(new_name.clone(), self.inode.clone());
        }
    }
}

#[derive(Debug, Default)]
struct Directory {
    cached: Entries,
    durable: Entries,
    unsynced: Vec<EntryChange>,
    capacity: Option<u64>,
    fails_next_sync: bool,
}

impl Directory {
    fn find_inode(&self, name: &str) -> io::Result<SharedInode> {
        let new_error = || io::Error::new(ErrorKind::NotFound, format!("file {name} not found"));
        self.cached.get(name).cloned().ok_or_else(new_error)
    }

    fn change_entry(&mut self, inode: SharedInode, old_name: Option<&str>, new_name: Option<&str>) {
        let (old_name, new_name) = (old_name.map(str::to_owned), new_name.map(str::to_owned));
        let change = EntryChange { inode, old_name, new_name };
        change.apply_to(&mut self.cached);
        self.unsynced.push(change);
    }

    fn get_used_bytes(&self) -> u64 {
        self.cached.values().map(|inode| inode.lock().get_contents().len() as u64).sum()
    }

    fn get_free_bytes(&self) -> u64 {
        /// Leaves room for callers to add to the result.
        const UNLIMITED: u64 = 1 << 60;
        self.capacity.map_or(UNLIMITED, |capacity| capacity.saturating_sub(self.get_used_bytes()))
    }
}

#[derive(Debug)]
struct MachineState {
    rng: ChaCha8Rng,
    directories: Vec<Directory>,
    /// The number of modifying operations that succeed before the power is lost.
    remaining_operations: Option<u64>,
    is_powered: bool,
    /// Invalidates the files that were opened before a power cycle.
    boot_count: u64,
}

/// A set of [`MemoryDisk`]s that lose power together. Clones share their state.
#[derive(Clone, Debug)]
pub struct MemoryMachine(Arc<Mutex<MachineState>>);

impl MemoryMachine {
    /// Creates a machine whose faults are a function of `seed` and the operations.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(MachineState {
            rng: ChaCha8Rng::seed_from_u64(seed),
            directories: Vec::new(),
            remaining_operations: None,
            is_powered: true,
            boot_count: 0,
        })))
    }

    /// Adds an empty directory of unlimited capacity.
    pub fn create_disk(&self) -> MemoryDisk {
        let mut state = self.0.lock();
        state.directories.push(Directory::default());
        MemoryDisk { machine: self.clone(), index: state.directories.len() - 1 }
    }

    /// Lets `operation_count` more modifying operations (syncs included) succeed. The next one
    /// fails, and so does every operation after it until [`Self::power_cycle`].
    pub fn lose_power_after(&self, operation_count: u64) {
        self.0.lock().remaining_operations = Some(operation_count);
    }

    /// Returns false once an operation has failed because of [`Self::lose_power_after`].
    pub fn is_powered(&self) -> bool {
        self.0.lock().is_powered
    }

    /// Cuts the power, if it is still on, and restores it. Each unsynced write is dropped, kept or
    /// torn, each unsynced directory change is dropped or kept, and open files become invalid.
    pub fn power_cycle(&self) {
        let state = &mut *self.0.lock();
        for directory in &mut state.directories {
            for change in directory.unsynced.drain(..).filter(|_| state.rng.random()) {
                change.apply_to(&mut directory.durable);
            }
            directory.cached = directory.durable.clone();
            directory.cached.values().for_each(|inode| inode.lock().lose_power(&mut state.rng));
        }
        state.remaining_operations = None;
        state.is_powered = true;
        state.boot_count += 1;
    }

    /// A [`Self::power_cycle`] that does not depend on the seed. It drops every unsynced write, and
    /// keeps only the last unsynced change of each directory.
    pub fn power_cycle_deterministically(&self) {
        for directory in &mut self.0.lock().directories {
            if let Some(change) = directory.unsynced.drain(..).next_back() {
                change.apply_to(&mut directory.durable);
            }
            directory.durable.values().for_each(|inode| inode.lock().drop_unsynced_changes());
        }
        self.power_cycle();
    }

    /// Ends [`Self::lose_power_after`] as if only the process had been killed at that operation:
    /// unsynced changes stay visible and unsynced.
    pub fn cancel_power_loss(&self) {
        let mut state = self.0.lock();
        (state.remaining_operations, state.is_powered) = (None, true);
    }

    fn start_operation(&self, access: Access) -> io::Result<MutexGuard<'_, MachineState>> {
        let mut state = self.0.lock();
        match (access, &mut state.remaining_operations) {
            (Access::Modify, Some(0)) => state.is_powered = false,
            (Access::Modify, Some(count)) => *count -= 1,
            _ => {}
        }
        if state.is_powered { Ok(state) } else { Err(io::Error::other("simulated power loss")) }
    }
}

#[derive(Clone, Copy)]
enum Access {
    Read,
    Modify,
}

/// One directory of a [`MemoryMachine`]. Clones share their state.
#[derive(Clone, Debug)]
pub struct MemoryDisk {
    machine: MemoryMachine,
    index: usize,
}

impl MemoryDisk {
    /// Makes writes that grow the total size of the files beyond `capacity` fail with `ENOSPC`.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.lock_directory().capacity = capacity;
    }

    /// Returns the total size of the files.
    pub fn get_used_bytes(&self) -> u64 {
        self.lock_directory().get_used_bytes()
    }

    /// Makes the next [`File::sync`] fail. As on Linux, the unsynced writes of that file stay
    /// readable until the power is lost, and no later sync makes them durable.
    pub fn fail_next_sync(&self) {
        self.lock_directory().fails_next_sync = true;
    }

    /// Inverts the byte at `offset` of the file `name`, if there is one.
    pub fn corrupt_byte(&self, name: &str, offset: u64) {
        if let Some(inode) = self.lock_directory().cached.get(name) {
            inode.lock().corrupt_byte(offset as usize);
        }
    }

    /// Fails each read and each partial write of the block with `offset`, until all of it is written.
    pub fn make_block_unreadable(&self, name: &str, offset: u64) {
        let block = offset as usize / BLOCK_SIZE;
        self.lock_directory().cached[name].lock().unreadable_blocks.insert(block);
    }

    /// Inverts a random byte of a random non-empty file, and returns the name and the offset.
    pub fn corrupt_random_byte(&self) -> Option<(String, u64)> {
        let state = &mut *self.machine.0.lock();
        let files = state.directories[self.index].cached.iter();
        let (name, inode) = files
            .filter(|(_, inode)| !inode.lock().get_contents().is_empty())
            .choose(&mut state.rng)?;
        let mut inode = inode.lock();
        let offset = state.rng.random_range(0..inode.get_contents().len());
        inode.corrupt_byte(offset);
        Some((name.clone(), offset as u64))
    }

    /// Returns a deep copy of the files, unsynced changes included.
    pub fn save_image(&self) -> DiskImage {
        let directory = self.lock_directory();
        let files = directory.cached.iter();
        files.map(|(name, inode)| (name.clone(), inode.lock().get_contents().to_vec())).collect()
    }

    /// Durably replaces all files with those of `image`.
    pub fn load_image(&self, image: &DiskImage) {
        let mut directory = self.lock_directory();
        directory.cached = image
            .iter()
            .map(|(name, bytes)| (name.clone(), Arc::new(Mutex::new(Inode::new_durable(bytes)))))
            .collect();
        directory.durable = directory.cached.clone();
        directory.unsynced.clear();
    }

    /// Durably removes all files.
    pub fn wipe(&self) {
        self.load_image(&DiskImage::new());
    }

    fn lock_directory(&self) -> MappedMutexGuard<'_, Directory> {
        MutexGuard::map(self.machine.0.lock(), |state| &mut state.directories[self.index])
    }

    fn start_operation(&self, access: Access) -> io::Result<MappedMutexGuard<'_, Directory>> {
        let state = self.machine.start_operation(access)?;
        Ok(MutexGuard::map(state, |state| &mut state.directories[self.index]))
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let access = if mode == OpenMode::Create { Access::Modify } else { Access::Read };
        let mut state = self.machine.start_operation(access)?;
        let directory = &mut state.directories[self.index];
        if mode == OpenMode::Create {
            match directory.cached.get(name) {
                Some(inode) => inode.lock().set_length(0),
                None => directory.change_entry(SharedInode::default(), None, Some(name)),
            }
        }
        let inode = directory.find_inode(name)?;
        Ok(Box::new(MemoryFile { disk: self.clone(), inode, mode, boot_count: state.boot_count }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut directory = self.start_operation(Access::Modify)?;
        let inode = directory.find_inode(old_name)?;
        directory.change_entry(inode, Some(old_name), Some(new_name));
        Ok(())
    }

    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        let mut directory = self.start_operation(Access::Modify)?;
        let inode = directory.find_inode(name)?;
        if directory.cached.contains_key(link_name) {
            return Err(io::Error::new(
                ErrorKind::AlreadyExists,
                format!("file {link_name} exists"),
            ));
        }
        directory.change_entry(inode, None, Some(link_name));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut directory = self.start_operation(Access::Modify)?;
        let inode = directory.find_inode(name)?;
        directory.change_entry(inode, Some(name), None);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.start_operation(Access::Read)?.cached.keys().cloned().collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let directory = &mut *self.start_operation(Access::Modify)?;
        directory.unsynced.drain(..).for_each(|change| change.apply_to(&mut directory.durable));
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(self.start_operation(Access::Read)?.get_free_bytes())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: SharedInode,
    mode: OpenMode,
    boot_count: u64,
}

impl MemoryFile {
    fn start_operation(&self, access: Access) -> io::Result<MutexGuard<'_, MachineState>> {
        let state = self.disk.machine.start_operation(access)?;
        if state.boot_count != self.boot_count {
            return Err(io::Error::other("the file was opened before a simulated power loss"));
        }
        Ok(state)
    }

    /// Starts an operation after which the file has at least `length` bytes.
    fn start_write(&self, length: u64) -> io::Result<MutexGuard<'_, MachineState>> {
        let state = self.start_operation(Access::Modify)?;
        if self.mode == OpenMode::Read {
            return Err(io::Error::new(ErrorKind::PermissionDenied, "the file is read-only"));
        }
        let growth = length.saturating_sub(self.inode.lock().get_contents().len() as u64);
        if growth > 0 && growth > state.directories[self.disk.index].get_free_bytes() {
            return Err(io::Error::new(ErrorKind::StorageFull, "the simulated disk is full"));
        }
        Ok(state)
    }
}

impl File for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let _state = self.start_operation(Access::Read)?;
        let inode = self.inode.lock();
        if !inode.is_readable(offset as usize..(offset as usize).saturating_add(buffer.len())) {
            return Err(io::Error::new(ErrorKind::InvalidData, "simulated unreadable block"));
        }
        let mut rest = inode.get_contents().get(offset as usize..).unwrap_or_default();
        io::Read::read_exact(&mut rest, buffer)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let _state = self.start_write(offset.saturating_add(bytes.len() as u64))?;
        let alignment = bytes.as_ptr().addr() | bytes.len() | offset as usize;
        if self.mode == OpenMode::Direct && !alignment.is_multiple_of(BLOCK_SIZE) {
            return Err(io::Error::new(ErrorKind::InvalidInput, "unaligned direct write"));
        }
        let (mut inode, offsets) =
            (self.inode.lock(), offset as usize..offset as usize + bytes.len());
        let whole_blocks = offsets.start.div_ceil(BLOCK_SIZE)..offsets.end / BLOCK_SIZE;
        inode.unreadable_blocks.retain(|block| !whole_blocks.contains(block));
        if !inode.is_readable(offsets) {
            return Err(io::Error::other("simulated partial write of an unreadable block"));
        }
        inode.write_at(bytes, offset as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.start_operation(Access::Modify)?;
        if std::mem::take(&mut state.directories[self.disk.index].fails_next_sync) {
            self.inode.lock().sync_partially(&mut state.rng);
            return Err(io::Error::other("simulated fdatasync failure"));
        }
        self.inode.lock().sync();
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let _state = self.start_operation(Access::Read)?;
        Ok(self.inode.lock().get_contents().len() as u64)
    }

    fn get_id(&self) -> io::Result<(u64, u64)> {
        Ok((self.disk.index as u64, Arc::as_ptr(&self.inode).addr() as u64))
    }

    fn get_link_count(&self) -> io::Result<u64> {
        let state = self.start_operation(Access::Read)?;
        let inodes = state.directories[self.disk.index].cached.values();
        Ok(inodes.filter(|inode| Arc::ptr_eq(inode, &self.inode)).count() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let _state = self.start_write(length)?;
        self.inode.lock().set_length(length as usize);
        Ok(())
    }
}
