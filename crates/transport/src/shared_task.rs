//! A spawned task that any thread may also poll, which saves the wake-up of its runtime's thread.

use std::{
    future::poll_fn,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
};

use futures::future::{BoxFuture, FutureExt, MaybeDone, maybe_done};
use parking_lot::Mutex;
use tokio::runtime::Handle;

pub(crate) struct SharedTask {
    future: Mutex<MaybeDone<BoxFuture<'static, ()>>>,
    /// That of the spawned task. Every poll passes it, so the runtime continues what another thread began.
    waker: Mutex<Waker>,
    runtime: Handle,
}

impl SharedTask {
    /// Runs `future` on the current runtime, which owns it.
    pub(crate) fn spawn(future: impl Future<Output = ()> + Send + 'static) -> Weak<Self> {
        let task = Arc::new(Self {
            future: Mutex::new(maybe_done(future.boxed())),
            waker: Mutex::new(Waker::noop().clone()),
            runtime: Handle::current(),
        });
        let handle = Arc::downgrade(&task);
        tokio::spawn(poll_fn(move |context| {
            task.waker.lock().clone_from(context.waker());
            task.future.lock().poll_unpin(context)
        }));
        handle
    }

    /// Polls the future once without blocking. If another thread is polling it, the runtime polls it again.
    pub(crate) fn poll_inline(&self) {
        let _runtime_context = self.runtime.enter();
        let poll = self.future.try_lock().map(|mut future| {
            let waker = self.waker.lock().clone();
            future.poll_unpin(&mut Context::from_waker(&waker))
        });
        if poll != Some(Poll::Pending) {
            self.waker.lock().wake_by_ref();
        }
    }
}
