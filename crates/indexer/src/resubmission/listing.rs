//! Confirms records by the lists of the validators outside `sources`, if those are fewer than a quorum.
//!
//! Each record would otherwise be submitted, at a far lower rate. This fetches no record, and does not
//! affect whether the indexer is current or complete.

use std::{
    collections::{HashSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use futures::future::join_all;
use parking_lot::Mutex;
use quorumpay_client::ValidatorConnection;
use quorumpay_follower::MAX_RESPONSE_DURATION;
use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, RecordId, ValidatorIndex,
    limits::MAX_LIST_LENGTH,
    message::{RecordIds, Request, Response},
};
use tokio::time::{Instant, sleep, timeout};

use super::{Confirmations, ConnectionId};
use crate::{sources::Sources, store::HistoryStore};

/// Each poll takes one page, which bounds the lookups that a faulty validator can cause.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// An id is looked up in this many polls, because a source may deliver its record later.
const LOOKUP_COUNT: usize = 4;
const RECONNECT_DELAY: Duration = Duration::from_secs(5);
/// The least time between two returns to the oldest unsettled record.
const REWIND_INTERVAL: Duration = Duration::from_secs(60);
/// Covers the differences in order between two archives. The resubmission settles a smaller backlog in seconds.
const REWIND_MARGIN: u64 = 1024;

pub struct RecordLister {
    pub sources: Arc<Sources>,
    pub confirmations: Arc<Mutex<Confirmations>>,
}

impl RecordLister {
    /// `followed` are the sources.
    pub async fn run(self, followed: Vec<ValidatorIndex>) -> Infallible {
        let committee = self.sources.network.get_committee();
        if followed.len() < committee.get_quorum() {
            let others = committee.iter_indexes().filter(|index| !followed.contains(index));
            join_all(others.map(|validator| self.follow_validator(validator))).await;
        }
        std::future::pending().await
    }

    async fn follow_validator(&self, validator: ValidatorIndex) {
        loop {
            if let Some(connection) = self.sources.connect_source(validator).await {
                let id = self.confirmations.lock().open_connection(validator);
                let Err(error) = self.confirm_listed_records(id, &connection).await;
                tracing::debug!(%validator, "cannot list records: {error:#}");
                self.confirmations.lock().close_connection(id);
            }
            sleep(RECONNECT_DELAY).await;
        }
    }

    async fn confirm_listed_records(
        &self,
        id: ConnectionId,
        connection: &ValidatorConnection,
    ) -> Result<Infallible> {
        let archive_end = list_records(connection, ArchivePosition::ZERO, 0).await?.archive_end;
        let (mut position, mut rewind_time) =
            (self.find_start(archive_end).await?.0, Instant::now());
        let mut pages = VecDeque::<Vec<RecordId>>::new();
        loop {
            sleep(POLL_INTERVAL).await;
            let request_time = Instant::now();
            let list = list_records(connection, position, MAX_LIST_LENGTH).await?;
            self.confirmations.lock().record_response(id, request_time);
            position = ArchivePosition(list.start.position.0.saturating_add(list.ids.len() as u64));
            pages.truncate(LOOKUP_COUNT - 1);
            pages.push_front(list.ids);
            let ids = Vec::from_iter(pages.iter().flatten().copied());
            let known =
                self.sources.store.run_blocking(move |store| store.find_known_records(&ids));
            let (known_ids, numbers): (HashSet<_>, Vec<_>) = known.await?.into_iter().unzip();
            self.confirmations.lock().confirm_records(id, numbers.into_iter().flatten());
            pages.iter_mut().for_each(|page| page.retain(|id| !known_ids.contains(id)));
            // The sources have delivered those records too late, as while the indexer caught up.
            if position >= list.archive_end && rewind_time.elapsed() >= REWIND_INTERVAL {
                let (start, backlog_count) = self.find_start(list.archive_end).await?;
                position = if backlog_count > REWIND_MARGIN { start } else { position };
                rewind_time = Instant::now();
            }
        }
    }

    /// Returns a position that probably precedes each unsettled record, and the number of those.
    async fn find_start(&self, archive_end: ArchivePosition) -> Result<(ArchivePosition, u64)> {
        let numbers = self.sources.store.run_blocking(HistoryStore::get_record_numbers).await?;
        let unsettled = self.confirmations.lock().find_unsettled_records(&numbers);
        let distance = unsettled.first().map_or(0, |range| numbers.end - range.start);
        let start = ArchivePosition(archive_end.0.saturating_sub(distance + REWIND_MARGIN));
        Ok((start, unsettled.iter().map(|range| range.end - range.start).sum()))
    }
}

async fn list_records(
    connection: &ValidatorConnection,
    start: ArchivePosition,
    limit: usize,
) -> Result<RecordIds> {
    let request =
        Request::ListRecords { start, limit: limit as u16, checkpoint: CheckpointRank::ZERO };
    match timeout(MAX_RESPONSE_DURATION, connection.send_request(request)).await?? {
        Response::RecordIds(list) => Ok(list),
        Response::Rejected(rejection) => bail!(rejection),
        _ => bail!("the response to `ListRecords` has no ids"),
    }
}
