//! State sync: hands the own validator the newest certified checkpoint, if it needs pruned records or is
//! so far behind that this is faster than catch-up, or has lost the checkpoint's file, or has no room for
//! records. The validator verifies everything.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use quorumpay_follower::{CheckpointDownload, ChunkFetch, MAX_RESPONSE_DURATION};
use quorumpay_protocol::{
    CheckpointRank, StateRoot, ValidatorIndex,
    checkpoint::{Checkpoint, CheckpointCertificate, SyncInput, SyncStatus},
    message::{Rejection, Request, Response},
};
use quorumpay_sansio::{Backoff, BackoffTimer};
use rand::seq::{IteratorRandom, SliceRandom};

use crate::context::{Context, RequestResult};

/// Between two polls of the own validator, and between two lists of a peer, while there is a backlog.
/// Otherwise each is asked only when it connects.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Between two polls once the validator has every chunk.
const INSTALLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Downloading and installing this many rows takes about as long as catching up on one transfer.
const ROWS_PER_TRANSFER: u64 = 2;
/// Ends a download that no honest validator may serve: three of a peer's request timeouts.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(9);
/// What an honest validator stores.
const MAX_LISTED_COUNT: usize = 2;
const START_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(10));

/// What catch-up and recovery know about the records that the own validator lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Backlog {
    Short,
    /// Some peer claims that they are many, or pruned.
    Long,
    /// Only a newer checkpoint has some of them.
    Pruned,
}

/// Each number is `download_serial` at the time of the request.
pub(crate) enum RequestKind {
    List,
    Poll(u64),
    Start(Checkpoint),
    Resume,
    Fetch(u64, ChunkFetch),
    Submit(u64, ChunkFetch),
}

#[derive(Clone, Default)]
struct Source {
    is_listing: bool,
    /// When the last list arrived on the present connection.
    list_time: Option<Duration>,
    /// They are verified.
    certificates: Vec<Arc<CheckpointCertificate>>,
    /// A checkpoint that it has listed during its download, and may serve although it lists newer ones.
    served_root: Option<StateRoot>,
}

impl Source {
    fn has_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        self.certificates.iter().any(|each| each.checkpoint.root == checkpoint.root)
    }
}

pub(crate) struct StateSync {
    min_skipped_transfer_count: u64,
    status: Option<SyncStatus>,
    /// The checkpoint of the first status. A restore omits its file, whereas a later one has just been stored.
    initial_checkpoint: Option<CheckpointRank>,
    /// When the last poll was answered, or `None` before the first.
    poll_time: Option<Duration>,
    is_polling: bool,
    /// By validator index. The own validator is one, because it may store a checkpoint that its state lacks.
    sources: Vec<Source>,
    /// The newest checkpoint that more than f validators list, so that an honest one serves it.
    available: Option<Arc<CheckpointCertificate>>,
    download: Option<CheckpointDownload>,
    download_serial: u64,
    /// When the download started, or last stored a chunk.
    progress_time: Duration,
    is_starting: bool,
    /// Whether the own validator has answered [`SyncInput::Resume`] on the present connection.
    has_resumed: bool,
    /// Whether the validator has refused the last records since its newest checkpoint for lack of space.
    is_disk_full: bool,
    start_backoff: BackoffTimer,
}

impl StateSync {
    pub(crate) fn new<K>(context: &Context<K>) -> Self {
        Self {
            min_skipped_transfer_count: context.min_skipped_transfer_count,
            status: None,
            initial_checkpoint: None,
            poll_time: None,
            is_polling: false,
            sources: vec![Source::default(); context.network.get_committee().get_size()],
            available: None,
            download: None,
            download_serial: 0,
            progress_time: Duration::ZERO,
            is_starting: false,
            has_resumed: false,
            is_disk_full: false,
            start_backoff: BackoffTimer::new(START_BACKOFF),
        }
    }

    /// Returns the own validator's newest checkpoint, once it has answered.
    pub(crate) fn get_own_checkpoint(&self) -> Option<CheckpointRank> {
        self.status.map(|status| status.checkpoint)
    }

    /// Returns whether a download is about to replace the records that catch-up would fetch next.
    pub(crate) fn replaces_catch_up(&self) -> bool {
        self.download.is_some() && self.is_far_behind()
    }

    pub(crate) fn count_missing_chunks(&self) -> usize {
        self.download.as_ref().map_or(0, CheckpointDownload::count_missing_chunks)
    }

    /// Takes the own validator's response to catch-up. A full one accepts a download only if that frees it.
    pub(crate) fn record_catch_up_response(&mut self, response: Option<&Response>) {
        match response {
            Some(Response::Rejected(Rejection::DiskFull)) => self.is_disk_full = true,
            Some(Response::Applied(_)) => self.is_disk_full = false,
            _ => {}
        }
    }

    pub(crate) fn handle_disconnected<K>(
        &mut self,
        context: &Context<K>,
        validator: ValidatorIndex,
    ) {
        let source = &mut self.sources[usize::from(validator)];
        *source = Source { served_root: source.served_root, ..Source::default() };
        self.has_resumed &= validator != context.own_validator;
        self.update_available(context);
    }

    pub(crate) fn poll(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        backlog: Backlog,
        is_validator_active: bool,
    ) {
        let lacks_file = is_validator_active && self.lacks_file(context.own_validator);
        let is_needed =
            backlog == Backlog::Pruned || self.is_far_behind() || lacks_file || self.is_disk_full;
        let own_rank = self.get_own_checkpoint();
        let is_useful = |certificate: &Arc<CheckpointCertificate>| {
            let rank = certificate.checkpoint.get_rank();
            own_rank.is_some_and(|own| rank > own || (lacks_file && rank == own))
        };
        let is_busy = is_needed || backlog == Backlog::Long || self.download.is_some();
        let interval = match &self.download {
            Some(download) if download.count_missing_chunks() == 0 => INSTALLATION_POLL_INTERVAL,
            _ => POLL_INTERVAL,
        };
        if !self.is_polling
            && self
                .poll_time
                .is_none_or(|time| is_busy && context.timer.poll_deadline(time + interval))
        {
            self.is_polling = true;
            send_input(context, SyncInput::Poll, RequestKind::Poll(self.download_serial));
        }
        for (index, source) in context.network.get_committee().iter_indexes().zip(&mut self.sources)
        {
            if !source.is_listing
                && context.is_connected(index)
                && source
                    .list_time
                    .is_none_or(|time| is_busy && context.timer.poll_deadline(time + POLL_INTERVAL))
            {
                source.is_listing = true;
                context.send_request(index, &Request::ListCheckpoints, RequestKind::List);
            }
        }
        self.poll_download(context, self.available.as_ref().is_some_and(is_useful));
        if is_needed
            && self.download.is_none()
            && !(self.is_starting || self.is_polling)
            && context.timer.poll_deadline(self.start_backoff.get_end_time())
            && let Some(certificate) = self.choose_target(context, is_useful)
        {
            self.is_starting = true;
            self.start_backoff.record_failure(context.timer.now);
            if !self.has_resumed {
                return send_input(context, SyncInput::Resume, RequestKind::Resume);
            }
            let kind = RequestKind::Start(certificate.checkpoint);
            send_input(context, SyncInput::Start(Arc::unwrap_or_clone(certificate)), kind);
        }
    }

    /// Without an available checkpoint, any listed one may be the one that an honest validator holds.
    fn choose_target<K>(
        &self,
        context: &mut Context<K>,
        is_useful: impl Fn(&Arc<CheckpointCertificate>) -> bool,
    ) -> Option<Arc<CheckpointCertificate>> {
        let listed = self.iter_certificates().filter(|each| is_useful(each));
        let available = self.available.as_ref().filter(|available| is_useful(available));
        available.or_else(|| listed.choose(&mut context.random)).cloned()
    }

    fn poll_download(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        has_alternative: bool,
    ) {
        let Some(download) = &mut self.download else { return };
        let committee = context.network.get_committee();
        let timeout = if context.is_receiving() { MAX_RESPONSE_DURATION } else { PROGRESS_TIMEOUT };
        let (checkpoint, mut listing_count) = (*download.get_checkpoint(), 0);
        for source in self.sources.iter_mut().filter(|source| source.has_checkpoint(&checkpoint)) {
            source.served_root = Some(checkpoint.root);
            listing_count += 1;
        }
        let mut holders = Vec::from_iter(committee.iter_indexes().filter(|index| {
            self.sources[usize::from(*index)].served_root == Some(checkpoint.root)
        }));
        if listing_count <= committee.get_max_faulty()
            && download.count_missing_chunks() > 0
            && ((has_alternative && holders.len() <= committee.get_max_faulty())
                || context.timer.poll_deadline(self.progress_time + timeout))
        {
            return self.replace_download(None);
        }
        holders.retain(|holder| context.is_connected(*holder));
        holders.shuffle(&mut context.random);
        while let Some((request, fetch)) = download.poll_fetch(&mut context.timer, &holders) {
            context.send_request(
                fetch.source,
                &request,
                RequestKind::Fetch(self.download_serial, fetch),
            );
        }
    }

    pub(crate) fn handle_progress(&mut self, now: Duration, validator: ValidatorIndex) {
        if let Some(download) = &mut self.download {
            download.handle_progress(now, validator);
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        RequestResult { validator, response, .. }: RequestResult,
    ) {
        match kind {
            RequestKind::List => self.handle_list(context, validator, response),
            RequestKind::Poll(serial) => {
                (self.is_polling, self.poll_time) = (false, Some(context.timer.now));
                if serial == self.download_serial {
                    self.handle_status(response);
                }
            }
            RequestKind::Start(checkpoint) => {
                (self.is_starting, self.progress_time) = (false, context.timer.now);
                let committee = context.network.get_committee();
                self.replace_download(Some(CheckpointDownload::new(checkpoint, committee)));
                if !self.handle_status(response) {
                    self.replace_download(None);
                }
            }
            RequestKind::Resume => self.resume_download(context, response),
            RequestKind::Fetch(serial, _) | RequestKind::Submit(serial, _)
                if serial != self.download_serial => {}
            RequestKind::Fetch(_, fetch) if response == Some(Response::Chunk(None)) => {
                self.sources[usize::from(fetch.source)].served_root = None;
                context.record_peer_failure(fetch.source);
                self.finish_fetch(context.timer.now, fetch, false);
            }
            RequestKind::Fetch(serial, fetch) => match fetch.extract_chunk(response) {
                Some(chunk) => {
                    send_input(context, SyncInput::Chunk(chunk), RequestKind::Submit(serial, fetch))
                }
                None => {
                    context.record_peer_failure(fetch.source);
                    self.finish_fetch(context.timer.now, fetch, false);
                }
            },
            RequestKind::Submit(_, fetch) => {
                if response == Some(Response::Rejected(Rejection::InvalidChunk)) {
                    context.record_peer_failure(fetch.source);
                }
                let is_stored = self.handle_status(response);
                self.finish_fetch(context.timer.now, fetch, is_stored);
            }
        }
    }

    fn resume_download<K>(&mut self, context: &Context<K>, response: Option<Response>) {
        (self.is_starting, self.progress_time) = (false, context.timer.now);
        let Some(Response::Download(progress)) = response else { return };
        self.has_resumed = true;
        self.start_backoff.reset();
        let Some((checkpoint, stored_indexes)) = progress else { return };
        let mut download = CheckpointDownload::new(checkpoint, context.network.get_committee());
        stored_indexes.iter().for_each(|index| download.skip_chunk(index as u32));
        self.replace_download(Some(download));
        // A peer may still serve it although it lists newer ones.
        for (index, source) in self.sources.iter_mut().enumerate() {
            source.served_root =
                (index != usize::from(context.own_validator)).then_some(checkpoint.root);
        }
    }

    fn handle_list<K>(
        &mut self,
        context: &mut Context<K>,
        validator: ValidatorIndex,
        response: Option<Response>,
    ) {
        let source = &mut self.sources[usize::from(validator)];
        (source.is_listing, source.list_time) = (false, Some(context.timer.now));
        let Some(Response::Checkpoints(certificates)) = response else { return };
        let mut verified = Vec::new();
        for certificate in certificates.into_iter().take(MAX_LISTED_COUNT) {
            match self.iter_certificates().find(|known| known.checkpoint == certificate.checkpoint)
            {
                Some(known) => verified.push(known.clone()),
                None if certificate.verify(context.network.get_committee()).is_ok() => {
                    verified.push(certificate.into())
                }
                None => context.record_peer_failure(validator),
            }
        }
        self.sources[usize::from(validator)].certificates = verified;
        self.update_available(context);
    }

    fn update_available<K>(&mut self, context: &Context<K>) {
        let by_rank: BTreeMap<_, _> =
            self.iter_certificates().map(|each| (each.checkpoint.get_rank(), each)).collect();
        let available = by_rank.into_values().rfind(|each| {
            let holders =
                self.sources.iter().filter(|source| source.has_checkpoint(&each.checkpoint));
            holders.count() > context.network.get_committee().get_max_faulty()
        });
        self.available = available.cloned();
    }

    fn iter_certificates(&self) -> impl Iterator<Item = &Arc<CheckpointCertificate>> {
        self.sources.iter().flat_map(|source| &source.certificates)
    }

    /// Returns whether the own validator's reports name a checkpoint that it cannot serve.
    fn lacks_file(&self, own_validator: ValidatorIndex) -> bool {
        let own = &self.sources[usize::from(own_validator)];
        let stored = own.certificates.first().map(|newest| newest.checkpoint.get_rank());
        own.list_time.is_some()
            && self.get_own_checkpoint() == self.initial_checkpoint
            && self.initial_checkpoint > stored.or(Some(CheckpointRank::ZERO))
    }

    /// Ends a download that is no longer the validator's target. Returns whether `response` is a status.
    fn handle_status(&mut self, response: Option<Response>) -> bool {
        let Some(Response::Sync(status)) = response else { return false };
        if self.get_own_checkpoint() < Some(status.checkpoint) {
            self.start_backoff.reset();
            self.is_disk_full = false;
        }
        self.status = Some(status);
        self.initial_checkpoint.get_or_insert(status.checkpoint);
        let rank = self.download.as_ref().map(|download| download.get_checkpoint().get_rank());
        if rank.is_some() && rank != status.target {
            self.replace_download(None);
        }
        true
    }

    fn replace_download(&mut self, download: Option<CheckpointDownload>) {
        self.download = download;
        self.download_serial += 1;
    }

    fn finish_fetch(&mut self, now: Duration, fetch: ChunkFetch, is_stored: bool) {
        if let Some(download) = &mut self.download {
            download.finish_fetch(now, fetch, is_stored);
        }
        if is_stored {
            self.progress_time = now;
        }
    }

    fn is_far_behind(&self) -> bool {
        let Some((newest, status)) = self.available.as_ref().zip(self.status) else { return false };
        let threshold = u64::from(newest.checkpoint.row_count) / ROWS_PER_TRANSFER;
        newest.checkpoint.transfer_count.saturating_sub(status.applied_count)
            > threshold.max(self.min_skipped_transfer_count)
    }
}

fn send_input(context: &mut Context<impl From<RequestKind>>, input: SyncInput, kind: RequestKind) {
    context.send_own_request(&Request::Sync(input), kind);
}
