//! A PostgreSQL server on the loopback interface, which requires TLS and a password.

use std::{
    fs::{self, File, Permissions},
    io::Write,
    os::unix::fs::{PermissionsExt, chown},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use quorumpay_harness::cluster::{Ports, spawn_child};
use quorumpay_wallet_service::PostgresConfig;
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use crate::network::wait_until;

/// The server refuses to run as root.
const NOBODY_ID: u32 = 65534;
const PASSWORD: &str = "test-password";

pub struct PostgresServer {
    child: Option<Child>,
    executables: PathBuf,
    port: u16,
    directory: TempDir,
    _ports: Ports,
}

/// Returns the directory of Debian's executables, or else installs those of conda-forge.
fn install_executables() -> PathBuf {
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let debian =
        versions.map(|entry| entry.path().join("bin")).find(|bin| bin.join("initdb").exists());
    debian.unwrap_or_else(|| {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/install-conda-packages");
        let mut command = Command::new("flock");
        command.args([env!("CARGO_MANIFEST_DIR"), script, "postgresql", "postgresql=17"]);
        run_command(&mut command).into()
    })
}

#[track_caller]
fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

fn transfer_ownership(path: &Path) {
    if geteuid().is_root() {
        chown(path, Some(NOBODY_ID), Some(NOBODY_ID)).unwrap();
    }
}

impl PostgresServer {
    pub async fn start() -> Self {
        let (directory, mut ports) = (TempDir::new().unwrap(), Ports::new(None));
        transfer_ownership(directory.path());
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        for (name, contents) in [
            ("password", format!("{PASSWORD}\n")),
            ("server.crt", identity.cert.pem()),
            ("server.key", identity.signing_key.serialize_pem()),
            ("hba.conf", "hostssl all all 127.0.0.1/32 scram-sha-256\n".into()),
        ] {
            let path = directory.path().join(name);
            fs::write(&path, contents).unwrap();
            fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
            transfer_ownership(&path);
        }
        let (port, executables) = (ports.reserve_address().unwrap().port(), install_executables());
        let mut server = Self { child: None, executables, port, directory, _ports: ports };
        let arguments = "-D data -U wallets --pwfile password -E UTF8 --locale C --no-sync";
        run_command(server.build_command("initdb").args(arguments.split(' ')));
        // The service must make its commits durable although the server's default does not.
        let settings_path = server.directory.path().join("data/postgresql.auto.conf");
        fs::write(settings_path, "synchronous_commit = off\n").unwrap();
        server.start_process().await;
        server
    }

    fn build_command(&self, name: &str) -> Command {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]).current_dir(self.directory.path());
        if geteuid().is_root() {
            command.args([format!("--reuid={NOBODY_ID}"), format!("--regid={NOBODY_ID}")]);
            command.arg("--clear-groups");
        }
        command.arg(self.executables.join(name));
        command
    }

    /// Starts the server, which must be down, and waits until it has recovered.
    pub async fn start_process(&mut self) {
        let (mut command, directory) = (self.build_command("postgres"), self.directory.path());
        let arguments = "-D data -h 127.0.0.1 -l --unix_socket_directories= \
             --dynamic_shared_memory_type=mmap --ssl_cert_file=../server.crt --ssl_key_file=../server.key";
        command.args(arguments.split_whitespace()).args(["-p", &self.port.to_string()]);
        command.arg(format!("--hba_file={}", directory.join("hba.conf").display()));
        let log = File::create(directory.join("log")).unwrap();
        let mut child = spawn_child(command.stdout(log.try_clone().unwrap()).stderr(log)).unwrap();
        wait_until(async || {
            let log = fs::read_to_string(directory.join("log")).unwrap();
            assert!(child.try_wait().unwrap().is_none(), "PostgreSQL has exited: {log}");
            log.contains("ready to accept connections").then_some(())
        })
        .await;
        self.child = Some(child);
    }

    pub fn build_config(&self) -> PostgresConfig {
        PostgresConfig {
            url: format!("postgresql://wallets@127.0.0.1:{}/postgres?sslmode=require", self.port),
            password_file: Some(self.directory.path().join("password")),
            root_certificates: Some(self.directory.path().join("server.crt")),
            lease_timeout_ms: 2000.try_into().ok(),
            advertised_url: None,
        }
    }

    /// Returns the rows of `statement`, with `|` between their values.
    #[track_caller]
    pub fn run_query(&self, statement: &str) -> String {
        let mut command = Command::new(self.executables.join("psql"));
        command.env("PGPASSWORD", PASSWORD).args(["-XAt", "-c", statement]);
        run_command(command.arg(self.build_config().url))
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    /// Starts the server, which must be down, on a new timeline, as a promotion does.
    pub async fn start_promoted(&mut self) {
        let directory = self.get_data_directory();
        let mut settings =
            File::options().append(true).open(directory.join("postgresql.conf")).unwrap();
        writeln!(settings, "restore_command = false").unwrap();
        fs::write(directory.join("recovery.signal"), "").unwrap();
        transfer_ownership(&directory.join("recovery.signal"));
        self.start_process().await;
    }

    /// Starts a session that runs `statements`, and then waits for its client.
    pub fn start_session(&self, statements: &str) -> Child {
        let mut command = Command::new(self.executables.join("psql"));
        command.env("PGPASSWORD", PASSWORD).arg("-X").arg(self.build_config().url);
        let mut child = spawn_child(command.stdin(Stdio::piped()).stdout(Stdio::null())).unwrap();
        writeln!(child.stdin.as_mut().unwrap(), "{statements};").unwrap();
        child
    }

    /// Changes a parameter of the server by a reload.
    pub async fn set_parameter(&self, name: &str, value: &str) {
        self.run_query(&format!("ALTER SYSTEM SET {name} = '{value}'"));
        self.run_query("SELECT pg_reload_conf()");
        wait_until(async || (self.run_query(&format!("SHOW {name}")) == value).then_some(())).await;
    }

    /// Sends `signal` to the server and to its children, each of which has a process group of its own.
    /// Returns the children's ids.
    pub fn signal_processes(&self, signal: Signal) -> Vec<i32> {
        let server = Pid::from_child(self.child.as_ref().unwrap());
        // A stopped server neither starts nor reaps a child, so their ids stay valid.
        kill_process(server, Signal::STOP).unwrap();
        let statuses =
            procfs::process::all_processes().unwrap().flatten().flat_map(|each| each.stat());
        let children = statuses.filter(|status| status.ppid == server.as_raw_pid());
        let pids = Vec::from_iter(children.map(|status| status.pid));
        for pid in pids.iter().copied().flat_map(Pid::from_raw).chain([server]) {
            kill_process(pid, signal).unwrap();
        }
        pids
    }

    /// Kills every process of the server, which loses what it has not written to its log.
    pub async fn kill_processes(&mut self) {
        let pids = self.signal_processes(Signal::KILL);
        self.child.take().unwrap().wait().unwrap();
        let get_status = |pid: &i32| procfs::process::Process::new(*pid)?.stat();
        wait_until(async || {
            pids.iter().flat_map(get_status).all(|each| each.state == 'Z').then_some(())
        })
        .await;
    }
}

impl Drop for PostgresServer {
    fn drop(&mut self) {
        if self.child.is_some() {
            self.signal_processes(Signal::CONT);
        }
        // The immediate shutdown also frees the shared memory.
        if let Some(mut child) = self.child.take() {
            kill_process(Pid::from_child(&child), Signal::QUIT).unwrap();
            child.wait().unwrap();
        }
    }
}
