//! Spreads the own validator's network-wide entries, such as the issuer's orders, to the peers that lack them.
//!
//! It offers each peer the ids, and sends what that asks for. Without a new entry or connection it sends
//! nothing, so a validator of release 0.4.0 gets no unknown request before the first entry exists.

use std::time::Duration;

use quorumpay_protocol::{
    EntryId, NetworkEntry, ValidatorIndex,
    limits::MAX_LIST_LENGTH,
    message::{Request, Response},
};
use quorumpay_sansio::{Backoff, BackoffTimer};

use crate::context::{Context, RequestResult};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));

pub(crate) enum RequestKind {
    List,
    /// `end` is the index in [`EntrySpreader::entries`] that the peer reaches by this request.
    Offer {
        end: usize,
    },
    Submit {
        end: usize,
    },
}

struct Progress {
    /// The validator has had the entries below this index, or others that supersede them.
    next_index: usize,
    is_busy: bool,
    backoff: BackoffTimer,
}

pub(crate) struct EntrySpreader {
    /// In the order of the own validator's positions, in which they verify.
    entries: Vec<(EntryId, NetworkEntry)>,
    /// The position after the last of `entries`.
    listed_end: u64,
    /// That of the own validator belongs to the requests for its list.
    progress: Vec<Progress>,
}

impl EntrySpreader {
    pub(crate) fn new<K>(context: &Context<K>) -> Self {
        let progress = context.network.get_committee().iter_indexes().map(|_| Progress {
            next_index: 0,
            is_busy: false,
            backoff: BackoffTimer::new(RETRY_BACKOFF),
        });
        Self { entries: Vec::new(), listed_end: 0, progress: progress.collect() }
    }

    /// Has all entries offered again, because `peer` may have an older disk.
    pub(crate) fn handle_connected(&mut self, peer: ValidatorIndex) {
        self.progress[usize::from(peer)].next_index = 0;
    }

    /// The own validator has entries below the position `entry_end`.
    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>, entry_end: u64) {
        for (validator, progress) in (0..=u8::MAX).map(ValidatorIndex).zip(&mut self.progress) {
            let is_own = validator == context.own_validator;
            let has_work = match is_own {
                true => self.listed_end < entry_end,
                false => progress.next_index < self.entries.len(),
            };
            if !has_work
                || progress.is_busy
                || !context.is_connected(validator)
                || !context.timer.poll_deadline(progress.backoff.get_end_time())
            {
                continue;
            }
            progress.is_busy = true;
            if is_own {
                let request = Request::ListNetworkEntries { start: self.listed_end };
                context.send_own_request(&request, RequestKind::List);
            } else {
                let end = self.entries.len().min(progress.next_index + MAX_LIST_LENGTH);
                let ids = self.entries[progress.next_index..end].iter().map(|(id, _)| *id);
                let request = Request::FindMissingEntries(ids.collect());
                context.send_request(validator, &request, RequestKind::Offer { end });
            }
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        RequestResult { validator, response, .. }: RequestResult,
    ) {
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
                    self.listed_end = position.saturating_add(1);
                    self.entries.push((entry.compute_id(context.network.get_id()), entry));
                }
                progress.backoff.reset();
            }
            (RequestKind::Offer { end }, Some(Response::MissingEntries(offsets))) => {
                let indexes = offsets.iter().map(|offset| progress.next_index + offset);
                let indexes = Vec::from_iter(indexes.take_while(|index| *index < end));
                let mut missing = indexes.iter().map(|index| self.entries[*index].1.clone());
                let page = NetworkEntry::take_page(&mut missing);
                let end = indexes.get(page.len()).copied().unwrap_or(end);
                if page.is_empty() {
                    progress.next_index = end;
                } else {
                    progress.is_busy = true;
                    let request = Request::SubmitNetworkEntries(page);
                    context.send_request(validator, &request, RequestKind::Submit { end });
                }
            }
            (RequestKind::Submit { end }, Some(Response::Done)) => {
                progress.next_index = end;
                progress.backoff.reset();
            }
            _ => progress.backoff.record_failure(context.timer.now),
        }
    }
}
