//! How many threads a shard uses, and which thread owns each honest sender.

use std::thread;

use quorumpay_client::GatewayRanking;
use quorumpay_protocol::Network;
use rayon::prelude::*;

use super::Partition;
use crate::{
    accounts::Accounts,
    workload::{ClientKind, Interface, Traffic, TrafficKind, Workload},
};

/// Transfers per second of one thread. At 14 us each they take a third of a core. Each thread
/// also wakes up every millisecond, so halving this costs half a core at the peak.
const RATE_PER_THREAD: f64 = 25_000.0;
/// A balance read costs about this fraction of a transfer, because it is not signed.
const READ_COST: f64 = 0.1;
/// An HTTP request, with its own TLS record, JSON and Merkle path, costs about this many transfers.
const HTTP_COST: f64 = 8.0;
/// A replay's certificate is often of a batch whose votes the connection has to verify again.
const REPLAY_COST: f64 = 8.0;
/// An equivocation takes a frame and a vote for every validator.
const EQUIVOCATION_COST: f64 = 20.0;
/// A direct payment takes two requests to each validator.
const DIRECT_COST: f64 = 100.0;
/// An emulated wallet adds two preflights, of which some are signed.
const WALLET_PAYMENT_COST: f64 = 2.0;
/// A real wallet derives its key, signs alone and encodes its store.
const SDK_PAYMENT_COST: f64 = 10.0;
/// A wallet's read is a preflight, with a Merkle path to verify.
const WALLET_READ_COST: f64 = 0.4;

/// Returns the number of threads that generate `sources` in `shard`, at most one for each core.
pub fn choose_thread_count<'a>(
    sources: impl IntoIterator<Item = &'a Traffic>,
    shard: Partition,
) -> u32 {
    let get_cost = |traffic: &Traffic| match traffic.kind {
        TrafficKind::Equivocation { .. } => EQUIVOCATION_COST,
        _ if traffic.interface == Interface::Http => HTTP_COST,
        _ if traffic.interface == Interface::Direct => DIRECT_COST,
        TrafficKind::Abandoned { .. } => DIRECT_COST,
        TrafficKind::Replay { .. } => REPLAY_COST,
        TrafficKind::Payment if traffic.client == ClientKind::Sdk => SDK_PAYMENT_COST,
        TrafficKind::Payment if traffic.client == ClientKind::Wallet => WALLET_PAYMENT_COST,
        TrafficKind::BalanceRead if traffic.client != ClientKind::Raw => WALLET_READ_COST,
        TrafficKind::BalanceRead => READ_COST,
        _ => 1.0,
    };
    let load: f64 = sources.into_iter().map(|each| each.rate.get_peak() * get_cost(each)).sum();
    // Half a thread of headroom keeps a small pool within its share of a saturated machine.
    let thread_count = (load / f64::from(shard.count) / RATE_PER_THREAD + 0.5).ceil() as u32;
    thread_count.min(thread::available_parallelism().map_or(1, usize::from) as u32)
}

/// The worker thread of each sender of a shard.
///
/// A client verifies the votes of every batch in which it has a transfer. So a worker owns senders
/// that rank the same gateways first, and verifies the batches of those gateways only.
pub struct SenderOwners {
    shard: Partition,
    worker_count: u32,
    /// By position in the shard.
    workers: Vec<u8>,
}

impl SenderOwners {
    pub fn assign(
        workload: &Workload,
        network: &Network,
        accounts: &Accounts,
        shard: Partition,
    ) -> Self {
        let honest = workload.traffic.iter().filter(|traffic| traffic.kind.is_honest());
        let worker_count = choose_thread_count(honest, shard).min(u8::MAX.into());
        let ranking = GatewayRanking::new(network);
        let gateway_count = network.get_file().gateways.len().max(1);
        let senders =
            (shard.index..workload.account_count).into_par_iter().step_by(shard.count as usize);
        // Each gateway's senders form `worker_count` groups, and a worker takes `gateway_count`
        // consecutive groups.
        let workers = senders.enumerate().map(|(position, sender)| {
            let gateway = ranking.get_first(&accounts.get_address(sender)).unwrap_or(0);
            let group = gateway * worker_count as usize + position % worker_count as usize;
            (group / gateway_count) as u8
        });
        Self { shard, worker_count, workers: workers.collect() }
    }

    pub fn get_worker_count(&self) -> u32 {
        self.worker_count
    }

    pub fn is_owner(&self, worker_index: u32, sender: u32) -> bool {
        self.shard.contains(sender)
            && u32::from(self.workers[self.shard.get_position(sender)]) == worker_index
    }
}
