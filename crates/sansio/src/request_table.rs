//! Matches responses to requests, and expires the requests that get none.

use std::{collections::BTreeMap, time::Duration};

/// A request to `peer` that has no response yet.
#[derive(Debug)]
pub struct PendingRequest<P, T> {
    pub id: u64,
    pub peer: P,
    pub deadline: Duration,
    /// What the sender needs to handle the response.
    pub state: T,
}

/// Pending requests by id. Each leaves the table once: with its response, or as expired. The caller
/// bounds their number.
#[derive(Debug)]
pub struct RequestTable<P, T> {
    requests: BTreeMap<u64, PendingRequest<P, T>>,
}

impl<P, T> Default for RequestTable<P, T> {
    fn default() -> Self {
        Self { requests: BTreeMap::new() }
    }
}

impl<P: PartialEq, T> RequestTable<P, T> {
    /// `id` must be new on the connection to `peer`, or a late response could match this request.
    pub fn insert_request(&mut self, id: u64, peer: P, deadline: Duration, state: T) {
        self.requests.insert(id, PendingRequest { id, peer, deadline, state });
    }

    /// Removes the request that a response with `id` from `peer` answers. A late, repeated or
    /// unsolicited response has none.
    pub fn match_response(&mut self, id: u64, peer: P) -> Option<T> {
        self.requests.get(&id).filter(|request| request.peer == peer)?;
        self.requests.remove(&id).map(|request| request.state)
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = &P> {
        self.requests.values().map(|request| &request.peer)
    }

    /// Expires the requests to `peer`, whose connection has closed.
    pub fn expire_peer(&mut self, peer: P) {
        self.update_deadlines(peer, |_| Duration::ZERO);
    }

    /// Replaces the deadline of each request to `peer`.
    pub fn update_deadlines(
        &mut self,
        peer: P,
        mut get_deadline: impl FnMut(&PendingRequest<P, T>) -> Duration,
    ) {
        for request in self.requests.values_mut().filter(|request| request.peer == peer) {
            request.deadline = get_deadline(request);
        }
    }

    /// Removes the requests whose deadline is `now` or earlier, in the order of their ids.
    pub fn take_expired(&mut self, now: Duration) -> Vec<PendingRequest<P, T>> {
        let expired = self.requests.extract_if(.., |_, request| request.deadline <= now);
        expired.map(|(_, request)| request).collect()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.requests.values().map(|request| request.deadline).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn response_matches_once_and_only_from_its_peer() {
        let mut table = RequestTable::default();
        table.insert_request(7, 'a', SECOND, "list");
        assert_eq!(table.match_response(7, 'b'), None);
        assert_eq!(table.match_response(7, 'a'), Some("list"));
        assert_eq!(table.match_response(7, 'a'), None);
    }

    #[test]
    fn request_expires_at_its_deadline_or_with_its_connection() {
        let mut table = RequestTable::default();
        for (id, peer) in [(1, 'a'), (2, 'a'), (3, 'b')] {
            table.insert_request(id, peer, SECOND * id as u32, id);
        }
        table.expire_peer('b');
        let expired = table.take_expired(SECOND).into_iter().map(|request| request.state);
        assert_eq!(expired.collect::<Vec<_>>(), [1, 3]);
        assert_eq!(table.match_response(1, 'a'), None);
        assert_eq!(table.get_next_deadline(), Some(2 * SECOND));
    }
}
