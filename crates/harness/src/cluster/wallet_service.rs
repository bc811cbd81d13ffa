//! The processes of a wallet service beside a local cluster.

use std::{
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};
use quorumpay_wallet_service::{Config, PostgresConfig};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep};

use super::{
    LocalCluster, POLL_INTERVAL, READY_TIMEOUT, Usage, fetch_page, spawn_child, sum_metric,
};
use crate::deployment::create_directory;

/// The directory of the service's files, within the cluster's.
pub const SERVICE_DIRECTORY_NAME: &str = "wallet-service";
pub const SEED_FILE_NAME: &str = "seed.toml";

/// One instance, across its restarts. Dropping it kills the process.
pub struct ServiceProcess {
    /// The command that runs the executable, such as `taskset` with its arguments.
    pub launcher: Vec<String>,
    executable: PathBuf,
    config_path: PathBuf,
    config: Config,
    child: Option<Child>,
}

impl ServiceProcess {
    /// Writes the configuration of the instance with `index`. Without `postgres`, its store is embedded.
    pub fn configure(
        cluster: &mut LocalCluster,
        index: usize,
        postgres: Option<PostgresConfig>,
    ) -> Result<Self> {
        let directory = cluster.options.directory.join(SERVICE_DIRECTORY_NAME);
        create_directory(&directory)?;
        let mut table = toml::toml! {
            network = (format!("../{}", super::NETWORK_FILE_NAME))
            seed_file = SEED_FILE_NAME
            token_file = "token"
            http.listen = (cluster.ports.reserve_address()?.to_string())
            admin.listen = (cluster.ports.reserve_address()?.to_string())
        };
        match postgres {
            Some(postgres) => table.insert("postgres".into(), toml::Value::try_from(postgres)?),
            None => table.insert("data_directory".into(), "data".into()),
        };
        let config_path = directory.join(format!("instance-{index}.toml"));
        fs::write(&config_path, table.to_string())?;
        let (config, executable) =
            (Config::load(&config_path)?, cluster.options.executable.clone());
        Ok(Self { launcher: Vec::new(), executable, config_path, config, child: None })
    }

    pub fn get_config(&self) -> &Config {
        &self.config
    }

    pub fn get_config_path(&self) -> &Path {
        &self.config_path
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.config_path.with_extension("log")
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.config.http.listen)
    }

    pub fn get_admin_address(&self) -> SocketAddr {
        self.config.admin.listen
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Creates the store, the seed and the token of all instances.
    pub fn initialize_store(&self) -> Result<()> {
        let mut command = Command::new(&self.executable);
        command.args(["wallet-service", "init", "--config"]).arg(&self.config_path);
        let output = spawn_child(command.stdout(Stdio::null()).stderr(Stdio::piped()))?
            .wait_with_output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "cannot initialize the wallet service: {message}");
        Ok(())
    }

    /// Starts the process, which must be down, and waits until it is ready.
    pub async fn start(&mut self) -> Result<()> {
        ensure!(self.child.is_none(), "the wallet service is already running");
        let mut words =
            self.launcher.iter().map(AsRef::as_ref).chain([self.executable.as_os_str()]);
        let mut command = Command::new(words.next().context("the command is empty")?);
        command.args(words).args(["wallet-service", "--config"]).arg(&self.config_path);
        let log_path = self.get_log_path();
        let log = File::options().create(true).append(true).open(&log_path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = self.child.insert(spawn_child(&mut command)?);
        let deadline = Instant::now() + READY_TIMEOUT;
        while let Err(reason) = fetch_page(self.config.admin.listen, "/ready").await {
            if child.try_wait()?.is_some() || Instant::now() >= deadline {
                self.kill()?;
                let log = fs::read_to_string(&log_path)?;
                let last_line = log.lines().last().unwrap_or_default();
                bail!(
                    "the wallet service is not ready ({reason}); {} ends with: {last_line}",
                    log_path.display()
                );
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Sends SIGKILL, and waits until the process has released its files and sockets.
    pub fn kill(&mut self) -> Result<()> {
        let Some(mut child) = self.child.take() else { return Ok(()) };
        Ok(child.kill().and_then(|()| child.wait()).map(drop)?)
    }

    /// Sends SIGSTOP or SIGCONT.
    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        let child = self.child.as_ref().context("the wallet service is down")?;
        Ok(kill_process(
            Pid::from_child(child),
            if is_paused { Signal::STOP } else { Signal::CONT },
        )?)
    }

    /// Returns the current value of a Prometheus metric, summed over its labels.
    pub async fn fetch_metric(&self, name: &str) -> Result<f64> {
        Ok(sum_metric(&fetch_page(self.config.admin.listen, "/metrics").await?, name))
    }

    /// Returns what the kernel has counted since the last start.
    pub fn sample_usage(&self) -> Result<Usage> {
        let mut usage = Usage::default();
        usage.update_from_kernel(self.get_pid().context("the wallet service is down")? as i32)?;
        Ok(usage)
    }
}

impl Drop for ServiceProcess {
    fn drop(&mut self) {
        self.kill().ok();
    }
}
