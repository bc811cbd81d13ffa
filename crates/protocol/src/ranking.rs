//! Rendezvous hashing of accounts to gateways.

use std::cmp::Reverse;

use quorumpay_crypto::sha256;

use crate::{Address, GatewayEntry, Network};

/// The order in which every client tries the gateways for an account.
///
/// A resubmission therefore finds the gateway that has its certificate, and the accounts of a failed
/// gateway spread evenly over the others, while no other account moves.
#[derive(Clone, Debug)]
pub struct GatewayRanking {
    /// By the gateway's index in the network file.
    seeds: Vec<u64>,
}

impl GatewayRanking {
    pub fn new(network: &Network) -> Self {
        Self { seeds: network.get_file().gateways.iter().map(compute_seed).collect() }
    }

    /// Ranks indexes into `urls`. A URL of the network file has the rank of its binary endpoint.
    pub fn for_urls(network: &Network, urls: &[String]) -> Self {
        let entries = network.get_file().gateways.iter().filter(|entry| !entry.endpoint.is_empty());
        let seeds = urls.iter().map(|url| {
            let entry = entries.clone().find(|entry| entry.http_url.as_ref() == Some(url));
            entry.map_or_else(|| read_prefix(&sha256(&[url.as_bytes()])), compute_seed)
        });
        Self { seeds: seeds.collect() }
    }

    /// Returns the index of the gateway that serves `address` while it works.
    pub fn get_first(&self, address: &Address) -> Option<usize> {
        (0..self.seeds.len()).min_by_key(|index| self.compute_sort_key(*index, address))
    }

    /// Returns the indexes of all gateways, in the order for `address`.
    pub fn list_gateways(&self, address: &Address) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.seeds.len());
        indexes.sort_by_key(|index| self.compute_sort_key(*index, address));
        indexes
    }

    /// The score is SplitMix64's finalizer, and the highest comes first.
    pub fn compute_sort_key(&self, gateway: usize, address: &Address) -> Reverse<u64> {
        let mut score = self.seeds[gateway] ^ read_prefix(&address.0);
        score = (score ^ (score >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        score = (score ^ (score >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        Reverse(score ^ (score >> 31))
    }
}

fn compute_seed(entry: &GatewayEntry) -> u64 {
    read_prefix(&sha256(&[&entry.public_key, entry.endpoint.as_bytes()]))
}

fn read_prefix(bytes: &[u8; 32]) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[0])
}
