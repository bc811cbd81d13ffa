//! The task that moves a connection's queued frames to its socket.

use std::{collections::VecDeque, io::IoSlice, sync::Arc};

use bytes::Bytes;
use futures::future::OptionFuture;
use tokio::{
    io::AsyncWriteExt,
    net::tcp::OwnedWriteHalf,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    Buffer, ConnectionOptions, Meter, TransportError,
    congestion_control::Bbr,
    frame::{KEEPALIVE, encode_header},
    sender::SendQueue,
    tls_session::TlsSession,
};

/// Limits the frames that are encrypted together, for which an urgent frame must wait. rustls scans
/// all slices for each record, so this also keeps the cost linear. It holds what a gateway sends a
/// validator in one tick at the peak.
const MAX_COALESCED_BYTES: usize = 128 << 10;

pub(crate) struct Writer {
    pub(crate) socket: OwnedWriteHalf,
    pub(crate) bbr: Option<Bbr>,
    pub(crate) session: Arc<TlsSession>,
    pub(crate) queue: Arc<SendQueue>,
    pub(crate) options: ConnectionOptions,
}

impl Writer {
    pub(crate) async fn run(mut self) {
        let queue = self.queue.clone();
        let flush_timeout = self.options.send_timeout;
        let abort = async {
            if let TransportError::ClosedLocally = queue.wait_for_close().await {
                sleep(flush_timeout).await;
            }
        };
        let eviction = OptionFuture::from(queue.get_meter().map(Meter::wait_for_close));
        tokio::select! {
            biased;
            Some(()) = eviction => queue.close(TransportError::Evicted),
            () = abort => {}
            result = self.write_until_closed() => {
                // After a socket error the receiver continues: it delivers the frames that the
                // peer sent before it closed, and then meets the end of the stream itself.
                if let Err(error @ (TransportError::SendTimeout(_) | TransportError::FrameTimeout(_))) = result {
                    queue.close(error);
                }
            }
        }
        queue.discard_frames();
    }

    async fn write_until_closed(&mut self) -> Result<(), TransportError> {
        loop {
            let next_frames = self.queue.take_frames(MAX_COALESCED_BYTES);
            match timeout(self.options.keepalive_interval, next_frames).await {
                Ok(Some(frames)) => self.write_frames(frames).await?,
                Ok(None) => return self.shut_down_socket().await,
                Err(_) => {
                    let records = self.session.encrypt(&mut &mut [IoSlice::new(&KEEPALIVE)][..])?;
                    self.write_records(&records).await?;
                }
            }
        }
    }

    /// Writes `frames` as one stream of records, so that they share records and system calls.
    async fn write_frames(&mut self, frames: VecDeque<Bytes>) -> Result<(), TransportError> {
        let headers: Vec<_> = frames.iter().map(|frame| encode_header(frame)).collect();
        let mut slices: Vec<_> = std::iter::zip(&headers, &frames)
            .flat_map(|(header, frame)| [IoSlice::new(header), IoSlice::new(frame)])
            .collect();
        let mut plaintext = slices.as_mut_slice();
        let frame_timeout = self.options.frame_timeout;
        let mut deadline = Instant::now() + frame_timeout;
        while !plaintext.is_empty() {
            let frame_count = plaintext.len().div_ceil(2);
            let records = self.session.encrypt(&mut plaintext)?;
            self.queue.update_meter(Buffer::Send, |byte_count| byte_count + records.capacity());
            let write = timeout_at(deadline, self.write_records(&records));
            write.await.map_err(|_| TransportError::FrameTimeout(frame_timeout))??;
            self.queue.update_meter(Buffer::Send, |byte_count| byte_count - records.capacity());
            if (1..frame_count).contains(&plaintext.len().div_ceil(2)) {
                deadline = Instant::now() + frame_timeout;
            }
        }
        self.queue.release_frames(frames.into_iter());
        Ok(())
    }

    async fn write_records(&mut self, mut records: &[u8]) -> Result<(), TransportError> {
        if let Some(bbr) = &mut self.bbr {
            bbr.poll_restart(Instant::now(), self.socket.as_ref());
        }
        let send_timeout = self.options.send_timeout;
        while !records.is_empty() {
            let write = timeout(send_timeout, self.socket.write_buf(&mut records));
            write.await.map_err(|_| TransportError::SendTimeout(send_timeout))??;
        }
        Ok(())
    }

    /// Ends the stream, then discards input until the peer closes too. Closing a socket that has
    /// unread input would reset the connection and lose the output that is still in the kernel.
    async fn shut_down_socket(&mut self) -> Result<(), TransportError> {
        let records = self.session.encrypt_close_notify()?;
        self.write_records(&records).await?;
        self.socket.shutdown().await?;
        loop {
            tokio::task::coop::consume_budget().await;
            self.socket.as_ref().readable().await?;
            match self.socket.as_ref().try_read(&mut [0; 4096]) {
                Ok(0) => return Ok(()),
                Err(error) if error.kind() != std::io::ErrorKind::WouldBlock => {
                    return Err(error.into());
                }
                _ => {}
            }
        }
    }
}
