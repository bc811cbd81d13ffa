//! Spreads the own validator's network-wide entries, such as the issuer's orders, to the peers that lack them.
//!
//! It offers each peer the ids, and sends what that asks for. Without a new entry or connection it sends
//! nothing, so a validator of release 0.4.0 gets no unknown request before the first entry exists.
//!
//! All relays find the same entry missing at once, and n copies of a large one would fill a slow link until each has
//! timed out. So they upload it by rank, and a later rank only if the peer has made no progress meanwhile.

use std::time::Duration;

use quorumpay_protocol::{
    NetworkEntry, NetworkEntryTable, ValidatorIndex,
    codec::get_encoded_length,
    message::{Request, Response},
};
use quorumpay_sansio::{Backoff, BackoffTimer};

use crate::{
    context::{Context, RequestResult, estimate_upload_time},
    rank::Ranking,
};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));
/// 16 KB, so that the offers of 40 relays take 2.6 s of the slowest link.
const MAX_OFFERED_IDS: usize = 512;
/// Ranks matter only if the copies of all relays would take longer than this.
const MAX_UNRANKED_UPLOAD_TIME: Duration = Duration::from_secs(1);

pub(crate) enum RequestKind {
    List,
    /// `positions` are those of the offered ids. The peer reaches `end` if it lacks none.
    Offer {
        positions: Vec<u64>,
        end: u64,
    },
    Submit {
        end: u64,
    },
}

/// This relay's right to upload large pages to one peer.
#[derive(Clone, Copy, Default)]
enum UploadTurn {
    #[default]
    Unclaimed,
    /// It uploads at `time`, if the peer's first missing entry is still the one at `position`.
    Waiting { position: u64, time: Duration },
    /// It continues until a request fails, or the peer has every entry.
    Uploading,
}

struct Progress {
    /// The validator has had the entries below this position, or others that supersede them.
    next_position: u64,
    is_busy: bool,
    backoff: BackoffTimer,
    rank: u32,
    turn: UploadTurn,
}

impl Progress {
    /// Returns whether this relay may now upload the page at `position`, one copy of which takes `upload_time`.
    fn claim_turn(&mut self, now: Duration, position: u64, upload_time: Duration) -> bool {
        let time = match self.turn {
            UploadTurn::Uploading => now,
            UploadTurn::Waiting { position: awaited, time } if awaited == position => time,
            _ => now + 2 * self.rank * upload_time,
        };
        self.turn = if time <= now {
            UploadTurn::Uploading
        } else {
            UploadTurn::Waiting { position, time }
        };
        time <= now
    }

    fn get_request_time(&self) -> Duration {
        match self.turn {
            UploadTurn::Waiting { time, .. } => time.max(self.backoff.get_end_time()),
            _ => self.backoff.get_end_time(),
        }
    }
}

pub(crate) struct EntrySpreader {
    /// A copy of the own validator's, which drops superseded entries likewise. They verify in its order.
    table: NetworkEntryTable,
    /// That of the own validator belongs to the requests for its list.
    progress: Vec<Progress>,
}

impl EntrySpreader {
    pub(crate) fn new<K>(context: &Context<K>) -> Self {
        let ranking = Ranking::new(&context.network, context.own_validator);
        let progress = context.network.get_committee().iter_indexes().map(|peer| Progress {
            next_position: 0,
            is_busy: false,
            backoff: BackoffTimer::new(RETRY_BACKOFF),
            rank: ranking.compute_upload_rank(Ranking::new(&context.network, peer)) as u32,
            turn: UploadTurn::Unclaimed,
        });
        Self { table: NetworkEntryTable::default(), progress: progress.collect() }
    }

    /// Has all entries offered again, because `peer` may have an older disk.
    pub(crate) fn handle_connected(&mut self, peer: ValidatorIndex) {
        let progress = &mut self.progress[usize::from(peer)];
        (progress.next_position, progress.turn) = Default::default();
    }

    /// The own validator has entries below the position `entry_end`.
    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>, entry_end: u64) {
        let listed_end = self.table.get_end();
        for (validator, progress) in (0..=u8::MAX).map(ValidatorIndex).zip(&mut self.progress) {
            let is_own = validator == context.own_validator;
            let has_work = match is_own {
                true => listed_end < entry_end,
                false => progress.next_position < listed_end,
            };
            if !has_work
                || progress.is_busy
                || !context.is_connected(validator)
                || !context.timer.poll_deadline(progress.get_request_time())
            {
                continue;
            }
            progress.is_busy = true;
            if is_own {
                let request = Request::ListNetworkEntries { start: listed_end };
                context.send_own_request(&request, RequestKind::List);
            } else {
                let mut offered = self.table.iter_ids(progress.next_position);
                let (positions, ids) = offered.by_ref().take(MAX_OFFERED_IDS).unzip();
                let end = offered.next().map_or(listed_end, |(position, _)| position);
                let request = Request::FindMissingEntries(ids);
                context.send_request(validator, &request, RequestKind::Offer { positions, end });
            }
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        RequestResult { validator, response, .. }: RequestResult,
    ) {
        let validator_count = self.progress.len() as u32;
        let progress = &mut self.progress[usize::from(validator)];
        progress.is_busy = false;
        match (kind, response) {
            (RequestKind::List, Some(Response::NetworkEntries { entries, .. }))
                if !entries.is_empty() =>
            {
                for (position, entry) in entries {
                    if let NetworkEntry::KeyChange(change) = &entry
                        && let Err(error) = context.network.get_committee().add_key_change(change)
                    {
                        tracing::error!(%error, "the validator has a key change that is invalid here");
                    }
                    if (self.table.get_end()..u64::MAX).contains(&position) {
                        self.table.insert_entry(&context.network, position, entry);
                    }
                }
                progress.backoff.reset();
            }
            (RequestKind::Offer { positions, end }, Some(Response::MissingEntries(offsets))) => {
                let named = offsets.iter().map_while(|offset| positions.get(offset).copied());
                let missing = Vec::from_iter(
                    named.filter_map(|each| Some((each, self.table.get_entry(each)?))),
                );
                let page =
                    NetworkEntry::take_page(&mut missing.iter().map(|(_, entry)| (*entry).clone()));
                let end = missing.get(page.len()).map_or(end, |(position, _)| *position);
                let upload_time = estimate_upload_time(get_encoded_length(&page));
                progress.next_position = missing.first().map_or(end, |(position, _)| *position);
                if !page.is_empty()
                    && (upload_time * validator_count <= MAX_UNRANKED_UPLOAD_TIME
                        || progress.claim_turn(
                            context.timer.now,
                            progress.next_position,
                            upload_time,
                        ))
                {
                    progress.is_busy = true;
                    let request = Request::SubmitNetworkEntries(page);
                    context.send_request(validator, &request, RequestKind::Submit { end });
                }
            }
            (RequestKind::Submit { end }, Some(Response::Done)) => {
                progress.next_position = end;
                progress.backoff.reset();
            }
            _ => {
                progress.turn = UploadTurn::Unclaimed;
                progress.backoff.record_failure(context.timer.now);
            }
        }
        if progress.next_position >= self.table.get_end() {
            progress.turn = UploadTurn::Unclaimed;
        }
    }
}
