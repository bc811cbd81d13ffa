//! A partition answers for its accounts as a whole indexer does, and refuses the others.

use itertools::Itertools;
use quorumpay_indexer_client::{ClientError, schema::StreamRequest};
use quorumpay_protocol::{Network, Partition, testing::TestNetwork};
use serde_json::Value;

use crate::{
    parquet::{configure_parquet, get_amount, read_rows},
    support::{Fixture, MERCHANT, wait_for_value, wait_until},
};

const HALVES: [Partition; 2] =
    [Partition { first: 0, last: 0x7fff }, Partition { first: 0x8000, last: 0xffff }];
const ACCOUNT_COUNT: usize = 8;
const ROUTES: [&str; 6] = [
    "feed",
    "history?certificates=true",
    "search?from=1970-01-01",
    "totals",
    "counts",
    "transfers/1",
];

/// Returns the index in [`HALVES`] of `account`.
fn find_partition_index(account: usize) -> usize {
    Partition::select_indexes(&HALVES, &TestNetwork::derive_address(account))[0]
}

/// Starts the stopped indexer with a new store for `partition`.
fn start_partition(fixture: &mut Fixture, partition: Partition) {
    fixture.config.partition = Some(partition);
    fixture.reset_store();
    fixture.archives.iter().for_each(|archive| archive.lock().list_start = 0);
    fixture.restart_indexer();
}

/// Omits the members that depend on the store or on the time.
async fn read_route(fixture: &Fixture, account: usize, route: &str) -> (u16, Value) {
    let (status, mut body) = fixture.get_route(account, route).await;
    body.as_object_mut().unwrap().retain(|name, _| name != "cursor" && name != "is_current");
    (status, body)
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_answer_as_a_whole_indexer_or_name_the_right_one() {
    let mut fixture = configure_parquet().await;
    let mut file = fixture.keys.network.get_file().clone();
    file.indexers = (0..2)
        .map(|index| format!("https://shop:secret@{index}.example#partition={}", HALVES[index]))
        .collect();
    fixture.keys.network = Network::new(file).unwrap().into();
    assert_eq!((0..ACCOUNT_COUNT).map(find_partition_index).unique().count(), 2);
    let mut amounts = 1..;
    let transfers =
        Vec::from_iter((0..3).cartesian_product(0..ACCOUNT_COUNT).map(|(sequence, sender)| {
            let recipients =
                (0..=sequence).map(|index| (sender + 3 * sequence + index) % ACCOUNT_COUNT);
            fixture.keys.sign_transfer(
                sender,
                sequence as u64,
                &recipients.zip(&mut amounts).collect_vec(),
            )
        }));
    // Each record repeats transfers of the previous one.
    let entries =
        (0..5).map(|index| fixture.certify_at(index as u64, &transfers[4 * index..][..8]));
    fixture.archives[0].lock().entries = entries.collect();
    let (requests, mut expected) = ((0..ACCOUNT_COUNT).cartesian_product(ROUTES), Vec::new());
    let parquet = fixture.config.parquet.take();
    fixture.restart_indexer();
    fixture.publish_entries(0, []).await;
    for (account, route) in requests.clone() {
        expected.push(read_route(&fixture, account, route).await);
    }
    assert!(expected.iter().all(|(status, _)| *status == 200), "{expected:?}");
    let mut parquet_amounts = Vec::new();
    for (half, partition) in HALVES.into_iter().enumerate() {
        fixture.stop_indexer().await;
        std::fs::remove_dir_all(fixture.get_path("parquet")).ok();
        fixture.config.parquet.clone_from(&parquet);
        start_partition(&mut fixture, partition);
        fixture.publish_entries(0, []).await;
        for ((account, route), expected) in requests.clone().zip(&expected) {
            let actual @ (status, body) = &read_route(&fixture, account, route).await;
            if find_partition_index(account) == half {
                assert_eq!(actual, expected, "{route} of account {account}");
                continue;
            }
            let holder =
                format!("lists https://{}.example (partition {})", 1 - half, HALVES[1 - half]);
            assert_eq!((*status, &body["code"]), (421, &"wrong_partition".into()), "{route}");
            assert!(body["detail"].as_str().unwrap().ends_with(&holder), "{body}");
        }
        let addresses = (0..ACCOUNT_COUNT).map(|account| fixture.format_address(account)).collect();
        let request = StreamRequest { addresses, ..StreamRequest::default() };
        let error = fixture.create_client().open_stream(&request).await.err();
        assert!(matches!(error, Some(ClientError::Problem { status: 421, .. })), "{error:?}");
        let unknown = reqwest::get(fixture.get_url(&format!("/v1/transfers/{:064}", 0))).await;
        assert_eq!(unknown.unwrap().status(), 421);
        // Each sender has six outputs.
        let row_count =
            6 * (0..ACCOUNT_COUNT).filter(|each| find_partition_index(*each) == half).count();
        wait_for_value(row_count, async || read_rows(&fixture.get_path("parquet")).len()).await;
        parquet_amounts.extend(read_rows(&fixture.get_path("parquet")).iter().map(get_amount));
    }
    itertools::assert_equal(parquet_amounts.into_iter().sorted(), 1..amounts.start);
}

#[tokio::test(flavor = "multi_thread")]
async fn partition_counts_the_pruned_and_the_expired_credits_from_another_partition() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.append_payments(0..9);
    (0..4).for_each(|source| fixture.prune_archive(source, 6));
    let hash = Partition::hash_account(&TestNetwork::derive_address(MERCHANT));
    start_partition(&mut fixture, Partition { first: hash, last: hash });
    fixture.wait_for_credits(3, 6).await;
    wait_until(|| fixture.archives[0].lock().acknowledged_count == 9).await;
    assert!(fixture.archives[0].lock().last_acknowledgment.unwrap().is_filtered);
    fixture.expire_payments().await;
    let transfers =
        [8, 9].map(|sequence| fixture.keys.sign_transfer(1, sequence, &[(MERCHANT, sequence + 1)]));
    fixture.publish_entries(0, [fixture.certify_batch(&transfers)]).await;
    fixture.wait_for_credits(4, 6).await;
    assert_eq!(fixture.read_feed(None).await.0, [10]);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_credit_from_another_partition_is_indexed() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.append_payments(0..100);
    let entries = fixture.archives[0].lock().entries.clone();
    for archive in &fixture.archives {
        archive.lock().entries.retain(|entry| *entry != entries[1] && *entry != entries[90]);
    }
    let hash = Partition::hash_account(&TestNetwork::derive_address(MERCHANT));
    start_partition(&mut fixture, Partition { first: hash, last: hash });
    fixture.wait_for_credits(98, 0).await;
    fixture.expire_payments().await;
    // Only the sequences 89 and 90 are among the sender's newest 64.
    let late = [0, 1, 89, 90].map(|sequence| {
        fixture.certify_batch(&[fixture.keys.sign_transfer(
            1,
            sequence,
            &[(MERCHANT, sequence + 1)],
        )])
    });
    fixture.publish_entries(0, late).await;
    fixture.wait_for_credits(100, 0).await;
    assert_eq!(fixture.read_feed(None).await.0, [2, 91]);
}

#[tokio::test(flavor = "multi_thread")]
async fn store_refuses_another_partition() {
    let mut fixture = Fixture::start();
    for (stored, configured) in
        [(Partition::ALL, Some(HALVES[0])), (HALVES[0], Some(HALVES[1])), (HALVES[1], None)]
    {
        fixture.stop_indexer().await;
        fixture.config.partition = configured;
        let expected =
            format!("partition {stored}, and `partition` is {}", configured.unwrap_or_default());
        for error in [fixture.open_indexer().err(), fixture.initialize_store(true).err()] {
            let message = format!("{:#}", error.unwrap());
            assert!(message.contains(&expected), "{message}");
        }
        start_partition(&mut fixture, configured.unwrap_or_default());
    }
}
