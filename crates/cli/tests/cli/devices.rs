//! Two devices of one account that pay at the same time, each near one half of the validators.

use std::{io, thread, time::Duration};

use quorumpay_protocol::Network;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
};

use crate::shell::Shell;

const FAR_DELAY: Duration = Duration::from_millis(60);
const ROUND_COUNT: u64 = 3;

/// Delays each chunk that `client` sends by [`FAR_DELAY`].
async fn forward_connection(mut client: TcpStream, endpoint: String) -> io::Result<()> {
    let mut server = TcpStream::connect(endpoint).await?;
    let ((mut from_client, mut to_client), (mut from_server, mut to_server)) =
        (client.split(), server.split());
    let upstream = async {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = from_client.read(&mut buffer).await? {
            tokio::time::sleep(FAR_DELAY).await;
            to_server.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = upstream => result,
        result = tokio::io::copy(&mut from_server, &mut to_client) => result.map(drop),
    }
}

/// Returns the endpoint of a proxy for `endpoint`.
async fn start_proxy(endpoint: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_connection(client, endpoint.clone()));
        }
    });
    address.to_string()
}

#[test]
fn simultaneous_devices_make_each_payment_once() {
    let (shell, runtime, names) =
        (&Shell::start_devnet(), Runtime::new().unwrap(), ["phone", "laptop"]);
    shell.create_funded_wallet("phone", 100);
    let shop = &shell.create_funded_wallet("shop", 1);
    shell.run_command("wallet export --wallet phone --key-file key.pem");
    shell.run_command("wallet restore --wallet phone --device 0 --yes");
    shell.run_command("wallet restore --wallet laptop --key-file key.pem --device 1 --yes");
    for (index, name) in names.iter().enumerate() {
        let mut file =
            Network::load(&shell.get_path("devnet/network.toml")).unwrap().get_file().clone();
        for validator in &mut file.validators[2 * index..][..2] {
            validator.endpoint = runtime.block_on(start_proxy(validator.endpoint.clone()));
        }
        shell.write_file(&format!("{name}.toml"), file.to_toml());
    }
    for _ in 0..ROUND_COUNT {
        thread::scope(|scope| {
            for name in names {
                let options =
                    format!("--wallet {name} --network {name}.toml --direct --timeout 90");
                scope.spawn(move || {
                    shell.run_command(&format!("wallet pay {options} --to {shop} --amount 1"))
                });
            }
        });
    }
    shell.wait_for_balance("shop", 1 + 2 * ROUND_COUNT);
}
