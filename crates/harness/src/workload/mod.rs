//! Workload files: the accounts, the traffic and the faults of one run.
//!
//! `docs/development/workloads.md` specifies the keys. Parsing validates everything, so the rest of the crate
//! relies on the bounds that each type documents.

mod fault;
mod rate;
#[cfg(test)]
mod tests;
mod traffic;

use std::{ops::Range, path::Path, time::Duration};

pub use fault::{Behavior, Fault, FaultKind, Role, Targets};
use quorumpay_protocol::limits::{MAX_VALIDATORS, MIN_VALIDATORS};
use quorumpay_service::{ConfigError, TomlError, load_toml, parse_toml};
pub use rate::Rate;
use serde::Deserialize;
pub use traffic::{ClientKind, Interface, Recipients, Selector, Traffic, TrafficKind};

/// Faults continue and results count for this long after the last arrival.
pub const DRAIN: Duration = Duration::from_secs(5);
/// The longest time in a workload, one week. It keeps sums of times far from overflow.
const MAX_SECONDS: f64 = 604_800.0;
/// The keys of a validator's configuration that name its files, addresses and peers.
const ASSIGNED_VALIDATOR_KEYS: [&str; 9] = [
    "admin",
    "archive_directory",
    "data_directory",
    "gateway_keys",
    "genesis",
    "key",
    "listen",
    "network",
    "relay_key",
];

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error(transparent)]
    File(#[from] ConfigError),
    #[error("invalid workload: {0}")]
    Malformed(#[from] TomlError),
    #[error("invalid workload: `{key}` {reason}")]
    Invalid { key: String, reason: String },
}

/// A validated workload file.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    pub validator_count: usize,
    pub gateway_count: usize,
    /// The number of first gateways that are batchers. `None` leaves the gateways' default.
    pub batcher_count: Option<usize>,
    pub account_count: u32,
    /// The accounts beyond these are opened and funded by transfers, before the warm-up.
    pub genesis_account_count: u32,
    pub initial_balance: u64,
    /// Exceptions to `initial_balance`. Where they overlap, the last one holds.
    pub balances: Vec<BalanceRange>,
    pub warmup: Duration,
    pub duration: Duration,
    /// Keys for every validator's configuration file. The validator checks them.
    pub validator_settings: toml::Table,
    pub traffic: Vec<Traffic>,
    pub faults: Vec<Fault>,
}

/// The genesis balance of the accounts `first..first + count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BalanceRange {
    pub first: u32,
    pub count: u32,
    pub balance: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WorkloadTable {
    name: String,
    seed: u64,
    validators: Option<usize>,
    gateways: Option<usize>,
    batchers: Option<usize>,
    accounts: u32,
    genesis_accounts: Option<u32>,
    initial_balance: Option<u64>,
    #[serde(default)]
    balances: Vec<BalanceRange>,
    warmup_s: Option<f64>,
    duration_s: f64,
    #[serde(default)]
    validator: toml::Table,
    #[serde(default)]
    traffic: Vec<traffic::TrafficTable>,
    #[serde(default)]
    faults: Vec<fault::FaultTable>,
}

impl Workload {
    pub fn load(path: &Path) -> Result<Self, WorkloadError> {
        Self::from_table(load_toml("workload file", path)?)
    }

    pub fn from_toml(text: &str) -> Result<Self, WorkloadError> {
        Self::from_table(parse_toml(text.as_bytes())?)
    }

    fn from_table(table: WorkloadTable) -> Result<Self, WorkloadError> {
        let key_path = KeyPath::default();
        let validators = table.validators.unwrap_or(40);
        let mut workload = Self {
            name: table.name,
            seed: table.seed,
            validator_count: key_path.check_range(
                "validators",
                validators,
                MIN_VALIDATORS,
                MAX_VALIDATORS,
            )?,
            gateway_count: key_path.check_range("gateways", table.gateways.unwrap_or(2), 1, 256)?,
            batcher_count: (table.batchers)
                .map(|count| key_path.check_range("batchers", count, 1, 256))
                .transpose()?,
            account_count: key_path.check_range("accounts", table.accounts, 1, u32::MAX)?,
            genesis_account_count: key_path.check_range(
                "genesis_accounts",
                table.genesis_accounts.unwrap_or(table.accounts),
                0,
                table.accounts,
            )?,
            initial_balance: table.initial_balance.unwrap_or(100_000_000_000),
            balances: table.balances,
            warmup: key_path.parse_time("warmup_s", table.warmup_s.unwrap_or(5.0))?,
            duration: key_path.parse_length("duration_s", table.duration_s)?,
            validator_settings: table.validator,
            traffic: Vec::new(),
            faults: Vec::new(),
        };
        let is_set = |key: &&str| workload.validator_settings.contains_key(*key);
        if let Some(key) = ASSIGNED_VALIDATOR_KEYS.into_iter().find(is_set) {
            let reason = "is assigned for each validator by the benchmark";
            return Err(KeyPath("validator.".into()).build_error(key, reason));
        }
        for (index, range) in workload.balances.iter().enumerate() {
            let key_path = KeyPath(format!("balances[{index}]."));
            key_path.check_accounts(range.first, range.count, workload.account_count)?;
        }
        for (index, table) in table.traffic.into_iter().enumerate() {
            let traffic = table.validate(&KeyPath(format!("traffic[{index}].")), &workload)?;
            workload.traffic.push(traffic);
        }
        for (index, table) in table.faults.into_iter().enumerate() {
            let fault = table.validate(&KeyPath(format!("faults[{index}].")), &workload)?;
            workload.faults.push(fault);
        }
        workload.check_senders()?;
        Ok(workload)
    }

    /// Multiplies every rate by `factor`.
    pub fn scale_rates(&mut self, factor: f64) -> Result<(), WorkloadError> {
        let key_path = KeyPath::default();
        key_path.check_range("--rate-scale", factor, 1e-9, 1e9)?;
        for traffic in &mut self.traffic {
            traffic.rate.scale(factor);
            key_path.check_range("rate", traffic.rate.get_peak(), 0.0, rate::MAX_RATE)?;
        }
        self.check_senders()
    }

    /// Estimates what a validator logs during the run: about 100 bytes per arrival, plus the
    /// padding of small commits and the segments that it keeps ready.
    pub fn estimate_log_bytes(&self) -> u64 {
        let rate: f64 = self.traffic.iter().map(|traffic| traffic.rate.get_peak()).sum();
        (200.0 * rate * (self.warmup + self.duration).as_secs_f64()) as u64
    }

    pub fn get_genesis_balance(&self, account: u32) -> u64 {
        let mut ranges = self.balances.iter().rev();
        let range = ranges.find(|range| account.wrapping_sub(range.first) < range.count);
        range.map_or(self.initial_balance, |range| range.balance)
    }

    /// Returns the accounts that the source at `index` must not use as senders: those of every
    /// other source that equivocates or overdraws.
    pub fn get_excluded_senders(&self, index: usize) -> Vec<Range<u32>> {
        let others = self.traffic.iter().enumerate().filter(|(other, _)| *other != index);
        let dishonest = others.filter(|(_, traffic)| traffic.kind.has_exclusive_senders());
        dishonest.map(|(_, traffic)| traffic.senders.get_range()).collect()
    }

    /// Checks that each source keeps a sender after the exclusions.
    fn check_senders(&self) -> Result<(), WorkloadError> {
        for (index, traffic) in self.traffic.iter().enumerate() {
            let mut excluded = self.get_excluded_senders(index);
            excluded.sort_by_key(|range| range.start);
            let mut senders = traffic.senders.get_range();
            for range in excluded {
                if range.contains(&senders.start) {
                    senders.start = range.end;
                }
            }
            if senders.is_empty() {
                let reason = "has no account outside the senders of other dishonest sources";
                return Err(KeyPath(format!("traffic[{index}].")).build_error("senders", reason));
            }
        }
        Ok(())
    }
}

/// The path of the table under validation, which prefixes the key in each error.
#[derive(Default)]
struct KeyPath(String);

impl KeyPath {
    fn build_error(&self, key: &str, reason: impl Into<String>) -> WorkloadError {
        WorkloadError::Invalid { key: format!("{}{key}", self.0), reason: reason.into() }
    }

    fn check_range<T: PartialOrd + std::fmt::Display>(
        &self,
        key: &str,
        value: T,
        min: T,
        max: T,
    ) -> Result<T, WorkloadError> {
        if min <= value && value <= max {
            return Ok(value);
        }
        Err(self.build_error(key, format!("is {value}, expected {min} to {max}")))
    }

    fn check_accounts(&self, first: u32, count: u32, total: u32) -> Result<(), WorkloadError> {
        self.check_range("first", first, 0, total - 1)?;
        self.check_range("count", count, 1, total - first).map(drop)
    }

    fn parse_time(&self, key: &str, seconds: f64) -> Result<Duration, WorkloadError> {
        self.check_range(key, seconds, 0.0, MAX_SECONDS).map(Duration::from_secs_f64)
    }

    fn parse_length(&self, key: &str, seconds: f64) -> Result<Duration, WorkloadError> {
        self.check_range(key, seconds, 0.001, MAX_SECONDS).map(Duration::from_secs_f64)
    }

    /// Takes the value of a key that the table's kind requires.
    fn take_required<T>(&self, key: &str, value: &mut Option<T>) -> Result<T, WorkloadError> {
        value.take().ok_or_else(|| self.build_error(key, "is required for this kind"))
    }

    /// Rejects the first `(key, is_present)` that the table's kind did not take.
    fn reject_unused(&self, keys: &[(&str, bool)]) -> Result<(), WorkloadError> {
        match keys.iter().find(|(_, is_present)| *is_present) {
            Some((key, _)) => Err(self.build_error(key, "does not apply to this kind")),
            None => Ok(()),
        }
    }
}
