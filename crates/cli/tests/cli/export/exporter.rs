//! An exporter process for validator 0.

use std::{
    fs,
    net::SocketAddr,
    path::PathBuf,
    process::{Command, Stdio},
};

use quorumpay_harness::cluster::{Ports, fetch_page, spawn_child, sum_metric};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::{net::TcpListener, time::timeout};

use crate::{
    network::{TIMEOUT, TestCluster, wait_until},
    shell::{Background, Shell},
};

pub const INIT_COMMAND: &str = "exporter init --config exporter.toml";
pub const VERIFY_COMMAND: &str = "exporter verify --config exporter.toml";

pub struct Exporter {
    process: Option<Background>,
    pub shell: Shell,
    pub public_key: String,
    /// The library for `LD_PRELOAD`.
    pub preload_path: Option<PathBuf>,
    admin_address: SocketAddr,
    _ports: Ports,
}

impl Exporter {
    /// Creates the key.
    pub fn new() -> Self {
        let (shell, mut ports) = (Shell::new(), Ports::new(None));
        let key = shell.run_command("delegation keygen --key exporter.key");
        let (public_key, admin_address) =
            (key["public_key"].as_str().unwrap().into(), ports.reserve_address().unwrap());
        Self { process: None, shell, public_key, preload_path: None, admin_address, _ports: ports }
    }

    /// Returns the configuration of a store in the directory `name`.
    pub fn build_store_table(&self, name: &str) -> toml::Table {
        toml::toml! { location = (self.shell.get_path(name).display().to_string()) }
    }

    /// Creates the export in `store`, and starts the exporter.
    pub fn initialize_and_start(&mut self, test: &TestCluster, store: &toml::Table) {
        self.write_config(test, store);
        self.shell.run_command(INIT_COMMAND);
        self.start(test, store);
    }

    pub fn start(&mut self, test: &TestCluster, store: &toml::Table) {
        self.kill();
        self.write_config(test, store);
        let mut command = self.shell.build_command("exporter run --config exporter.toml");
        command.envs(self.preload_path.iter().map(|path| ("LD_PRELOAD", path)));
        self.process = Some(Background(spawn_child(command.stderr(Stdio::null())).unwrap()));
    }

    fn write_config(&self, test: &TestCluster, store: &toml::Table) {
        fs::copy(test.cluster.get_network_path(), self.shell.get_path("network.toml")).unwrap();
        let config = toml::toml! {
            network = "network.toml"
            key = "exporter.key"
            validator = 0
            segment_interval_s = 0
            checkpoint_interval_s = 0
            store = (store.clone())
            admin.listen = (self.admin_address.to_string())
        };
        self.shell.write_file("exporter.toml", config.to_string());
    }

    /// Copies a directory as a snapshot of the file system does.
    pub fn copy_while_paused(&self, source: &str, destination: &str) {
        let pid = Pid::from_child(&self.process.as_ref().unwrap().0);
        kill_process(pid, Signal::STOP).unwrap();
        let paths = [source, destination].map(|name| self.shell.get_path(name));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        kill_process(pid, Signal::CONT).unwrap();
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Waits until the export verifies with `transfer_count` transfers, and returns its summary.
    pub async fn wait_for_transfers(&self, transfer_count: u64) -> Value {
        wait_until(async || fetch_page(self.admin_address, "/ready").await.ok()).await;
        let has_count =
            |summary: &Value| summary["transfer_count"].as_u64() >= Some(transfer_count);
        let summary =
            wait_until(async || Some(self.shell.run_command(VERIFY_COMMAND)).filter(has_count))
                .await;
        assert_eq!(summary["transfer_count"], transfer_count);
        summary
    }

    /// Returns why the exporter is not ready.
    pub async fn get_failure(&self) -> Option<String> {
        fetch_page(self.admin_address, "/ready").await.err().map(|error| format!("{error:#}"))
    }

    /// Waits until the exporter is not ready for a reason that contains `expected`.
    pub async fn wait_for_failure(&self, expected: &str) {
        wait_until(async || self.get_failure().await.filter(|reason| reason.contains(expected)))
            .await;
        let metrics = fetch_page(self.admin_address, "/metrics").await.unwrap();
        assert!(sum_metric(&metrics, "quorumpay_exporter_errors_total") > 0.0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn s3_endpoint_on_loopback_bypasses_the_proxy_of_the_environment() {
    let (test, exporter) = (TestCluster::start(&[1]).await, Exporter::new());
    exporter.shell.write_file("secret", "dummy");
    for host in ["127.0.0.1", "localhost"] {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = toml::toml! {
            location = "s3://history"
            endpoint = (format!("http://{host}:{}", endpoint.local_addr().unwrap().port()))
            access_key_id = "dummy"
            secret_access_key_file = "secret"
        };
        exporter.write_config(&test, &store);
        let mut command = exporter.shell.build_command(INIT_COMMAND);
        let proxy_url = format!("http://{}", proxy.local_addr().unwrap());
        command.env("ALL_PROXY", proxy_url).env("NO_PROXY", "");
        let _process = Background(spawn_child(&mut command).unwrap());
        tokio::select! {
            _ = proxy.accept() => panic!("the request for {host} went to the proxy"),
            result = timeout(TIMEOUT, endpoint.accept()) => drop(result.unwrap().unwrap()),
        }
    }
}
