//! The TLS state that the two directions of an established connection share.

use std::io::{self, BufRead, IoSlice, Write};

use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::{Lease, TransportError};

/// The most bytes that one system call reads or writes: a 150 KB batch fits, and the buffer stays
/// in the L2 cache.
pub(crate) const MAX_IO_LENGTH: usize = 256 << 10;

/// Counts what the process sends on all of its connections, with TLS overhead.
pub const SENT_BYTES_METRIC: &str = "quorumpay_network_sent_bytes_total";

/// The limit that a connection counts against.
pub(crate) enum Admission {
    Outgoing,
    Listed { _permit: OwnedSemaphorePermit },
    Pooled(Lease),
}

/// Converts between plaintext and TLS records, without I/O.
pub(crate) struct TlsSession {
    tls: Mutex<rustls::Connection>,
    _admission: Admission,
}

impl TlsSession {
    pub(crate) fn new(mut tls: rustls::Connection, admission: Admission) -> Self {
        tls.set_buffer_limit(Some(MAX_IO_LENGTH));
        Self { tls: Mutex::new(tls), _admission: admission }
    }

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
    counter!(SENT_BYTES_METRIC).increment(records.len() as u64);
    Ok(records)
}
