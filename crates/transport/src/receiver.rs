//! The receiving half of a connection.

use std::{
    cell::RefCell,
    future::poll_fn,
    pin::Pin,
    sync::{Arc, atomic::Ordering},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::tcp::OwnedReadHalf,
    time::{Instant, timeout_at},
};

use crate::{
    Buffer, ConnectionOptions, TransportError,
    frame::FrameDecoder,
    sender::SendQueue,
    tls_session::{MAX_IO_LENGTH, TlsSession},
};

/// A read that is no longer than this is not progress: a keepalive takes 26 bytes.
const MAX_KEEPALIVE_READ_LENGTH: usize = 128;

thread_local! {
    /// Ciphertext is decrypted in the poll that reads it, so all connections of a thread share one
    /// large buffer.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_IO_LENGTH]);
}

/// Receives frames, and owns the connection: dropping it has the effect of
/// [`FrameSender::close`](crate::FrameSender::close).
pub struct FrameReceiver {
    socket: OwnedReadHalf,
    session: Arc<TlsSession>,
    queue: Arc<SendQueue>,
    decoder: FrameDecoder,
    receive_timeout: Duration,
    frame_timeout: Duration,
    last_read_time: Instant,
    /// When the wait for the remainder of the current frame began.
    frame_start_time: Option<Instant>,
}

impl FrameReceiver {
    pub(crate) fn new(
        socket: OwnedReadHalf,
        session: Arc<TlsSession>,
        queue: Arc<SendQueue>,
        options: &ConnectionOptions,
    ) -> Self {
        let mut decoder = FrameDecoder::new(options.max_frame_length);
        // The handshake's last read may have included frames.
        if let Err(error) = session.decrypt(&[], decoder.get_input_buffer()) {
            queue.close(error);
        }
        Self {
            socket,
            session,
            queue,
            decoder,
            receive_timeout: options.receive_timeout,
            frame_timeout: options.frame_timeout,
            last_read_time: Instant::now(),
            frame_start_time: None,
        }
    }

    /// Returns the next frame, which is never empty. Cancel-safe: cancellation loses no frame and
    /// restarts no timeout.
    ///
    /// # Errors
    ///
    /// Returns the reason why the connection ended, after the frames that were already read.
    pub async fn receive(&mut self) -> Result<Bytes, TransportError> {
        // One read can hold thousands of frames, and other tasks must run between them.
        tokio::task::coop::consume_budget().await;
        loop {
            let frame = self.decoder.decode_frame();
            if let Some(frame) = frame.inspect_err(|error| self.queue.close(error.clone()))? {
                self.frame_start_time = None;
                self.queue.has_frame_progress.store(false, Ordering::Relaxed);
                if let Some(meter) = self.queue.get_meter() {
                    meter.record_request();
                }
                return Ok(frame);
            }
            if let Some(reason) = self.queue.get_close_reason() {
                return Err(reason.clone());
            }
            if let Err(error) = self.read_socket().await {
                self.queue.close(error);
            }
        }
    }

    async fn read_socket(&mut self) -> Result<(), TransportError> {
        self.report_buffer()?;
        if let Some(meter) = self.queue.get_meter() {
            meter.wait_for_memory().await;
        }
        let (deadline, timeout_error) = self.update_deadline();
        let Self { socket, session, decoder, queue, .. } = self;
        let read = poll_fn(|context| poll_plaintext(context, socket, session, decoder));
        // The socket is polled before the deadline, so a pause of the caller is not mistaken for
        // silence of the peer, whose keepalives wait in the socket.
        tokio::select! {
                    biased;
                    result = timeout_at(deadline, read) => {
                        self.last_read_time = Instant::now();
                        // Plaintext shows no progress within a TLS record, a second at 128 kbit/s.
        if result.map_err(|_| timeout_error)?? > MAX_KEEPALIVE_READ_LENGTH {
                            queue.has_frame_progress.store(true, Ordering::Relaxed);
                        }
                    }
                    _ = queue.wait_for_close() => {}
                }
        // The frames of this read stay charged until the caller has taken and handled them all.
        self.report_buffer()
    }

    /// Returns the deadline of the next read, and the error if it passes.
    fn update_deadline(&mut self) -> (Instant, TransportError) {
        let is_inside_frame = self.decoder.get_capacity() > 0;
        self.frame_start_time =
            is_inside_frame.then(|| self.frame_start_time.unwrap_or_else(Instant::now));
        let read_deadline = self.last_read_time + self.receive_timeout;
        match self.frame_start_time.map(|start_time| start_time + self.frame_timeout) {
            Some(frame_deadline) if frame_deadline < read_deadline => {
                (frame_deadline, TransportError::FrameTimeout(self.frame_timeout))
            }
            _ => (read_deadline, TransportError::ReceiveTimeout(self.receive_timeout)),
        }
    }

    /// Charges the receive buffer to the connection's pool, if it has one.
    fn report_buffer(&self) -> Result<(), TransportError> {
        self.queue.update_meter(Buffer::Receive, |_| self.decoder.get_capacity());
        if self.queue.is_evicted() { Err(TransportError::Evicted) } else { Ok(()) }
    }
}

impl Drop for FrameReceiver {
    fn drop(&mut self) {
        self.queue.close(TransportError::ClosedLocally);
    }
}

/// Reads the socket once, and passes the plaintext to `decoder`. Returns the ciphertext's length.
fn poll_plaintext(
    context: &mut Context<'_>,
    socket: &mut OwnedReadHalf,
    session: &TlsSession,
    decoder: &mut FrameDecoder,
) -> Poll<Result<usize, TransportError>> {
    READ_BUFFER.with_borrow_mut(|buffer| {
        let mut buffer = ReadBuf::new(buffer);
        ready!(Pin::new(socket).poll_read(context, &mut buffer))?;
        Poll::Ready(match buffer.filled() {
            [] => Err(TransportError::ClosedByPeer),
            ciphertext => {
                session.decrypt(ciphertext, decoder.get_input_buffer()).map(|()| ciphertext.len())
            }
        })
    })
}
