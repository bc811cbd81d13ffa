//! Four operators that hold the genesis ceremony, and run the units and configurations of deploy/.
//!
//! Each host is a directory `hostN` with `etc/quorumpay` and `var/lib`. Only the paths, the addresses
//! and the placeholders of the examples are replaced.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::SocketAddr,
    path::PathBuf,
    process::Command,
    sync::Arc,
};

use quorumpay_harness::cluster::{Ports, fetch_page, spawn_child, sum_metric};
use quorumpay_protocol::{AddressPrefix, testing::TestNetwork};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use toml::Table;

use super::read_repository_file;
use crate::{
    network::wait_until,
    shell::{Background, Shell},
};

pub const HOST_COUNT: usize = 4;
pub const ROLES: [&str; 5] = ["validator", "relay", "gateway", "indexer", "exporter"];
/// The roles that every host runs.
const HOST_ROLES: [&str; 3] = ["validator", "relay", "gateway"];
/// The funded wallets.
pub const PAYERS: [&str; 2] = ["payer0", "payer1"];
/// Selects the network file that clients use.
pub const NETWORK: &str = "--network public/network.toml";

pub struct Deployment {
    processes: BTreeMap<(usize, &'static str), Background>,
    pub shell: Arc<Shell>,
    pub network_id: String,
    ports: Ports,
}

impl Deployment {
    /// Holds the ceremony and configures every host. It initializes and starts nothing.
    pub fn install() -> Self {
        let (shell, ports) = (Arc::new(Shell::new()), Ports::new(None));
        let mut deployment =
            Self { processes: BTreeMap::new(), shell, network_id: String::new(), ports };
        (0..HOST_COUNT).for_each(|host| deployment.install_host(host));
        let rows = PAYERS.map(|name| {
            let command = format!("wallet new --wallet {name} --address-prefix qp");
            format!("{},1000000\n", deployment.shell.run_command(&command)["address"])
        });
        deployment.shell.write_file("balances.csv", format!("address,amount\n{}", rows.concat()));
        deployment.network_id =
            deployment.build_network("public")["network_id"].as_str().unwrap().into();
        (0..HOST_COUNT).for_each(|host| deployment.join_network(host));
        deployment.create_delegate(&deployment.get_configured_path(0, "indexer", "key"));
        deployment.create_delegate(&deployment.shell.get_path("public/auditor.key"));
        deployment
    }

    /// Creates a key, and has the operator of host 0 sign a delegation for it.
    fn create_delegate(&self, key_path: &std::path::Path) {
        self.shell.run_command(&format!(
            "delegation sign {NETWORK} --validator-key {} --public-key {} --output {}",
            self.get_configured_path(0, "validator", "key").display(),
            self.create_key(key_path),
            key_path.with_extension("delegation").display()
        ));
    }

    /// Creates the key of the host's exporter, and lists it at the validator.
    pub fn install_exporter(self, host: usize) -> Self {
        let key_path = self.get_configured_path(host, "exporter", "key");
        self.set_config_value(host, "validator", "history_keys", vec![self.create_key(&key_path)]);
        self
    }

    fn create_key(&self, path: &std::path::Path) -> String {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let key = self.shell.run_command(&format!("delegation keygen --key {}", path.display()));
        key["public_key"].as_str().unwrap().into()
    }

    /// Initializes and starts the installed hosts, and waits until every validator votes.
    pub async fn start(mut self) -> Self {
        for host in 0..HOST_COUNT {
            self.run_validator_command(host, "init");
            self.start_host(host);
        }
        self.wait_for_voting_count(HOST_COUNT).await;
        self
    }

    /// Writes the host's keys, configurations and descriptor. It keeps keys that exist.
    pub fn install_host(&mut self, host: usize) {
        let key_directory = format!("host{host}/var/lib/quorumpay-validator/keys");
        let keys =
            self.shell.run_command(&format!("genesis keygen --key-directory {key_directory}"));
        fs::create_dir_all(self.shell.get_path(format!("host{host}/etc/quorumpay"))).unwrap();
        for role in ROLES {
            let example = read_repository_file(&format!("deploy/config/{role}.toml"));
            let prefix = self.shell.get_path(format!("host{host}/var/lib"));
            let mut config: Table =
                example.replace("/var/lib", prefix.to_str().unwrap()).parse().unwrap();
            self.replace_listen_addresses(&mut config);
            self.shell.write_file(&get_config_name(host, role), config.to_string());
        }
        for role in ["relay", "gateway"] {
            let path = self.get_configured_path(host, role, "key");
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::copy(self.shell.get_path(format!("{key_directory}/{role}.key")), path).unwrap();
        }
        self.set_config_value(host, "validator", "relay_key", keys["relay_key"].as_str().unwrap());
        // With the default, `init` preallocates 340 MiB for each host of each parallel test.
        self.set_config_value(host, "validator", "snapshot_interval_bytes", 24 << 20);
        let [endpoint, gateway_endpoint] =
            ["validator", "gateway"].map(|role| self.read_config(host, role)["listen"].clone());
        for role in ["relay", "exporter"] {
            self.set_config_value(host, role, "validator_endpoint", endpoint.clone());
        }
        self.shell.run_command(&format!(
            "genesis describe --key-directory {key_directory} --network-name example --name host{host} \
             --endpoint {} --gateway-endpoint {} --output host{host}.descriptor",
            endpoint.as_str().unwrap(),
            gateway_endpoint.as_str().unwrap()
        ));
    }

    fn replace_listen_addresses(&mut self, table: &mut Table) {
        for (key, value) in table {
            match value {
                toml::Value::Table(table) => self.replace_listen_addresses(table),
                _ if key == "listen" => {
                    *value = self.ports.reserve_address().unwrap().to_string().into()
                }
                _ => {}
            }
        }
    }

    fn list_descriptors() -> String {
        String::from_iter((0..HOST_COUNT).map(|host| format!(" host{host}.descriptor")))
    }

    /// Builds a network from `balances.csv` and the descriptors.
    pub fn build_network(&self, output_directory: &str) -> Value {
        let descriptors = Self::list_descriptors();
        let fee_account =
            AddressPrefix::new("qp").unwrap().format_address(&TestNetwork::derive_address(0));
        let balances = self.shell.read_file("balances.csv");
        let amounts = balances.lines().skip(1).map(|row| row.split_once(',').unwrap().1);
        let supply: u64 = amounts.map(|amount| amount.parse::<u64>().unwrap()).sum();
        self.shell.run_command(&format!(
            "genesis build --network-name example --address-prefix qp --balances balances.csv \
             --expected-total {supply} --fee-account {fee_account} \
             --output-directory {output_directory}{descriptors}"
        ))
    }

    /// Copies the public files to the host, and gives its relay the validator's index.
    pub fn join_network(&self, host: usize) {
        for name in ["network.toml", "genesis.bin"] {
            let [source, destination] =
                [format!("public/{name}"), format!("host{host}/etc/quorumpay/{name}")];
            fs::copy(self.shell.get_path(source), self.shell.get_path(destination)).unwrap();
        }
        let network = self
            .shell
            .run_command(&format!("genesis verify {NETWORK}{}", Self::list_descriptors()));
        let mut validators = network["validators"].as_array().unwrap().iter();
        let index = validators.position(|entry| entry["name"] == format!("host{host}")).unwrap();
        for role in ["relay", "exporter"] {
            self.set_config_value(host, role, "validator", index as i64);
        }
    }

    pub fn read_config(&self, host: usize, role: &str) -> Table {
        self.shell.read_file(&get_config_name(host, role)).parse().unwrap()
    }

    pub fn edit_config(&self, host: usize, role: &str, edit: impl FnOnce(&mut Table)) {
        let mut config = self.read_config(host, role);
        edit(&mut config);
        self.shell.write_file(&get_config_name(host, role), config.to_string());
    }

    pub fn set_config_value(
        &self,
        host: usize,
        role: &str,
        key: &str,
        value: impl Into<toml::Value>,
    ) {
        self.edit_config(host, role, |config| drop(config.insert(key.into(), value.into())));
    }

    pub fn get_configured_path(&self, host: usize, role: &str, key: &str) -> PathBuf {
        self.read_config(host, role)[key].as_str().unwrap().into()
    }

    #[track_caller]
    pub fn run_validator_command(&self, host: usize, arguments: &str) -> Value {
        self.shell.run_command(&format_validator_command(host, arguments))
    }

    /// Runs the `ExecStart` line of the role's systemd unit.
    pub fn start_process(&mut self, host: usize, role: &'static str) {
        self.start_with_environment(host, role, &[]);
    }

    pub fn start_with_environment(
        &mut self,
        host: usize,
        role: &'static str,
        variables: &[(&str, PathBuf)],
    ) {
        let unit = read_repository_file(&format!("deploy/systemd/quorumpay-{role}.service"));
        let arguments =
            unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/quorumpay"));
        let arguments = arguments.unwrap().replace("/etc/", &format!("host{host}/etc/"));
        let log_path = self.shell.get_path(format!("host{host}/{role}.log"));
        let log = File::options().create(true).append(true).open(log_path).unwrap();
        let mut command = self.shell.build_command(&arguments);
        let child = spawn_child(command.envs(variables.to_vec()).stderr(log)).unwrap();
        assert!(self.processes.insert((host, role), Background(child)).is_none());
    }

    /// Sends SIGTERM as `systemctl stop` does, and requires the exit code 0.
    pub fn stop_process(&mut self, host: usize, role: &'static str) {
        let mut process = self.processes.remove(&(host, role)).unwrap();
        kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
        let status = process.0.wait().unwrap();
        assert!(status.success(), "{status}: {}", self.read_log(host, role));
    }

    pub fn send_signal(&self, host: usize, role: &'static str, signal: Signal) {
        kill_process(Pid::from_child(&self.processes[&(host, role)].0), signal).unwrap();
    }

    pub fn start_host(&mut self, host: usize) {
        HOST_ROLES.into_iter().for_each(|role| self.start_process(host, role));
    }

    /// Waits until each process of the host is ready, and thus handles signals, and then stops it.
    pub async fn stop_host(&mut self, host: usize) {
        for role in HOST_ROLES.into_iter().rev() {
            wait_until(async || self.fetch_page(host, role, "/ready").await.ok()).await;
            self.stop_process(host, role);
        }
    }

    /// Sends SIGKILL to every process of the host.
    pub fn kill_host(&mut self, host: usize) {
        self.processes.retain(|(process_host, _), _| *process_host != host);
    }

    pub fn read_log(&self, host: usize, role: &str) -> String {
        self.shell.read_file(&format!("host{host}/{role}.log"))
    }

    /// Runs a Bash `script` in `directory`, which is relative to the parent of the hosts.
    #[track_caller]
    pub fn run_script(&self, directory: &str, script: &str) {
        let mut command = Command::new("bash");
        command.args(["-euc", script]).current_dir(self.shell.get_path(directory));
        assert!(command.status().unwrap().success(), "{script}");
    }

    /// Returns a page of the admin server, or the body of its error.
    pub async fn fetch_page(&self, host: usize, role: &str, path: &str) -> Result<String, String> {
        let address: SocketAddr =
            self.read_config(host, role)["admin"]["listen"].as_str().unwrap().parse().unwrap();
        fetch_page(address, path).await.map_err(|error| error.to_string())
    }

    /// Waits until `/ready` fails with a reason that contains `expected`.
    pub async fn wait_for_reason(&self, host: usize, role: &str, expected: &str) {
        let fetch_reason = async || self.fetch_page(host, role, "/ready").await.err();
        wait_until(async || fetch_reason().await.filter(|reason| reason.contains(expected))).await;
    }

    /// Waits until the metric `quorumpay_{role}_{name}` passes `condition`.
    pub async fn wait_for_metric(
        &self,
        host: usize,
        role: &str,
        name: &str,
        condition: fn(f64) -> bool,
    ) {
        wait_until(async || {
            let page = self.fetch_page(host, role, "/metrics").await.ok()?;
            condition(sum_metric(&page, &format!("quorumpay_{role}_{name}"))).then_some(())
        })
        .await;
    }

    /// Returns the result of `quorumpay status`, whatever its exit code.
    pub fn fetch_status(&self) -> Value {
        let output = self.shell.build_command(&format!("status {NETWORK}")).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap()
    }

    pub async fn wait_for_voting_count(&self, expected: usize) {
        wait_until(async || (self.fetch_status()["voting_count"] == expected).then_some(())).await;
    }

    /// Waits until every validator votes, and returns the incarnation of the one on `host`.
    pub async fn fetch_incarnation(&self, host: usize) -> u64 {
        self.wait_for_voting_count(HOST_COUNT).await;
        let status = &self.fetch_status()["validators"][self.get_validator_index(host)]["status"];
        status["incarnation"].as_u64().unwrap()
    }

    pub fn get_validator_index(&self, host: usize) -> usize {
        self.read_config(host, "relay")["validator"].as_integer().unwrap() as usize
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for (host, role) in self.processes.keys().filter(|_| std::thread::panicking()) {
            println!("--- {role} on host{host}\n{}", self.read_log(*host, role));
        }
    }
}

pub fn get_config_name(host: usize, role: &str) -> String {
    format!("host{host}/etc/quorumpay/{role}.toml")
}

pub fn format_validator_command(host: usize, arguments: &str) -> String {
    format!("validator {arguments} --config {}", get_config_name(host, "validator"))
}
