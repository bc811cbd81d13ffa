//! Benchmark runs: the set-up, the load, the faults and the audit, in that order.

mod baseline;
mod costs;
mod funding;
mod local;
mod monitor;
mod prepare;
mod shard;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{
    FutureExt,
    future::{join_all, try_join},
};
pub use local::run_local;
pub use prepare::{Endpoint, HostOptions, prepare_host};
use quorumpay_monitor::audit::{audit_validators, fetch_summary};
use quorumpay_protocol::{Network, ValidatorIndex};
pub use shard::ShardResult;
use tokio::sync::watch;

use self::baseline::Baseline;
use crate::{
    accounts::Accounts,
    deployment::derive_credential,
    generator::{
        Partition, Plan, SenderOwners, SenderStates, generate_load, resolve_deferred_slots,
    },
    history::{Event, HistoryWriter},
    report::{Machines, Measurements, Report, RunDescription},
    workload::Workload,
};

/// The name of the genesis file in a benchmark's directory.
pub const GENESIS_FILE_NAME: &str = "genesis.bin";
/// The time between the end of the set-up and the first arrival, in which clients connect.
const CONNECT_TIME: Duration = Duration::from_millis(200);
/// How long an audit waits for validators to converge: the target for catching up on ten minutes of
/// the peak rate.
pub const AUDIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Receives progress, one line at a time.
pub type Notify<'a> = &'a (dyn Fn(&str) + Sync);

/// One run of the generator.
pub struct Bench<'a> {
    /// With its rates already multiplied by `rate_scale`.
    pub workload: Workload,
    pub rate_scale: f64,
    /// Derived from the workload unless it exists.
    pub genesis_path: PathBuf,
    pub history_path: Option<PathBuf>,
    pub shard: Partition,
    /// The start of the warm-up, which all shards share. `None` starts after the set-up.
    pub start_time: Option<SystemTime>,
    pub notify: Notify<'a>,
}

/// A run whose set-up is complete.
pub struct Run<'a> {
    plan: Arc<Plan>,
    /// The result before any load.
    result: ShardResult,
    notify: Notify<'a>,
}

impl<'a> Bench<'a> {
    /// Sets the run up on a network that is running and at rest. Equivocators send every transfer
    /// to the validators in `byzantine`.
    pub async fn attach(
        self,
        network: Arc<Network>,
        byzantine: Vec<ValidatorIndex>,
    ) -> Result<Run<'a>> {
        quorumpay_service::raise_open_file_limit()?;
        let accounts = self.open_accounts()?;
        ensure!(
            accounts.get_summary() == network.get_file().genesis,
            "the network's genesis was not derived from the workload's seed, accounts and balances"
        );
        self.set_up(network, accounts, Box::new(move || byzantine.clone())).await
    }

    fn open_accounts(&self) -> Result<Arc<Accounts>> {
        let (start, count) = (Instant::now(), self.workload.account_count);
        let accounts = Accounts::open_or_create(&self.workload, &self.genesis_path)?;
        (self.notify)(&format!("{count} accounts are ready after {:.1?}", start.elapsed()));
        Ok(Arc::new(accounts))
    }

    async fn set_up(
        self,
        network: Arc<Network>,
        accounts: Arc<Accounts>,
        get_byzantine: Box<dyn Fn() -> Vec<ValidatorIndex> + Send + Sync>,
    ) -> Result<Run<'a>> {
        let Self { workload, shard, notify, .. } = self;
        funding::fund_accounts(&workload, &network, &accounts, shard, notify).await?;
        let set_up_start = Instant::now();
        let history = self.history_path.as_deref().map(HistoryWriter::create).transpose()?;
        // Shards need one audit seed without talking to each other.
        let audit_seed = self.start_time.map_or_else(rand::random, get_unix_ms);
        let baseline =
            Baseline::fetch_from_network(&workload, &network, &accounts, shard, audit_seed).await?;
        if let Some(history) = &history {
            let network_file = network.get_file().to_toml();
            let start =
                Event::Start { network_file, shard_index: shard.index, shard_count: shard.count };
            history.write_events(
                [start, Event::Byzantine(get_byzantine())]
                    .into_iter()
                    .chain(baseline.ledger.clone().map(Event::Baseline)),
            )?;
        }
        let sender_states = SenderStates::new(&workload, accounts.clone(), shard, baseline.senders);
        let owners = SenderOwners::assign(&workload, &network, &accounts, shard);
        let start_time = self.start_time.unwrap_or(SystemTime::now() + CONNECT_TIME);
        let delay = start_time.duration_since(SystemTime::now()).map_err(|error| {
            let cause = match baseline.applied_count {
                0 => "",
                _ => ", which grows with the round trip on a network that has applied transfers",
            };
            anyhow!(
                "--start-at passed {:.1?} before the set-up ended: reading the network's state took \
                 {:.1?}{cause}; choose a later time",
                error.duration(),
                set_up_start.elapsed()
            )
        })?;
        let run = RunDescription {
            name: workload.name.clone(),
            seed: workload.seed,
            rate_scale: self.rate_scale,
            network_id: *network.get_id(),
            validators: network.get_committee().get_size(),
            gateways: network.get_file().gateways.len(),
            accounts: workload.account_count,
            initial_transfers: baseline.applied_count,
            start_unix_ms: get_unix_ms(start_time),
            warmup_s: workload.warmup.as_secs_f64(),
            duration_s: workload.duration.as_secs_f64(),
        };
        let machines = Machines {
            count: 1,
            cores: std::thread::available_parallelism()?.get(),
            crypto_backend: quorumpay_crypto::get_backend_name().into(),
            idle_share: None,
        };
        let result = ShardResult {
            run,
            shard,
            machines,
            initial_ledger: baseline.ledger,
            lag: Vec::new(),
            measurements: Measurements::new(&workload, audit_seed),
        };
        let plan = Plan {
            // A later run on one network draws other traffic, so that caches gain nothing.
            traffic_seed: workload.seed ^ baseline.applied_count.rotate_left(32),
            start: Instant::now() + delay,
            used_sender_counts: baseline.used_sender_counts,
            sender_states,
            owners,
            progress: Default::default(),
            deferred_slots: Default::default(),
            has_pending_faults: watch::Sender::new(false),
            workload,
            network,
            accounts,
            shard,
            audit_seed,
            get_byzantine,
            history,
        };
        Ok(Run { plan: Arc::new(plan), result, notify })
    }
}

impl Run<'_> {
    /// Generates the load. [`Self::audit`] or, for one of several shards, [`Self::complete_result`] follows.
    pub async fn generate_load(&self) -> Result<ShardResult> {
        self.generate_and_monitor(&self.plan.network).await
    }

    /// `monitored` is the same network, at the endpoints that serve the validators' lag.
    async fn generate_and_monitor(&self, monitored: &Network) -> Result<ShardResult> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let plan = self.plan.clone();
        // Not a blocking task: a runtime waits for those, so Ctrl-C would not end the process.
        std::thread::spawn(move || sender.send(generate_load(&plan)).ok());
        let mut result = self.result.clone();
        let sample_lag = monitor::sample_lag(&self.plan, monitored, &mut result.lag);
        let measurements = async { receiver.await.context("the generator panicked")? };
        let idle_share = monitor::measure_idle_share(&self.plan).map(Ok);
        (result.measurements, result.machines.idle_share) = tokio::select! {
            outputs = try_join(measurements, idle_share) => outputs?,
            never = monitor::report_progress(&self.plan, self.notify) => match never {},
            never = sample_lag, if self.plan.shard.index == 0 => match never {},
        };
        Ok(result)
    }

    /// Adds the attacked slots whose resolution needs every one of `honest`, or the results of all threads.
    pub async fn complete_result(
        &self,
        mut result: ShardResult,
        honest: &[ValidatorIndex],
    ) -> Result<ShardResult> {
        result.measurements.merge(resolve_deferred_slots(&self.plan, honest, AUDIT_TIMEOUT).await?);
        if let Some(history) = &self.plan.history {
            let changes = self.plan.network.get_committee().list_key_changes();
            let changes = changes.into_iter().map(Arc::unwrap_or_clone).collect();
            history.write_events([Event::KeyChanges(changes)])?;
        }
        Ok(result)
    }

    /// Audits `honest` against `result`, which is of the only shard, and completes the history.
    pub async fn audit(&self, result: ShardResult, honest: &[ValidatorIndex]) -> Result<Report> {
        let (network, seed) = (&self.plan.network, self.plan.audit_seed);
        (self.notify)(&format!("auditing {} validators", honest.len()));
        let result = self.complete_result(result, honest).await?;
        let report = result.audit(network, honest, AUDIT_TIMEOUT).await?;
        if let Some(history) = &self.plan.history {
            let others =
                network.get_committee().iter_indexes().filter(|index| !honest.contains(index));
            let credential = derive_credential(network, self.plan.workload.seed)?;
            let fetch_state = async |&validator: &ValidatorIndex| {
                let summary = fetch_summary(network, &credential, validator, seed).await;
                summary.map(|summary| Event::FinalState { validator, summary })
            };
            // The report already names each validator that does not answer.
            let states = join_all(honest.iter().map(fetch_state)).await.into_iter().flatten();
            history.write_events(states.chain([Event::Byzantine(others.collect())]))?;
        }
        Ok(report)
    }
}

impl ShardResult {
    /// Compares the full state of `validators` with the ledger of a whole run, and builds the report.
    pub async fn audit(
        self,
        network: &Network,
        validators: &[ValidatorIndex],
        timeout: Duration,
    ) -> Result<Report> {
        ensure!(self.run.network_id == *network.get_id(), "the results are of another network");
        let mut expected = self.initial_ledger.context("the results lack the initial ledger")?;
        expected.add_change(&self.measurements.ledger);
        let credential = derive_credential(network, self.run.seed)?;
        let violations =
            audit_validators(network, &credential, validators, &expected, timeout).await;
        let report =
            Report::new(self.run, self.machines, self.measurements, (validators.len(), violations));
        Ok(Report { validator_lag: self.lag, ..report })
    }
}

fn get_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
