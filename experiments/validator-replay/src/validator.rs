//! The process of the measured validator.

use std::{
    fs::{self, File},
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, bail, ensure};
use quorumpay_client::ValidatorConnection;
use quorumpay_harness::{
    accounts::{Accounts, derive_key},
    bench::GENESIS_FILE_NAME,
    cluster::{NETWORK_FILE_NAME, spawn_child},
    workload::Workload,
};
use quorumpay_protocol::{
    Network, Signed,
    message::{Request, Response},
    recovery::{Attestation, Phase, RecoveryInput, RecoveryTask},
};
use tempfile::TempDir;

use crate::{GATEWAY_COUNT, Options, SEED, SUBJECT, VALIDATOR_COUNT};

const LOG_NAME: &str = "validator.log";
const START_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_INTERVAL: Duration = Duration::from_millis(50);

/// Dropping it kills the process and deletes its files.
pub struct Validator {
    pub network: Network,
    pub accounts: Accounts,
    process: Child,
    directory: TempDir,
}

impl Validator {
    /// Starts a validator with default settings. The measured executable also writes its files, so that
    /// they have the format of its release.
    pub fn start(options: &Options) -> Result<Self> {
        let Options { executable, rate, account_count, duration_s, port, .. } = options;
        let directory = tempfile::tempdir_in(&options.directory)?;
        let path = directory.path();
        // The rate and the duration determine how much of the log is preallocated.
        let workload = format!(
            "name = 'replay'\nseed = {SEED}\naccounts = {account_count}\nduration_s = {duration_s}\n\
             [[traffic]]\nname = 'retail'\nkind = 'payment'\nrate = {rate}\n"
        );
        let workload_path = path.join("workload.toml");
        fs::write(&workload_path, &workload)?;
        let accounts = Accounts::open_or_create(
            &Workload::from_toml(&workload)?,
            &path.join(GENESIS_FILE_NAME),
        )?;

        // Only the first endpoint is on `--host`. Nothing connects to the others.
        let hosts = 1..=VALIDATOR_COUNT + GATEWAY_COUNT;
        let endpoints = Vec::from_iter(hosts.map(|host| format!("127.0.0.{host}:{port}")));
        let (validators, gateways) = endpoints.split_at(VALIDATOR_COUNT);
        let output = Command::new(executable)
            .args(["bench", "prepare", "--host", "127.0.0.1"])
            .args(["--validators", &validators.join(","), "--gateways", &gateways.join(",")])
            .arg("--workload")
            .arg(workload_path)
            .arg("--directory")
            .arg(path)
            .output()
            .with_context(|| format!("cannot run {}", executable.display()))?;
        ensure!(
            output.status.success(),
            "`bench prepare` failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        let network = Network::load(&path.join(NETWORK_FILE_NAME))?;

        let cores = Vec::from_iter(options.cores.iter().map(usize::to_string)).join(",");
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &cores]).arg(executable).args(["validator", "run", "--config"]);
        command
            .arg(path.join("validator-0/config.toml"))
            .stderr(File::create(path.join(LOG_NAME))?);
        let process = spawn_child(&mut command).context("cannot run taskset")?;
        Ok(Self { network, accounts, process, directory })
    }

    /// Completes the validator's start-up check in place of its relay, and returns that connection.
    pub async fn activate(&mut self) -> Result<ValidatorConnection> {
        let connection = self.connect_as_relay().await.map_err(|error| self.add_log(error))?;
        let mut input = RecoveryInput::Poll;
        loop {
            let (challenge, missing) = match connection
                .send_request(Request::Recover(input))
                .await?
            {
                Response::Task(RecoveryTask::Idle) => return Ok(connection),
                Response::Task(RecoveryTask::Attest { challenge, missing }) => (challenge, missing),
                other => bail!("unexpected response to Recover: {other:?}"),
            };
            let signer = *missing
                .iter()
                .find(|index| **index != SUBJECT)
                .context("the Attest task names no peer")?;
            let key = derive_key(SEED, "validator", signer.0.into());
            let body =
                Attestation { phase: Phase::Active, latest_vote: None, latest_announcement: None };
            let attestation =
                Signed::sign(self.network.get_committee(), signer, &key, &challenge, body);
            input = RecoveryInput::Attestation(attestation.into());
        }
    }

    async fn connect_as_relay(&mut self) -> Result<ValidatorConnection> {
        let (key, deadline) = (derive_key(SEED, "relay", 0), Instant::now() + START_TIMEOUT);
        loop {
            if let Some(status) = self.process.try_wait()? {
                bail!("the validator exited: {status}");
            }
            match ValidatorConnection::connect(&self.network, SUBJECT, Some(&key)).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(CONNECT_INTERVAL).await,
                result => return Ok(result?),
            }
        }
    }

    pub fn get_process_id(&self) -> Result<i32> {
        Ok(self.process.id().try_into()?)
    }

    /// Returns the user and system time of all threads.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        let stat = procfs::process::Process::new(self.get_process_id()?)?.stat()?;
        Ok(Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32)
    }

    /// Appends the validator's standard error output to `error`.
    pub fn add_log(&self, error: Error) -> Error {
        let log = fs::read_to_string(self.directory.path().join(LOG_NAME)).unwrap_or_default();
        anyhow::anyhow!("{error:#}\nThe validator's log:\n{log}")
    }
}

impl Drop for Validator {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}
