//! Selects BBR for one socket, and keeps it out of its round-trip probe (journal/lossy-routes.md).
//!
//! Loss-based algorithms carry about 200 kB/s at 80 ms and 1% loss. BBR ignores such loss, but 10 s after its
//! start it begins to limit the connection to four packets in flight for 200 ms at a time. A restart resets that
//! timer, and keeps the congestion window.

use std::{os::fd::AsFd, sync::Once, time::Duration};

use socket2::SockRef;
use tokio::time::Instant;

/// With the keepalive interval, this stays below those 10 s.
const RESTART_INTERVAL: Duration = Duration::from_secs(6);

pub(crate) struct Bbr {
    restart_time: Instant,
}

impl Bbr {
    /// Returns `None`, and leaves the system's algorithm, if the kernel does not offer BBR.
    pub(crate) fn select(socket: &impl AsFd) -> Option<Self> {
        static WARNING: Once = Once::new();
        let result = SockRef::from(socket).set_tcp_congestion(b"bbr");
        if let Err(error) = &result {
            WARNING.call_once(|| tracing::warn!(%error, "cannot select BBR, so packet loss limits the rate; load the kernel module `tcp_bbr`"));
        }
        result.ok().map(|()| Self { restart_time: Instant::now() + RESTART_INTERVAL })
    }

    /// Restarts BBR if that is due, and returns whether it did.
    pub(crate) fn poll_restart(&mut self, now: Instant, socket: &impl AsFd) -> bool {
        if now < self.restart_time {
            return false;
        }
        self.restart_time = now + RESTART_INTERVAL;
        // The kernel ignores a selection of the current algorithm, and always has Reno.
        let socket = SockRef::from(socket);
        socket.set_tcp_congestion(b"reno").and_then(|()| socket.set_tcp_congestion(b"bbr")).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};

    use super::*;

    #[test]
    fn socket_has_bbr_after_each_restart_or_keeps_its_algorithm() {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_tcp_congestion(b"reno").unwrap();
        let has_algorithm = |name: &[u8]| socket.tcp_congestion().unwrap().starts_with(name);
        let Some(mut bbr) = Bbr::select(&socket) else { return assert!(has_algorithm(b"reno")) };
        let now = Instant::now();
        for (interval_count, expected) in [(0, false), (1, true), (1, false), (2, true)] {
            assert_eq!(
                bbr.poll_restart(now + RESTART_INTERVAL * interval_count, &socket),
                expected
            );
            assert!(has_algorithm(b"bbr"));
        }
    }
}
