//! Grows the module's memory in proportion to its size.
//!
//! The standard allocator grows it by 64 KiB, and V8 may collect all garbage at each growth. With gigabytes, as for a
//! million payments, that takes hours (journal/bugs/million-payments-hang-typescript.md).

use std::{
    alloc::{GlobalAlloc, Layout, System},
    arch::wasm32::memory_size,
    hint::black_box,
};

const PAGE_BYTES: usize = 64 << 10;
/// Each growth adds this part of the memory. The host maps only the pages that are written.
const GROWTH_DIVISOR: usize = 8;

struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Runs `allocate`. If that has grown the memory, it leaves a free block for the next allocations.
fn allocate_with_reserve(allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    let (page_count, pointer) = (memory_size::<0>(), allocate());
    if memory_size::<0>() > page_count
        && let Ok(layout) = Layout::array::<u8>(page_count.div_ceil(GROWTH_DIVISOR) * PAGE_BYTES)
    {
        // SAFETY: a module has at least one page, so the size is not zero. The block is freed with its layout.
        unsafe {
            let reserve = black_box(System.alloc(layout));
            if !reserve.is_null() {
                System.dealloc(reserve, layout);
            }
        }
    }
    pointer
}

// SAFETY: each method passes its arguments to `System`, and returns that result.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's contract is that of `System`.
        allocate_with_reserve(|| unsafe { System.alloc(layout) })
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: as above.
        allocate_with_reserve(|| unsafe { System.realloc(pointer, layout, new_size) })
    }
}
