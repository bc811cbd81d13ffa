//! Compares feeds, histories, counts, gaps, slots and Parquet rows with a reference, after each of a seeded
//! series of outages, in which the sources prune unequally and the export falls behind or is lost.

use std::{collections::BTreeMap, fs, time::Duration};

use itertools::Itertools;
use parquet::record::{Row, RowAccessor};
use quorumpay_indexer_client::schema::Direction;
use quorumpay_protocol::TransferId;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    parquet::{configure_parquet, get_amount, read_rows},
    support::{Fixture, MERCHANT, wait_for_value},
};

const ACCOUNTS: [usize; 4] = [MERCHANT, 1, 2, 3];
const ROUND_COUNT: usize = 7;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Missing,
    Retained,
    Expired,
}

/// The only transfer of a record. Its index in the archives is its vote time.
struct Transfer {
    id: TransferId,
    sender: usize,
    sequence: u64,
    /// Each amount is unique.
    outputs: Vec<(usize, u64)>,
    state: State,
    is_exported: bool,
}

struct Reference {
    fixture: Fixture,
    random: ChaCha8Rng,
    transfers: Vec<Transfer>,
    /// Those that the indexer keeps.
    accounts: &'static [usize],
    /// For each account, the cursor of a client of its feed, and the amounts that it has received.
    feeds: BTreeMap<usize, (Option<String>, Vec<u64>)>,
}

impl Reference {
    fn append_transfers(&mut self) {
        for _ in 0..self.random.random_range(2..8) {
            let (index, sender) =
                (self.transfers.len() as u64, *ACCOUNTS.choose(&mut self.random).unwrap());
            // Every transfer pays the merchant, so the filter keeps all.
            let mut outputs = vec![(MERCHANT, 10 * index + 1)];
            for offset in 2..self.random.random_range(2..8) {
                outputs.push((*ACCOUNTS.choose(&mut self.random).unwrap(), 10 * index + offset));
            }
            let sequence = self.transfers.iter().filter(|other| other.sender == sender).count();
            let signed = self.fixture.keys.sign_transfer(sender, sequence as u64, &outputs);
            let id = signed.transfer.compute_id(self.fixture.keys.network.get_id());
            self.fixture.append_everywhere(&[self.fixture.certify_at(index, &[signed])]);
            self.transfers.push(Transfer {
                id,
                sender,
                sequence: sequence as u64,
                outputs,
                state: State::Missing,
                is_exported: false,
            });
        }
    }

    /// Changes the sources, the export and the configuration, while the indexer is stopped.
    async fn run_outage(&mut self) {
        self.fixture.archives.iter().for_each(|archive| archive.lock().is_rejecting = false);
        self.append_transfers();
        let Self { fixture, random, transfers, .. } = self;
        if random.random_bool(0.2) && fs::remove_dir_all(fixture.get_path("export/records")).is_ok()
        {
            transfers.iter_mut().for_each(|transfer| transfer.is_exported = false);
        }
        if random.random_bool(0.5) {
            fixture.export_archive().await;
            let start = fixture.archives[0].lock().pruned.0 as usize;
            transfers[start..].iter_mut().for_each(|transfer| transfer.is_exported = true);
        }
        let (slowest_source, length) = (random.random_range(0..4), transfers.len() as u64);
        for source in 0..4 {
            let old_count = fixture.archives[source].lock().pruned.0;
            let min_count =
                if source == slowest_source { old_count } else { old_count.max(length - 2) };
            fixture.prune_archive(source, random.random_range(min_count..=length));
        }
        fixture.archives[slowest_source].lock().is_rejecting = random.random_bool(0.7);
        let has_export = random.random_bool(0.4) && fixture.get_path("export").exists();
        fixture.config.exports =
            Vec::from_iter(has_export.then(|| fixture.build_store_config("export")));
        if random.random_bool(0.2) {
            fs::remove_dir_all(fixture.get_path("data/indexes")).unwrap();
        }
    }

    /// Returns the entries of `account` in `state`, newest first.
    fn list_entries(&self, account: usize, state: State) -> Vec<(Direction, u64)> {
        let mut entries = Vec::new();
        for transfer in self.transfers.iter().filter(|transfer| transfer.state == state) {
            for &(recipient, amount) in &transfer.outputs {
                entries.extend((transfer.sender == account).then_some((Direction::Debit, amount)));
                entries.extend((recipient == account).then_some((Direction::Credit, amount)));
            }
        }
        entries.reverse();
        entries
    }

    /// Returns the sorted amounts that the indexer has ever had for `recipient`, or for anybody.
    fn list_indexed_amounts(&self, recipient: Option<usize>) -> Vec<u64> {
        let indexed = self.transfers.iter().filter(|transfer| transfer.state != State::Missing);
        let outputs = indexed.flat_map(|transfer| &transfer.outputs);
        outputs
            .filter(|output| recipient.is_none_or(|account| account == output.0))
            .map(|output| output.1)
            .collect()
    }

    /// Waits until the indexer has all that it can reach, and compares each account.
    async fn check_accounts(&mut self) {
        let archives = self.fixture.archives.iter().map(|archive| archive.lock());
        let start =
            archives.filter(|archive| !archive.is_rejecting).map(|archive| archive.pruned.0).min();
        for (index, transfer) in (0..).zip(&mut self.transfers) {
            let is_exported = transfer.is_exported && !self.fixture.config.exports.is_empty();
            if transfer.state == State::Missing && (is_exported || Some(index) >= start) {
                transfer.state = State::Retained;
            }
        }
        wait_for_value(true, async || self.fixture.read_feed(None).await.1.is_current).await;
        for &account in self.accounts {
            self.check_counts(account).await;
            self.check_feed(account).await;
            self.check_history(account).await;
            self.check_slots(account).await;
        }
    }

    async fn check_slots(&self, account: usize) {
        for transfer in self.transfers.iter().filter(|transfer| transfer.sender == account) {
            let route = format!("transfers/{}", transfer.sequence);
            let (status, body) = self.fixture.get_route(account, &route).await;
            let expected = match transfer.state {
                State::Retained => (200, Some(transfer.id.to_string())),
                State::Missing | State::Expired => (410, None),
            };
            assert_eq!((status, body["transfer_id"].as_str().map(String::from)), expected);
        }
    }

    async fn check_parquet_rows(&self) {
        let mut expected = Vec::new();
        let indexed = (0..).zip(&self.transfers).filter(|(_, item)| item.state != State::Missing);
        for (time_ms, transfer) in indexed {
            for (output_index, &(recipient, amount)) in (0..).zip(&transfer.outputs) {
                let addresses = [transfer.sender, recipient]
                    .map(|account| self.fixture.format_address(account));
                expected.push((
                    time_ms,
                    addresses,
                    amount,
                    transfer.id.0.to_vec(),
                    transfer.sequence,
                    output_index,
                ));
            }
        }
        let parse_row = |row: &Row| {
            (
                row.get_timestamp_millis(0).unwrap(),
                [1, 2].map(|column| row.get_string(column).unwrap().clone()),
                get_amount(row),
                row.get_bytes(5).unwrap().data().to_vec(),
                row.get_ulong(6).unwrap(),
                row.get_int(7).unwrap(),
            )
        };
        let directory = self.fixture.get_path("parquet");
        wait_for_value(expected, async || read_rows(&directory).iter().map(parse_row).collect())
            .await;
    }

    async fn check_counts(&self, account: usize) {
        let [missing, retained, expired] =
            [State::Missing, State::Retained, State::Expired].map(|state| {
                let sent = self
                    .transfers
                    .iter()
                    .filter(|transfer| transfer.sender == account && transfer.state == state);
                let credits = self
                    .list_entries(account, state)
                    .into_iter()
                    .filter(|entry| entry.0 == Direction::Credit);
                (sent.count() as u64, credits.count() as u64)
            });
        let gap = Some([missing, expired]).filter(|gap| *gap != [(0, 0); 2]);
        let (client, address) =
            (self.fixture.create_client(), self.fixture.format_address(account));
        wait_for_value(
            (missing.0 + retained.0 + expired.0, retained.1 + expired.1, gap),
            async || {
                let counts = client.read_counts(&address).await.unwrap();
                let gap = counts.gap.map(|gap| {
                    [
                        (gap.missing_transfer_count.0, gap.missing_credit_count.0),
                        (gap.expired_transfer_count.0, gap.expired_credit_count.0),
                    ]
                });
                (counts.next_sequence.0, counts.credit_count.0, gap)
            },
        )
        .await;
    }

    async fn check_feed(&mut self, account: usize) {
        let (client, address) =
            (self.fixture.create_client(), self.fixture.format_address(account));
        let expected = self.list_indexed_amounts(Some(account));
        let (cursor, amounts) = self.feeds.entry(account).or_default();
        loop {
            let page =
                client.read_feed(&address, cursor.as_deref(), 5, Duration::ZERO).await.unwrap();
            amounts.extend(page.payments.iter().map(|payment| payment.amount.0.0));
            assert_eq!(page.credit_count.0, amounts.len() as u64);
            *cursor = Some(page.cursor);
            if page.payments.is_empty() {
                break;
            }
        }
        assert_eq!(amounts.iter().copied().sorted().collect_vec(), expected);
    }

    async fn check_history(&mut self, account: usize) {
        let (client, address) =
            (self.fixture.create_client(), self.fixture.format_address(account));
        let (mut entries, mut cursor, limit) = (Vec::new(), None, self.random.random_range(1..12));
        loop {
            let page = client.read_history(&address, cursor.as_deref(), limit).await.unwrap();
            entries.extend(
                page.entries.iter().map(|entry| (entry.direction, entry.payment.amount.0.0)),
            );
            cursor = page.cursor;
            if cursor.is_none() {
                break;
            }
        }
        assert_eq!(entries, self.list_entries(account, State::Retained));
    }
}

async fn run_seed(seed: u64) {
    let (mut fixture, is_filtered) = (configure_parquet().await, seed % 3 == 2);
    let accounts = if is_filtered { &ACCOUNTS[..2] } else { &ACCOUNTS[..] };
    fixture.config.accounts = is_filtered
        .then(|| accounts.iter().map(|account| fixture.format_address(*account)).collect());
    fixture.config.http.max_client_rate = 1_000_000.try_into().ok();
    let random = ChaCha8Rng::seed_from_u64(seed);
    let mut reference =
        Reference { fixture, random, transfers: Vec::new(), accounts, feeds: BTreeMap::new() };
    for round in 0..ROUND_COUNT {
        println!("seed {seed}, round {round}");
        reference.run_outage().await;
        reference.fixture.restart_indexer();
        reference.append_transfers();
        reference.check_accounts().await;
        if reference.random.random_bool(0.3) {
            reference.fixture.expire_payments().await;
            let retained =
                reference.transfers.iter_mut().filter(|transfer| transfer.state == State::Retained);
            retained.for_each(|transfer| transfer.state = State::Expired);
        }
        if reference.random.random_bool(0.6) {
            reference
                .fixture
                .archives
                .iter()
                .for_each(|archive| archive.lock().is_rejecting = false);
        }
        reference.check_accounts().await;
        // After the other rounds, the indexer stops with unwritten rows.
        if round % 3 == (ROUND_COUNT - 1) % 3 {
            reference.check_parquet_rows().await;
        }
        reference.fixture.stop_indexer().await;
    }
}

/// `QUORUMPAY_FIRST_SEED` selects three other seeds.
#[tokio::test(flavor = "multi_thread")]
async fn indexer_agrees_with_the_reference() {
    let first_seed = std::env::var("QUORUMPAY_FIRST_SEED").map_or(0, |text| text.parse().unwrap());
    futures::future::join_all((first_seed..first_seed + 3).map(run_seed)).await;
}
