//! Compares the ledger's account table with library maps: `cargo run --release -- ACCOUNTS TABLE`.

use std::{
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

use quorumpay_ledger::Ledger;
use quorumpay_protocol::{
    AccountState, Address, Amount, Network, NetworkFile, genesis::write_genesis,
    testing::TestNetwork,
};
use rand::Rng;

/// The product's allocator, which puts large maps on huge pages.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOOKUP_COUNT: usize = 4_000_000;
const BATCH_LENGTH: usize = 2000;

/// The same 64 bytes per account as in the ledger.
type Value = (AccountState, u64);

fn get_resident_bytes() -> f64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<f64>().unwrap() * 4096.0
}

fn measure_table<T>(
    name: &str,
    addresses: &[Address],
    build: impl FnOnce() -> (T, Option<Duration>),
    read: impl Fn(&T, &[Address]) -> Vec<AccountState>,
) {
    let mut rng = rand::rng();
    let lookups: Vec<_> =
        (0..LOOKUP_COUNT).map(|_| addresses[rng.random_range(..addresses.len())]).collect();
    let before = get_resident_bytes();
    let (table, longest_insert) = build();
    let bytes = (get_resident_bytes() - before) / addresses.len() as f64;
    let started_at = Instant::now();
    for batch in lookups.chunks(BATCH_LENGTH) {
        assert!(black_box(read(&table, batch)).iter().all(|state| state.balance == Amount(1)));
    }
    let nanoseconds = started_at.elapsed().as_nanos() as f64 / LOOKUP_COUNT as f64;
    println!(
        "{name}: {nanoseconds:.0} ns/lookup, {bytes:.0} B/account, longest insert {longest_insert:.0?}"
    );
}

fn fill_map<T: Default + Extend<(Address, Value)>>(addresses: &[Address]) -> (T, Option<Duration>) {
    let (mut map, state) =
        (T::default(), AccountState { balance: Amount(1), ..Default::default() });
    let insert = |address: &Address| {
        let started_at = Instant::now();
        map.extend([(*address, (state, 0))]);
        started_at.elapsed()
    };
    let longest_insert = addresses.iter().map(insert).max();
    (map, longest_insert)
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let count: usize = arguments.next().expect("ACCOUNTS").parse().unwrap();
    let addresses: Vec<_> = (0..count).map(|_| Address(rand::random())).collect();
    match arguments.next().expect("ledger, hashbrown or indexmap").as_str() {
        "hashbrown" => measure_table(
            "hashbrown",
            &addresses,
            || fill_map::<foldhash::HashMap<Address, Value>>(&addresses),
            |map, batch| batch.iter().map(|address| map[address].0).collect(),
        ),
        "indexmap" => measure_table(
            "indexmap",
            &addresses,
            || {
                fill_map::<indexmap::IndexMap<Address, Value, foldhash::fast::RandomState>>(
                    &addresses,
                )
            },
            |map, batch| batch.iter().map(|address| map[address].0).collect(),
        ),
        _ => {
            let mut bytes = Vec::with_capacity(40 * count + 8);
            let genesis =
                write_genesis(addresses.iter().map(|address| (*address, Amount(1))), &mut bytes)
                    .unwrap();
            let file =
                NetworkFile { genesis, ..TestNetwork::new(4, &[]).network.get_file().clone() };
            let network = Arc::new(Network::new(file).unwrap());
            let build = || (Ledger::from_genesis(network, &bytes[..]).unwrap(), None);
            measure_table("ledger", &addresses, build, |ledger, batch| {
                ledger.get_accounts().read_states(batch)
            });
        }
    }
}
