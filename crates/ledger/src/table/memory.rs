//! Memory for tables that are far larger than the caches.

use std::{
    marker::PhantomData,
    ops::{Deref, DerefMut},
    sync::{Arc, atomic::AtomicU64, mpsc},
    thread,
};

use bytemuck::Pod;
use memmap2::{MmapMut, MmapRaw};
use smallvec::SmallVec;

/// One transparent huge page. With small pages, nearly every access would also miss the TLB.
pub const BLOCK_BYTES: usize = 2 << 20;

/// The smallest page of any supported platform.
const PAGE_BYTES: usize = 4 << 10;

/// A zeroed array of [`BLOCK_BYTES`].
pub struct Block<T> {
    memory: MmapMut,
    item: PhantomData<T>,
}

impl<T: Pod> Block<T> {
    pub const LENGTH: usize = BLOCK_BYTES / size_of::<T>();

    /// Maps a block. A small table passes `is_huge = false` to pay only for the pages it touches.
    pub fn new(is_huge: bool) -> Self {
        let memory = MmapMut::map_anon(BLOCK_BYTES).expect("out of memory for the account table");
        #[cfg(target_os = "linux")]
        if is_huge {
            // A kernel without transparent huge pages refuses the advice, which costs only speed.
            memory.advise(memmap2::Advice::HugePage).ok();
        }
        Self { memory, item: PhantomData }
    }

    /// Returns the mapping, which is aligned to a page.
    pub fn into_raw(self) -> MmapRaw {
        self.memory.into()
    }
}

impl<T: Pod + Send> Block<T> {
    /// Yields `count` huge blocks, whose pages `thread_count` threads fault in ahead of the caller.
    /// In a virtual machine, those faults take up to 3 s per GB.
    pub fn prefault(count: usize, thread_count: usize) -> mpsc::Receiver<Self> {
        // The kernel merges adjacent mappings, which waits for every fault in them. Mapping between
        // the faults would therefore let only one thread fault at a time.
        let mut parts: Vec<Vec<Self>> = (0..thread_count).map(|_| Vec::new()).collect();
        (0..count).for_each(|number| parts[number % thread_count].push(Self::new(true)));
        let (sender, receiver) = mpsc::channel();
        for part in parts {
            let sender = sender.clone();
            thread::spawn(move || {
                part.into_iter().try_for_each(|block| sender.send(block.fault_in()))
            });
        }
        receiver
    }

    /// Yields huge blocks without end, two of which a thread keeps faulted in.
    pub fn prefault_on_demand() -> mpsc::Receiver<Self> {
        let (sender, receiver) = mpsc::sync_channel(1);
        thread::spawn(move || while sender.send(Self::new(true).fault_in()).is_ok() {});
        receiver
    }

    fn fault_in(mut self) -> Self {
        self.memory.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 0);
        self
    }
}

impl<T: Pod> Deref for Block<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        bytemuck::cast_slice(&self.memory[..BLOCK_BYTES])
    }
}

impl<T: Pod> DerefMut for Block<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.memory[..BLOCK_BYTES])
    }
}

/// A block of atomic integers. Its clones share the memory.
#[derive(Clone)]
pub struct AtomicBlock(Arc<MmapRaw>);

impl From<Block<u64>> for AtomicBlock {
    fn from(block: Block<u64>) -> Self {
        Self(Arc::new(block.into_raw()))
    }
}

impl Deref for AtomicBlock {
    type Target = [AtomicU64; Block::<u64>::LENGTH];

    #[inline]
    #[allow(unsafe_code)]
    fn deref(&self) -> &Self::Target {
        // SAFETY: the mapping is initialized, writable, aligned to a page and as large as the array. It
        // lives as long as `self`, and every access to it is atomic.
        unsafe { &*self.0.as_mut_ptr().cast() }
    }
}

/// The most items to prefetch before they are used. Under a hypervisor, the TLB often holds only
/// 4 KiB entries, and those of a larger group would be evicted before their use.
pub const PREFETCH_GROUP_LENGTH: usize = 128;

/// Loads the cache lines of `items` together, so that their misses overlap.
///
/// A prefetch that misses the TLB stays in the reorder buffer, so the misses overlap only if hardly
/// any instructions lie between them. That is why the addresses are computed first.
#[inline]
#[allow(unsafe_code)]
pub fn prefetch<'a, T: 'a>(items: impl IntoIterator<Item = &'a T>) {
    let items: SmallVec<[&T; 2 * PREFETCH_GROUP_LENGTH]> = items.into_iter().collect();
    #[cfg(target_arch = "x86_64")]
    for item in items.iter() {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has SSE, and a prefetch has no effect on program state.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(*item).cast()) };
    }
}
