//! The global allocator, set up so that a server in steady state takes no page faults.
//!
//! In a virtual machine, the first touch of a page can cost 3 ms per megabyte. So the heap uses no
//! huge pages, of which every thread would touch several, and freed memory is kept for a minute
//! instead of a second. The account table maps its own huge pages.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[allow(unsafe_code)]
// SAFETY: `allocator.c` defines this constant with this type.
unsafe extern "C" {
    safe static QUORUMPAY_PURGE_DELAY_OPTION: mi_option_t;
}

const PURGE_DELAY_MS: c_long = 60_000;

/// Must be called before any other thread starts. `MIMALLOC_PURGE_DELAY` still overrides it.
#[allow(unsafe_code)]
pub fn configure_allocator() {
    // SAFETY: the option exists, and no other thread reads the options yet.
    unsafe { mi_option_set_default(QUORUMPAY_PURGE_DELAY_OPTION, PURGE_DELAY_MS) }
}
