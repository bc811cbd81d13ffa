//! The wallet and certificate commands against a devnet.

use std::{
    cell::Cell,
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    process::{Command, Stdio},
    sync::Arc,
    thread::sleep,
    time::Instant,
};

use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_protocol::{
    Address, Amount, CertificateFile, Memo, Network, Output, testing::TestNetwork,
};
use quorumpay_wallet::{
    Action, IdempotencyKey, KeyOrigin, Payment, Wallet, WalletDirectory, perform_action_with_key,
};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    history::start_lying_indexer,
    network::TestCluster,
    shell::{Shell, expect_exit_code},
};

pub fn copy_wallet(shell: &Shell, source: &str, destination: &str) {
    fs::create_dir(shell.get_path(destination)).unwrap();
    for name in ["wallet.toml", "key.pem", "state.redb"] {
        fs::copy(shell.get_path(source).join(name), shell.get_path(destination).join(name))
            .unwrap();
    }
}

/// Stores an unsigned payment for each of `keys`.
fn enqueue_payments(shell: &Shell, wallet: &str, recipient: &str, keys: &[&str]) {
    enqueue_amounts(shell, wallet, recipient, keys.iter().map(|key| (*key, Amount(5))));
}

fn enqueue_amounts<'a>(
    shell: &Shell,
    wallet: &str,
    recipient: &str,
    amounts: impl IntoIterator<Item = (&'a str, Amount)>,
) {
    let network = Arc::new(Network::load(&shell.get_path("devnet/network.toml")).unwrap());
    let recipient = network.parse_address(recipient).unwrap();
    let directory = WalletDirectory::open(shell.get_path(wallet)).unwrap();
    let mut machine = directory.open_machine(network, None).unwrap();
    for (key, amount) in amounts {
        let output = Output { recipient, amount, memo: Memo::default() };
        machine.enqueue(&[Payment { key: key.parse().unwrap(), output }]).unwrap();
    }
    machine.commit_changes().unwrap();
}

#[test]
fn wallet_killed_at_any_point_pays_exactly_once() {
    const KILL_COUNT: u32 = 20;
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    let pay = format!("wallet pay --wallet alice --to {} --amount 1", shell.create_wallet("bob"));
    let start = Instant::now();
    shell.run_command(&pay);
    let duration = start.elapsed();

    for index in 0..KILL_COUNT {
        let pay = format!("{pay} --idempotency-key order-{index}");
        let process = shell.spawn_command(&pay);
        sleep(duration * index / KILL_COUNT);
        drop(process);
        let resumed = shell.run_command("wallet resume --wallet alice");
        let result = shell.run_command(&pay);
        assert_eq!(result["sequence"], index + 1);
        // `resume` alone has made the payment, unless the kill preceded its first commit.
        assert_eq!(result["is_repeat"], resumed["next_sequence"] == index + 2);
    }
    let account = shell.wait_for_balance("bob", (KILL_COUNT + 1).into());
    assert_eq!(account["credit_count"], KILL_COUNT + 1);
}

/// Has the wallet `alice` sign the payment of the command `pay` without sending it. That command then fails to
/// complete it, because no gateway answers.
fn leave_payment_pending(shell: &Shell, pay: &str) {
    let find_option = |name| pay.split_whitespace().skip_while(|word| *word != name).nth(1);
    let network = Arc::new(Network::load(&shell.get_path("devnet/network.toml")).unwrap());
    let output = Output {
        recipient: network.parse_address(find_option("--to").unwrap()).unwrap(),
        amount: find_option("--amount").unwrap().parse().unwrap(),
        memo: Memo::default(),
    };
    let key = find_option("--idempotency-key")
        .map_or_else(IdempotencyKey::generate, |key| key.parse().unwrap());
    let directory = WalletDirectory::open(shell.get_path("alice")).unwrap();
    let account_key = Arc::new(directory.read_key_file().unwrap().decode_key(None).unwrap());
    let mut machine = directory.open_machine(network.clone(), None).unwrap();
    machine.require_agreement();
    machine.enqueue(&[Payment { key, output }]).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async move {
        let client = Client::connect(network, ClientConfig::new(Route::Direct));
        loop {
            let now = machine.get_next_timeout().unwrap();
            match machine.poll(now).unwrap().action.unwrap() {
                Action::Submit(..) => break,
                action => {
                    let result =
                        perform_action_with_key(client.clone(), account_key.clone(), action, 0);
                    machine.handle_result(now, result.await);
                }
            }
        }
    });
    // After 5 s, the wallet would start moving to other routes.
    let output = shell.build_command(&format!("{pay} --timeout 1")).output().unwrap();
    assert_eq!(output.status.code(), Some(6), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("wallet resume"));
}

#[test]
fn new_payment_reports_the_pending_one_and_a_retry_is_not_a_second_payment() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    let pay = format!("wallet pay --wallet alice --to {}", shell.create_wallet("bob"));
    shell.run_command(&format!("{pay} --amount 8"));
    shell.signal_processes("gateway", Signal::KILL);

    leave_payment_pending(&shell, &format!("{pay} --amount 1"));
    let retry = shell.run_command(&format!("{pay} --amount 1 --direct"));
    assert_eq!(retry["is_repeat"], true);

    leave_payment_pending(&shell, &format!("{pay} --amount 2"));
    let other = shell.run_command(&format!("{pay} --amount 4 --direct"));
    assert_eq!(
        (&other["is_repeat"], &other["resumed"][0]["amount"]),
        (&false.into(), &"2.000000".into())
    );
    assert_eq!(shell.wait_for_balance("bob", 15)["credit_count"], 4);
}

#[test]
fn invalid_payments_have_distinct_exit_codes_and_sign_nothing() {
    let shell = Shell::start_devnet();
    let address = shell.create_funded_wallet("alice", 10);
    let pay = format!("wallet pay --wallet alice --to {address}");
    shell.expect_error(2, &pay);
    shell.expect_error(2, &format!("{pay} --amount 1 --memo --idempotency-key=a"));
    for arguments in
        ["q --amount 1", " --amount 0", " --amount -1", " --amount 1,50", " --amount 0.0000001"]
    {
        shell.expect_error(3, &format!("{pay}{arguments}"));
    }
    shell.expect_error(3, &format!("{pay} --amount 1 --memo {}", "m".repeat(65)));
    shell.expect_error(3, &format!("{pay} --amount 1 --certificate missing/out"));
    shell.expect_error(5, &format!("{pay} --amount 10.000001"));
    shell.expect_error(3, "wallet new --wallet alice");
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let zero = network.format_address(&Address([0; 32]));
    let message =
        shell.expect_error(3, &format!("wallet pay --wallet alice --to {zero} --amount 1"));
    assert!(message.contains("small order"), "{message}");

    assert_eq!(shell.run_command(&format!("{pay} --amount 1 --idempotency-key a"))["sequence"], 0);
    shell.expect_error(10, &format!("{pay} --amount 2 --idempotency-key a"));
    let _lock = quorumpay_storage::FileLock::acquire(shell.get_path("alice")).unwrap();
    shell.expect_error(8, &format!("{pay} --amount 1"));
}

#[test]
fn certificate_verifies_only_unchanged_and_for_the_expected_payment() {
    let shell = Shell::start_devnet();
    let (alice, bob) = (shell.create_funded_wallet("alice", 10), shell.create_wallet("bob"));
    let pay = format!(
        "wallet pay --wallet alice --to {bob} --amount 2.5 --memo order-7 --idempotency-key a"
    );
    let payment = shell.run_command(&format!("{pay} --certificate first"));
    shell.run_command(&format!("{pay} --certificate second"));
    let mut bytes = fs::read(shell.get_path("first")).unwrap();
    assert_eq!(bytes, fs::read(shell.get_path("second")).unwrap());

    let result = shell
        .run_command(&format!("certificate verify first --to {bob} --amount 2.50 --memo order-7"));
    assert_eq!(
        (&result["transfer_id"], &result["from"]),
        (&payment["transfer_id"], &alice.as_str().into())
    );
    for expectation in [&format!("--to {alice}"), "--amount 2.51", "--memo order-8"] {
        shell.expect_error(4, &format!("certificate verify first {expectation}"));
    }
    shell.run_command("wallet receive first --wallet bob");
    shell.expect_error(4, "wallet receive first --wallet alice");

    *bytes.last_mut().unwrap() ^= 1;
    for changed in [&bytes[..], &bytes[..100], b""] {
        shell.write_file("changed", changed);
        shell.expect_error(4, "certificate verify changed");
    }
}

#[test]
fn outdated_copy_and_exported_key_pay_only_after_a_restore() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    let pay = format!("wallet pay --to {} --amount 1 --wallet", shell.create_wallet("bob"));
    copy_wallet(&shell, "alice", "copy");
    copy_wallet(&shell, "alice", "idle");
    shell.run_command(&format!("{pay} alice"));
    shell.run_command(&format!("{pay} alice"));

    shell.expect_error(9, &format!("{pay} copy"));
    shell.expect_error(9, "wallet resume --wallet copy");
    shell.expect_error(9, "wallet resume --wallet idle");
    assert_eq!(shell.run_command("wallet restore --wallet copy --yes")["next_sequence"], 2);
    shell.expect_error(11, &format!("{pay} copy"));
    assert_eq!(shell.run_command(&format!("{pay} copy --allow-repeat"))["sequence"], 2);

    let run_with_passphrase = |passphrase, exit_code, arguments: &str| {
        expect_exit_code(
            shell.build_command(arguments).env("QUORUMPAY_PASSPHRASE", passphrase),
            exit_code,
        )
    };
    run_with_passphrase("secret", 0, "wallet export --wallet alice --key-file alice.pem --encrypt");
    shell.signal_processes("validator-3", Signal::KILL);
    let restore = "wallet restore --wallet new --key-file alice.pem";
    run_with_passphrase("wrong", 12, restore);
    run_with_passphrase("secret", 11, restore);
    run_with_passphrase("secret", 9, &format!("{pay} new"));
    run_with_passphrase("secret", 0, &format!("{restore} --yes"));
    shell.expect_error(12, &format!("{pay} new"));
    assert_eq!(
        run_with_passphrase("secret", 0, &format!("{pay} new --allow-repeat"))["sequence"],
        3
    );
    shell.wait_for_balance("bob", 4);
}

#[test]
fn payment_that_timed_out_unsigned_is_not_made_later() {
    let shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 100);
    let pay = format!(
        "wallet pay --wallet alice --to {} --idempotency-key a",
        shell.create_wallet("bob")
    );
    shell.signal_processes("validator", Signal::STOP);
    let message = shell.expect_error(7, &format!("{pay} --amount 500 --timeout 1"));
    assert!(message.contains("will not make it"), "{message}");
    shell.signal_processes("validator", Signal::CONT);
    shell.run_command(&format!(
        "wallet pay --wallet devnet/wallets/treasury --to {alice} --amount 1000"
    ));
    shell.run_command(&format!("{pay} --amount 3"));
    shell.wait_for_balance_less_fees("alice", 1097, 1);
}

#[test]
fn restored_backup_repeats_no_payroll_without_confirmation() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    let bob = shell.create_wallet("bob");
    copy_wallet(&shell, "alice", "backup");
    copy_wallet(&shell, "alice", "other");
    shell.write_file("may.csv", format!("address,amount,memo\n{bob},10,May\n"));
    let payroll = "wallet payroll may.csv --run-id may --expected-total 10 --yes --wallet";
    let pay = format!("wallet pay --to {bob} --amount 1 --wallet");
    shell.run_command(&format!("{payroll} alice"));
    // Validators serve only the last certificate, so the payroll's must come from the indexer.
    shell.run_command(&format!("{pay} alice --memo 1"));

    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let failing_restore =
        format!("wallet restore --indexer {}/absent --wallet", network.get_file().indexers[0]);
    assert_eq!(
        shell.run_command(&format!("{failing_restore} backup"))["missing_transfer_count"],
        1
    );
    let message = shell.expect_error(11, &format!("{pay} backup --memo 2"));
    assert!(message.contains("--accept-missing-history"), "{message}");

    assert_eq!(shell.run_command("wallet restore --wallet backup")["missing_transfer_count"], 0);
    for option in ["", "--dry-run"] {
        let message = shell.expect_error(11, &format!("{payroll} backup {option}"));
        assert!(message.contains(&bob) && message.contains("--allow-repeat"), "{message}");
    }
    shell.run_command(&format!("{pay} backup --memo 2"));
    shell.wait_for_balance("bob", 12);
    shell.run_command(&format!("{payroll} backup --allow-repeat"));

    shell.run_command(&format!("{failing_restore} other --accept-missing-history"));
    shell.run_command(&format!("{pay} other --memo 3"));
    shell.wait_for_balance("bob", 23);
}

#[test]
fn closed_standard_output_is_not_an_error() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let shell = Shell::new();
    let output = shell
        .build_command("completions bash")
        .stdout(writer)
        .stderr(Stdio::piped())
        .output()
        .unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(0), Vec::new()));
}

#[test]
fn pending_lists_payments_and_cancel_all_ends_the_signed_one_too() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    let bob = shell.create_wallet("bob");
    shell.run_command(&format!("wallet pay --wallet alice --to {bob} --amount 20"));
    shell.signal_processes("gateway", Signal::KILL);
    leave_payment_pending(
        &shell,
        &format!("wallet pay --wallet alice --to {bob} --amount 1 --idempotency-key signed"),
    );
    enqueue_payments(&shell, "alice", &bob, &["a", "b"]);

    let list_payments = |command: &str, member: &str| {
        let document = shell.run_command(&format!("wallet {command} --wallet alice"));
        let payments = document[member].as_array().unwrap().iter();
        Value::from_iter(payments.map(|each| json!([each["idempotency_key"], each["is_signed"]])))
    };
    assert_eq!(
        list_payments("pending", "unfinished"),
        json!([["signed", true], ["a", false], ["b", false]])
    );
    copy_wallet(&shell, "alice", "original");
    assert_eq!(
        list_payments("cancel --all", "cancelled"),
        json!([["signed", true], ["a", false], ["b", false]])
    );
    enqueue_payments(&shell, "alice", &bob, &["c", "d"]);
    assert!(shell.expect_error(3, "wallet cancel --wallet alice c typo").contains("typo"));
    assert_eq!(list_payments("cancel d", "cancelled"), json!([["d", false]]));
    // The copy from before the cancellations makes none of the payments either.
    shell.expect_error(9, "wallet resume --wallet original --direct");
    shell.run_command("wallet resume --wallet alice --direct");
    assert_eq!(shell.run_command("wallet balance --wallet bob --direct")["balance"], "20.000000");
}

#[test]
fn two_devices_make_equal_payments_without_a_restore() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("phone", 100);
    let shop = shell.create_wallet("shop");
    shell.run_command("wallet export --wallet phone --key-file key.pem");
    shell.run_command("wallet restore --wallet phone --device 1");
    shell.run_command("wallet restore --wallet laptop --key-file key.pem --device 2");
    shell.expect_error(3, "wallet restore --wallet laptop --device 1");
    copy_wallet(&shell, "phone", "backup");
    let pay = |name| format!("wallet pay --wallet {name} --to {shop} --amount 5");
    for name in ["phone", "phone", "laptop", "phone", "laptop"] {
        shell.run_command(&pay(name));
    }
    shell.write_file("may.csv", format!("address,amount\n{shop},1\n"));
    shell.expect_error(9, "wallet payroll may.csv --run-id may --dry-run --wallet backup");
    shell.expect_error(9, &pay("backup"));
    shell.run_command("wallet payroll may.csv --run-id may --dry-run --wallet phone");
    shell.wait_for_balance("shop", 25);
}

#[test]
fn payment_without_a_key_is_retried_until_a_command_has_printed_it() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    let pay = format!("wallet pay --wallet alice --to {} --amount 1", shell.create_wallet("bob"));
    let fail_output = || {
        let full_device = fs::OpenOptions::new().write(true).open("/dev/full").unwrap();
        assert!(!shell.build_command(&pay).stdout(full_device).status().unwrap().success());
    };
    fail_output();
    assert_eq!(shell.run_command(&pay)["is_repeat"], true);
    fail_output();
    assert_eq!(shell.run_command("wallet resume --wallet alice")["resumed"][0]["sequence"], 1);
    assert_eq!(shell.run_command(&pay)["is_repeat"], false);

    shell.signal_processes("gateway", Signal::KILL);
    leave_payment_pending(&shell, &pay);
    shell.run_command("wallet restore --wallet alice --direct --yes");
    let retry = shell.run_command(&format!("{pay} --direct"));
    assert_eq!((&retry["is_repeat"], &retry["sequence"]), (&true.into(), &3.into()));
}

/// Returns a key that starts with `prefix`, and whose tag equals that of the run `may` only if `is_colliding`. A random
/// key has that tag once in 32,768.
fn find_laptop_key(shell: &Shell, prefix: &str, is_colliding: bool) -> String {
    let address = WalletDirectory::open(shell.get_path("laptop")).unwrap().get_address();
    let compute_tag = |name: &str| {
        let [low, high, ..] = quorumpay_crypto::sha256(&[&address.0, name.as_bytes()]);
        [low, high & 0x7f]
    };
    let run_tag = compute_tag("payroll-ee4d988c65de860fabbfbcd27f73d50b");
    let mut keys = (0..).map(|index| format!("{prefix}-{index}"));
    keys.find(|key| (compute_tag(key) == run_tag) == is_colliding).unwrap()
}

/// Returns the payee, after the device `phone` has missed two transfers. Validators serve only the last.
/// `outage.toml` lists the indexers that `build_indexer_urls` derives from the real one.
fn leave_device_behind(
    shell: &Shell,
    build_indexer_urls: impl FnOnce(&str) -> Vec<String>,
) -> String {
    shell.create_funded_wallet("phone", 100);
    let shop = shell.create_wallet("shop");
    copy_wallet(shell, "phone", "laptop");
    for (number, name) in ["phone", "laptop"].iter().enumerate() {
        shell.run_command(&format!("wallet restore --wallet {name} --device {number} --yes"));
    }
    for name in ["first", "second"] {
        let key = find_laptop_key(shell, name, false);
        shell.run_command(&format!(
            "wallet pay --wallet laptop --to {shop} --amount 1 --idempotency-key {key}"
        ));
    }
    let mut file =
        Network::load(&shell.get_path("devnet/network.toml")).unwrap().get_file().clone();
    file.indexers = build_indexer_urls(&file.indexers[0]);
    shell.write_file("outage.toml", file.to_toml());
    shop
}

#[test]
fn device_makes_its_stored_payment_after_an_indexer_outage() {
    let shell = Shell::start_devnet();
    let shop = leave_device_behind(&shell, |url| vec![url.replace("http:", "https:")]);
    enqueue_payments(&shell, "phone", &shop, &["a"]);
    shell.expect_error(6, "wallet resume --wallet phone --network outage.toml --timeout 3");
    assert_eq!(shell.run_command("wallet resume --wallet phone")["resumed"][0]["sequence"], 2);
}

#[test]
fn dry_run_of_a_device_needs_an_indexer_for_queued_rows() {
    let shell = Shell::start_devnet();
    let shop = leave_device_behind(&shell, |url| vec![url.replace("http:", "https:")]);
    let row_key = "payroll-ee4d988c65de860fabbfbcd27f73d50b-0";
    enqueue_payments(&shell, "phone", &shop, &[row_key]);
    shell.write_file("may.csv", format!("address,amount\n{shop},0.000005\n"));
    let dry_run = "wallet payroll may.csv --run-id may --dry-run --wallet phone";
    assert_eq!(shell.run_command(dry_run)["unfinished"]["row_count"], 1);
    for option in ["", " --allow-repeat"] {
        shell.expect_error(9, &format!("{dry_run} --network outage.toml --timeout 3{option}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dry_run_of_a_device_retries_a_failing_indexer() {
    let (shell, request_count) = (Shell::start_devnet(), Cell::new(0));
    let shop = leave_device_behind(&shell, |url| {
        vec![start_lying_indexer(url.into(), move |_, body| {
            // One check for copies makes four attempts.
            if request_count.replace(request_count.get() + 1) < 6 {
                body.clear();
            }
        })]
    });
    shell.write_file("may.csv", format!("address,amount\n{shop},2\n"));
    shell.run_command(
        "wallet payroll may.csv --run-id may --dry-run --wallet phone --network outage.toml",
    );
}

#[test]
fn confirmed_payroll_of_a_device_does_not_need_an_indexer() {
    let shell = Shell::start_devnet();
    let shop = leave_device_behind(&shell, |url| vec![url.replace("http:", "https:")]);
    shell.write_file("may.csv", format!("address,amount\n{shop},1\n"));
    let summary = shell.run_command(
        "wallet payroll may.csv --wallet phone --network outage.toml --run-id may --expected-total 1 --yes --allow-repeat",
    );
    assert_eq!(summary["paid"]["row_count"], 1);
}

#[test]
fn confirmed_payment_of_a_device_does_not_need_a_silent_indexer() {
    let (shell, listener) = (Shell::start_devnet(), TcpListener::bind("127.0.0.1:0").unwrap());
    let shop =
        leave_device_behind(&shell, |_| vec![format!("http://{}", listener.local_addr().unwrap())]);
    shell.run_command(&format!(
        "wallet pay --wallet phone --network outage.toml --to {shop} --amount 1 --allow-repeat --timeout 55"
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn receive_delivers_the_certificates_of_an_earlier_outage() {
    const MAX_RECEIVED_CERTIFICATES: u64 = 64;
    let (test, shell) = (TestCluster::start(&[100]).await, Shell::new());
    shell.write_file("network.toml", test.get_network().get_file().to_toml());
    let build_file = |sequence| {
        CertificateFile::from(test.keys.certify_transfer(&test.keys.sign_transfer(
            0,
            sequence,
            &[(1, 1)],
        )))
    };
    let key = TestNetwork::derive_account_key(1);
    let directory =
        WalletDirectory::create(shell.get_path("shop"), &key, KeyOrigin::Generated, None);
    let mut machine = directory.unwrap().open_machine(test.get_network().clone(), None).unwrap();
    for sequence in 0..MAX_RECEIVED_CERTIFICATES {
        machine.receive_certificate(build_file(sequence)).unwrap();
    }
    machine.commit_changes().unwrap();
    drop(machine);
    shell.write_file("last", build_file(MAX_RECEIVED_CERTIFICATES).encode());
    shell.run_command("wallet receive last --wallet shop --network network.toml");
}

#[test]
fn dry_run_reserves_the_funds_of_unfinished_payments() {
    let shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 1);
    shell.write_file("may.csv", format!("address,amount\n{alice},1\n"));
    let dry_run = "wallet payroll may.csv --run-id may --dry-run --wallet alice";
    shell.run_command(dry_run);
    enqueue_payments(&shell, "alice", &shell.create_wallet("bob"), &["a"]);
    let message = shell.expect_error(5, dry_run);
    assert!(message.contains("the balance is 1.000000"), "{message}");
    assert!(message.contains("includes 0.000005 of unfinished payments"), "{message}");
}

#[test]
fn dry_run_of_an_outdated_copy_with_an_unfinished_payment_needs_a_restore() {
    let shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 10);
    copy_wallet(&shell, "alice", "backup");
    enqueue_payments(&shell, "backup", &alice, &["a"]);
    shell.write_file("may.csv", format!("address,amount\n{},1\n", shell.create_wallet("bob")));
    shell
        .run_command("wallet payroll may.csv --run-id may --expected-total 1 --yes --wallet alice");
    shell.wait_for_balance("bob", 1);
    shell.expect_error(9, "wallet payroll may.csv --run-id may --dry-run --wallet backup");
}

/// Writes a payroll of 40 and 41 for the device `phone`, whose balance is about 98. Returns its payee, and
/// the command with which another device spends 50.
fn prepare_device_payroll(shell: &Shell) -> (String, String) {
    let shop = leave_device_behind(shell, |url| vec![url.into()]);
    shell.write_file("may.csv", format!("address,amount\n{shop},40\n{shop},41\n"));
    let key = find_laptop_key(shell, "third", false);
    let pay = format!("wallet pay --wallet laptop --to {shop} --amount 50 --idempotency-key {key}");
    (shop, pay)
}

/// Queues the first rows of the run `may` in `wallet`, as a killed payroll does.
fn enqueue_rows(shell: &Shell, wallet: &str, recipient: &str, coin_amounts: &[u64]) {
    let format_key = |index| format!("payroll-ee4d988c65de860fabbfbcd27f73d50b-{index}");
    let keys = Vec::from_iter((0..coin_amounts.len()).map(format_key));
    let amounts = coin_amounts.iter().map(|coins| Amount(coins * 1_000_000));
    enqueue_amounts(shell, wallet, recipient, keys.iter().map(String::as_str).zip(amounts));
}

#[test]
fn payroll_reports_the_rows_that_it_has_paid_before_its_funds_ran_out() {
    let shell = Shell::start_devnet();
    let (shop, pay) = prepare_device_payroll(&shell);
    enqueue_rows(&shell, "phone", &shop, &[40, 41]);
    shell.run_command(&pay);
    shell.wait_for_balance("shop", 52);
    let payroll = "wallet payroll may.csv --run-id may --wallet phone";
    shell.expect_error(5, &format!("{payroll} --dry-run"));
    let message = shell.expect_error(1, &format!("{payroll} --expected-total 81 --yes"));
    assert!(message.contains("paid 40.000000 in 1 other row(s)"), "{message}");
    assert!(!message.contains("nothing was signed"), "{message}");
    // `--only-new-rows` would skip the unpaid row, and the command has no `--results`.
    assert!(!message.contains("--"), "{message}");
}

#[test]
#[should_panic(expected = "a transfer of another device has just paid 1 row(s)")]
fn known_issue_payment_with_the_tag_of_a_run_makes_its_row_a_possible_repeat() {
    let shell = Shell::start_devnet();
    let shop = leave_device_behind(&shell, |url| vec![url.into()]);
    enqueue_rows(&shell, "phone", &shop, &[40]);
    let key = find_laptop_key(&shell, "third", true);
    shell.run_command(&format!(
        "wallet pay --wallet laptop --to {shop} --amount 5 --idempotency-key {key}"
    ));
    shell.write_file("may.csv", format!("address,amount\n{shop},40\n"));
    shell.run_command(
        "wallet payroll may.csv --run-id may --wallet phone --expected-total 40 --yes",
    );
}

#[test]
fn payroll_that_pays_its_queued_rows_but_no_new_row_exits_with_1() {
    let shell = Shell::start_devnet();
    let (alice, bob) = (shell.create_funded_wallet("alice", 10), shell.create_wallet("bob"));
    enqueue_rows(&shell, "alice", &bob, &[9]);
    shell.write_file("may.csv", format!("address,amount\n{bob},9\n{alice},2\n"));
    let payroll = "wallet payroll may.csv --run-id may --wallet alice --expected-total 11 --yes --only-new-rows";
    let message = shell.expect_error(1, payroll);
    assert!(message.contains("1 row(s) of 2.000000 in total are unpaid"), "{message}");
    assert!(message.contains("paid 9.000000 in 1 other row(s)"), "{message}");
    assert!(!message.contains("nothing was signed"), "{message}");
    shell.wait_for_balance("bob", 9);
}

/// An unfunded payment behind the queued row waits for a credit until after the timeout.
#[test]
fn payroll_that_has_paid_a_row_does_not_exit_as_not_sent() {
    let shell = Shell::start_devnet();
    let (alice, bob) = (shell.create_funded_wallet("alice", 10), shell.create_wallet("bob"));
    enqueue_rows(&shell, "alice", &bob, &[5]);
    enqueue_amounts(&shell, "alice", &bob, [("unfunded", Amount(100_000_000))]);
    shell.write_file("may.csv", format!("address,amount\n{bob},5\n{alice},2\n"));
    let payroll = "wallet payroll may.csv --run-id may --wallet alice --expected-total 7 --yes --only-new-rows --timeout 1 --results results.csv";
    let output = shell.build_command(payroll).output().unwrap();
    // On a slow machine, the timeout can also precede the first row.
    let has_paid = shell.read_file("results.csv").contains("\"paid\"");
    assert!(!has_paid || output.status.code() == Some(1), "{output:?}");
}

#[test]
fn dry_run_states_the_total_of_all_rows_and_the_account_balance() {
    let shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 5);
    let bob = shell.create_funded_wallet("bob", 1);
    enqueue_rows(&shell, "alice", &bob, &[4, 2]);
    shell.write_file("may.csv", format!("address,amount\n{bob},4\n{bob},2\n{alice},3\n"));
    let dry_run = "wallet payroll may.csv --run-id may --wallet alice --dry-run --only-new-rows";
    let message = shell.expect_error(5, dry_run);
    assert!(message.contains("9.000000 is needed and the balance is 5.000000"), "{message}");
}

#[test]
fn dry_run_counts_one_opening_fee_for_each_recipient_of_queued_rows() {
    let shell = Shell::start_devnet();
    let (alice, bob) = (shell.create_funded_wallet("alice", 6), shell.create_wallet("bob"));
    enqueue_rows(&shell, "alice", &bob, &[4, 2]);
    shell.write_file("may.csv", format!("address,amount\n{bob},4\n{bob},2\n"));
    let payroll = "wallet payroll may.csv --run-id may --wallet alice";
    let message = shell.expect_error(5, &format!("{payroll} --dry-run"));
    assert!(message.contains("6.000000 and opening fees of 0.010000 are needed"), "{message}");

    shell.run_command(&format!(
        "wallet pay --wallet devnet/wallets/treasury --to {alice} --amount 2"
    ));
    shell.wait_for_balance("alice", 8);
    shell.write_file("may.csv", format!("address,amount\n{bob},4\n{bob},2\n{alice},1.99\n"));
    shell.run_command(&format!("{payroll} --dry-run --only-new-rows"));
}

#[test]
fn earlier_payment_and_row_share_one_opening_fee() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 10);
    let bob = shell.create_wallet("bob");
    enqueue_amounts(&shell, "alice", &bob, [("a", Amount(4_000_000))]);
    shell.write_file("may.csv", format!("address,amount\n{bob},5.99\n"));
    let payroll = "wallet payroll may.csv --run-id may --wallet alice --expected-total 5.99";
    let summary = shell.run_command(&format!("{payroll} --dry-run"));
    assert_eq!(summary["unpaid_opening_fees"], "0.000000");
    shell.run_command(&format!("{payroll} --yes"));
    shell.wait_for_balance("alice", 0);
}

#[test]
fn refused_earlier_payment_leaves_the_opening_fee_to_the_row() {
    let shell = Shell::start_devnet();
    let (alice, bob) = (shell.create_funded_wallet("alice", 10), shell.create_wallet("bob"));
    enqueue_amounts(&shell, "alice", &bob, [("a", Amount(11_000_000))]);
    shell.write_file("may.csv", format!("address,amount\n{alice},1\n{bob},9\nTotal,10"));
    for option in ["--dry-run", "--yes"] {
        let payroll = format!("wallet payroll may.csv --run-id may --wallet alice {option}");
        let message = shell.expect_error(5, &payroll);
        assert!(message.contains("10.000000 and opening fees of 0.010000 are needed"), "{message}");
    }
}

/// Runs `command` in a terminal, and answers its prompt with yes after `operation`. Returns the exit code and the later output.
fn confirm_after(shell: &Shell, command: &str, operation: impl FnOnce()) -> (Option<i32>, String) {
    const RUN_IN_TERMINAL: &str =
        "import os, pty, sys; sys.exit(os.waitstatus_to_exitcode(pty.spawn(sys.argv[1:])))";
    let payroll = shell.build_command(command);
    let mut terminal = Command::new("python3")
        .args(["-c", RUN_IN_TERMINAL])
        .arg(payroll.get_program())
        .args(payroll.get_args())
        .envs(payroll.get_envs().filter_map(|(name, value)| Some((name, value?))))
        .current_dir(shell.get_path(""))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut output = BufReader::new(terminal.stdout.take().unwrap());
    output.skip_until(b'?').unwrap();
    operation();
    terminal.stdin.as_mut().unwrap().write_all(b"y\n").unwrap();
    let text = std::io::read_to_string(output).unwrap();
    (terminal.wait().unwrap().code(), text)
}

#[test]
fn payroll_pays_no_fee_for_an_account_that_is_opened_during_the_prompt() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("firm", 100);
    let [ana, ben] = ["ana", "ben"].map(|name| shell.create_wallet(name));
    shell.write_file("may.csv", format!("address,amount\n{ana},10\n{ben},10\n"));
    let (exit_code, text) =
        confirm_after(&shell, "wallet payroll may.csv --run-id may --wallet firm", || {
            shell.run_command(&format!(
                "wallet pay --wallet devnet/wallets/treasury --to {ana} --amount 1"
            ));
            shell.wait_for_balance("ana", 1);
        });
    assert_eq!(exit_code, Some(0), "{text}");
    assert!(text.contains(r#""paid_opening_fees":"0.010000""#), "{text}");
}

#[test]
fn payroll_checks_its_funds_again_after_the_prompt() {
    let shell = Shell::start_devnet();
    let (_, pay) = prepare_device_payroll(&shell);
    let (exit_code, text) =
        confirm_after(&shell, "wallet payroll may.csv --run-id may --wallet phone", || {
            shell.run_command(&pay);
            shell.wait_for_balance("shop", 52);
        });
    assert_eq!(exit_code, Some(5), "{text}");
    assert!(text.contains("81.000000 is needed") && !text.contains("other row"), "{text}");
}

#[test]
fn payroll_from_a_pipe_writes_its_results() {
    let shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 1);
    let (reader, mut writer) = std::io::pipe().unwrap();
    write!(writer, "address,amount\n{alice},1\n").unwrap();
    drop(writer);
    let payroll = "wallet payroll /dev/stdin --run-id may --expected-total 1 --yes --wallet alice --results out.csv";
    expect_exit_code(shell.build_command(payroll).stdin(reader), 0);
    assert!(shell.read_file("out.csv").contains("paid"));
}

#[test]
fn command_fails_once_if_the_wallet_refuses_an_earlier_payment() {
    let shell = Shell::start_devnet();
    let bob = shell.create_wallet("bob");
    shell.run_command(&format!(
        "wallet pay --wallet devnet/wallets/treasury --to {bob} --amount 0.000004"
    ));
    enqueue_payments(&shell, "bob", &bob, &["a"]);
    shell.write_file("may.csv", format!("address,amount\n{bob},0.000001\n"));
    let payroll =
        "wallet payroll may.csv --run-id may --expected-total 0.000001 --yes --wallet bob";
    assert!(shell.expect_error(1, payroll).contains("refused 1 payment(s)"));
    assert_eq!(shell.run_command(payroll)["already_paid"]["row_count"], 1);
}

/// Returns the exit code of `cancel` in a copy of the wallet `alice`, after `payer` has paid the same row
/// under `key`.
fn cancel_in_backup(shell: &Shell, (payer, key): (&str, &str), is_online: bool) -> Option<i32> {
    let bob = shell.create_wallet("bob");
    for (wallet, key) in [("alice", "a"), (payer, key)] {
        enqueue_amounts(shell, wallet, &bob, [(key, Amount(1_000_000))]);
    }
    copy_wallet(shell, "alice", "backup");
    shell.run_command(&format!("wallet resume --wallet {payer}"));
    shell.wait_for_balance("bob", 1);
    if !is_online {
        shell.signal_processes("validator", Signal::KILL);
    }
    let output = shell.build_command("wallet cancel --wallet backup a").output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(text.contains(&bob), "the output lacks the dropped payment: {text}");
    output.status.code()
}

#[test]
fn backup_reports_no_paid_row_as_cancelled() {
    for (is_device, payer, expected) in [
        (false, ("alice", "a"), 9),
        (true, ("alice", "a"), 9),
        (true, ("other", "a"), 9),
        (true, ("other", "b"), 0),
    ] {
        let shell = Shell::start_devnet();
        shell.create_funded_wallet("alice", 100);
        if is_device {
            copy_wallet(&shell, "alice", "other");
            shell.run_command("wallet restore --wallet alice --device 0 --yes");
            shell.run_command("wallet restore --wallet other --device 1 --yes");
        }
        assert_eq!(cancel_in_backup(&shell, payer, true), Some(expected), "{is_device}, {payer:?}");
    }
}

#[test]
fn offline_backup_does_not_report_a_paid_row_as_cancelled() {
    let mut shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    assert_eq!(cancel_in_backup(&shell, ("alice", "a"), false), Some(7));
    let unfinished = &shell.run_command("wallet pending --wallet backup")["unfinished"];
    assert_eq!(unfinished[0]["is_cancelling"], true);
    shell.stop_devnet(Signal::TERM);
    shell.run_devnet();
    shell.expect_error(9, "wallet cancel --wallet backup a");
}

/// An empty account proves that no copy has proposed, and the earlier payment waits for a credit.
#[test]
fn payment_behind_an_unfunded_one_is_not_sent() {
    let shell = Shell::start_devnet();
    let alice = shell.create_wallet("alice");
    let pay = format!("wallet pay --wallet alice --to {alice} --amount 2 --timeout 1");
    // On a slow machine, the first state query or the refusal can outlast or precede the timeout.
    let mut exit_codes = (0..8).map(|attempt| {
        enqueue_payments(&shell, "alice", &alice, &[&attempt.to_string()]);
        shell.build_command(&pay).output().unwrap().status.code()
    });
    assert_eq!(exit_codes.find(|code| !matches!(code, Some(5 | 7))), Some(Some(14)));
}

#[test]
fn cancellation_of_all_needs_a_quorum_even_without_an_unfinished_payment() {
    let mut shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    shell.run_command("wallet cancel --wallet alice --all");
    shell.stop_devnet(Signal::TERM);
    assert!(shell.expect_error(7, "wallet cancel --wallet alice --all").contains("proposed"));
}

#[test]
fn next_command_completes_an_offline_cancellation() {
    let mut shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 100);
    enqueue_payments(&shell, "alice", &alice, &["a"]);
    shell.stop_devnet(Signal::TERM);
    shell.expect_error(7, "wallet cancel --wallet alice a");
    shell.run_devnet();
    let report = shell.run_command("wallet resume --wallet alice");
    assert!(report["resumed"][0]["reason"].as_str().unwrap().contains("was cancelled"), "{report}");
    // The key's generator owns slot 0, which the check closes.
    assert_eq!(report["next_sequence"], 1);
}

#[test]
fn offline_cancellation_reports_a_final_payment_beside_an_unfinished_one() {
    let mut shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 100);
    shell.run_command(&format!(
        "wallet pay --wallet alice --to {alice} --amount 1 --idempotency-key paid"
    ));
    enqueue_payments(&shell, "alice", &alice, &["a"]);
    shell.stop_devnet(Signal::TERM);
    let message = shell.expect_error(17, "wallet cancel --wallet alice paid a");
    assert!(message.contains("\"paid\" is final") && message.contains("cannot check"), "{message}");
}

#[test]
fn cancel_finishes_no_signed_payment() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    let bob = shell.create_wallet("bob");
    let pay = format!("wallet pay --wallet alice --to {bob}");
    shell.run_command(&format!("{pay} --amount 20"));
    shell.signal_processes("gateway", Signal::KILL);
    leave_payment_pending(&shell, &format!("{pay} --amount 1 --idempotency-key signed"));
    copy_wallet(&shell, "alice", "submitter");
    shell.run_command("wallet resume --wallet submitter --direct");
    enqueue_payments(&shell, "alice", &bob, &["a"]);
    shell.run_command("wallet cancel --wallet alice a");
    assert_eq!(shell.run_command(&format!("{pay} --amount 1 --direct"))["is_repeat"], true);
}

#[test]
fn cancel_refuses_no_other_payment() {
    let shell = Shell::start_devnet();
    let bob = shell.create_wallet("bob");
    enqueue_payments(&shell, "bob", &bob, &["a", "b"]);
    shell.run_command("wallet cancel --wallet bob b");
    let unfinished = &shell.run_command("wallet pending --wallet bob")["unfinished"];
    assert_eq!(unfinished[0]["idempotency_key"], "a");
}

#[test]
fn refusal_that_no_command_has_printed_is_reported_once() {
    let shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 1);
    let network = Arc::new(Network::load(&shell.get_path("devnet/network.toml")).unwrap());
    let pay = format!("pay --to {alice} --amount 1");
    for (command, exit_code) in [("resume", 5), ("restore", 1), (&pay, 0)] {
        enqueue_amounts(&shell, "alice", &alice, [("large", Amount(2_000_000))]);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let directory = WalletDirectory::open(shell.get_path("alice")).unwrap();
            let client = Client::connect(network.clone(), ClientConfig::new(Route::Gateways));
            let wallet =
                Wallet::start(directory.open_machine(network.clone(), None).unwrap(), client);
            wallet.synchronize().await.unwrap();
            wallet.close().await;
        });
        for (command, expected) in
            [("pending", (0, true)), (command, (exit_code, true)), ("resume", (0, false))]
        {
            let output =
                shell.build_command(&format!("wallet {command} --wallet alice")).output().unwrap();
            let is_printed = String::from_utf8(output.stderr).unwrap().contains("failed: 2.000000");
            assert_eq!((output.status.code().unwrap(), is_printed), expected, "{command}");
        }
    }
}

#[test]
fn every_refusal_is_printed() {
    let shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 1);
    let keys = Vec::from_iter((0..50).map(|index| index.to_string()));
    enqueue_amounts(&shell, "alice", &alice, keys.iter().map(|key| (&**key, Amount(2_000_000))));
    let output = shell.build_command("wallet resume --wallet alice").output().unwrap();
    assert_eq!(String::from_utf8(output.stderr).unwrap().matches("failed: 2.000000").count(), 50);
}

#[test]
fn refused_payment_is_printed_even_if_a_later_one_times_out() {
    let shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 1);
    shell.run_command(&format!("wallet pay --wallet alice --to {alice} --amount 1"));
    enqueue_amounts(&shell, "alice", &alice, [("large", Amount(2_000_000)), ("small", Amount(1))]);
    shell.signal_processes("gateway", Signal::KILL);
    let mut notices = Vec::new();
    while shell.run_command("wallet pending --wallet alice")["unfinished"][0]["idempotency_key"]
        == "large"
    {
        notices = shell
            .build_command("wallet resume --wallet alice --timeout 3")
            .output()
            .unwrap()
            .stderr;
    }
    assert!(String::from_utf8(notices).unwrap().contains("failed: 2.000000"));
}

#[test]
fn wallet_with_a_wrong_clock_pays_through_a_gateway() {
    let shell = Shell::start_devnet();
    let alice = shell.create_funded_wallet("alice", 10);
    let mut file =
        Network::load(&shell.get_path("devnet/network.toml")).unwrap().get_file().clone();
    // The handshake fails there.
    file.validators
        .iter_mut()
        .for_each(|validator| validator.endpoint = file.gateways[0].endpoint.clone());
    shell.write_file("gateways.toml", file.to_toml());
    let pay = format!("wallet pay --wallet alice --network gateways.toml --to {alice} --amount 1");
    expect_exit_code(&mut shell.build_skewed_command("-2h", &pay), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn forging_indexer_does_not_hide_an_honest_one() {
    let shell = Shell::start_devnet();
    let shop = leave_device_behind(&shell, |url| {
        let forger_url = start_lying_indexer(url.into(), |_, body| {
            *body = String::from_utf8_lossy(body).replace("1.000000", "2.000000").into();
        });
        vec![forger_url, url.into()]
    });
    enqueue_payments(&shell, "phone", &shop, &["a"]);
    assert_eq!(shell.run_command("wallet resume --wallet phone")["resumed"][0]["sequence"], 2);
}

#[test]
fn final_payment_is_repeated_although_another_is_unfinished() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    let bob = shell.create_wallet("bob");
    let pay = format!("wallet pay --wallet alice --to {bob} --amount 0.000005 --idempotency-key");
    let expected = shell.run_command(&format!("{pay} a"));
    enqueue_payments(&shell, "alice", &bob, &["b", "c"]);
    shell.signal_processes("validator", Signal::STOP);
    let repeat = shell.run_command(&format!("{pay} a --timeout 1"));
    assert_eq!(repeat["transfer_id"], expected["transfer_id"]);
    shell.expect_error(6, &format!("{pay} b --timeout 1"));
    shell.expect_error(7, &format!("{pay} d --timeout 1"));
}

#[test]
fn offline_backup_does_not_report_a_paid_key_as_not_sent() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    copy_wallet(&shell, "alice", "backup");
    let bob = shell.create_wallet("bob");
    let pay = format!("wallet pay --to {bob} --amount 1 --idempotency-key a --wallet");
    shell.run_command(&format!("{pay} alice"));
    shell.signal_processes("validator", Signal::STOP);
    shell.expect_error(7, &format!("{pay} backup --timeout 1"));
    shell.signal_processes("validator", Signal::CONT);
    shell.expect_error(9, &format!("{pay} backup"));
}

#[test]
fn device_reports_no_row_of_an_unnumbered_wallet_as_cancelled() {
    let shell = Shell::start_devnet();
    shell.create_funded_wallet("alice", 100);
    copy_wallet(&shell, "alice", "unnumbered");
    shell.run_command("wallet restore --wallet alice --device 0 --yes");
    assert_eq!(cancel_in_backup(&shell, ("unnumbered", "a"), true), Some(9));
}
