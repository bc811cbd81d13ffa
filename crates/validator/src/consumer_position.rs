//! The end of the prefix of the record archive that the consumers with one key have stored.
//!
//! An acknowledgment does not name its process. But one process never returns to an earlier connection,
//! so connections whose acknowledgments alternate belong to different processes.

use std::sync::Arc;

use parking_lot::Mutex;
use quorumpay_protocol::{ArchivePosition, message::Request};

use crate::ConnectionId;

/// The most recent connections of a key that are tracked.
const MAX_CONNECTION_COUNT: usize = 16;

/// The position of the exporters or indexers with one key. Each connection has its own clone.
#[derive(Clone, Debug, Default)]
pub struct ConsumerPosition {
    state: Arc<Mutex<State>>,
    connection: ConnectionId,
    /// Whether the client of `connection` may store only the transfers of some accounts.
    is_filtered: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Acknowledgment {
    pub end: ArchivePosition,
    /// Whether the consumer stores only the transfers of some accounts.
    pub is_filtered: bool,
}

/// A run is a maximal sequence of consecutive acknowledgments from one connection. Runs are numbered.
#[derive(Debug)]
struct ConnectionHistory {
    id: ConnectionId,
    acknowledgment: Acknowledgment,
    first_run: u64,
    previous_run: Option<u64>,
    last_run: u64,
}

impl ConnectionHistory {
    /// The last run does not count, because it may have arrived after its process had reconnected.
    fn was_active_at(&self, run: u64) -> bool {
        self.previous_run.is_some_and(|previous_run| (self.first_run..=previous_run).contains(&run))
    }
}

#[derive(Debug, Default)]
struct State {
    /// What every process has stored.
    common: Acknowledgment,
    /// In the order of `last_run`.
    connections: Vec<ConnectionHistory>,
    /// The highest number of connections that were active together.
    process_count: usize,
}

impl State {
    fn record_run(&mut self, id: ConnectionId, acknowledgment: Acknowledgment) {
        let run = self.connections.last().map_or(0, |newest| newest.last_run + 1);
        let old = self.connections.extract_if(.., |connection| connection.id == id).next();
        let (first_run, previous_run) =
            old.map_or((run, None), |old| (old.first_run, Some(old.last_run)));
        if self.connections.len() == MAX_CONNECTION_COUNT {
            self.connections.remove(0);
        }
        self.connections.push(ConnectionHistory {
            id,
            acknowledgment,
            first_run,
            previous_run,
            last_run: run,
        });
        for &ConnectionHistory { first_run, .. } in &self.connections {
            let count =
                self.connections.iter().filter(|other| other.was_active_at(first_run)).count();
            if count > self.process_count.max(1) {
                self.process_count = count;
                tracing::error!(
                    process_count = count,
                    "several processes share a key in `history_keys`; until the next restart, pruning \
                     waits for all of them. Give each its own key"
                );
            }
        }
    }

    fn record_acknowledgment(&mut self, id: ConnectionId, acknowledgment: Acknowledgment) {
        match self.connections.last_mut() {
            Some(newest) if newest.id == id => newest.acknowledgment = acknowledgment,
            _ => self.record_run(id, acknowledgment),
        }
        if self.process_count <= 1 {
            self.common = acknowledgment;
            return;
        }
        // This connection, and those that have acknowledged since its previous run.
        let previous_run = self.connections.last().and_then(|newest| newest.previous_run);
        let recent = Vec::from_iter(
            (self.connections.iter())
                .filter(|connection| previous_run.is_some_and(|run| connection.last_run > run))
                .map(|connection| connection.acknowledgment),
        );
        if recent.len() >= self.process_count {
            self.common = acknowledgment;
        }
        for other in recent.into_iter().chain([acknowledgment]) {
            self.common.end = self.common.end.min(other.end);
            self.common.is_filtered &= other.is_filtered;
        }
    }
}

impl ConsumerPosition {
    /// Returns the clone that takes the requests of `connection`.
    pub fn clone_for_connection(&self, connection: ConnectionId) -> Self {
        Self { state: self.state.clone(), connection, is_filtered: false }
    }

    /// Takes each request of one connection of its consumer.
    pub fn handle_request(&mut self, request: &Request) {
        match request {
            // In every release, an indexer presents a delegation, and an exporter does not.
            Request::Authorize(_) => self.is_filtered = true,
            Request::AcknowledgeRecords(end) => self.set(*end),
            _ if *request == Request::DECLARE_UNFILTERED => self.is_filtered = false,
            _ => {}
        }
    }

    pub fn set(&self, end: ArchivePosition) {
        let acknowledgment = Acknowledgment { end, is_filtered: self.is_filtered };
        self.state.lock().record_acknowledgment(self.connection, acknowledgment);
    }

    pub(crate) fn get_acknowledgment(&self) -> Acknowledgment {
        self.state.lock().common
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends each pair of a connection and an end, and returns the resulting end.
    fn send_acknowledgments(position: &ConsumerPosition, pairs: &[(ConnectionId, u64)]) -> u64 {
        for &(connection, end) in pairs {
            position.clone_for_connection(connection).set(ArchivePosition(end));
        }
        position.get_acknowledgment().end.0
    }

    #[test]
    fn stopped_process_keeps_its_records_while_another_with_its_key_advances() {
        let position = ConsumerPosition::default();
        let send = |pairs: &[_]| send_acknowledgments(&position, pairs);
        assert_eq!(send(&[(1, 1), (2, 2), (1, 3), (2, 4), (1, 5), (2, 6)]), 5);
        assert_eq!(send(&[(2, 50)]), 5);
        // The running process reconnects more often than connections are tracked.
        for connection in 3..40 {
            assert_eq!(send(&[(connection, 60), (connection, 70)]), 5);
        }
        assert_eq!(send(&[(40, 5), (39, 80), (40, 75)]), 75);
        assert_eq!(send(&[(40, 90)]), 80);
    }

    #[test]
    fn position_follows_the_slowest_of_three_processes_through_their_restarts() {
        let (position, mut connections) = (ConsumerPosition::default(), [0, 1, 2]);
        for round in 1..100 {
            if round % 4 == 0 {
                connections[round as usize % 3] = round;
            }
            let pairs = [0, 1, 2].map(|index| (connections[index], round * 10 + index as u64));
            let actual = send_acknowledgments(&position, &pairs);
            assert!(
                round < 3 || (round * 10 - 10..=round * 10).contains(&actual),
                "{round}: {actual}"
            );
        }
    }

    #[test]
    fn late_acknowledgments_of_a_closed_connection_do_not_stop_pruning() {
        let position = ConsumerPosition::default();
        for old in 0..40 {
            let (new, end) = (old + 1, old * 10);
            let pairs =
                [(old, end), (new, end + 3), (old, end + 1), (old, end + 2), (new, end + 4)];
            assert_eq!(send_acknowledgments(&position, &pairs), end + 4);
        }
    }

    #[test]
    fn shared_key_is_filtered_only_if_all_its_processes_are() {
        for expected in [false, true] {
            let position = ConsumerPosition::default();
            for (connection, is_filtered) in [(1, expected), (2, true)].repeat(3) {
                ConsumerPosition { connection, is_filtered, ..position.clone() }
                    .set(ArchivePosition(1));
            }
            assert_eq!(position.get_acknowledgment().is_filtered, expected);
        }
    }

    #[test]
    #[should_panic(expected = "known issue: a restart forgets a stopped process that shares a key")]
    fn known_issue_restart_forgets_a_stopped_process_that_shares_a_key() {
        let pairs = [(1, 1), (2, 2), (1, 3), (2, 4), (1, 5), (2, 50)];
        assert_eq!(send_acknowledgments(&ConsumerPosition::default(), &pairs), 5);
        let actual = send_acknowledgments(&ConsumerPosition::default(), &[(1, 50)]);
        assert!(actual <= 5, "known issue: a restart forgets a stopped process that shares a key");
    }
}
