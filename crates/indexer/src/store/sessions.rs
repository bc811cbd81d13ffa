//! The runs of an indexer on one log, which identify a stream's cursor after its records have expired.
//!
//! An id of the store would not do: a restored backup has the same one, and then other records.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Result, log::RecordLog};

const SESSIONS_KEY: &str = "sessions";
/// The cursor of an older one continues as another indexer's does.
const MAX_SESSIONS: usize = 1000;

#[derive(BorshSerialize, BorshDeserialize)]
struct Session {
    id: u64,
    /// The length of the log at its start.
    record_count: u64,
}

/// Oldest first, up to the current one.
pub struct Sessions(Vec<Session>);

impl Sessions {
    /// Adds a session to those of `log`.
    pub fn start(log: &RecordLog) -> Result<Self> {
        let mut sessions: Vec<Session> = log.load_metadata(SESSIONS_KEY)?;
        sessions.drain(..sessions.len().saturating_sub(MAX_SESSIONS - 1));
        let record_count = log.get_end()?.get_record_count();
        sessions.push(Session { id: rand::random(), record_count });
        log.save_metadata(SESSIONS_KEY, &sessions)?;
        Ok(Self(sessions))
    }

    pub fn get_current_id(&self) -> u64 {
        self.0.last().expect("a session has started").id
    }

    /// Returns whether the first `record_count` records of the session `id` are those of this log.
    pub fn has_records(&self, id: u64, record_count: u64) -> bool {
        let mut later = self.0.iter().skip_while(|session| session.id != id);
        later.next().is_some() && later.next().is_none_or(|next| record_count <= next.record_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_of_a_restored_backup_ends_with_the_records_of_that_backup() {
        let sessions = [(1, 0), (2, 10)].map(|(id, record_count)| Session { id, record_count });
        let sessions = Sessions(sessions.into());
        let actual = [(1, 10), (1, 11), (2, 11), (3, 1)];
        assert_eq!(
            actual.map(|(id, count)| sessions.has_records(id, count)),
            [true, false, true, false]
        );
    }
}
