//! Requests wait for the next batch of payments, so that a validator gets one write for each tick.
//!
//! A write costs both hosts packets and wake-ups, however short it is (journal/one-write-per-tick.md).

use std::time::Duration;

use quorumpay_client::driver::{FrameKind, RequestFrame, ValidatorSet};
use quorumpay_sansio::Timer;

/// How long after the payments' admission every kind of request waits for their verification, which takes about a
/// millisecond. The driver counts the wait as latency, so it is below the margin of its hedge delay.
const MAX_VERIFICATION_WAIT: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct DeferredFrames {
    frames: Vec<RequestFrame>,
    /// Set while frames wait for a verification. A later one does not extend it, because it may give no batch either.
    wait_end: Option<Duration>,
}

impl DeferredFrames {
    /// Replaces the new `frames` by those that leave now. `batch_time` is the time of the admission of the next batch's
    /// payments, if they are being verified or have room.
    pub fn defer_frames(
        &mut self,
        timer: &mut Timer,
        batch_time: Option<Duration>,
        frames: &mut Vec<RequestFrame>,
    ) {
        let has_batch = frames.iter().any(|frame| frame.kind == FrameKind::Batch);
        self.frames.append(frames);
        let earlier_wait_end = self.wait_end.take();
        let Some(batch_time) = batch_time.filter(|_| !has_batch) else {
            // The votes need not wait for the packets of the reads, which are a third of the write.
            self.frames.sort_by_key(|frame| frame.kind == FrameKind::Read);
            return frames.append(&mut self.frames);
        };
        let wait_end = earlier_wait_end.unwrap_or(batch_time + MAX_VERIFICATION_WAIT);
        let is_imminent = (batch_time..wait_end).contains(&timer.now);
        let others = self
            .frames
            .iter()
            .filter(|frame| matches!(frame.kind, FrameKind::Read | FrameKind::Other));
        let mut recipients = others.fold(ValidatorSet::default(), |set, f| set | f.validators);
        if is_imminent && !recipients.is_empty() {
            timer.arm_timeout(wait_end);
            (self.wait_end, recipients) = (Some(wait_end), ValidatorSet::default());
        }
        // A validator that gets a write anyway gets its deferred frames in it, and in their order.
        self.frames.retain_mut(|frame| {
            let validators = match frame.kind {
                FrameKind::Status => frame.validators,
                _ => frame.validators & recipients,
            };
            if !validators.is_empty() {
                frames.push(RequestFrame { validators, ..frame.clone() });
            }
            frame.validators = frame.validators - validators;
            !frame.validators.is_empty()
        });
    }
}
