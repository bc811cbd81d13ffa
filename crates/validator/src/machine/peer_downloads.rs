//! The checkpoints that clients download. Each of them then needs the records after its checkpoint.

use std::collections::BTreeMap;

use quorumpay_protocol::{ArchivePosition, CheckpointRank, StateRoot};

use crate::machine::{client::ConnectionId, work::archives::Archives};

#[derive(Default)]
pub(crate) struct PeerDownloads(BTreeMap<ConnectionId, CheckpointRank>);

impl PeerDownloads {
    pub fn record_fetch(
        &mut self,
        archives: &Archives,
        connection: ConnectionId,
        root: &StateRoot,
    ) {
        if let Some(file) = archives.checkpoints.find_file(root) {
            self.0.insert(connection, file.get_checkpoint().get_rank());
        }
    }

    /// Ends the download of a client that has a newer `checkpoint`.
    pub fn record_list(&mut self, connection: ConnectionId, checkpoint: CheckpointRank) {
        if self.0.get(&connection).is_some_and(|downloaded| *downloaded < checkpoint) {
            self.remove_connection(connection);
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }

    /// Returns the first record that a client needs. `covered_ends` bounds how old that can be.
    pub fn find_required_start(&self, archives: &Archives) -> Option<ArchivePosition> {
        self.0.values().filter_map(|rank| archives.covered_ends.lock().get(rank).copied()).min()
    }
}
