//! One supervised process, across its restarts.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::{
    io::retry_on_intr,
    process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid},
};
use tokio::time::sleep;

use super::{
    DATA_DIRECTORY_NAME, Usage,
    admin::{fetch_page, sum_metric},
    parent::spawn_child,
};
use crate::{
    byzantine::write_behavior_file,
    deployment::ProcessSetup,
    process_id::ProcessId,
    workload::{Behavior, Role},
};

const LOG_TAIL_LINES: usize = 15;
const FAILURE_POLL_INTERVAL: Duration = Duration::from_millis(200);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A process of a [`LocalCluster`](super::LocalCluster). Dropping it kills the process.
pub struct Process {
    id: ProcessId,
    executable: PathBuf,
    setup: ProcessSetup,
    /// Set if the process is a validator that can be told to lie.
    behavior_path: Option<PathBuf>,
    state: Mutex<ProcessState>,
}

#[derive(Default)]
struct ProcessState {
    /// Reaped only under the lock, so its process id never names another process.
    child: Option<Child>,
    is_exit_expected: bool,
    unexpected_exit: Option<ExitStatus>,
    is_paused: bool,
    current_usage: Usage,
    earlier_usage: Usage,
}

impl ProcessState {
    fn update_usage(&mut self) {
        if let Some(child) = &self.child {
            // The counters of a process that is exiting are unreadable; the last values stay.
            self.current_usage.update_from_kernel(child.id() as i32).ok();
        }
    }
}

impl Process {
    pub(super) fn new(
        id: ProcessId,
        executable: &Path,
        setup: ProcessSetup,
        can_lie: bool,
    ) -> Self {
        let behavior_path = can_lie.then(|| setup.directory.join("behavior"));
        Self { id, executable: executable.into(), setup, behavior_path, state: Mutex::default() }
    }

    pub fn get_id(&self) -> ProcessId {
        self.id
    }

    pub fn get_setup(&self) -> &ProcessSetup {
        &self.setup
    }

    /// Returns the file that receives the standard output and error of every run.
    pub fn get_log_path(&self) -> PathBuf {
        self.setup.directory.join("output.log")
    }

    /// Returns the operating system's id of the process, unless it is down.
    pub fn get_pid(&self) -> Option<u32> {
        self.state.lock().child.as_ref().map(Child::id)
    }

    /// Creates the store of an indexer that is down, or adopts the one of an earlier run.
    pub fn initialize_store(&self) -> Result<()> {
        let has_store = self.setup.directory.join(DATA_DIRECTORY_NAME).join("log/version").exists();
        let mut command = Command::new(&self.executable);
        command.args(["indexer", "init", "--config"]).arg(self.setup.get_config_path());
        command.args(has_store.then_some("--adopt")).stdout(Stdio::null()).stderr(Stdio::piped());
        let output = spawn_child(&mut command)?.wait_with_output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "cannot initialize {}: {message}", self.id);
        Ok(())
    }

    /// Starts the process, which must be down. It does not wait for readiness.
    pub fn start(&self) -> Result<()> {
        self.start_command(Command::new(&self.executable))
    }

    /// Like [`Process::start`], with a soft and hard limit of `open_file_limit` descriptors.
    pub fn start_with_open_file_limit(&self, open_file_limit: usize) -> Result<()> {
        let mut command = Command::new("sh");
        command.arg("-c").arg(format!(r#"ulimit -n {open_file_limit} && exec "$0" "$@""#));
        command.arg(&self.executable);
        self.start_command(command)
    }

    fn start_command(&self, mut command: Command) -> Result<()> {
        let mut state = self.state.lock();
        ensure!(state.child.is_none(), "{} is already running", self.id);
        let log = File::options().create(true).append(true).open(self.get_log_path())?;
        match (&self.behavior_path, self.id.role) {
            (Some(path), _) => command.args(["byzantine", "--behavior-file"]).arg(path),
            (None, Role::Validator) => command.args(["validator", "run"]),
            (None, _) => command.arg(self.id.get_role_name()),
        };
        command.arg("--config").arg(self.setup.get_config_path());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = spawn_child(&mut command).with_context(|| {
            format!("cannot start {} from {}", self.id, self.executable.display())
        })?;
        let earlier_usage = state.earlier_usage.add_usage(state.current_usage);
        *state = ProcessState { child: Some(child), earlier_usage, ..ProcessState::default() };
        Ok(())
    }

    /// Sends SIGKILL, and waits until the process has released its files and sockets.
    pub async fn kill(&self) -> Result<()> {
        self.end_with_signal(Signal::KILL).await
    }

    /// Sends SIGTERM, and waits for the graceful shutdown.
    pub async fn terminate(&self) -> Result<()> {
        self.end_with_signal(Signal::TERM).await
    }

    /// Sends SIGSTOP or SIGCONT.
    pub fn set_paused(&self, is_paused: bool) -> Result<()> {
        self.state.lock().is_paused = is_paused;
        self.send_signal(if is_paused { Signal::STOP } else { Signal::CONT })
    }

    /// Pauses the process, and blocks until all its threads have stopped. On a busy machine, some outlast the signal.
    pub fn pause_and_wait(&self) -> Result<()> {
        self.set_paused(true)?;
        let Some(pid) = self.state.lock().child.as_ref().map(Pid::from_child) else {
            return Ok(());
        };
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        Ok(retry_on_intr(|| waitid(WaitId::Pid(pid), options)).map(drop)?)
    }

    pub(super) fn set_behavior(&self, behavior: Option<Behavior>) -> Result<()> {
        match (&self.behavior_path, behavior) {
            (Some(path), _) => write_behavior_file(path, behavior),
            (None, None) => Ok(()),
            (None, Some(_)) => bail!("{} is not a target of a Byzantine fault", self.id),
        }
    }

    /// Fails, with the end of the log, if the process has exited without being told to.
    pub fn check_exit(&self) -> Result<()> {
        let mut state = self.state.lock();
        if let Some(child) = &mut state.child
            && let Some(status) = child.try_wait()?
        {
            state.child = None;
            state.unexpected_exit = (!state.is_exit_expected).then_some(status);
        }
        match state.unexpected_exit {
            Some(status) => {
                bail!("{} exited unexpectedly ({status}); {}", self.id, self.describe_log())
            }
            None => Ok(()),
        }
    }

    /// Completes when [`Process::check_exit`] fails.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        loop {
            if let Err(error) = self.check_exit() {
                return error;
            }
            sleep(FAILURE_POLL_INTERVAL).await;
        }
    }

    /// Returns the largest resident set that the process has had since the first start.
    pub fn measure_peak_rss_bytes(&self) -> u64 {
        let mut state = self.state.lock();
        state.update_usage();
        state.earlier_usage.add_usage(state.current_usage).peak_rss_bytes
    }

    /// Fails with the process's own reason unless it is ready for traffic.
    pub async fn check_ready(&self) -> Result<()> {
        fetch_page(self.setup.admin, "/ready").await.map(drop)
    }

    /// Returns the current value of a Prometheus metric, summed over its labels.
    pub async fn fetch_metric(&self, name: &str) -> Result<f64> {
        Ok(sum_metric(&fetch_page(self.setup.admin, "/metrics").await?, name))
    }

    /// Returns the usage since the first start. A process that cannot answer keeps the metrics
    /// of its last sample.
    pub async fn sample_usage(&self) -> Usage {
        self.state.lock().update_usage();
        let pid = self.get_pid();
        let is_readable = pid.is_some() && !self.state.lock().is_paused;
        if matches!(self.id.role, Role::Validator | Role::Gateway)
            && is_readable
            && let Ok(page) = fetch_page(self.setup.admin, "/metrics").await
            && self.get_pid() == pid
        {
            self.state.lock().current_usage.update_from_metrics(self.id.role, &page);
        }
        let mut state = self.state.lock();
        state.current_usage.update_from_disk(&self.setup.directory.join(DATA_DIRECTORY_NAME));
        state.earlier_usage.add_usage(state.current_usage)
    }

    /// Returns the path and the last lines of the log, for an error message.
    pub fn describe_log(&self) -> String {
        let path = self.get_log_path();
        let bytes = fs::read(&path).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<&str> = text.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n    ");
        format!("{} ends with:\n    {tail}", path.display())
    }

    async fn end_with_signal(&self, signal: Signal) -> Result<()> {
        self.check_exit()?;
        {
            let mut state = self.state.lock();
            state.update_usage();
            state.is_exit_expected = true;
        }
        self.send_signal(signal)?;
        self.set_paused(false)?;
        while self.get_pid().is_some() {
            sleep(EXIT_POLL_INTERVAL).await;
            self.check_exit()?;
        }
        Ok(())
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        let Some(child) = &self.state.lock().child else { return Ok(()) };
        kill_process(Pid::from_child(child), signal)
            .with_context(|| format!("cannot send {signal:?} to {}", self.id))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(child) = &mut self.state.get_mut().child {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
