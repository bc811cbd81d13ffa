//! Four scripted archives behind real listeners, and an indexer that follows them.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumpay_client::{
    VALIDATOR_OPTIONS, get_delegation_path, sign_delegation, write_delegation_file,
};
use quorumpay_http::HttpConfig;
use quorumpay_indexer::{Config, Indexer, IndexerClient, http::schema::FeedPage};
use quorumpay_protocol::{
    EncodedRecord, Network, RecordId, SignedTransfer, codec,
    message::{Envelope, RecordIds, Request, Response},
    recovery::ArchiveCursor,
    testing::TestNetwork,
};
use quorumpay_service::{Readiness, generate_key_file};
use quorumpay_transport::{Listener, ListenerOptions};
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
}

impl Archive {
    fn answer_request(&mut self, request: Request) -> Option<Response> {
        match request {
            Request::ListRecords { start, limit } => {
                self.list_start = start;
                let mut ids = self.entries.iter().map(|(id, _)| *id);
                let mut cursor = ArchiveCursor::default();
                ids.by_ref().take(start as usize).for_each(|id| cursor.advance(&id));
                let (ids, record_count) =
                    (ids.take(limit.into()).collect(), self.entries.len() as u64);
                Some(Response::RecordIds(RecordIds { start: cursor, ids, record_count }))
            }
            Request::FetchRecords(positions) => {
                self.fetched_count += positions.len();
                // At most three, as a validator answers only a prefix of a large request.
                let entries =
                    positions.iter().take(3).map_while(|at| self.entries.get(*at as usize));
                let records = entries.map(|(_, record)| record.clone()).collect();
                (!self.is_withholding).then_some(Response::Records(records))
            }
            Request::Authorize(_) => Some(Response::Done),
            request => panic!("an indexer does not send {request:?}"),
        }
    }
}

pub struct Fixture {
    pub keys: TestNetwork,
    pub archives: Vec<Arc<Mutex<Archive>>>,
    pub config: Config,
    pub readiness: Readiness,
    indexer: Option<Indexer>,
    _servers: JoinSet<()>,
    _directory: TempDir,
}

impl Fixture {
    pub fn start() -> Self {
        let (mut keys, directory) = (TestNetwork::new(4, &[1]), TempDir::new().unwrap());
        let (mut file, mut servers) = (keys.network.get_file().clone(), JoinSet::new());
        let loopback = SocketAddr::from(([127, 0, 0, 1], 0));
        let archives = file.validators.iter_mut().zip(&keys.validator_keys).map(|(entry, key)| {
            let options = ListenerOptions::new(VALIDATOR_OPTIONS);
            let (listener, archive) =
                (Listener::bind(loopback, key, options).unwrap(), Arc::default());
            entry.endpoint = listener.local_address().to_string();
            servers.spawn(serve_archive(listener, Arc::clone(&archive)));
            archive
        });
        let archives = archives.collect();
        keys.network = Arc::new(Network::new(file).unwrap());
        let key_path = directory.path().join("indexer.key");
        let (committee, public_key) =
            (keys.network.get_committee(), generate_key_file(&key_path).unwrap().public_key());
        let delegation =
            sign_delegation(committee, &keys.validator_keys[0], public_key, 10 * TIMEOUT).unwrap();
        write_delegation_file(&get_delegation_path(&key_path), &delegation).unwrap();
        let mut config =
            Config::new("".into(), key_path, directory.path().into(), HttpConfig::new(loopback));
        // Most queries then span the buffers and several runs on disk.
        config.buffered_payments = 16.try_into().ok();
        config.public = true;
        let readiness = Readiness::new();
        let mut fixture = Self {
            keys,
            archives,
            config,
            readiness,
            indexer: None,
            _servers: servers,
            _directory: directory,
        };
        fixture.indexer = Some(fixture.open_indexer().unwrap());
        fixture
    }

    pub fn open_indexer(&self) -> anyhow::Result<Indexer> {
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

async fn serve_archive(mut listener: Listener, archive: Arc<Mutex<Archive>>) {
    let mut connections = JoinSet::new();
    loop {
        let (mut connection, archive) = (listener.accept().await, archive.clone());
        connections.spawn(async move {
            while let Ok(frame) = connection.receiver.receive().await {
                let Envelope { id, body } = codec::decode(&frame).unwrap();
                let Some(body) = archive.lock().answer_request(body) else { continue };
                connection.sender.send(codec::encode(&Envelope { id, body }).into()).await.ok();
            }
        });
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
