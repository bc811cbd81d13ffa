//! The state that the two directions of an established connection share.
//!
//! [`FrameReceiver`] reads the socket in its caller's task, so a caller that stops receiving exerts
//! TCP backpressure. A spawned [`Writer`] drains the send queue. Neither holds the TLS lock during
//! a system call.

use std::{
    io::{self, BufRead, IoSlice, Write},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::{net::TcpStream, sync::OwnedSemaphorePermit};

use crate::{
    ConnectionOptions, FrameReceiver, FrameSender, Lease, TransportError, sender::SendQueue,
    writer::Writer,
};

/// The most bytes that one system call reads or writes: a 150 KB batch fits, and the buffer stays
/// in the L2 cache.
pub(crate) const MAX_IO_LENGTH: usize = 256 << 10;

/// The limit that a connection counts against.
pub(crate) enum Admission {
    Outgoing,
    Listed { _permit: OwnedSemaphorePermit },
    Pooled(Lease),
}

/// Starts framing on a socket whose handshake is complete. `admission` is released with the socket.
pub(crate) fn start_connection(
    socket: TcpStream,
    mut tls: rustls::Connection,
    admission: Admission,
    options: ConnectionOptions,
) -> (FrameReceiver, FrameSender) {
    tls.set_buffer_limit(Some(MAX_IO_LENGTH));
    let meter = match &admission {
        Admission::Pooled(lease) => Some(lease.get_meter().clone()),
        Admission::Outgoing | Admission::Listed { .. } => None,
    };
    let session = Arc::new(TlsSession { tls: Mutex::new(tls), _admission: admission });
    let queue = Arc::new(SendQueue::new(options.max_queued_bytes, meter));
    let (read_half, write_half) = socket.into_split();
    let writer =
        Writer { socket: write_half, session: session.clone(), queue: queue.clone(), options };
    tokio::spawn(writer.run());
    (FrameReceiver::new(read_half, session, queue.clone(), &options), FrameSender::new(queue))
}

/// Converts between plaintext and TLS records, without I/O.
pub(crate) struct TlsSession {
    tls: Mutex<rustls::Connection>,
    _admission: Admission,
}

impl TlsSession {
    /// Consumes all of `ciphertext` and appends all available plaintext to `plaintext`, also when
    /// it returns an error.
    pub(crate) fn decrypt(
        &self,
        mut ciphertext: &[u8],
        plaintext: &mut Vec<u8>,
    ) -> Result<(), TransportError> {
        plaintext.reserve(ciphertext.len());
        let mut tls = self.tls.lock();
        loop {
            let state = tls.process_new_packets();
            let mut reader = tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                plaintext.extend_from_slice(chunk);
                let chunk_length = chunk.len();
                reader.consume(chunk_length);
            }
            if state.map_err(TransportError::Tls)?.peer_has_closed() {
                return Err(TransportError::ClosedByPeer);
            }
            if ciphertext.is_empty() {
                return Ok(());
            }
            tls.read_tls(&mut ciphertext)?;
        }
    }

    /// Encrypts up to [`MAX_IO_LENGTH`] bytes of `plaintext` into full-size records, and advances
    /// `plaintext` past them.
    pub(crate) fn encrypt(&self, plaintext: &mut &mut [IoSlice<'_>]) -> io::Result<Vec<u8>> {
        let mut tls = self.tls.lock();
        let length = tls.writer().write_vectored(plaintext)?;
        IoSlice::advance_slices(plaintext, length);
        take_records(&mut tls)
    }

    /// Returns the record that tells the peer that the stream is complete.
    pub(crate) fn encrypt_close_notify(&self) -> io::Result<Vec<u8>> {
        let mut tls = self.tls.lock();
        tls.send_close_notify();
        take_records(&mut tls)
    }
}

fn take_records(tls: &mut rustls::Connection) -> io::Result<Vec<u8>> {
    let mut records = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut records)?;
    }
    Ok(records)
}
