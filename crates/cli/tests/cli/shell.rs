//! Runs the `quorumpay` binary as a user does: in a working directory, beside a `devnet`.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use procfs::process::{Process, Stat};
use quorumpay_harness::cluster::spawn_child;
use quorumpay_protocol::Amount;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_quorumpay");
const TIMEOUT: Duration = Duration::from_secs(120);

/// A child process that is killed on drop, and when the test process ends.
pub struct Background(pub Child);

impl Drop for Background {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// A temporary working directory. `QUORUMPAY_NETWORK` is its `devnet/network.toml`.
pub struct Shell {
    /// The `devnet` process and its description.
    devnet: Option<(Background, Value)>,
    directory: TempDir,
}

impl Shell {
    pub fn new() -> Self {
        Self { devnet: None, directory: TempDir::new().unwrap() }
    }

    /// Starts four validators. The funded wallet is `devnet/wallets/treasury`.
    pub fn start_devnet() -> Self {
        let mut shell = Self::new();
        shell.run_devnet();
        shell
    }

    /// Starts or resumes the devnet, and waits until it is ready.
    pub fn run_devnet(&mut self) {
        let mut command = self.build_command("devnet --directory devnet");
        let mut devnet = Background(spawn_child(command.stdout(Stdio::piped())).unwrap());
        let line = BufReader::new(devnet.0.stdout.as_mut().unwrap()).lines().next();
        let document: Value = serde_json::from_str(&line.unwrap().unwrap()).unwrap();
        assert_eq!(document["status"], "ready", "{document}");
        self.devnet = Some((devnet, document));
    }

    /// Sends `signal` to the `devnet` process alone, and waits for its exit.
    pub fn stop_devnet(&mut self, signal: Signal) -> ExitStatus {
        let (mut devnet, _) = self.devnet.take().unwrap();
        kill_process(Pid::from_child(&devnet.0), signal).unwrap();
        devnet.0.wait().unwrap()
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), contents).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    /// Returns `quorumpay --json` with `arguments`, which are separated by spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        self.configure_command(Command::new(EXECUTABLE), arguments)
    }

    /// Builds a command that cannot allocate more than `max_bytes`, and is killed after a minute.
    pub fn build_capped_command(&self, max_bytes: u64, arguments: &str) -> Command {
        let mut command = Command::new("timeout");
        command.args(["60", "prlimit", &format!("--data={max_bytes}"), EXECUTABLE]);
        self.configure_command(command, arguments)
    }

    /// Builds a command whose clock is wrong by `offset`, such as `+2h`.
    pub fn build_skewed_command(&self, offset: &str, arguments: &str) -> Command {
        let mut command = Command::new("faketime");
        command.args(["--exclude-monotonic", "-f", offset, EXECUTABLE]);
        self.configure_command(command, arguments)
    }

    fn configure_command(&self, mut command: Command, arguments: &str) -> Command {
        command.arg("--json").args(arguments.split_whitespace()).current_dir(self.directory.path());
        command.env("QUORUMPAY_NETWORK", "devnet/network.toml").env_remove("QUORUMPAY_PASSPHRASE");
        command.stdin(Stdio::null());
        command
    }

    /// Runs a command that must succeed, and returns its result.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> Value {
        expect_exit_code(&mut self.build_command(arguments), 0)
    }

    /// Runs a command that must fail with `exit_code`, and returns its message.
    #[track_caller]
    pub fn expect_error(&self, exit_code: i32, arguments: &str) -> String {
        let document = expect_exit_code(&mut self.build_command(arguments), exit_code);
        document["error"]["message"].as_str().unwrap().into()
    }

    /// The command's result, such as the error that ends a server, goes to the test's output.
    pub fn spawn_command(&self, arguments: &str) -> Background {
        let mut command = self.build_command(arguments);
        Background(spawn_child(command.stderr(Stdio::null())).unwrap())
    }

    /// Returns the address of a new wallet in the directory `name`.
    pub fn create_wallet(&self, name: &str) -> String {
        self.run_command(&format!("wallet new --wallet {name}"))["address"].as_str().unwrap().into()
    }

    /// Creates a wallet with `coins` from the treasury, and returns its address.
    pub fn create_funded_wallet(&self, name: &str, coins: u64) -> String {
        let address = self.create_wallet(name);
        self.run_command(&format!(
            "wallet pay --wallet devnet/wallets/treasury --to {address} --amount {coins}"
        ));
        self.wait_for_balance(name, coins);
        address
    }

    /// Waits until the wallet `name` has exactly `coins`, and returns its account.
    #[track_caller]
    pub fn wait_for_balance(&self, name: &str, coins: u64) -> Value {
        self.wait_for_balance_less_fees(name, coins, 0)
    }

    /// [`Self::wait_for_balance`], less the default fee for `opening_count` accounts.
    #[track_caller]
    pub fn wait_for_balance_less_fees(&self, name: &str, coins: u64, opening_count: u64) -> Value {
        let expected = Amount(coins * 1_000_000 - opening_count * 10_000);
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let account = self.run_command(&format!("wallet balance --wallet {name} --direct"));
            if account["balance"] == expected.to_string() {
                return account;
            }
            assert!(Instant::now() < deadline, "{name} has {account}, expected {expected}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Returns the id of each process of the devnet whose name starts with `name_prefix`.
    pub fn list_pids(&self, name_prefix: &str) -> Vec<i32> {
        let processes = self.devnet.as_ref().unwrap().1["processes"].as_array().unwrap().iter();
        let named =
            processes.filter(|entry| entry["name"].as_str().unwrap().starts_with(name_prefix));
        named.map(|entry| entry["pid"].as_i64().unwrap() as i32).collect()
    }

    /// Kills the devnet's wallet service, and waits until it has released its store.
    pub fn kill_wallet_service(&self) {
        let pid = self.devnet.as_ref().unwrap().1["wallet_service"]["pid"].as_i64().unwrap();
        signal_process(pid as i32, Signal::KILL);
    }

    /// Calls [`signal_process`] for each process of [`Shell::list_pids`].
    pub fn signal_processes(&self, name_prefix: &str, signal: Signal) {
        self.list_pids(name_prefix).into_iter().for_each(|pid| signal_process(pid, signal));
    }
}

/// Sends `signal`. After `STOP` or `KILL`, waits until the process has stopped or exited.
fn signal_process(pid: i32, signal: Signal) {
    kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
    let is_pending = |status: Stat| match signal {
        // A process keeps running until one of its threads has been scheduled to stop it.
        Signal::STOP => matches!(status.state, 'R' | 'S' | 'D'),
        // `state` is that of the main thread. File locks and ports stay in use until the last thread exits.
        Signal::KILL => status.state != 'Z' || status.num_threads > 1,
        _ => false,
    };
    let deadline = Instant::now() + TIMEOUT;
    while Process::new(pid).and_then(|process| process.stat()).is_ok_and(is_pending) {
        assert!(Instant::now() < deadline, "{signal:?} has had no effect on process {pid}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Runs `command`, and returns the one JSON document that it prints.
#[track_caller]
pub fn expect_exit_code(command: &mut Command, exit_code: i32) -> Value {
    let output = command.output().unwrap();
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert_eq!(output.status.code(), Some(exit_code), "{command:?}\n{stdout}{stderr}");
    serde_json::from_str(&stdout).unwrap()
}
