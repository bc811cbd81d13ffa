//! Dates, pages and certificates, from a new store and from those of earlier releases.

use flate2::read::GzDecoder;
use jiff::Timestamp;
use quorumpay_crypto::sha256;
use quorumpay_http::{PROTOCOL_HEADER, PROTOCOL_VERSION, schema::Votes};
use quorumpay_protocol::{
    BatchTree, CertificateFile, Record, Transfer, VoteBody, codec, compute_transfer_ids,
    recovery::ArchiveCursor, testing::TestNetwork,
};

use crate::{
    damage::assert_is_refused,
    support::{Fixture, MERCHANT},
};

/// 2020-09-13T12:26:40Z.
const TIME_MS: u64 = 1_600_000_000_000;

/// The `data_directory` of release 0.1.0 after [`build_records`] and a SIGKILL.
const STORE_V1: &[u8] = include_bytes!("../fixtures/store-v1.tar.gz");
/// That of release 0.2.0 after a clean stop, with one more record, whose votes repeat a refused set.
const STORE_V2: &[u8] = include_bytes!("../fixtures/store-v2.tar.gz");
/// The cursor that both gave the merchant after the first payment.
const CURSOR_V1: &str = "0101000000000000000100000000000000010000000000000058bebdd2297fc0a5";

/// Returns a record of all `transfers` but the second, with a vote for each `(timestamp_ms, refused)`.
fn certify_at(
    keys: &TestNetwork,
    mut transfers: Vec<Transfer>,
    votes: &[(u64, &[usize])],
) -> Record {
    let tree = BatchTree::build(&compute_transfer_ids(keys.network.get_id(), &transfers));
    let votes = votes.iter().enumerate().map(|(validator, &(timestamp_ms, refused))| {
        let refused = refused.iter().copied().collect();
        let vote_body = VoteBody { timestamp_ms, refused, ..VoteBody::default() };
        keys.sign_vote(validator, &tree.get_batch_id(), vote_body)
    });
    let indexes = (0..transfers.len()).filter(|index| *index != 1);
    transfers.remove(1);
    let (leaf_count, cover) = (tree.get_leaf_count(), tree.get_cover(indexes.clone()));
    Record { leaf_count, indexes: indexes.collect(), cover, votes: votes.collect(), transfers }
}

/// Sender n has n outputs, and the last pays the merchant n units. Validator 0 lies about the time.
fn build_records(keys: &TestNetwork) -> [Record; 3] {
    let build_transfers = |senders: std::ops::RangeInclusive<usize>| {
        let build_transfer = |sender| {
            let mut outputs: Vec<_> = (1..sender).map(|index| (index % 3, index as u64)).collect();
            outputs.push((MERCHANT, sender as u64));
            keys.sign_kind_0_transfer(sender, 0, &outputs).transfer
        };
        senders.map(build_transfer).collect()
    };
    let with_refusal: [(u64, &[usize]); 4] =
        [(u64::MAX, &[2]), (TIME_MS + 1, &[]), (TIME_MS + 2, &[]), (TIME_MS + 3, &[])];
    [
        certify_at(keys, build_transfers(1..=70), &with_refusal),
        certify_at(
            keys,
            build_transfers(71..=72),
            &[(0, &[]), (TIME_MS + 9, &[]), (TIME_MS + 8, &[])],
        ),
        // More than f faults, which must not stop the indexer.
        certify_at(keys, build_transfers(73..=74), &[(u64::MAX, &[][..]); 3]),
    ]
}

/// Asserts that the indexer serves every payment, date and certificate of [`build_records`].
async fn assert_serves_records(fixture: &Fixture) {
    let (client, merchant) = (fixture.create_client(), fixture.format_address(MERCHANT));
    let history = client.read_history(&merchant, None, 100).await.unwrap().entries;
    assert_eq!(history.len(), 71);
    for payment in history.iter().map(|entry| &entry.payment) {
        let expected = match payment.amount.0.0 {
            // The Byzantine validator has refused this transfer, so its timestamp does not count.
            3 => "2020-09-13T12:26:40.002Z".parse().unwrap(),
            ..=70 => "2020-09-13T12:26:40.003Z".parse().unwrap(),
            71 => "2020-09-13T12:26:40.008Z".parse().unwrap(),
            _ => Timestamp::MAX,
        };
        assert_eq!(payment.indexed_at, expected, "{payment:?}");
    }
    for record in build_records(&fixture.keys) {
        let hashed = record.verify(&fixture.keys.network).unwrap();
        for (position, id) in hashed.ids.iter().enumerate() {
            let certificate = hashed.extract_certificate(position).unwrap();
            let sender =
                fixture.keys.network.format_address(&certificate.transfer.get_slot().sender);
            let history = client.read_history(&sender, None, 1000).await.unwrap().entries;
            let debits = history.iter().rev().filter(|entry| entry.payment.transfer_id.0 == id.0);
            let amounts = certificate
                .transfer
                .expect_payment()
                .get_outputs()
                .iter()
                .map(|output| output.amount);
            itertools::assert_equal(debits.map(|entry| entry.payment.amount.0), amounts);
            let url = fixture.get_url(&format!("/v1/transfers/{id}/certificate"));
            let file = reqwest::get(url).await.unwrap().bytes().await.unwrap();
            assert_eq!(CertificateFile::decode(&file), Ok(CertificateFile::Transfer(certificate)));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn date_is_the_median_timestamp_of_the_accepting_votes() {
    let fixture = Fixture::start();
    let entries = build_records(&fixture.keys).map(|record| {
        (record.clone().verify(&fixture.keys.network).unwrap().compute_id(), record.encode())
    });
    fixture.publish_entries(0, entries).await;
    assert_serves_records(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_1_store_keeps_its_history_and_cursors_and_gets_the_same_dates() {
    open_old_store(STORE_V1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_2_store_keeps_its_history_cursors_and_expanded_votes() {
    let fixture = open_old_store(STORE_V2).await;
    let expected =
        fixture.keys.certify_beside_refusal(&fixture.keys.sign_kind_0_transfer(99, 0, &[(0, 1)]));
    let url = fixture
        .get_url(&format!("/v1/transfers/{}", expected.verify(&fixture.keys.network).unwrap()));
    let get_request = || reqwest::Client::new().get(&url);
    let votes = &expected.proof.votes;
    for (request, bytes) in [
        (get_request(), votes.encode_expanded()),
        (get_request().header(PROTOCOL_HEADER, PROTOCOL_VERSION), codec::encode(votes)),
    ] {
        let body: serde_json::Value = request.send().await.unwrap().json().await.unwrap();
        assert_eq!(body["certificate"]["votes"], *Votes::new(&bytes).0);
    }
}

/// Opens the store in `archive`, and asserts that it serves and extends the history of [`build_records`].
async fn open_old_store(archive: &[u8]) -> Fixture {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.config.data_directory.push("old");
    tar::Archive::new(GzDecoder::new(archive)).unpack(&fixture.config.data_directory).unwrap();
    assert_is_refused(&fixture, "init --adopt");
    fixture.initialize_store(false).unwrap_err();
    fixture.initialize_store(true).unwrap();
    for sender in [100, 101] {
        fixture.restart_indexer();
        assert_serves_records(&fixture).await;
        let transfer = fixture.keys.sign_transfer(sender, 0, &[(0, 1)]);
        fixture.publish_entries(1, [fixture.certify_batch(&[transfer])]).await;
        fixture.stop_indexer().await;
    }
    std::fs::remove_dir_all(fixture.config.data_directory.join("indexes")).unwrap();
    fixture.restart_indexer();
    fixture.publish_entries(1, [fixture.certify_payments([73, 75])]).await;
    let expected: Vec<u64> = (3..=71).chain([73, 75]).collect();
    assert_eq!(fixture.read_feed(Some(CURSOR_V1)).await.0, expected);
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn adoption_refuses_a_log_that_lacks_the_records_of_flushed_old_indexes() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.swap_volume("data/log");
    std::fs::remove_dir_all(&fixture.config.data_directory).unwrap();
    tar::Archive::new(GzDecoder::new(STORE_V2)).unpack(&fixture.config.data_directory).unwrap();
    // The earlier release stores this checkpoint if it flushes its indexes after the first record.
    let ([record, ..], mut end) = (build_records(&fixture.keys), ArchiveCursor::default());
    end.advance(&record.verify(&fixture.keys.network).unwrap().compute_id());
    let database = fjall::Database::builder(fixture.get_path("data/indexes")).open().unwrap();
    let metadata = database.keyspace("metadata", Default::default).unwrap();
    metadata.insert("checkpoint", codec::encode(&end)).unwrap();
    drop((metadata, database));

    fixture.swap_volume("data/log");
    for _ in 0..2 {
        let error = fixture.initialize_store(true).expect_err("the earlier log is refused");
        assert!(format!("{error:#}").contains("mount its volume"), "{error:#}");
    }
    fixture.swap_volume("data/log");
    fixture.initialize_store(true).unwrap();
    fixture.restart_indexer();
    assert_serves_records(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn history_cursor_of_version_3_continues_in_the_order_of_arrival() {
    let (fixture, mut end) = (Fixture::start(), ArchiveCursor::default());
    for (sender, time_ms) in [(1, 40), (2, 10), (3, 30), (4, 20)] {
        let transfer = fixture.keys.sign_transfer(sender, 0, &[(MERCHANT, sender as u64)]);
        let entry = fixture.certify_at(time_ms, &[transfer]);
        end.advance(&entry.0);
        fixture.publish_entries(0, [entry]).await;
    }
    // The version, the record count, no debit, and the position of the credit in record 2.
    let state = codec::encode(&(1_u8, 4_u64, None::<(u64, u16)>, Some(2_u64 << 24)));
    let checksum = sha256(&[&end.chain.0, &TestNetwork::derive_address(MERCHANT).0, &state]);
    let mut cursor = Some(hex::encode([&state, &checksum[..8]].concat()));
    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    let mut amounts = Vec::new();
    while let Some(text) = cursor {
        let page = client.read_history(&address, Some(&text), 1).await.unwrap();
        amounts.extend(page.entries.iter().map(|entry| entry.payment.amount.0.0));
        cursor = page.cursor;
    }
    assert_eq!(amounts, [3, 2, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn old_store_opens_after_a_copy_that_has_written_the_log_before_the_indexes() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    std::fs::remove_dir_all(&fixture.config.data_directory).unwrap();
    tar::Archive::new(GzDecoder::new(STORE_V2)).unpack(&fixture.config.data_directory).unwrap();
    let journal = std::fs::File::open(fixture.get_path("data/log/0.jnl")).unwrap();
    journal.set_modified(std::time::UNIX_EPOCH).unwrap();
    fixture.initialize_store(true).unwrap();
    fixture.restart_indexer();
    assert_serves_records(&fixture).await;
}
