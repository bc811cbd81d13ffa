//! Four validators with scripted archives, and an indexer that follows them. The tests need histories
//! that no ledger would produce: forged, overlapping and rebuilt ones.

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumpay_client::{get_delegation_path, sign_delegation, write_delegation_file};
use quorumpay_export::StoreConfig;
use quorumpay_http::HttpConfig;
use quorumpay_indexer::{Config, Indexer};
use quorumpay_indexer_client::{IndexerClient, schema::FeedPage};
use quorumpay_protocol::{
    AccountState, Acknowledgment, Address, ArchivePosition, CheckpointRank, EncodedRecord,
    RecordId, SignedTransfer, StoreVersion, ValidatorIndex, VoteBody,
    access::AccessError,
    checkpoint::{CheckpointCertificate, Chunk, EncodedRows, Row},
    message::{ApplyResult, Rejection, Request, Response},
    testing::TestNetwork,
};
use quorumpay_service::{Readiness, generate_key_file, load_key_file};
use quorumpay_testkit::{Role, ServedCluster, byzantine::serve_archive};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const MERCHANT: usize = 1000;

pub type ArchiveEntry = (RecordId, EncodedRecord);

#[derive(Default)]
pub struct Archive {
    pub entries: Vec<ArchiveEntry>,
    /// Lists its records, and never answers a fetch.
    pub is_withholding: bool,
    /// The records that the indexer has requested.
    pub fetched_count: usize,
    /// The position of the last list request, before which the indexer holds every record.
    pub list_start: u64,
    /// The number of pruned entries, and the checkpoint that covers them.
    pub pruned: (u64, CheckpointRank),
    /// The position and the checkpoint of the last installation.
    pub installation: (u64, CheckpointRank),
    pub checkpoint: Option<(CheckpointCertificate, Chunk)>,
    pub is_withholding_chunks: bool,
    pub checkpoint_request_count: usize,
    pub chunk_request_count: usize,
    pub is_rejecting: bool,
    pub unreadable_position: Option<u64>,
    pub acknowledged_count: u64,
    /// If it is set, only a version that can follow it is accepted.
    pub accepted_version: Option<StoreVersion>,
    pub last_acknowledgment: Option<Acknowledgment>,
    pub delegation_expiry: u64,
    /// The records of all `Apply` requests.
    pub submitted: Vec<EncodedRecord>,
    pub is_deferring: bool,
    /// How far the validator's clock is ahead of the indexer's.
    pub clock_offset_s: u64,
    /// The most records in one response: 3.
    pub fetch_limit: Option<usize>,
}

impl Archive {
    fn intercept_response(&mut self, request: &Request, response: Response) -> Option<Response> {
        let (certificate, chunk) = self.checkpoint.clone().unzip();
        Some(match *request {
            Request::Authorize(ref delegation) => {
                self.delegation_expiry = delegation.body.expires_at;
                response
            }
            _ if self.is_rejecting => Response::Rejected(Rejection::NotActive),
            Request::ListRecords { start: ArchivePosition(requested), limit, checkpoint } => {
                self.list_start = requested;
                let start = ArchivePosition(requested.max(self.pruned.0));
                let mut response = self
                    .serve_records(&Request::ListRecords { start, limit, checkpoint }, response)?;
                if let Response::RecordIds(list) = &mut response {
                    let pruned = (requested < self.pruned.0).then_some(self.pruned.1);
                    let installed =
                        (requested <= self.installation.0).then_some(self.installation.1);
                    list.checkpoint = pruned.max(installed).unwrap_or_default();
                }
                response
            }
            Request::FetchRecords(ref positions) => {
                self.fetched_count += positions.len();
                if positions.iter().any(|position| Some(position.0) == self.unreadable_position) {
                    return Some(Response::Rejected(Rejection::Unreadable));
                }
                self.serve_records(request, response)?
            }
            Request::ListCheckpoints => {
                self.checkpoint_request_count += 1;
                Response::Checkpoints(Vec::from_iter(certificate))
            }
            Request::FetchChunk { .. } if self.is_withholding_chunks => return None,
            Request::FetchChunk { .. } => {
                self.chunk_request_count += 1;
                Response::Chunk(chunk)
            }
            Request::Acknowledge(acknowledgment) => {
                let last = self.last_acknowledgment.replace(acknowledgment);
                if self.accepted_version.is_some_and(|old| !acknowledgment.version.can_follow(old))
                {
                    return Some(Response::Rejected(Rejection::WrongStore));
                }
                if let Some(end) = acknowledgment.end {
                    // An exporter and the indexer share the key, but do not run together.
                    let (previous, next) = (last.unwrap().version, acknowledgment.version);
                    assert!(previous.id != next.id || previous.create_next(next.nonce) == next);
                    self.acknowledged_count = end.0;
                }
                response
            }
            Request::Apply(ref records) => {
                self.submitted.extend_from_slice(records);
                let build_result =
                    if self.is_deferring { ApplyResult::Deferred } else { ApplyResult::Applied };
                Response::Applied(vec![build_result(RecordId([0; 32])); records.len()])
            }
            Request::QuerySlots(_) => {
                let now = quorumpay_service::read_unix_time().as_secs() + self.clock_offset_s;
                let error = AccessError::Expired { expires_at: 0, now };
                Response::Rejected(Rejection::InvalidProof(error))
            }
            Request::GetStatus | Request::ListKeyChanges { .. } => response,
            _ => panic!("an indexer does not send {request:?}"),
        })
    }

    fn serve_records(&self, request: &Request, response: Response) -> Option<Response> {
        let entries =
            Vec::from_iter(self.entries.iter().map(|(id, record)| (*id, record.0.clone())));
        let mut archive =
            serve_archive(entries.len() as u64, move |position| entries[position as usize].clone());
        match archive(request, response)? {
            Response::Records(_) if self.is_withholding => None,
            // A validator answers only a prefix of a large request.
            Response::Records(records) => Some(Response::Records(
                records.into_iter().take(self.fetch_limit.unwrap_or(3)).collect(),
            )),
            response => Some(response),
        }
    }
}

pub struct Fixture {
    pub keys: TestNetwork,
    pub archives: Vec<Arc<Mutex<Archive>>>,
    pub config: Config,
    pub readiness: Readiness,
    indexer: Option<Indexer>,
    _servers: Vec<JoinSet<()>>,
    directory: TempDir,
}

impl Fixture {
    pub fn start() -> Self {
        let cluster = ServedCluster::start(TestNetwork::new(4, &[1]), Role::Delegate);
        let ServedCluster { test: keys, nodes, servers } = cluster;
        let archives = Vec::from_iter(nodes.iter().map(|_| Arc::<Mutex<Archive>>::default()));
        for (node, archive) in nodes.iter().zip(archives.clone()) {
            node.lock().interceptor = Some(Box::new(move |request, response| {
                archive.lock().intercept_response(request, response)
            }));
        }
        let (directory, loopback) =
            (TempDir::new().unwrap(), SocketAddr::from(([127, 0, 0, 1], 0)));
        let key_path = directory.path().join("indexer.key");
        generate_key_file(&key_path).unwrap();
        let mut config = Config::new(
            "".into(),
            key_path,
            directory.path().join("data"),
            HttpConfig::new(loopback),
        );
        // Most queries then span the buffers and several runs on disk.
        config.buffered_payments = 16.try_into().ok();
        config.public = true;
        let readiness = Readiness::new();
        let mut fixture =
            Self { keys, archives, config, readiness, indexer: None, _servers: servers, directory };
        fixture.initialize_store(false).unwrap();
        fixture.restart_indexer();
        fixture
    }

    pub fn initialize_store(&self, is_adoption: bool) -> anyhow::Result<()> {
        quorumpay_indexer::initialize_store(&self.config, &self.keys.network, is_adoption)
    }

    /// Replaces the store of the stopped indexer with an empty one.
    pub fn reset_store(&self) {
        std::fs::remove_dir_all(&self.config.data_directory).unwrap();
        self.initialize_store(false).unwrap();
    }

    /// Creates the export, unless there is one.
    pub async fn create_export(&self) {
        if !self.get_path("export/records/_store").exists() {
            quorumpay_export::initialize_store(&self.build_exporter_config(), false).await.unwrap();
        }
    }

    /// Starts an indexer, with a new delegation for the network of [`Self::keys`].
    pub fn open_indexer(&self) -> anyhow::Result<Indexer> {
        let TestNetwork { network, validator_keys, .. } = &self.keys;
        let public_key = load_key_file(&self.config.key).unwrap().get_public_key();
        let delegation =
            sign_delegation(network.get_committee(), &validator_keys[0], public_key, 10 * TIMEOUT);
        write_delegation_file(&get_delegation_path(&self.config.key), &delegation.unwrap())
            .unwrap();
        Indexer::start(&self.config, self.keys.network.clone(), self.readiness.clone())
    }

    /// Stops the indexer, and waits until it has closed its store.
    pub async fn stop_indexer(&mut self) {
        self.indexer.take().unwrap().run_until(async {}).await.unwrap();
        wait_until(|| quorumpay_storage::FileLock::acquire(&self.config.data_directory).is_ok())
            .await;
    }

    pub fn restart_indexer(&mut self) {
        self.indexer = Some(self.open_indexer().unwrap());
    }

    pub fn get_url(&self, path: &str) -> String {
        format!("http://{}{path}", self.indexer.as_ref().unwrap().get_address())
    }

    pub fn create_client(&self) -> IndexerClient {
        IndexerClient::new(&self.get_url(""), TIMEOUT).unwrap()
    }

    pub fn format_address(&self, account: usize) -> String {
        self.keys.network.format_address(&TestNetwork::derive_address(account))
    }

    pub fn certify_batch(&self, transfers: &[SignedTransfer]) -> ArchiveEntry {
        let record = self.keys.certify_batch(transfers);
        (record.clone().verify(&self.keys.network).unwrap().compute_id(), record.encode())
    }

    /// Like [`Self::certify_batch`], with votes of the time `timestamp_ms`.
    pub fn certify_at(&self, timestamp_ms: u64, transfers: &[SignedTransfer]) -> ArchiveEntry {
        let hashed = self.keys.certify_batch(transfers).verify(&self.keys.network).unwrap();
        let (batch_id, mut record) = (hashed.tree.get_batch_id(), hashed.record);
        let body = VoteBody { timestamp_ms, ..VoteBody::default() };
        record.votes =
            (0..3).map(|signer| self.keys.sign_vote(signer, &batch_id, body.clone())).collect();
        (record.clone().verify(&self.keys.network).unwrap().compute_id(), record.encode())
    }

    /// Appends `entries` to every archive, and gives each the checkpoint of all entries of archive 0.
    pub fn append_everywhere(&self, entries: &[ArchiveEntry]) {
        let mut states = BTreeMap::<Address, AccountState>::new();
        for (_, record) in self.archives[0].lock().entries.iter().chain(entries) {
            for transfer in record.decode().unwrap().transfers {
                let slot = transfer.get_slot();
                states.entry(slot.sender).or_default().next_sequence = slot.sequence + 1;
                for output in transfer.expect_payment().get_outputs() {
                    states.entry(output.recipient).or_default().credit_count += 1;
                }
            }
        }
        let rows =
            Vec::from_iter(states.into_iter().map(|(address, state)| Row { address, state }));
        let chunk = Chunk { index: 0, rows: EncodedRows::new(&rows), path: Vec::new() };
        let checkpoint = (self.keys.certify_rows(&rows), chunk);
        for archive in &self.archives {
            archive.lock().checkpoint = Some(checkpoint.clone());
            archive.lock().entries.extend_from_slice(entries);
        }
    }

    /// Appends a record for each of `sequences`, in which account 1 pays the merchant the sequence plus 1.
    pub fn append_payments(&self, sequences: std::ops::Range<u64>) {
        let sign = |sequence| self.keys.sign_transfer(1, sequence, &[(MERCHANT, sequence + 1)]);
        self.append_everywhere(&Vec::from_iter(
            sequences.map(|sequence| self.certify_at(sequence, &[sign(sequence)])),
        ));
    }

    pub fn prune_archive(&self, source: usize, record_count: u64) {
        let mut archive = self.archives[source].lock();
        archive.pruned =
            (record_count, archive.checkpoint.as_ref().unwrap().0.checkpoint.get_rank());
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Atomically exchanges the directory `name` with another one, as a mount or an unmount does.
    pub fn swap_volume(&self, name: &str) {
        let other = self.get_path("hidden");
        std::fs::create_dir_all(&other).unwrap();
        renameat_with(CWD, self.get_path(name), CWD, other, RenameFlags::EXCHANGE).unwrap();
    }

    pub fn build_store_config(&self, name: &str) -> StoreConfig {
        StoreConfig {
            location: self.get_path(name).display().to_string(),
            ..StoreConfig::default()
        }
    }

    /// Returns the configuration of an exporter of archive 0 to the directory `export`.
    pub fn build_exporter_config(&self) -> quorumpay_export::Config {
        std::fs::write(self.get_path("network.toml"), self.keys.network.get_file().to_toml())
            .unwrap();
        quorumpay_export::Config {
            network: self.get_path("network.toml"),
            key: self.config.key.clone(),
            validator: ValidatorIndex(0),
            validator_endpoint: None,
            segment_interval_s: Some(0),
            checkpoint_interval_s: Some(0),
            store: self.build_store_config("export"),
            log: Default::default(),
            admin: Default::default(),
        }
    }

    /// Runs that exporter until `wait`, which gets its readiness, returns.
    pub async fn run_exporter(&self, wait: impl AsyncFnOnce(Readiness)) {
        let (config, readiness) = (self.build_exporter_config(), Readiness::new());
        self.archives[0].lock().acknowledged_count = 0;
        tokio::select! {
            Err(error) = quorumpay_export::run_export(&config, readiness.clone()) => panic!("{error:#}"),
            () = wait(readiness) => {}
        }
    }

    /// Exports what archive 0 retains. The indexer must be stopped, because it acknowledges records too.
    pub async fn export_archive(&self) {
        self.create_export().await;
        let length = self.archives[0].lock().entries.len() as u64;
        self.run_exporter(async |_| {
            wait_until(|| self.archives[0].lock().acknowledged_count == length).await
        })
        .await;
    }

    pub async fn get_route(&self, account: usize, route: &str) -> (u16, Value) {
        let url = self.get_url(&format!("/v1/accounts/{}/{route}", self.format_address(account)));
        let response = reqwest::get(url).await.unwrap();
        (response.status().as_u16(), response.json().await.unwrap())
    }

    /// Waits until the merchant's counts have these numbers of indexed and of missing credits.
    pub async fn wait_for_credits(&self, credit_count: u64, missing_count: u64) {
        let (client, address) = (self.create_client(), self.format_address(MERCHANT));
        wait_for_value((credit_count, missing_count), async || {
            let counts = client.read_counts(&address).await.unwrap();
            (counts.credit_count.0, counts.gap.map_or(0, |gap| gap.missing_credit_count.0))
        })
        .await;
    }

    /// Lets every payment of the merchant expire, and then restarts the indexer without a retention.
    pub async fn expire_payments(&mut self) {
        self.stop_indexer().await;
        self.config.retention_s = 1.try_into().ok();
        self.restart_indexer();
        wait_for_value(json!([]), async || {
            self.get_route(MERCHANT, "history").await.1["entries"].take()
        })
        .await;
        self.stop_indexer().await;
        self.config.retention_s = None;
        self.restart_indexer();
    }

    /// Returns one record in which each of `senders` pays the merchant its own index.
    pub fn certify_payments(&self, senders: impl IntoIterator<Item = usize>) -> ArchiveEntry {
        let sign = |sender| self.keys.sign_transfer(sender, 0, &[(MERCHANT, sender as u64)]);
        self.certify_batch(&senders.into_iter().map(sign).collect::<Vec<_>>())
    }

    /// Appends `entries` to one archive, and waits until the indexer has passed them.
    pub async fn publish_entries(
        &self,
        source: usize,
        entries: impl IntoIterator<Item = ArchiveEntry>,
    ) {
        let archive = &self.archives[source];
        archive.lock().entries.extend(entries);
        let length = archive.lock().entries.len() as u64;
        wait_until(|| archive.lock().list_start == length).await;
    }

    /// Returns the amounts in the merchant's feed after `cursor`, and the last page.
    pub async fn read_feed(&self, cursor: Option<&str>) -> (Vec<u64>, FeedPage) {
        let (client, address) = (self.create_client(), self.format_address(MERCHANT));
        let (mut amounts, mut cursor) = (Vec::new(), cursor.map(String::from));
        loop {
            let page =
                client.read_feed(&address, cursor.as_deref(), 7, Duration::ZERO).await.unwrap();
            if page.payments.is_empty() {
                return (amounts, page);
            }
            amounts.extend(page.payments.iter().map(|payment| payment.amount.0.0));
            cursor = Some(page.cursor);
        }
    }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let polling = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, polling).await.expect("the condition holds within the timeout");
}

pub async fn wait_for_value<T: PartialEq + std::fmt::Debug>(
    expected: T,
    mut read_value: impl AsyncFnMut() -> T,
) {
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    while let actual = read_value().await
        && actual != expected
    {
        assert!(tokio::time::Instant::now() < deadline, "got {actual:?}, expected {expected:?}");
        sleep(Duration::from_millis(20)).await;
    }
}
