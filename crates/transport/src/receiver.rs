//! The receiving half of a connection.

use std::{
    cell::RefCell,
    future::poll_fn,
    pin::Pin,
    sync::Arc,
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
    ConnectionOptions, TransportError,
    connection::{MAX_IO_LENGTH, TlsSession},
    frame::FrameDecoder,
    sender::SendQueue,
};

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
    last_read_time: Instant,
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
        let receive_timeout = options.receive_timeout;
        Self { socket, session, queue, decoder, receive_timeout, last_read_time: Instant::now() }
    }

    /// Returns the next frame, which is never empty. Cancel-safe: cancellation loses no frame and
    /// does not restart the receive timeout.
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
        let deadline = self.last_read_time + self.receive_timeout;
        let Self { socket, session, decoder, queue, .. } = self;
        let read = poll_fn(|context| poll_plaintext(context, socket, session, decoder));
        // The socket is polled before the deadline, so a pause of the caller is not mistaken for
        // silence of the peer, whose keepalives wait in the socket.
        tokio::select! {
            biased;
            result = timeout_at(deadline, read) => {
                self.last_read_time = Instant::now();
                result.map_err(|_| TransportError::ReceiveTimeout(self.receive_timeout))?
            }
            _ = queue.wait_for_close() => Ok(()),
        }
    }
}

impl Drop for FrameReceiver {
    fn drop(&mut self) {
        self.queue.close(TransportError::ClosedLocally);
    }
}

/// Reads the socket once, and passes the plaintext to `decoder`.
fn poll_plaintext(
    context: &mut Context<'_>,
    socket: &mut OwnedReadHalf,
    session: &TlsSession,
    decoder: &mut FrameDecoder,
) -> Poll<Result<(), TransportError>> {
    READ_BUFFER.with_borrow_mut(|buffer| {
        let mut buffer = ReadBuf::new(buffer);
        ready!(Pin::new(socket).poll_read(context, &mut buffer))?;
        Poll::Ready(match buffer.filled() {
            [] => Err(TransportError::ClosedByPeer),
            ciphertext => session.decrypt(ciphertext, decoder.get_input_buffer()),
        })
    })
}
