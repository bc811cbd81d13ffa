//! Validators that only serve one archive, which grows at a fixed rate.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quorumpay_client::VALIDATOR_OPTIONS;
use quorumpay_crypto::sha256;
use quorumpay_protocol::{
    Address, Amount, ArchivePosition, BatchTree, CheckpointRank, EncodedRecord, Memo, Network,
    Output, Record, RecordId, Sequence, Slot, Transfer, VoteBody, codec, compute_transfer_ids,
    message::{Envelope, RecordIds, Request, Response},
    recovery::ArchiveCursor,
    testing::TestNetwork,
};
use quorumpay_service::read_unix_time;
use quorumpay_transport::{AcceptedConnection, Listener, ListenerOptions};
use rand::Rng;

use crate::Options;

const BATCH_LENGTH: usize = 1000;
/// Bounds the memory for an indexer that falls behind: about 5 GB.
const MAX_KEPT_RECORDS: usize = 60_000;
const MAX_RESPONSE_RECORDS: usize = 32;

#[derive(Default)]
pub struct Archive {
    /// The id of each record, and the cursor before it.
    ids: Vec<(RecordId, ArchiveCursor)>,
    end: ArchiveCursor,
    records: BTreeMap<u64, EncodedRecord>,
    /// When each payment to the merchant was published. Its amount is its index plus 1.
    pub credit_times: Vec<Instant>,
    pub transfer_count: u64,
    /// For each partition, the transfers that its accounts have sent or received.
    pub partition_counts: Vec<u64>,
}

impl Archive {
    fn answer_request(&self, request: Request) -> Response {
        match request {
            Request::ListRecords { start, limit, .. } => {
                let rest = self.ids.get(start.0 as usize..).unwrap_or_default();
                Response::RecordIds(RecordIds {
                    start: rest.first().map_or(self.end, |(_, cursor)| *cursor),
                    ids: rest.iter().take(limit.into()).map(|(id, _)| *id).collect(),
                    archive_end: self.end.position,
                    checkpoint: CheckpointRank::ZERO,
                })
            }
            Request::FetchRecords(positions) => {
                let get_record =
                    |position: &ArchivePosition| self.records.get(&position.0).cloned();
                Response::Records(
                    positions.iter().take(MAX_RESPONSE_RECORDS).map_while(get_record).collect(),
                )
            }
            _ => Response::Done,
        }
    }
}

/// Account 0 is the merchant.
pub fn derive_address(account: usize) -> Address {
    Address(sha256(&[&account.to_le_bytes()]))
}

/// Starts a listener for each validator, and returns the network with their endpoints.
pub fn serve_archive(
    validator_count: usize,
    archive: &Arc<Mutex<Archive>>,
) -> anyhow::Result<TestNetwork> {
    let mut keys = TestNetwork::new(validator_count, &[1]);
    let mut file = keys.network.get_file().clone();
    for (entry, key) in file.validators.iter_mut().zip(&keys.validator_keys) {
        let options = ListenerOptions::new(VALIDATOR_OPTIONS);
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), key, options)?;
        entry.endpoint = listener.get_local_address().to_string();
        let archive = archive.clone();
        tokio::spawn(async move {
            loop {
                tokio::spawn(serve_connection(listener.accept().await, archive.clone()));
            }
        });
    }
    keys.network = Network::new(file)?.into();
    Ok(keys)
}

async fn serve_connection(
    mut connection: AcceptedConnection,
    archive: Arc<Mutex<Archive>>,
) -> Option<()> {
    loop {
        let Envelope { id, body } =
            codec::decode(&connection.receiver.receive().await.ok()?).ok()?;
        let body = archive.lock().answer_request(body);
        connection.sender.send(codec::encode(&Envelope { id, body }).into()).await.ok()?;
    }
}

/// Appends certified batches for `duration_s`. Senders are uniform, and recipients follow Zipf's law with
/// the exponent 0.9. The merchant's payments have memos of 16 bytes.
pub fn generate_records(options: &Options, keys: &TestNetwork, archive: &Mutex<Archive>) {
    let (mut random, mut sequences) = (rand::rng(), vec![0; options.accounts]);
    let (start_time, mut credit_count) = (Instant::now(), 0);
    let partitions = options.list_partitions();
    let mut partition_counts = vec![0; partitions.len()];
    let zipf_scale = (options.accounts as f64).powf(0.1) - 1.0;
    for number in 0..options.rate * options.duration_s / BATCH_LENGTH as u64 {
        let build_transfer = |_| {
            let sender = random.random_range(1..options.accounts);
            let slot =
                Slot { sender: derive_address(sender), sequence: Sequence(sequences[sender]) };
            sequences[sender] += 1;
            let (recipient, amount, memo) = if random.random_range(0..options.rate)
                < options.merchant_rate
            {
                credit_count += 1;
                (0, credit_count, Memo::new(&random.random::<[u8; 16]>()).expect("16 bytes fit"))
            } else {
                let rank = (zipf_scale * random.random::<f64>() + 1.0).powi(10) as usize;
                (rank, random.random_range(1..100_000_000), Memo::default())
            };
            let output =
                Output { recipient: derive_address(recipient), amount: Amount(amount), memo };
            Transfer::new_randomized(slot, [output], random.random()).expect("the output is valid")
        };
        let transfers: Vec<_> = (0..BATCH_LENGTH).map(build_transfer).collect();
        for (count, partition) in partition_counts.iter_mut().zip(&partitions) {
            let is_own = |address: &Address| partition.contains_account(address);
            *count +=
                transfers.iter().filter(|each| each.iter_addresses().any(is_own)).count() as u64;
        }
        let (id, record) = certify_transfers(keys, transfers);
        let offset = Duration::from_secs(number * BATCH_LENGTH as u64).div_f64(options.rate as f64);
        thread::sleep(offset.saturating_sub(start_time.elapsed()));
        let archive = &mut *archive.lock();
        archive.ids.push((id, archive.end));
        archive.end.advance(&id);
        archive.records.insert(number, record);
        if archive.records.len() > MAX_KEPT_RECORDS {
            archive.records.pop_first();
        }
        archive.credit_times.resize(credit_count as usize, Instant::now());
        archive.transfer_count += BATCH_LENGTH as u64;
        archive.partition_counts.clone_from(&partition_counts);
    }
}

fn certify_transfers(keys: &TestNetwork, transfers: Vec<Transfer>) -> (RecordId, EncodedRecord) {
    let ids = compute_transfer_ids(keys.network.get_id(), &transfers);
    let tree = BatchTree::build(&ids);
    let body =
        VoteBody { timestamp_ms: read_unix_time().as_millis() as u64, ..VoteBody::default() };
    let signers = 0..keys.network.get_committee().get_quorum();
    let record = Record {
        leaf_count: tree.get_leaf_count(),
        indexes: (0..transfers.len()).collect(),
        cover: Vec::new(),
        votes: signers
            .map(|signer| keys.sign_vote(signer, &tree.get_batch_id(), body.clone()))
            .collect(),
        transfers,
    };
    let encoded = record.encode();
    (quorumpay_protocol::HashedRecord { record, ids, tree }.compute_id(), encoded)
}
