use futures::poll;
use tokio::time::advance;

use super::*;

const LIMITS: PoolLimits = PoolLimits {
    max_connections: 4,
    max_buffered_bytes: 800,
    min_idle_time: Duration::from_secs(10),
};

/// Opens a connection from 192.0.2.`host` that ends only by eviction, and lets a second pass.
async fn open_connection(pool: &Arc<ConnectionPool>, host: u8) -> Option<Arc<Meter>> {
    let lease = pool.admit_connection([192, 0, 2, host].into()).await?;
    let meter = lease.get_meter().clone();
    tokio::spawn(lease.run_until_evicted(std::future::pending::<()>()));
    advance(Duration::from_secs(1)).await;
    Some(meter)
}

async fn fill_pool(hosts: [u8; 4]) -> (Arc<ConnectionPool>, Vec<Arc<Meter>>) {
    let (pool, mut meters) = (ConnectionPool::new(LIMITS), Vec::new());
    for host in hosts {
        meters.push(open_connection(&pool, host).await.unwrap());
    }
    (pool, meters)
}

fn list_evicted(meters: &[Arc<Meter>]) -> Vec<usize> {
    (0..meters.len()).filter(|index| meters[*index].is_closed()).collect()
}

async fn set_bytes(meter: &Meter, buffer: Buffer, byte_count: usize) {
    meter.update_bytes(buffer, |_| byte_count);
    advance(Duration::from_secs(1)).await;
}

#[test]
fn source_is_an_ipv4_address_or_an_ipv6_prefix() {
    let identify = |text: &str| identify_source(text.parse().unwrap());
    assert_eq!(identify("2001:db8:0:1::5"), identify("2001:db8:0:1:ffff::6"));
    assert_ne!(identify("2001:db8:0:1::5"), identify("2001:db8:0:2::5"));
    assert_eq!(identify("::ffff:192.0.2.1"), identify("192.0.2.1"));
    assert_ne!(identify("::ffff:192.0.2.1"), identify("::ffff:192.0.2.2"));
}

#[tokio::test(start_paused = true)]
async fn busy_source_yields_connections_until_the_shares_are_equal() {
    let (pool, meters) = fill_pool([1; 4]).await;
    meters[0].record_request();
    assert!(open_connection(&pool, 1).await.is_none());
    for is_admitted in [true, true, false] {
        assert_eq!(open_connection(&pool, 2).await.is_some(), is_admitted);
    }
    assert_eq!(list_evicted(&meters), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn largest_source_replaces_its_own_idle_connections_and_then_others() {
    let (pool, meters) = fill_pool([2, 1, 1, 1]).await;
    advance(LIMITS.min_idle_time).await;
    for expected in [&[1][..], &[1, 2], &[1, 2, 3], &[0, 1, 2, 3]] {
        assert!(open_connection(&pool, 1).await.is_some());
        assert_eq!(list_evicted(&meters), expected);
    }
    assert!(open_connection(&pool, 1).await.is_none());
    assert!(open_connection(&pool, 2).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn busy_connections_of_one_source_outlast_idle_ones_of_any_other() {
    for new_connection in [1, 2, 4] {
        let (pool, meters) = fill_pool([1, 1, 3, 2]).await;
        advance(LIMITS.min_idle_time).await;
        [0, 1, 3].into_iter().for_each(|index| meters[index].record_request());
        assert!(open_connection(&pool, new_connection).await.is_some(), "{new_connection}");
        assert_eq!(list_evicted(&meters), [2]);
    }
}

#[tokio::test(start_paused = true)]
async fn idle_time_starts_when_a_request_ends() {
    let pool = ConnectionPool::new(PoolLimits { max_connections: 1, ..LIMITS });
    let meter = open_connection(&pool, 1).await.unwrap();
    let request = meter.start_request();
    advance(3 * LIMITS.min_idle_time).await;
    assert!(open_connection(&pool, 2).await.is_none());
    drop(request);
    for is_admitted in [false, true] {
        advance(LIMITS.min_idle_time / 2).await;
        assert_eq!(open_connection(&pool, 2).await.is_some(), is_admitted);
    }
}

#[tokio::test(start_paused = true)]
async fn flood_of_handshakes_does_not_replace_a_slow_one_of_another_source() {
    let pool = ConnectionPool::for_handshakes(3, LIMITS.min_idle_time);
    let slow = open_connection(&pool, 2).await.unwrap();
    advance(LIMITS.min_idle_time).await;
    while open_connection(&pool, 1).await.is_some() {}
    assert!(!slow.is_closed());
}

#[tokio::test(start_paused = true)]
async fn handshake_is_replaced_only_after_it_has_waited_for_its_client() {
    let pool = ConnectionPool::for_handshakes(1, LIMITS.min_idle_time);
    let lease = pool.admit_connection([192, 0, 2, 1].into()).await.unwrap();
    let meter = lease.get_meter().clone();
    let handshake = meter.clone().run_handshake(std::future::pending::<()>());
    tokio::spawn(lease.run_until_evicted(handshake));
    tokio::time::sleep(LIMITS.min_idle_time - Duration::from_secs(1)).await;
    for host in [1, 2] {
        assert!(open_connection(&pool, host).await.is_none());
    }
    advance(Duration::from_secs(2)).await;
    assert!(open_connection(&pool, 1).await.is_some() && meter.is_closed());
}

#[tokio::test(start_paused = true)]
async fn idle_time_of_a_handshake_is_the_sum_of_its_waits_for_the_client() {
    let pool = ConnectionPool::for_handshakes(1, LIMITS.min_idle_time);
    let lease = pool.admit_connection([192, 0, 2, 1].into()).await.unwrap();
    let (meter, input) = (lease.get_meter(), Notify::new());
    let mut handshake = meter.clone().run_handshake(Box::pin(async {
        loop {
            input.notified().await;
        }
    }));
    for _ in 0..3 {
        // The server is busy with others.
        advance(Duration::from_secs(60)).await;
        assert_eq!(meter.get_idle_time(Instant::now()), Duration::ZERO);
        assert!(poll!(&mut handshake).is_pending());
        advance(Duration::from_secs(1)).await;
        input.notify_one();
    }
    assert!(poll!(&mut handshake).is_pending());
    assert_eq!(meter.get_idle_time(Instant::now()), Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn new_connection_replaces_the_longest_idle_of_equal_sources() {
    let (pool, meters) = fill_pool([1, 2, 3, 4]).await;
    assert!(open_connection(&pool, 5).await.is_none());
    advance(LIMITS.min_idle_time).await;
    meters[0].record_request();
    assert!(open_connection(&pool, 5).await.is_some());
    assert_eq!(list_evicted(&meters), [1]);
}

#[tokio::test(start_paused = true)]
async fn largest_and_oldest_buffer_survives_a_source_that_holds_more() {
    let (_pool, meters) = fill_pool([2, 1, 1, 1]).await;
    for (meter, byte_count) in meters.iter().zip([300, 200, 200, 200]) {
        set_bytes(meter, Buffer::Receive, byte_count).await;
    }
    assert_eq!(list_evicted(&meters), [1]);
}

#[tokio::test(start_paused = true)]
async fn stalled_buffer_is_evicted_before_a_larger_one_that_progresses() {
    let (_pool, meters) = fill_pool([1; 4]).await;
    set_bytes(&meters[0], Buffer::Send, 500).await;
    set_bytes(&meters[1], Buffer::Send, 250).await;
    // Progress in one direction does not count for the other.
    set_bytes(&meters[1], Buffer::Receive, 10).await;
    set_bytes(&meters[1], Buffer::Receive, 0).await;
    set_bytes(&meters[0], Buffer::Send, 400).await;
    set_bytes(&meters[0], Buffer::Send, 600).await;
    assert_eq!(list_evicted(&meters), [1]);
}

#[tokio::test]
async fn closed_connection_holds_nothing_although_its_meter_is_still_used() {
    let pool = ConnectionPool::new(LIMITS);
    let lease = pool.admit_connection([192, 0, 2, 1].into()).await.unwrap();
    let meter = lease.get_meter().clone();
    meter.update_bytes(Buffer::Send, |_| 500);
    drop(lease);
    meter.update_bytes(Buffer::Send, |byte_count| byte_count - 100);
    assert_eq!(pool.buffered_bytes.load(Relaxed), 0);
    assert_eq!(pool.evicted_bytes.load(Relaxed), 0);
    assert_eq!(pool.permits.available_permits(), LIMITS.max_connections);
    assert!(pool.table.lock().sources.is_empty());
}

#[tokio::test]
async fn reads_wait_until_an_evicted_connection_has_freed_its_buffer() {
    let pool = ConnectionPool::new(LIMITS);
    let evicted = pool.admit_connection([192, 0, 2, 1].into()).await.unwrap();
    let reader = pool.admit_connection([192, 0, 2, 2].into()).await.unwrap();
    evicted.get_meter().update_bytes(Buffer::Receive, |_| 801);
    evicted.get_meter().wait_for_memory().await;
    let mut memory = std::pin::pin!(reader.get_meter().wait_for_memory());
    let mut connection = std::pin::pin!(reader.get_meter().run_within_budget(async {}));
    assert!(poll!(&mut memory).is_pending());
    assert!(poll!(&mut connection).is_pending());
    drop(evicted);
    assert!(poll!(&mut connection).is_ready());
    assert!(poll!(&mut memory).is_ready());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the pool")]
async fn known_issue_as_many_busy_addresses_as_connections_exclude_a_new_connection() {
    let (pool, _meters) = fill_pool([1, 2, 3, 4]).await;
    assert!(open_connection(&pool, 5).await.is_some(), "known issue: the pool admits nobody");
}
