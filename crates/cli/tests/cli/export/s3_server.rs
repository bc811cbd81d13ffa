//! A SeaweedFS server on the loopback interface, with one bucket and one user.

use std::{fs::File, net::SocketAddr, process::Command};

use quorumpay_harness::cluster::{Ports, spawn_child};
use serde_json::json;

use crate::{
    network::wait_until,
    shell::{Background, Shell},
};

pub struct S3Server {
    _process: Background,
    address: SocketAddr,
    filer: SocketAddr,
    shell: Shell,
    _ports: Ports,
}

impl S3Server {
    pub async fn start() -> Self {
        let (shell, mut ports) = (Shell::new(), Ports::new(None));
        let credentials = [json!({"accessKey": "operator", "secretKey": "secret"})];
        let user = json!({"name": "operator", "credentials": credentials, "actions": ["Read", "Write", "List"]});
        shell.write_file("users.json", json!({ "identities": [user] }).to_string());
        shell.write_file("secret", "secret\n");
        let mut command = Command::new("weed");
        command.current_dir(shell.get_path("")).args(
            "server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.peers=none \
             -master.volumeSizeLimitMB=16 -volume.max=32 -volume.minFreeSpace=0 -s3 \
             -s3.config=users.json -s3.port.iceberg=0 -s3.localSocket=s3.sock \
             -filer.localSocket=filer.sock"
                .split(' '),
        );
        let [_, _, filer, address] = ["master", "volume", "filer", "s3"].map(|role| {
            let [http, grpc] = [(); 2].map(|()| ports.reserve_address().unwrap());
            command.arg(format!("-{role}.port={}", http.port()));
            command.arg(format!("-{role}.port.grpc={}", grpc.port()));
            http
        });
        let log = File::create(shell.get_path("log")).unwrap();
        let child = spawn_child(command.stdout(log.try_clone().unwrap()).stderr(log));
        let process = Background(child.expect("`weed` is on the PATH"));
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        wait_until(async || {
            client.get(format!("http://{address}")).send().await.ok()?;
            let create_bucket = client.post(format!("http://{filer}/buckets/history/"));
            create_bucket.send().await.ok()?.error_for_status().ok()
        })
        .await;
        Self { _process: process, address, filer, shell, _ports: ports }
    }

    pub async fn delete_object(&self, name: &str) {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = client.delete(format!("http://{}/buckets/history/{name}", self.filer));
        request.send().await.unwrap().error_for_status().unwrap();
    }

    /// Returns the configuration of a store below `prefix`.
    pub fn build_store_table(&self, prefix: &str) -> toml::Table {
        toml::toml! {
            location = (format!("s3://history/{prefix}"))
            endpoint = (format!("http://{}", self.address))
            access_key_id = "operator"
            secret_access_key_file = (self.shell.get_path("secret").display().to_string())
        }
    }
}
