//! What one connection of a pool holds, and since when.

use std::{
    future::poll_fn,
    net::IpAddr,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{sync::SetOnce, time::Instant};

use super::{ConnectionPool, identify_source};

/// The buffers of a connection that count against the memory budget.
#[derive(Clone, Copy, Debug)]
pub enum Buffer {
    Receive,
    Send,
    /// Ciphertext that has produced no plaintext. rustls holds up to 64 KiB of an incomplete handshake
    /// message, also after the handshake, and does not report it.
    Ciphertext,
}

/// Reports a connection's requests and buffers to its pool. It is closed by an eviction or with its
/// [`Lease`](super::Lease), and counts nothing afterwards.
pub struct Meter {
    pub(super) pool: Arc<ConnectionPool>,
    pub(super) id: u64,
    /// Changed under the lock of the pool's table.
    pub(super) source: Mutex<IpAddr>,
    usage: Mutex<Usage>,
    /// Set under the lock of `usage`.
    closed: SetOnce<()>,
}

struct Usage {
    request_time: Instant,
    open_request_count: usize,
    /// Since when the task of [`Meter::run_handshake`] has waited for a thread.
    wake_time: Option<Instant>,
    /// By [`Buffer`].
    buffers: [BufferUsage; 3],
}

impl Usage {
    fn count_bytes(&self) -> usize {
        self.buffers.iter().map(|buffer| buffer.byte_count).sum()
    }
}

#[derive(Clone, Copy)]
struct BufferUsage {
    byte_count: usize,
    /// When the buffer was last empty, or shrank.
    progress_time: Instant,
}

struct OpenRequest<'a>(&'a Meter);

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.0.record_request();
        self.0.usage.lock().open_request_count -= 1;
    }
}

/// Stops the idle time of a meter, and wakes its task.
struct HandshakeWaker(Arc<Meter>, Waker);

impl Wake for HandshakeWaker {
    fn wake(self: Arc<Self>) {
        self.0.usage.lock().wake_time.get_or_insert_with(Instant::now);
        self.1.wake_by_ref();
    }
}

impl Meter {
    pub(super) fn new(pool: Arc<ConnectionPool>, id: u64, source: IpAddr) -> Self {
        let now = Instant::now();
        let buffers = [BufferUsage { byte_count: 0, progress_time: now }; 3];
        let usage = Mutex::new(Usage {
            request_time: now,
            open_request_count: 0,
            wake_time: None,
            buffers,
        });
        Self { pool, id, source: source.into(), usage, closed: SetOnce::new() }
    }

    /// Counts the connection for the client at `address`, which a proxy has named.
    pub fn set_source(&self, address: IpAddr) {
        let (mut table, source) = (self.pool.table.lock(), identify_source(address));
        if let Some(meter) = table.remove_meter(self) {
            *self.source.lock() = source;
            table.sources.entry(source).or_default().insert(self.id, meter);
        }
    }

    /// Restarts the connection's idle time.
    pub fn record_request(&self) {
        self.usage.lock().request_time = Instant::now();
    }

    /// Keeps the connection from counting as idle until the returned guard is dropped.
    #[must_use]
    pub fn start_request(&self) -> impl Drop {
        self.usage.lock().open_request_count += 1;
        OpenRequest(self)
    }

    /// Returns `handshake`, for which the idle time is the sum of its waits for the client. In a burst the server is
    /// slow with every handshake, and evicting them for their age would let none finish.
    pub(crate) fn run_handshake<F: Future + Unpin>(
        self: Arc<Self>,
        mut handshake: F,
    ) -> impl Future<Output = F::Output> {
        self.usage.lock().wake_time = Some(Instant::now());
        poll_fn(move |context| {
            let mut usage = self.usage.lock();
            if let Some(wake_time) = usage.wake_time.take() {
                usage.request_time += wake_time.elapsed();
            }
            drop(usage);
            let waker = Arc::new(HandshakeWaker(self.clone(), context.waker().clone())).into();
            handshake.poll_unpin(&mut Context::from_waker(&waker))
        })
    }

    /// Maps the byte count of `buffer` through `update`. An increase may evict any connection of the
    /// pool, including this one.
    pub fn update_bytes(&self, buffer: Buffer, update: impl FnOnce(usize) -> usize) {
        let mut usage = self.usage.lock();
        if self.is_closed() {
            return;
        }
        let buffer = &mut usage.buffers[buffer as usize];
        let (old_count, new_count) = (buffer.byte_count, update(buffer.byte_count));
        if new_count == old_count {
            return;
        }
        if old_count == 0 || new_count < old_count {
            buffer.progress_time = Instant::now();
        }
        buffer.byte_count = new_count;
        self.pool.buffered_bytes.fetch_add(new_count.wrapping_sub(old_count), Relaxed);
        drop(usage);
        self.pool.enforce_memory_budget();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.initialized()
    }

    pub(crate) async fn wait_for_close(&self) {
        self.closed.wait().await;
    }

    /// Must precede each read. Otherwise all connections that are ready would fill their buffers before
    /// those that they evict have freed theirs. It also returns if this connection is evicted.
    pub async fn wait_for_memory(&self) {
        tokio::select! {
            biased;
            () = self.pool.wait_for_memory() => {}
            () = self.wait_for_close() => {}
        }
    }

    /// Awaits `connection`, whose reads are inside a library, with [`Self::wait_for_memory`] before each poll.
    pub async fn run_within_budget<T>(&self, connection: impl Future<Output = T>) -> T {
        let mut connection = pin!(connection);
        loop {
            self.wait_for_memory().await;
            match futures::poll!(&mut connection) {
                Poll::Ready(output) => return output,
                Poll::Pending => futures::pending!(),
            }
        }
    }

    /// Takes the bytes out of the budget at once, so that no other connection is evicted for them.
    pub(super) fn close(&self) {
        let usage = self.usage.lock();
        if self.closed.set(()).is_ok() {
            self.pool.evicted_bytes.fetch_add(usage.count_bytes(), Relaxed);
            self.pool.buffered_bytes.fetch_sub(usage.count_bytes(), Relaxed);
        }
    }

    /// Records that the connection's buffers are freed.
    pub(super) fn release_bytes(&self) {
        self.close();
        self.pool.evicted_bytes.fetch_sub(self.usage.lock().count_bytes(), Relaxed);
        self.pool.evicted_bytes_freed.notify_waiters();
    }

    /// Returns the time since the last request, or zero while one is open.
    pub(super) fn get_idle_time(&self, now: Instant) -> Duration {
        let usage = self.usage.lock();
        let is_busy = usage.open_request_count > 0 || usage.wake_time.is_some();
        if is_busy { Duration::ZERO } else { now.duration_since(usage.request_time) }
    }

    /// Returns the buffered bytes, and their product with the nanoseconds without progress.
    pub(super) fn measure_buffers(&self, now: Instant) -> (usize, u128) {
        let usage = self.usage.lock();
        let get_staleness = |buffer: &BufferUsage| {
            buffer.byte_count as u128 * now.duration_since(buffer.progress_time).as_nanos()
        };
        (usage.count_bytes(), usage.buffers.iter().map(get_staleness).sum())
    }
}
