//! The TLS state that the two directions of an established connection share.

use std::io::{self, BufRead, IoSlice, Write};

use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::{Buffer, Lease, TransportError};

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
    admission: Admission,
}

impl TlsSession {
    pub(crate) fn new(mut tls: rustls::Connection, admission: Admission) -> Self {
        tls.set_buffer_limit(Some(MAX_IO_LENGTH));
        Self { tls: Mutex::new(tls), admission }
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
        // The bytes since the last read that produced plaintext. A read is at most one record long.
        let (initial_length, mut undecrypted_count) = (plaintext.len(), 0);
        loop {
            let state = tls.process_new_packets();
            let mut reader = tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                plaintext.extend_from_slice(chunk);
                let chunk_length = chunk.len();
                reader.consume(chunk_length);
                undecrypted_count = 0;
            }
            if state.map_err(TransportError::Tls)?.peer_has_closed() {
                return Err(TransportError::ClosedByPeer);
            }
            if ciphertext.is_empty() {
                break;
            }
            undecrypted_count += tls.read_tls(&mut ciphertext)?;
        }
        drop(tls);
        if let Admission::Pooled(lease) = &self.admission {
            let has_plaintext = plaintext.len() > initial_length;
            lease.get_meter().update_bytes(Buffer::Ciphertext, |earlier_count| {
                undecrypted_count + if has_plaintext { 0 } else { earlier_count }
            });
        }
        Ok(())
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quorumpay_crypto::SigningKey;
    use rustls::{ClientConnection, ServerConnection};

    use super::*;
    use crate::{ConnectionPool, PoolLimits, tls};

    #[tokio::test]
    async fn ciphertext_is_charged_until_it_produces_plaintext() {
        let pool = ConnectionPool::new(PoolLimits {
            max_connections: 1,
            max_buffered_bytes: 10_000,
            min_idle_time: Duration::ZERO,
        });
        let lease = pool.admit_connection([192, 0, 2, 1].into()).await.unwrap();
        let (meter, key) = (lease.get_meter().clone(), SigningKey::from_seed(&[1; 32]));
        let server = ServerConnection::new(tls::build_server_config(&key, "test")).unwrap();
        let server = TlsSession::new(server.into(), Admission::Pooled(lease));
        let config = tls::build_client_config(key.get_public_key(), None, "test");
        let client = ClientConnection::new(config, "test".try_into().unwrap()).unwrap();
        let client = TlsSession::new(client.into(), Admission::Outgoing);
        let transmit_bytes = |sender: &TlsSession, receiver: &TlsSession, length| {
            let (sent, mut received) = (vec![0; length], Vec::new());
            let records = sender.encrypt(&mut &mut [IoSlice::new(&sent)][..]).unwrap();
            records.chunks(1000).for_each(|chunk| receiver.decrypt(chunk, &mut received).unwrap());
            assert_eq!(received, sent);
        };
        transmit_bytes(&client, &server, 0);
        transmit_bytes(&server, &client, 0);
        for (record_length, is_evicted) in [(8_000, false), (8_000, false), (12_000, true)] {
            transmit_bytes(&client, &server, record_length);
            assert_eq!(meter.is_closed(), is_evicted);
        }
    }
}
