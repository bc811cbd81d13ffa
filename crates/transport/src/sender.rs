//! The bounded send queue of a connection, and the handle that fills it.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    task::Poll,
};

use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use crate::{Buffer, Meter, SendError, TransportError, shared_task::SharedTask};

/// Charged for each queued frame in addition to its payload: its `Bytes` handle and the allocator's
/// bookkeeping. Without it, tiny frames could occupy many times the queue's bound.
const FRAME_OVERHEAD_BYTES: usize = 64;

type Insertion = fn(&mut VecDeque<Bytes>, Bytes);

/// Queues frames for a connection. Dropping it leaves the connection open.
///
/// Payloads are shared, not copied, until they are encrypted. An empty payload is a keepalive, which
/// the peer does not deliver.
#[derive(Clone)]
pub struct FrameSender {
    queue: Arc<SendQueue>,
    writer: Weak<SharedTask>,
}

impl FrameSender {
    pub(crate) fn new(queue: Arc<SendQueue>, writer: Weak<SharedTask>) -> Self {
        Self { queue, writer }
    }

    /// Queues `frame` without blocking. Any thread may call it, with or without a runtime.
    pub fn try_send(&self, frame: Bytes) -> Result<(), SendError> {
        self.queue.try_push(frame, VecDeque::push_back)
    }

    /// Like `try_send`, but `frame` overtakes the queued frames.
    pub fn try_send_urgent(&self, frame: Bytes) -> Result<(), SendError> {
        self.queue.try_push(frame, VecDeque::push_front)
    }

    /// Like `try_send` for each of `frames`, but the connection's thread wakes after the last, so that they share
    /// a system call and packets.
    pub fn try_send_all(&self, frames: impl IntoIterator<Item = Bytes>) -> Result<(), SendError> {
        let result = self.queue.try_append(frames);
        self.queue.writer_waker.wake();
        result
    }

    /// Like `try_send_all`, but the calling thread encrypts them, and writes as much as the
    /// socket takes. They neither wake the connection's thread nor wait for it.
    pub fn try_send_inline(
        &self,
        frames: impl IntoIterator<Item = Bytes>,
    ) -> Result<(), SendError> {
        let result = self.queue.try_append(frames);
        if let Some(writer) = self.writer.upgrade() {
            writer.poll_inline();
        }
        result
    }

    /// Queues `frame`, waiting while the queue is full. It fails only with [`SendError::Closed`].
    /// If it is cancelled, the frame was not queued.
    pub async fn send(&self, frame: Bytes) -> Result<(), SendError> {
        loop {
            let capacity_released = self.queue.capacity_released.notified();
            match self.queue.try_push(frame.clone(), VecDeque::push_back) {
                Err(SendError::Full) => capacity_released.await,
                result => return result,
            }
        }
    }

    /// Returns the bytes that count against `max_queued_bytes`: for each frame that is not yet
    /// written to the socket, its payload length plus 64.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.state.lock().queued_bytes
    }

    /// Waits until [`Self::get_queued_bytes`] is below `byte_count`, which must be positive.
    pub async fn wait_until_queued_below(&self, byte_count: usize) {
        loop {
            let capacity_released = self.queue.capacity_released.notified();
            if self.get_queued_bytes() < byte_count {
                return;
            }
            capacity_released.await;
        }
    }

    /// Returns whether part of a frame that is still incomplete has arrived since the last call.
    pub fn take_frame_progress(&self) -> bool {
        self.queue.has_frame_progress.swap(false, Ordering::Relaxed)
    }

    /// Refuses further frames, ends `receive`, and closes the connection once the queued frames are
    /// flushed or `send_timeout` has passed.
    pub fn close(&self) {
        self.queue.close(TransportError::ClosedLocally);
    }

    /// Ends the connection at once and discards the queued frames, unless it is already closing.
    pub fn abort(&self) {
        self.queue.close(TransportError::Aborted);
    }

    /// Returns whether the connection has stopped accepting frames.
    pub fn is_closed(&self) -> bool {
        self.queue.state.lock().is_closed || self.queue.is_evicted()
    }
}

/// The frames that await the writer, and the reason why the connection ended.
#[derive(Default)]
pub(crate) struct SendQueue {
    state: Mutex<QueueState>,
    max_queued_bytes: usize,
    /// Set if the connection belongs to a pool.
    meter: Option<Arc<Meter>>,
    /// Set when part of a frame arrives, and cleared when it is complete.
    pub(crate) has_frame_progress: AtomicBool,
    writer_waker: AtomicWaker,
    capacity_released: Notify,
    close_reason: SetOnce<TransportError>,
}

#[derive(Default)]
struct QueueState {
    frames: VecDeque<Bytes>,
    /// Includes the frames that the writer has taken and not yet released.
    queued_bytes: usize,
    is_closed: bool,
}

impl SendQueue {
    pub(crate) fn new(max_queued_bytes: usize, meter: Option<Arc<Meter>>) -> Self {
        Self { max_queued_bytes, meter, ..Self::default() }
    }

    pub(crate) fn get_meter(&self) -> Option<&Meter> {
        self.meter.as_deref()
    }

    pub(crate) fn update_meter(&self, buffer: Buffer, update: impl FnOnce(usize) -> usize) {
        if let Some(meter) = &self.meter {
            meter.update_bytes(buffer, update);
        }
    }

    pub(crate) fn is_evicted(&self) -> bool {
        self.get_meter().is_some_and(Meter::is_closed)
    }

    fn try_push(&self, frame: Bytes, insert_frame: Insertion) -> Result<(), SendError> {
        self.try_insert(frame, insert_frame).inspect(|()| self.writer_waker.wake())
    }

    fn try_append(&self, frames: impl IntoIterator<Item = Bytes>) -> Result<(), SendError> {
        frames.into_iter().try_for_each(|frame| self.try_insert(frame, VecDeque::push_back))
    }

    /// Admission ignores the length of `frame`, so short frames cannot starve a long one.
    fn try_insert(&self, frame: Bytes, insert_frame: Insertion) -> Result<(), SendError> {
        let mut state = self.state.lock();
        if state.is_closed || self.is_evicted() {
            return Err(SendError::Closed);
        }
        if state.queued_bytes >= self.max_queued_bytes {
            return Err(SendError::Full);
        }
        let charged_bytes = get_charged_bytes(&frame);
        self.update_meter(Buffer::Send, |byte_count| byte_count + charged_bytes);
        state.queued_bytes += charged_bytes;
        insert_frame(&mut state.frames, frame);
        Ok(())
    }

    /// Waits for frames and takes them until they reach `max_charged_bytes`, or returns `None` once the
    /// queue is closed and empty. Cancel-safe.
    pub(crate) async fn take_frames(&self, max_charged_bytes: usize) -> Option<VecDeque<Bytes>> {
        poll_fn(|context| {
            let mut state = self.state.lock();
            let mut charged_bytes = 0;
            let first_excluded = state.frames.iter().position(|frame| {
                let is_excluded = charged_bytes >= max_charged_bytes;
                charged_bytes += get_charged_bytes(frame);
                is_excluded
            });
            Poll::Ready(match first_excluded {
                Some(frame_count) => Some(state.frames.drain(..frame_count).collect()),
                // Taking the allocation too leaves an idle connection without one.
                None if !state.frames.is_empty() => Some(std::mem::take(&mut state.frames)),
                None if state.is_closed => None,
                None => {
                    self.writer_waker.register(context.waker());
                    return Poll::Pending;
                }
            })
        })
        .await
    }

    /// Drops frames that are written, and returns their capacity to the senders.
    pub(crate) fn release_frames(&self, frames: impl Iterator<Item = Bytes>) {
        let released_bytes: usize = frames.map(|frame| get_charged_bytes(&frame)).sum();
        self.state.lock().queued_bytes -= released_bytes;
        self.update_meter(Buffer::Send, |byte_count| byte_count - released_bytes);
        self.capacity_released.notify_waiters();
    }

    /// Ends the connection. The first reason is kept.
    pub(crate) fn close(&self, reason: TransportError) {
        self.state.lock().is_closed = true;
        self.close_reason.set(reason).ok();
        self.writer_waker.wake();
        self.capacity_released.notify_waiters();
    }

    /// Drops all frames and refuses further ones. The writer calls it when it stops.
    pub(crate) fn discard_frames(&self) {
        *self.state.lock() = QueueState { is_closed: true, ..QueueState::default() };
        self.capacity_released.notify_waiters();
    }

    pub(crate) fn get_close_reason(&self) -> Option<&TransportError> {
        self.close_reason.get()
    }

    pub(crate) async fn wait_for_close(&self) -> &TransportError {
        self.close_reason.wait().await
    }
}

fn get_charged_bytes(frame: &Bytes) -> usize {
    frame.len() + FRAME_OVERHEAD_BYTES
}
