//! A connection pool for the delegates of each validator, which no other client can fill or evict from.
//!
//! A delegation arrives after the handshake that selects the pool. So a key's first connection is a
//! public one, and registers the key. Should it be evicted, the next one gets the reserved pool.

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use lru::LruCache;
use parking_lot::Mutex;
use quorumpay_protocol::access::Delegation;
use quorumpay_service::read_unix_time;
use quorumpay_transport::{ConnectionPool, PoolLimits, PoolSelector, PublicKey};

/// A relay, two indexers and an auditor, each with a half-open connection. Further ones are public.
const CONNECTIONS_PER_VALIDATOR: usize = 8;
/// Auditors use a new key for each run, and must not displace the relay's between two of its renewals.
const KEYS_PER_VALIDATOR: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// One connection's full reply queue of 16 MiB, and the pipelines of the others.
const BUFFERED_BYTES_PER_POOL: usize = 24 << 20;
/// At 5,000 handshakes/s, a connection stays for 200 ms: long enough to present its delegation.
const MAX_OVERFLOW_CONNECTIONS: usize = 1024;

pub struct DelegatePools {
    /// By validator index.
    reservations: Vec<Reservation>,
    /// Admits any client with a key that the public pool refuses, in place of an older one.
    overflow: Arc<ConnectionPool>,
    descriptor_count: usize,
}

struct Reservation {
    pool: Arc<ConnectionPool>,
    /// The expiry time of each key's delegation, in seconds since the Unix epoch.
    keys: Mutex<LruCache<PublicKey, u64>>,
}

impl DelegatePools {
    /// Takes at most an eighth of `available_descriptors` for the reservations, and a thirty-second for
    /// the overflow. Each pool has at least one.
    pub fn new(validator_count: usize, available_descriptors: usize) -> Self {
        let create_pool = |max_connections, min_idle_time| {
            ConnectionPool::new(PoolLimits {
                max_connections,
                max_buffered_bytes: BUFFERED_BYTES_PER_POOL,
                min_idle_time,
            })
        };
        let reserved_count =
            (available_descriptors / 8 / validator_count).clamp(1, CONNECTIONS_PER_VALIDATOR);
        let overflow_count = (available_descriptors / 32).clamp(1, MAX_OVERFLOW_CONNECTIONS);
        let create_reservation = |_| Reservation {
            pool: create_pool(reserved_count, Duration::MAX),
            keys: LruCache::new(KEYS_PER_VALIDATOR).into(),
        };
        Self {
            reservations: (0..validator_count).map(create_reservation).collect(),
            overflow: create_pool(overflow_count, Duration::ZERO),
            descriptor_count: validator_count * reserved_count + overflow_count,
        }
    }

    pub fn get_descriptor_count(&self) -> usize {
        self.descriptor_count
    }

    /// Reserves the signer's pool for later connections with the key of a verified `delegation`.
    pub fn register_delegation(&self, Delegation { signer, body, .. }: &Delegation) {
        self.reservations[usize::from(*signer)].keys.lock().put(body.public_key, body.expires_at);
    }
}

impl PoolSelector for DelegatePools {
    fn list_pools(
        &self,
        key: &PublicKey,
        public: &Arc<ConnectionPool>,
    ) -> Vec<Arc<ConnectionPool>> {
        let now = read_unix_time().as_secs();
        let reservation = self.reservations.iter().find(|reservation| {
            reservation.keys.lock().get(key).is_some_and(|expires_at| now < *expires_at)
        });
        let reserved = reservation.map(|reservation| &reservation.pool);
        reserved.into_iter().chain([public, &self.overflow]).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{SigningKey, ValidatorIndex, access::DelegationBody};
    use quorumpay_transport::{
        ConnectionOptions, Listener, ListenerOptions, TransportError, connect,
    };

    use super::*;

    #[tokio::test]
    async fn delegate_enters_a_full_port_and_then_outlasts_every_other_client() {
        let [server_key, relay_key, byzantine_key, public_key] =
            [0, 1, 2, 3].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let pools = Arc::new(DelegatePools::new(2, 0));
        let register_key = |signer, key: &SigningKey| {
            let body = DelegationBody { public_key: key.get_public_key(), expires_at: u64::MAX };
            pools.register_delegation(&Delegation {
                signer: ValidatorIndex(signer),
                body,
                signature: [0; 64],
            });
        };
        let mut options = ConnectionOptions::new("test", 1 << 10);
        // No connection becomes idle, or times out.
        options.keepalive_interval = Duration::from_hours(1);
        options.receive_timeout = Duration::from_hours(1);
        let limits = ListenerOptions {
            max_connections: 1,
            pool_selector: Some(pools.clone()),
            ..ListenerOptions::new(options)
        };
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &server_key, limits).unwrap();
        let endpoint = listener.get_local_address().to_string();
        let connect_as = |key| connect(&endpoint, server_key.get_public_key(), key, options);

        let _public = (connect_as(None).await.unwrap(), listener.accept().await);
        assert!(matches!(connect_as(None).await, Err(TransportError::Refused)));
        drop((connect_as(Some(&relay_key)).await.unwrap(), listener.accept().await));
        register_key(0, &relay_key);
        register_key(1, &byzantine_key);
        let (_receiver, sender) = connect_as(Some(&relay_key)).await.unwrap();
        let mut relay = listener.accept().await;
        let mut others = Vec::new();
        for key in [&byzantine_key, &public_key].repeat(4) {
            others.push(connect_as(Some(key)).await.unwrap());
            let mut accepted = listener.accept().await;
            tokio::spawn(async move { (accepted.receiver.receive().await, accepted.sender) });
        }
        sender.try_send(vec![1].into()).unwrap();
        assert_eq!(relay.receiver.receive().await.unwrap(), vec![1]);
    }
}
