//! Starts the two directions of an established connection.
//!
//! [`FrameReceiver`] reads the socket in its caller's task, so a caller that stops receiving exerts
//! TCP backpressure. A spawned [`Writer`] drains the send queue. Neither holds the TLS lock during
//! a system call.

use std::sync::Arc;

use tokio::net::TcpStream;

use crate::{
    ConnectionOptions, FrameReceiver, FrameSender,
    congestion_control::Bbr,
    sender::SendQueue,
    shared_task::SharedTask,
    tls_session::{Admission, TlsSession},
    writer::Writer,
};

/// Starts framing on a socket whose handshake is complete. `admission` is released with the socket.
pub(crate) fn start_connection(
    socket: TcpStream,
    tls: rustls::Connection,
    admission: Admission,
    options: ConnectionOptions,
) -> (FrameReceiver, FrameSender) {
    let meter = match &admission {
        Admission::Pooled(lease) => Some(lease.get_meter().clone()),
        Admission::Outgoing | Admission::Listed { .. } => None,
    };
    let selects_bbr = options.selects_bbr || matches!(admission, Admission::Listed { .. });
    let bbr = selects_bbr.then(|| Bbr::select(&socket)).flatten();
    let session = Arc::new(TlsSession::new(tls, admission));
    let queue = Arc::new(SendQueue::new(options.max_queued_bytes, meter));
    let (read_half, write_half) = socket.into_split();
    let writer =
        Writer { socket: write_half, bbr, session: session.clone(), queue: queue.clone(), options };
    let writer = SharedTask::spawn(writer.run());
    (
        FrameReceiver::new(read_half, session, queue.clone(), &options),
        FrameSender::new(queue, writer),
    )
}
