//! Receives a checkpoint from the own relay, stores it, and has the ledger install it.
//!
//! Workers verify and store the chunks, whose rows stay in memory. The installation is then one long
//! step, in which nothing else sees the ledger. A validator that proves to have applied the whole
//! checkpoint skips that step, so only one that lacks transfers ever pauses.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Context as _;
use quorumpay_ledger::{InstallationPlan, Ledger};
use quorumpay_protocol::{
    ArchivePosition, CheckpointRank,
    checkpoint::{Checkpoint, Row, SyncInput, SyncStatus},
    limits::MAX_BATCH_TRANSFERS,
    message::{Rejection, Response},
};

use super::{checkpoints::drop_on_worker, sync_state::SyncState};
use crate::machine::{
    admission::AdmissionPermit,
    context::Context,
    job::{Job, JobResult},
    work::{
        archives::Archives,
        download::{DownloadFile, DownloadResult, DownloadStep, ResumedDownload},
    },
};

/// Frees the rows of a download that the relay has given up. One chunk may take a minute.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(120);
/// Over twice the usual size of an account's state in a snapshot.
const SNAPSHOT_ROW_BYTES: u64 = 32;
/// The address and the first balance of an account that the genesis lacks.
const BASE_ROW_BYTES: u64 = 40;

struct Download {
    file: Arc<DownloadFile>,
    chunks: BTreeMap<u32, Vec<Row>>,
    /// Whether the ledger included each chunk when it arrived.
    is_included: bool,
    is_stored: bool,
    chunk_time: Duration,
}

impl Download {
    fn get_checkpoint(&self) -> Checkpoint {
        self.file.certificate.checkpoint
    }
}

pub(crate) struct CheckpointReceiver {
    archives: Archives,
    download: Option<Download>,
    pub failed_installation_count: u64,
    /// Whether a job verifies the file of an interrupted download.
    is_resuming: bool,
}

/// The next start resumes the download.
impl Drop for CheckpointReceiver {
    fn drop(&mut self) {
        self.download.iter().for_each(|download| download.file.keep_file());
    }
}

impl CheckpointReceiver {
    pub fn new(archives: Archives) -> Self {
        Self { archives, download: None, failed_installation_count: 0, is_resuming: false }
    }

    /// A relay that gives up or restarts sends nothing more, so this also runs periodically.
    pub fn drop_useless_download(&mut self, context: &mut Context) {
        if self.download.as_ref().is_some_and(|download| {
            !self.is_useful(&context.ledger, &download.get_checkpoint())
                || context.now >= download.chunk_time + CHUNK_TIMEOUT
        }) {
            drop_on_worker(context, self.download.take());
        }
    }

    fn is_useful(&self, ledger: &Ledger, checkpoint: &Checkpoint) -> bool {
        let newest = ledger.get_checkpoints().get_newest();
        // A restore omits the file, which a peer's recovery then needs.
        checkpoint.get_rank() > newest
            || (checkpoint.get_rank() == newest
                && self.archives.checkpoints.find_file(&checkpoint.root).is_none())
    }

    pub fn handle_input(
        &mut self,
        context: &mut Context,
        permit: AdmissionPermit,
        input: SyncInput,
    ) {
        self.drop_useless_download(context);
        match (input, &self.download) {
            (SyncInput::Start(certificate), _)
                if self.is_useful(&context.ledger, &certificate.checkpoint) =>
            {
                let (archives, network) = (self.archives.clone(), context.signer.network.clone());
                start_job(context, permit, move || {
                    archives.check_open_files()?;
                    DownloadFile::create(&archives.checkpoints, &network, certificate)
                });
            }
            (SyncInput::Chunk(chunk), Some(download)) => {
                let file = download.file.clone();
                start_job(context, permit, move || file.insert_chunk(&chunk));
            }
            (SyncInput::Resume, _) if self.is_resuming => {
                context.outbox.reject_request(context.now, permit, Rejection::Overloaded)
            }
            (SyncInput::Resume, Some(_)) => self.resume_download(context, permit, None),
            (SyncInput::Resume, None) => {
                self.is_resuming = true;
                let (store, network) =
                    (self.archives.checkpoints.clone(), context.signer.network.clone());
                context.outbox.start_job(Job::new(permit.class, move || {
                    JobResult::ResumedDownload(permit, DownloadFile::resume(&store, &network))
                }));
            }
            _ => self.send_status(context, permit),
        }
    }

    /// Takes the result of [`DownloadFile::resume`], and tells the relay which chunks are stored.
    pub fn resume_download(
        &mut self,
        context: &mut Context,
        permit: AdmissionPermit,
        resumed: Option<ResumedDownload>,
    ) {
        self.is_resuming = false;
        if let Some((file, chunks)) = resumed {
            tracing::info!(chunk_count = chunks.len(), "resuming the download of a checkpoint");
            let is_included = chunks.values().all(|rows| context.ledger.includes_rows(rows));
            let download =
                Download { file, chunks, is_included, is_stored: false, chunk_time: context.now };
            drop_on_worker(context, self.download.replace(download));
            self.drop_useless_download(context);
        }
        let progress = self.download.as_mut().map(|download| {
            download.chunk_time = context.now;
            let indexes = download.chunks.keys().map(|index| *index as usize);
            (
                download.get_checkpoint(),
                indexes.take_while(|index| *index < MAX_BATCH_TRANSFERS).collect(),
            )
        });
        context.outbox.queue_reply_after_commit(permit, Response::Download(progress));
    }

    pub fn handle_step(
        &mut self,
        context: &mut Context,
        sync_state: &mut SyncState,
        permit: AdmissionPermit,
        result: DownloadResult,
    ) {
        let (file, step) = match result {
            Ok(step) => step,
            Err(error) => {
                tracing::warn!("cannot store a checkpoint from the relay: {error:#}");
                drop_on_worker(context, self.download.take());
                return self.send_status(context, permit);
            }
        };
        let checkpoint @ Checkpoint { transfer_count, row_count, .. } = file.certificate.checkpoint;
        let is_target = self.get_target() == Some(checkpoint.get_rank());
        match (step, self.download.as_mut().filter(|download| Arc::ptr_eq(&download.file, &file))) {
            // A repeated `Start` may arrive after chunks that the relay will not send again.
            (DownloadStep::Created, _) if is_target => drop_on_worker(context, Some(file)),
            (DownloadStep::Created, _) => {
                tracing::info!(transfer_count, row_count, "receiving a checkpoint");
                let download = Download {
                    file,
                    chunks: BTreeMap::new(),
                    is_included: true,
                    is_stored: false,
                    chunk_time: context.now,
                };
                drop_on_worker(context, self.download.replace(download));
            }
            (DownloadStep::InvalidChunk, _) => {
                return context.outbox.reject_request(context.now, permit, Rejection::InvalidChunk);
            }
            (DownloadStep::Chunk(index, rows), Some(download)) => {
                download.chunk_time = context.now;
                download.is_included = download.is_included && context.ledger.includes_rows(&rows);
                // A chunk stands for its share of the missing transfers.
                let missing_count =
                    transfer_count.saturating_sub(context.ledger.get_counts().applied_transfers);
                let share = missing_count / u64::from(checkpoint.get_chunk_count());
                let age =
                    context.get_unix_time().saturating_sub(Duration::from_secs(checkpoint.time_s));
                sync_state.record_catch_up(context.now, age, share.try_into().unwrap_or(u32::MAX));
                let is_new = download.chunks.insert(index, rows).is_none();
                if is_new && download.chunks.len() == checkpoint.get_chunk_count() as usize {
                    let store = self.archives.checkpoints.clone();
                    return start_job(context, permit, move || file.finish(&store));
                }
            }
            (DownloadStep::Stored, Some(download)) if download.is_included => {
                context.ledger.record_checkpoint(checkpoint.get_rank(), ArchivePosition::ZERO);
                drop_on_worker(context, self.download.take());
            }
            (DownloadStep::Stored, Some(download)) => download.is_stored = true,
            (DownloadStep::Chunk(..) | DownloadStep::Stored, None) => {}
        }
        self.send_status(context, permit);
    }

    /// Returns whether a download waits for its installation.
    pub fn is_download_complete(&self) -> bool {
        self.download.as_ref().is_some_and(|download| download.is_stored)
    }

    /// Returns the disk space that the installation of a complete download needs, or 0 without one.
    pub fn estimate_snapshot_bytes(&self, ledger: &Ledger) -> u64 {
        let download = self.download.as_ref().filter(|download| download.is_stored);
        let row_count =
            download.map_or(0, |download| u64::from(download.get_checkpoint().row_count));
        let opened_count =
            row_count.saturating_sub(ledger.get_network().get_file().genesis.account_count);
        row_count * SNAPSHOT_ROW_BYTES + opened_count * BASE_ROW_BYTES
    }

    /// Ends a complete download, and returns the plan for installing it into `ledger`. No commit is running.
    pub fn take_plan(&mut self, ledger: &Ledger) -> Option<InstallationPlan> {
        let download = self.download.take_if(|download| download.is_stored)?;
        let rank = download.get_checkpoint().get_rank();
        if rank <= ledger.get_checkpoints().get_newest() {
            return None;
        }
        let applied_count = ledger.get_counts().applied_transfers;
        tracing::info!(transfer_count = rank.0, applied_count, "installing a checkpoint");
        let plan = self.archives.check_open_files().and_then(|()| {
            ledger.plan_installation(rank, download.chunks.into_values(), |position| {
                let entry = self.archives.records.read_entry(position.0)?;
                anyhow::Ok(
                    entry.with_context(|| format!("record {position} is not written"))?.payload,
                )
            })
        });
        self.failed_installation_count += u64::from(plan.is_err());
        plan.inspect_err(|error| tracing::error!("cannot install checkpoint {rank}: {error:#}"))
            .ok()
    }

    fn get_target(&self) -> Option<CheckpointRank> {
        self.download.as_ref().map(|download| download.get_checkpoint().get_rank())
    }

    fn send_status(&self, context: &mut Context, permit: AdmissionPermit) {
        if self.is_download_complete() {
            // The installation's snapshot needs a commit with a log entry, and this one changes nothing.
            context.ledger.record_network_id();
        }
        let status = SyncStatus {
            checkpoint: context.ledger.get_checkpoints().get_newest(),
            applied_count: context.ledger.get_counts().applied_transfers,
            target: self.get_target(),
        };
        context.outbox.queue_reply_after_commit(permit, Response::Sync(status));
    }
}

fn start_job(
    context: &mut Context,
    permit: AdmissionPermit,
    work: impl FnOnce() -> DownloadResult + Send + 'static,
) {
    context.outbox.start_job(Job::new(permit.class, || JobResult::Download(permit, work())));
}
