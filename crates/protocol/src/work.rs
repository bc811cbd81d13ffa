//! Counts the steps that a shared value can repeat, so that tests can bound a message's work per byte.
//!
//! A step is one visit to a run of an [`IndexSet`](crate::IndexSet). Without the feature `testing`, nothing is counted.

/// The steps of one validator's signature, whose encoding has at least 64 bytes.
pub(crate) const SIGNATURE_STEPS: usize = 256;

#[cfg(feature = "testing")]
thread_local! {
    static STEP_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

#[inline]
pub(crate) fn record_steps(_count: usize) {
    #[cfg(feature = "testing")]
    STEP_COUNT.set(STEP_COUNT.get().wrapping_add(_count));
}

/// Calls `process`, and asserts that its steps on this thread are at most linear in `byte_count`.
#[cfg(feature = "testing")]
pub fn limit_work<T>(byte_count: usize, process: impl FnOnce() -> T) -> T {
    const MAX_STEPS_PER_BYTE: usize = 16;
    let start_count = STEP_COUNT.get();
    let result = process();
    let step_count = STEP_COUNT.get().wrapping_sub(start_count);
    assert!(
        step_count <= MAX_STEPS_PER_BYTE * byte_count,
        "{byte_count} bytes took {step_count} steps, the limit is {MAX_STEPS_PER_BYTE} per byte"
    );
    result
}
