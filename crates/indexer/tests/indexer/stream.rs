//! The streaming feed: its order, its cursors at one indexer and at another, and its limits.

use std::time::Duration;

use itertools::Itertools;
use quorumpay_indexer_client::{
    ClientError, FeedReader, IndexerClient, StreamCursor,
    schema::{FeedEvent, MAX_STREAM_ADDRESSES, StreamRequest, StreamStart},
};
use quorumpay_protocol::{
    Address, CertificateFile, ValidatorIndex,
    access::{AccountQuery, QueryScope},
    testing::TestNetwork,
};
use quorumpay_service::read_unix_time;
use tokio::time::{sleep, timeout};

use crate::support::{ArchiveEntry, Fixture, MERCHANT, TIMEOUT, wait_for_value};

/// Returns a request for the merchant and for `extra_count` addresses without payments.
fn build_request(fixture: &Fixture, extra_count: usize) -> StreamRequest {
    let extra = (0..extra_count).map(|index| {
        let mut address = Address([7; 32]);
        address.0[..8].copy_from_slice(&index.to_le_bytes());
        fixture.keys.network.format_address(&address)
    });
    let addresses = extra.chain([fixture.format_address(MERCHANT)]).collect();
    StreamRequest { addresses, ..StreamRequest::default() }
}

fn list_amounts(event: &FeedEvent) -> Vec<u64> {
    event.payments.iter().map(|payment| payment.amount.0.0).collect()
}

/// Returns the amounts up to the event that has `last_amount`.
async fn read_until(reader: &mut FeedReader, last_amount: u64) -> Vec<u64> {
    let mut amounts = Vec::new();
    let read_events = async {
        while !amounts.contains(&last_amount) {
            amounts.extend(list_amounts(&reader.read_event().await.unwrap()));
        }
    };
    timeout(TIMEOUT, read_events).await.expect("the stream delivers `last_amount`");
    amounts
}

async fn expect_problem(client: &IndexerClient, request: &StreamRequest) -> (u16, String) {
    match client.open_stream(request).await.err() {
        Some(ClientError::Problem { status, detail, .. }) => (status, detail),
        error => panic!("expected a problem, got {error:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_cursor_continues_exactly_for_small_and_large_sets() {
    let mut fixture = Fixture::start();
    let outputs = (1..=2500).flat_map(|amount| [(MERCHANT, amount), (5, 9999)]).collect_vec();
    let sign = |(sender, outputs)| fixture.keys.sign_transfer(sender, 0, outputs);
    let payrolls = [1, 2].into_iter().zip(outputs.chunks(2600)).map(sign).collect_vec();
    // The second record repeats a transfer of the first.
    let entries = [&payrolls[..1], &payrolls].map(|transfers| fixture.certify_batch(transfers));
    for entry in entries {
        fixture.publish_entries(0, [entry]).await;
    }
    for (extra_count, certificates) in [(0, false), (3, true), (MAX_STREAM_ADDRESSES - 1, false)] {
        let mut request = StreamRequest { certificates, ..build_request(&fixture, extra_count) };
        let mut amounts = Vec::new();
        while amounts.len() < 2500 {
            let mut stream = fixture.create_client().open_stream(&request).await.unwrap();
            let event = stream.read_event().await.unwrap();
            let files = event.decode_certificates().unwrap();
            assert_eq!(files.len(), if certificates { event.payments.len() } else { 0 });
            for (file, payment) in files.iter().zip(&event.payments).step_by(97) {
                let CertificateFile::Payment(certificate) = file else { panic!("{file:?}") };
                assert_eq!(
                    certificate.verify(&fixture.keys.network).unwrap().0,
                    payment.transfer_id.0
                );
                assert_eq!(certificate.output.amount, payment.amount.0);
            }
            amounts.extend(list_amounts(&event));
            request.cursor = Some(event.cursor);
        }
        assert_eq!(amounts, (1..=2500).collect_vec(), "extra_count = {extra_count}");
        fixture.stop_indexer().await;
        fixture.restart_indexer();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn open_stream_delivers_new_payments() {
    let fixture = Fixture::start();
    fixture.publish_entries(0, [fixture.certify_payments([1])]).await;
    for (extra_count, sender) in [(0, 2), (100, 3)] {
        let request =
            StreamRequest { start: StreamStart::Latest, ..build_request(&fixture, extra_count) };
        let mut stream = fixture.create_client().open_stream(&request).await.unwrap();
        assert!(stream.read_event().await.unwrap().payments.is_empty());
        fixture.publish_entries(0, [fixture.certify_payments([sender])]).await;
        assert_eq!(list_amounts(&stream.read_event().await.unwrap()), [sender as u64]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_continues_at_another_indexer_and_misses_no_late_payment() {
    let [mut first, second] = [Fixture::start(), Fixture::start()];
    let certify_now = |sender| certify_now(&second, sender, &[MERCHANT]);
    let mut reader = FeedReader::new(
        vec![first.create_client(), second.create_client()],
        build_request(&first, 0),
    );
    // The two logs differ from their first records.
    let old = [certify_now(1), certify_now(2)];
    first.append_everywhere(&old);
    second.append_everywhere(&[old[1].clone(), old[0].clone()]);
    assert_eq!(read_until(&mut reader, 2).await, [1, 2]);
    // Only the second indexer has this payment, whose date is 1970. No quorum confirms it.
    sleep(Duration::from_secs(3)).await;
    second.archives.iter().for_each(|archive| archive.lock().is_deferring = true);
    second.publish_entries(0, [second.certify_payments([3])]).await;
    // The cursor's time passes the confirmation of the old payments.
    let mut sender = 10;
    let is_portable = async |reader: &mut FeedReader| {
        let request = reader.edit_request();
        let mut stream = second.create_client().open_stream(request).await.unwrap();
        !list_amounts(&stream.read_event().await.unwrap()).contains(&1)
    };
    while !is_portable(&mut reader).await {
        sender += 1;
        assert!(sender < 300, "the second indexer repeats the whole feed");
        let entry = certify_now(sender);
        first.append_everywhere(std::slice::from_ref(&entry));
        second.append_everywhere(&[entry]);
        assert_eq!(read_until(&mut reader, sender as u64).await, [sender as u64]);
    }
    first.stop_indexer().await;
    second.append_everywhere(&[certify_now(500)]);
    let amounts = read_until(&mut reader, 500).await;
    assert!(amounts.contains(&3) && !amounts.contains(&1), "{amounts:?}");
}

/// Returns the amounts up to the end of the log, and the cursor of each event.
async fn read_to_end(fixture: &Fixture, request: &StreamRequest) -> (Vec<u64>, Vec<String>) {
    let (mut request, mut amounts, mut cursors) = (request.clone(), Vec::new(), Vec::new());
    loop {
        let mut stream = fixture.create_client().open_stream(&request).await.unwrap();
        let event = stream.read_event().await.unwrap();
        amounts.extend(list_amounts(&event));
        cursors.push(event.cursor.clone());
        if event.payments.is_empty() {
            return (amounts, cursors);
        }
        request.cursor = Some(event.cursor);
    }
}

/// Returns a current record in which `sender` pays each of `recipients` its own index.
fn certify_now(fixture: &Fixture, sender: usize, recipients: &[usize]) -> ArchiveEntry {
    let outputs = recipients.iter().map(|recipient| (*recipient, sender as u64)).collect_vec();
    let transfer = fixture.keys.sign_transfer(sender, 0, &outputs);
    fixture.certify_at(read_unix_time().as_millis() as u64, &[transfer])
}

#[tokio::test(flavor = "multi_thread")]
async fn next_indexer_delivers_a_payment_that_a_gap_or_a_single_source_has_omitted() {
    const BYSTANDER: usize = 2000;
    let [mut with_gap, mut with_one_source, next] = [(); 3].map(|()| Fixture::start());
    let omitted = [certify_now(&next, 1, &[MERCHANT])];
    next.append_everywhere(&omitted);
    with_gap.stop_indexer().await;
    with_gap.append_everywhere(&omitted);
    (0..4).for_each(|source| with_gap.prune_archive(source, 1));
    with_gap.restart_indexer();
    with_gap.wait_for_credits(0, 1).await;
    with_one_source.stop_indexer().await;
    with_one_source.config.sources = Some([ValidatorIndex(0)].into());
    with_one_source.restart_indexer();

    let request = build_request(&next, 0);
    let continue_at_next = async |request: &StreamRequest, cursor: &String| {
        read_to_end(&next, &StreamRequest { cursor: Some(cursor.clone()), ..request.clone() })
            .await
            .0
    };
    let read_across = async |first: &Fixture, request: &StreamRequest| {
        continue_at_next(request, read_to_end(first, request).await.1.last().unwrap()).await
    };
    // The gap must not hold back the cursor of an account that misses nothing.
    let addresses = vec![next.format_address(BYSTANDER)];
    let bystander_request = StreamRequest { addresses, ..StreamRequest::default() };
    for sender in 2.. {
        assert!(sender < 500, "the next indexer repeats the bystander's whole feed");
        let entries = [certify_now(&next, sender, &[BYSTANDER])];
        for fixture in [&with_gap, &with_one_source, &next] {
            fixture.append_everywhere(&entries);
        }
        next.publish_entries(0, []).await;
        // Payment 20 is about 2 s after the omitted one, which exceeds the lag between the indexers' marks.
        if sender > 20 && !read_across(&with_gap, &bystander_request).await.contains(&20) {
            break;
        }
    }
    assert_eq!(read_across(&with_gap, &request).await, [1], "after a gap");
    assert_eq!(read_across(&with_one_source, &request).await, [1], "after one source");
    let latest_request = StreamRequest { start: StreamStart::Latest, ..request.clone() };
    assert_eq!(read_across(&with_gap, &latest_request).await, [0; 0]);

    // The first event ends within the payroll, and so before the payment that fills the gap.
    with_gap.publish_entries(0, [certify_now(&next, 600, &[MERCHANT; 1001])]).await;
    with_gap.publish_entries(0, omitted).await;
    let cursors = read_to_end(&with_gap, &request).await.1;
    assert_eq!(continue_at_next(&request, &cursors[0]).await, [1], "before the fill");
    assert_eq!(continue_at_next(&request, &cursors[1]).await, [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_stream_reports_its_filled_gap_although_another_account_has_one() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    let entries = [certify_now(&fixture, 1, &[MERCHANT]), certify_now(&fixture, 2, &[3])];
    fixture.append_everywhere(&entries);
    (0..4).for_each(|source| fixture.prune_archive(source, 2));
    fixture.restart_indexer();
    fixture.wait_for_credits(0, 1).await;
    let mut stream =
        fixture.create_client().open_stream(&build_request(&fixture, 0)).await.unwrap();
    assert!(stream.read_event().await.unwrap().has_missing_credits);
    fixture.publish_entries(0, [entries[0].clone()]).await;
    let mut event = stream.read_event().await.unwrap();
    while event.payments.is_empty() {
        event = stream.read_event().await.unwrap();
    }
    assert!(!event.has_missing_credits);
}

#[tokio::test(flavor = "multi_thread")]
async fn account_route_sends_event_ids_that_only_its_account_accepts() {
    let fixture = Fixture::start();
    fixture.publish_entries(0, [fixture.certify_payments([1])]).await;
    let open_stream = async |account, last_id: Option<&str>| {
        let path = format!("/v1/accounts/{}/feed/stream", fixture.format_address(account));
        let request = reqwest::Client::new().get(fixture.get_url(&path));
        let request =
            last_id.into_iter().fold(request, |request, id| request.header("last-event-id", id));
        let mut response = request.send().await.unwrap();
        let text = String::from_utf8(response.chunk().await.unwrap().unwrap().into()).unwrap();
        (response.headers()["content-type"].to_str().unwrap().to_owned(), text)
    };
    let (content_type, text) = open_stream(MERCHANT, None).await;
    assert_eq!(content_type, "text/event-stream");
    assert!(text.starts_with("event: payments\ndata: {\"payments\":[{"), "{text}");
    let id = text.lines().find_map(|line| line.strip_prefix("id: "));
    assert!(open_stream(MERCHANT, id).await.1.contains("\"payments\":[]"));
    assert!(open_stream(1, id).await.1.contains("unknown_cursor"));
    assert!(open_stream(MERCHANT, Some("zz")).await.1.contains("invalid_request"));
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_before_an_expired_credit_and_invalid_sets_are_refused() {
    let mut fixture = Fixture::start();
    let mut request = build_request(&fixture, 0);
    let mut stream = fixture.create_client().open_stream(&request).await.unwrap();
    request.cursor = Some(stream.read_event().await.unwrap().cursor);
    drop(stream);
    fixture.append_payments(0..2);
    fixture.wait_for_credits(2, 0).await;
    fixture.expire_payments().await;
    let client = fixture.create_client();
    assert_eq!(expect_problem(&client, &request).await.0, 410);
    let (status, detail) =
        expect_problem(&client, &build_request(&fixture, MAX_STREAM_ADDRESSES)).await;
    assert!(status == 400 && detail.contains("100001 entries"), "{detail}");
    request.addresses.push("qpt1".into());
    assert!(expect_problem(&client, &request).await.1.starts_with("addresses[1]"));
}

#[tokio::test(flavor = "multi_thread")]
async fn private_stream_needs_a_query_of_each_address_and_ends_when_one_expires() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.config.public = false;
    fixture.restart_indexer();
    let sign_query = |account, age| {
        let (network_id, key) =
            (fixture.keys.network.get_id(), TestNetwork::derive_account_key(account));
        let query =
            AccountQuery::sign(network_id, &key, QueryScope::History, read_unix_time() - age);
        format!("{} {query}", AccountQuery::SCHEME)
    };
    let addresses = [1, MERCHANT].map(|account| fixture.format_address(account)).into();
    let (client, mut request) =
        (fixture.create_client(), StreamRequest { addresses, ..StreamRequest::default() });
    assert_eq!(expect_problem(&client, &request).await.0, 401);
    request.signed_queries = vec![sign_query(1, Duration::ZERO); 2];
    let (status, detail) = expect_problem(&client, &request).await;
    assert!(status == 401 && detail.starts_with("signed_queries[1]"), "{detail}");
    request.signed_queries[1] =
        sign_query(MERCHANT, AccountQuery::DEFAULT_LIFETIME - Duration::from_secs(4));
    let mut stream = client.open_stream(&request).await.unwrap();
    stream.read_event().await.unwrap();
    let read_until_error = async {
        loop {
            if let Err(error) = stream.read_event().await {
                return error;
            }
        }
    };
    let error = timeout(TIMEOUT, read_until_error).await.unwrap();
    assert!(matches!(error, ClientError::Problem { status: 401, .. }), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_after_the_last_credit_outlasts_the_retention() {
    let mut fixture = Fixture::start();
    // The dates are in 1970, so only a cursor's position can show what it has passed.
    let entries = [fixture.certify_payments([1]), fixture.certify_payments([2])];
    let (mut request, mut cursors) = (build_request(&fixture, 0), Vec::new());
    for entry in entries {
        fixture.append_everywhere(std::slice::from_ref(&entry));
        fixture.wait_for_credits(cursors.len() as u64 + 1, 0).await;
        cursors.push(read_to_end(&fixture, &request).await.1.pop());
    }
    let unrelated = fixture.certify_batch(&[fixture.keys.sign_transfer(3, 0, &[(4, 1)])]);
    fixture.append_everywhere(&[unrelated]);
    fixture.publish_entries(0, []).await;
    fixture.expire_payments().await;
    fixture.publish_entries(0, [fixture.certify_payments([5])]).await;

    let mut stream = fixture.create_client().open_stream(&request).await.unwrap();
    assert!(stream.read_event().await.unwrap().has_expired_credits);
    request.cursor = cursors.pop().unwrap();
    assert_eq!(read_to_end(&fixture, &request).await.0, [5]);
    request.cursor = cursors.pop().unwrap();
    assert_eq!(expect_problem(&fixture.create_client(), &request).await.0, 410);
}

#[tokio::test(flavor = "multi_thread")]
async fn foreign_cursor_skips_only_what_was_confirmed_by_the_clocks_of_the_validators() {
    const CLOCK_OFFSET_S: u64 = 600;
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.archives.iter().for_each(|archive| archive.lock().clock_offset_s = CLOCK_OFFSET_S);
    fixture.restart_indexer();
    let read_from = async |complete_time_ms| {
        let cursor = StreamCursor { complete_time_ms, ..Default::default() }.encode(None);
        let request = StreamRequest { cursor: Some(cursor), ..build_request(&fixture, 0) };
        read_to_end(&fixture, &request).await.0
    };
    let get_network_time_ms = || read_unix_time().as_millis() as u64 + CLOCK_OFFSET_S * 1000;
    let earlier_time_ms = get_network_time_ms();
    // A late certificate, whose date is 1970.
    fixture.append_everywhere(&[fixture.certify_payments([1])]);
    fixture.wait_for_credits(1, 0).await;
    wait_for_value(Vec::new(), async || read_from(get_network_time_ms()).await).await;
    assert_eq!(read_from(earlier_time_ms).await, [1], "the indexer's clock is behind");
    assert_eq!(read_from(u64::MAX).await, [1], "the cursor's time is in the future");
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_leaves_a_silent_indexer_although_each_read_is_cancelled() {
    let fixture = Fixture::start();
    fixture.publish_entries(0, [fixture.certify_payments([1])]).await;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let clients =
        vec![IndexerClient::new(&url, Duration::from_secs(1)).unwrap(), fixture.create_client()];
    let mut reader = FeedReader::new(clients, build_request(&fixture, 0));
    wait_for_value(Some(vec![1]), async || {
        let event = timeout(Duration::from_millis(200), reader.read_event()).await.ok()?;
        Some(list_amounts(&event.unwrap()))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_request_counts_more_credits_than_its_rate_could_read() {
    let mut fixture = Fixture::start();
    let entries = (1..=12).map(|sender| certify_now(&fixture, sender, &[MERCHANT; 4096]));
    fixture.publish_entries(0, entries.collect_vec()).await;
    fixture.stop_indexer().await;
    fixture.config.http.max_client_rate = 20.try_into().ok();
    fixture.restart_indexer();
    let (status, counts) = fixture.get_route(MERCHANT, "counts").await;
    assert_eq!((status, counts["credit_count"].as_str()), (200, Some("49152")), "{counts}");
}
