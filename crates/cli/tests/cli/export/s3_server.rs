//! A SeaweedFS server on the loopback interface, with one bucket and one user.

use std::{
    fs::File,
    net::SocketAddr,
    process::Command,
    sync::{Arc, Mutex},
};

use axum::{
    Router,
    body::Bytes,
    http::{HeaderMap, Method, Uri},
};
use quorumpay_harness::cluster::{Ports, spawn_child};
use serde_json::json;
use tokio::{net::TcpListener, sync::oneshot};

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

    /// Returns the URL of a proxy, and a write of `records/_store` that it has neither forwarded nor answered:
    /// the one after `skipped_count` others.
    pub async fn start_delaying_proxy(
        &self,
        skipped_count: usize,
    ) -> (String, oneshot::Receiver<reqwest::RequestBuilder>) {
        let (listener, upstream) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), self.address);
        let (url, (sender, receiver)) =
            (format!("http://{}", listener.local_addr().unwrap()), oneshot::channel());
        let mut senders = Vec::from_iter((0..skipped_count).map(|_| None));
        senders.push(Some(sender));
        let senders = Arc::new(Mutex::new(senders.into_iter()));
        let forward_request =
            async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
                let is_identity_write = method == Method::PUT && uri.path().ends_with("/_store");
                let client = reqwest::Client::builder().no_proxy().build().unwrap();
                let request = client
                    .request(method, format!("http://{upstream}{uri}"))
                    .headers(headers)
                    .body(body);
                let sender = is_identity_write.then(|| senders.lock().unwrap().next().flatten());
                if let Some(sender) = sender.flatten() {
                    sender.send(request).unwrap();
                    return std::future::pending().await;
                }
                let response = request.send().await.unwrap();
                (response.status(), response.headers().clone(), response.bytes().await.unwrap())
            };
        tokio::spawn(axum::serve(listener, Router::new().fallback(forward_request)).into_future());
        (url, receiver)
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
