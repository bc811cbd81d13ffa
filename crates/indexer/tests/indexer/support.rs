//! Four validators with scripted archives, and an indexer that follows them. The tests need histories
//! that no ledger would produce: forged, overlapping and rebuilt ones.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumpay_client::{get_delegation_path, sign_delegation, write_delegation_file};
use quorumpay_http::HttpConfig;
use quorumpay_indexer::{Config, Indexer, IndexerClient, http::schema::FeedPage};
use quorumpay_protocol::{
    EncodedRecord, RecordId, SignedTransfer,
    message::{Request, Response},
    testing::TestNetwork,
};
use quorumpay_service::{Readiness, generate_key_file, load_key_file};
use quorumpay_testkit::{Role, ServedCluster, byzantine::serve_archive};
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
    fn intercept_response(&mut self, request: &Request, response: Response) -> Option<Response> {
        match request {
            Request::ListRecords { start, .. } => self.list_start = start.0,
            Request::FetchRecords(positions) => self.fetched_count += positions.len(),
            Request::Authorize(_) | Request::AcknowledgeRecords(_) => {}
            request => panic!("an indexer does not send {request:?}"),
        }
        let entries =
            Vec::from_iter(self.entries.iter().map(|(id, record)| (*id, record.0.clone())));
        let mut archive =
            serve_archive(entries.len() as u64, move |position| entries[position as usize].clone());
        match archive(request, response)? {
            Response::Records(_) if self.is_withholding => None,
            // At most three, as a validator answers only a prefix of a large request.
            Response::Records(records) => {
                Some(Response::Records(records.into_iter().take(3).collect()))
            }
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
    _directory: TempDir,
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
