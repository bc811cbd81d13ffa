//! Two devices of one account that pay at the same time, each near one half of the validators.

use std::{io, thread, time::Duration};

use quorumpay_protocol::{Amount, Network, Output};
use quorumpay_wallet::{Payment, WalletDirectory};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
};

use crate::{shell::Shell, wallet::copy_wallet};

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

const NAMES: [&str; 2] = ["phone", "laptop"];

/// Returns a devnet with the funded wallet `phone`, the address of `shop`, and the proxies' runtime.
fn start_distant_network() -> (Shell, String, Runtime) {
    let (shell, runtime) = (Shell::start_devnet(), Runtime::new().unwrap());
    shell.create_funded_wallet("phone", 100);
    let shop = shell.create_funded_wallet("shop", 1);
    for (index, name) in NAMES.iter().enumerate() {
        let mut file =
            Network::load(&shell.get_path("devnet/network.toml")).unwrap().get_file().clone();
        for validator in &mut file.validators[2 * index..][..2] {
            validator.endpoint = runtime.block_on(start_proxy(validator.endpoint.clone()));
        }
        shell.write_file(&format!("{name}.toml"), file.to_toml());
    }
    (shell, shop, runtime)
}

fn restore_laptop(shell: &Shell) {
    shell.run_command("wallet export --wallet phone --key-file key.pem");
    shell.run_command("wallet restore --wallet laptop --key-file key.pem --yes");
}

/// Runs `command` in both wallets at once, and returns their exit codes.
fn run_simultaneously(shell: &Shell, command: &str) -> [i32; 2] {
    let run_command = |name| {
        let options = format!("--wallet {name} --network {name}.toml --direct --timeout 90");
        let output = shell.build_command(&format!("{command} {options}")).output().unwrap();
        output.status.code().unwrap()
    };
    thread::scope(|scope| {
        let threads = NAMES.map(|name| scope.spawn(move || run_command(name)));
        threads.map(|thread| thread.join().unwrap())
    })
}

#[test]
fn simultaneous_devices_make_each_payment_once() {
    let (shell, shop, _runtime) = start_distant_network();
    restore_laptop(&shell);
    for _ in 0..ROUND_COUNT {
        assert_eq!(
            run_simultaneously(&shell, &format!("wallet pay --to {shop} --amount 1")),
            [0; 2]
        );
    }
    shell.wait_for_balance("shop", 1 + 2 * ROUND_COUNT);
}

#[test]
fn simultaneous_devices_pay_one_key_and_one_payroll_run_once() {
    let (shell, shop, _runtime) = start_distant_network();
    restore_laptop(&shell);
    shell.write_file("may.csv", format!("address,amount\n{shop},10\n{shop},20\n"));
    let payroll = "wallet payroll may.csv --run-id may --expected-total 30 --yes";
    for command in
        [&format!("wallet pay --to {shop} --amount 5 --idempotency-key order-7"), payroll]
    {
        let exit_codes = run_simultaneously(&shell, command);
        let loser = NAMES[usize::from(exit_codes[0] == 0)];
        assert!(matches!(exit_codes, [0, 11] | [11, 0]), "{command}: {exit_codes:?}");
        shell.expect_error(11, &format!("{command} --wallet {loser}"));
    }
    shell.wait_for_balance("shop", 36);
}

#[test]
fn second_device_reports_a_paid_request_with_a_deadline_as_a_possible_repeat() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("phone", 100);
    let shop = shell.create_funded_wallet("shop", 1);
    restore_laptop(&shell);
    let build_command = |wallet, amount| {
        format!(
            "wallet pay --wallet {wallet} --expires-in 900 quorumpay:{shop}?amount={amount}&reference=7"
        )
    };
    shell.run_command(&build_command("phone", 10));
    for amount in [10, 12] {
        shell.expect_error(11, &build_command("laptop", amount));
    }
    shell.wait_for_balance("shop", 11);
}

#[test]
fn device_confirms_rows_that_another_has_paid_under_another_run_id_or_with_another_amount() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("phone", 100);
    let [shop, clerk] = ["shop", "clerk"].map(|name| shell.create_wallet(name));
    restore_laptop(&shell);
    let build_command = |wallet, run_id, address: &str, amount| {
        shell.write_file("rows.csv", format!("address,amount,memo\n{address},{amount},salary\n"));
        let options = format!("--run-id {run_id} --expected-total {amount} --wallet {wallet}");
        format!("wallet payroll rows.csv {options}")
    };
    shell.run_command(&format!("{} --yes", build_command("laptop", "may", &shop, 10)));
    shell.run_command(&format!("wallet pay --wallet laptop --to {clerk} --amount 1"));
    for option in ["--dry-run", "--yes"] {
        for (run_id, amount) in [("2027-05", 10), ("may", 11)] {
            let command = format!("{} {option}", build_command("phone", run_id, &shop, amount));
            let message = shell.expect_error(11, &command);
            assert!(message.contains("row 2: ") || message.contains(&shop), "{command}: {message}");
        }
    }
    shell.run_command(&format!("{} --yes", build_command("phone", "may", &clerk, 10)));
    shell.run_command(&format!("{} --yes", build_command("phone", "bonus", &shop, 11)));
    let confirmed = build_command("phone", "2027-05", &shop, 10);
    shell.run_command(&format!("{confirmed} --yes --allow-repeat"));
    shell.wait_for_balance("shop", 31);
}

#[test]
fn restored_device_confirms_rows_that_another_has_paid_under_another_run_id() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("phone", 100);
    let [shop, clerk] = ["shop", "clerk"].map(|name| shell.create_wallet(name));
    restore_laptop(&shell);
    shell.write_file("rows.csv", format!("address,amount,memo\n{shop},10,salary\n"));
    let payroll = "wallet payroll rows.csv --expected-total 10 --yes";
    shell.run_command(&format!("{payroll} --wallet phone --run-id 2027-05"));
    shell.run_command(&format!("wallet pay --wallet phone --to {clerk} --amount 1"));
    shell.run_command("wallet restore --wallet laptop --device 2");
    shell.expect_error(11, &format!("{payroll} --wallet laptop --run-id may"));
}

#[test]
fn simultaneous_copies_leave_the_account_unlocked() {
    let (shell, shop, _runtime) = start_distant_network();
    let pay = format!("wallet pay --to {shop} --amount 1");
    shell.run_command(&format!("{pay} --wallet phone"));
    copy_wallet(&shell, "phone", "laptop");
    let exit_codes = run_simultaneously(&shell, &pay);
    assert!(exit_codes.contains(&9), "{exit_codes:?}");
    for name in NAMES {
        shell.run_command(&format!("wallet restore --wallet {name}"));
    }
    assert_eq!(run_simultaneously(&shell, &format!("wallet pay --to {shop} --amount 2")), [0; 2]);
    shell.wait_for_balance("shop", 1 + 2 + 4);
}

#[test]
#[should_panic(expected = "known issue: the flag confirms every unfinished key")]
fn known_issue_resume_confirms_a_payment_that_was_not_waiting() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("phone", 100);
    let shop = shell.create_funded_wallet("shop", 1);
    restore_laptop(&shell);
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let recipient = network.parse_address(&shop).unwrap();
    let output = Output { recipient, amount: Amount(7_000_000), memo: Default::default() };
    let directory = WalletDirectory::open(shell.get_path("laptop")).unwrap();
    let mut machine = directory.open_machine(network.into(), None).unwrap();
    machine.enqueue(&[Payment { key: "order".parse().unwrap(), output }]).unwrap();
    machine.commit_changes().unwrap();
    drop(machine);

    shell.run_command(&format!(
        "wallet pay --wallet phone --to {shop} --amount 7 --idempotency-key order"
    ));
    let output = shell.build_command("wallet resume --wallet laptop --allow-repeat").output();
    let exit_code = output.unwrap().status.code();
    assert_ne!(exit_code, Some(0), "known issue: the flag confirms every unfinished key");
}
