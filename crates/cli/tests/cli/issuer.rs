//! `quorumpay issuer` on running processes.

use std::{collections::BTreeSet, fs, time::Duration};

use quorumpay_harness::{cluster::ClusterOptions, faults::disk::wipe_data};
use quorumpay_issuer::{Discard, Error, IssuerClient, IssuerFile};
use quorumpay_protocol::{
    Amount, NetworkEntry, NetworkId, Sequence, codec,
    message::{RefusalReason, Request, Response},
    proposal::{Ballot, Proposal, ProposalTerms, ProposedTransfer},
    recovery::Phase,
    testing::TestNetwork,
};
use quorumpay_wallet::{KeyOrigin, WalletDirectory};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    genesis::{BUILD, describe_operator},
    network::{TestCluster, wait_until},
    shell::{Shell, expect_exit_code},
};

/// Two of the three keys that `devnet` creates.
const KEYS: &str = "--signing-key devnet/issuer/0.key --signing-key devnet/issuer/2.key";
const TREASURY: &str = "--wallet devnet/wallets/treasury";

/// Gives `shell` the files of `test` under the names that `devnet` uses, and configures the issuer with the commands.
/// Account 0 is the treasury.
fn configure_issuer(test: &TestCluster, shell: &Shell) {
    std::os::unix::fs::symlink(&test.cluster.get_options().directory, shell.get_path("devnet"))
        .unwrap();
    fs::create_dir_all(shell.get_path("devnet/issuer")).unwrap();
    fs::create_dir_all(shell.get_path("devnet/wallets")).unwrap();
    let (key, path) =
        (TestNetwork::derive_account_key(0), shell.get_path("devnet/wallets/treasury"));
    WalletDirectory::create(path, &key, KeyOrigin::Generated, None).unwrap();
    assert!(shell.expect_error(3, "issuer status").contains("no issuer"));
    assert_eq!(shell.run_command("audit")["circulation"], json!(null));
    shell.run_command(&format!(
        "{} --output first",
        build_configure_command(shell, &format_address(test, 0))
    ));
    let approvals = approve_config(shell, "first");
    let message =
        shell.expect_error(4, "issuer submit first --approvals first-0.approval first-1.approval");
    assert!(message.contains("a quorum is 3"), "{message}");
    shell.run_command(&format!("issuer submit first {approvals}"));
}

fn build_configure_command(shell: &Shell, treasury: &str) -> String {
    let keys = (0..3).map(|index| {
        let result =
            shell.run_command(&format!("issuer keygen --signing-key devnet/issuer/{index}.key"));
        format!("--freezing-key {0} --seizing-key {0} ", result["public_key"].as_str().unwrap())
    });
    let keys = String::from_iter(keys);
    format!(
        "issuer configure {keys} --freezing-threshold 2 --seizing-threshold 2 --treasury {treasury}"
    )
}

/// Signs the proposal `name`, has three operators approve it, and returns the option with their files.
fn approve_config(shell: &Shell, name: &str) -> String {
    shell.run_command(&format!("issuer sign {name} {KEYS}"));
    (0..3).fold("--approvals".into(), |option, index| {
        let (key, output) =
            (format!("devnet/validator-{index}/key/key.toml"), format!("{name}-{index}.approval"));
        shell
            .run_command(&format!("issuer approve {name} --validator-key {key} --output {output}"));
        format!("{option} {output}")
    })
}

fn format_address(test: &TestCluster, account: usize) -> String {
    test.get_network().format_address(&TestNetwork::derive_address(account))
}

#[test]
fn frozen_wallet_keeps_its_payment_until_the_unfreeze() {
    let mut shell = Shell::start_devnet();
    let (alice, bob) =
        (shell.create_funded_wallet("alice", 10), shell.create_funded_wallet("bob", 1));
    shell.write_file(
        "list.csv",
        format!("\u{feff}name;address\r\nAlice;{}\r\n", alice.to_uppercase()),
    );
    shell.run_command("issuer freeze --file list.csv --reference case-1 --output first");
    shell.run_command("issuer freeze --file list.csv --reference case-1 --output first");
    for command in
        [format!("freeze {bob} --reference case-1 --output"), format!("status {bob} --proof")]
    {
        assert!(
            shell.expect_error(3, &format!("issuer {command} first")).contains("never overwritten")
        );
    }
    fs::copy(shell.get_path("first"), shell.get_path("second")).unwrap();
    shell.run_command("issuer sign first --signing-key devnet/issuer/0.key");
    shell.run_command("issuer sign second --signing-key devnet/issuer/1.key");
    assert!(
        shell
            .expect_error(3, "issuer sign first --signing-key devnet/auditor.key")
            .contains("not one that signs")
    );
    assert!(shell.expect_error(4, "issuer submit first").contains("1 of 2 signatures"));
    assert_eq!(shell.run_command("issuer show first")["orders"][0]["addresses"], json!([alice]));
    shell.signal_processes("validator-3", Signal::KILL);
    let account = &shell.run_command("issuer submit first second")["accounts"][0];
    assert_eq!([&account["state"], &account["reference"]], ["frozen", "case-1"]);

    shell.stop_devnet(Signal::INT);
    shell.run_devnet();
    let pay = format!("wallet pay --wallet alice --to {bob} --amount 2 --idempotency-key rent");
    for options in ["", "--direct"] {
        let message = shell.expect_error(6, &format!("{pay} --timeout 3 {options}"));
        assert!(message.contains("the issuer has frozen"), "{options}: {message}");
    }
    shell.run_command(&format!("wallet pay --wallet bob --to {alice} --amount 1"));
    shell.run_command(&format!("issuer unfreeze {alice} --reference case-2 {KEYS}"));
    assert_eq!(
        expect_exit_code(&mut shell.build_command("issuer submit first second"), 4)["superseded_count"],
        1
    );
    shell.run_command("wallet resume --wallet alice");
    shell.wait_for_balance("alice", 9);
}

#[test]
fn attempts_during_a_freeze_end_in_it_and_no_other_device_makes_them() {
    let shell = Shell::start_devnet();
    let [owner, shop] = ["phone", "shop"].map(|name| shell.create_funded_wallet(name, 10));
    let pay = |options: &str| format!("wallet pay --to {shop} {options}");
    shell.run_command(&pay("--wallet phone --amount 1"));
    shell.run_command("wallet export --wallet phone --key-file key.pem");
    shell.run_command(&format!("issuer freeze {owner} --reference case-13 {KEYS}"));
    shell.expect_error(16, &pay("--wallet phone --amount 2 --expires-in 1"));
    shell.expect_error(6, &pay("--wallet phone --amount 3 --idempotency-key tea --timeout 2"));
    shell.run_command("wallet cancel --wallet phone tea");
    let message = shell.expect_error(6, &pay("--wallet phone --amount 4 --timeout 2"));
    assert!(message.contains("the issuer has frozen"), "{message}");
    shell.run_command("wallet restore --wallet laptop --key-file key.pem");
    shell.run_command(&format!("issuer unfreeze {owner} --reference case-14 {KEYS}"));
    shell.run_command(&pay("--wallet laptop --amount 9"));
    shell.wait_for_balance("shop", 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_of_a_seized_account_cancels_an_earlier_proposal_or_a_single_lock() {
    let (test, shell) = (TestCluster::start(&[1000, 100, 100]).await, Shell::new());
    configure_issuer(&test, &shell);
    test.kill_relays().await;
    let [proposed, locked] = [1, 2].map(|sender| test.keys.sign_transfer(sender, 0, &[(0, 5)]));
    let proposal = Proposal {
        slot: *proposed.transfer.get_slot(),
        ballot: Ballot { round: 1, nonce: [0; 16] },
        transfer: Some(ProposedTransfer::new_payment(proposed.transfer)),
        terms: ProposalTerms::default(),
        openings: None,
    };
    let signed = proposal.sign(test.get_network().get_id(), &TestNetwork::derive_account_key(1));
    for validator in 0..4 {
        test.send_request(validator, Request::Propose(signed.clone().into())).await;
    }
    test.request_vote(0, &locked).await;
    for account in [1, 2] {
        let (address, name) = (format_address(&test, account), format!("lost-{account}"));
        shell.run_command(&format!("issuer seize {address} --reference case-15 {KEYS}"));
        let key = TestNetwork::derive_account_key(account);
        WalletDirectory::create(shell.get_path(&name), &key, KeyOrigin::Imported, None).unwrap();
        shell.run_command(&format!("wallet restore --wallet {name}"));
        let status = &shell.run_command(&format!("issuer status {address}"))["accounts"][0];
        assert_eq!(status["next_sequence"], json!(Sequence(1)));
        assert_eq!(status["stranded"], Amount(100).to_string());
    }
}

#[test]
fn killed_repeated_and_restored_recover_reissues_once() {
    let shell = Shell::start_devnet();
    let (lost, new) = (shell.create_funded_wallet("lost", 10), shell.create_wallet("new"));
    let recover = format!("issuer recover {lost} --to {new} {TREASURY}");
    assert!(shell.expect_error(4, &recover).contains("not seized"));
    assert!(
        shell
            .expect_error(3, &format!("issuer recover {lost} --to {new} --wallet new"))
            .contains("first treasury")
    );
    let recover = format!("{recover} {KEYS} --reference case-3 --proof proof");
    for delay_ms in (0..300).step_by(12) {
        let _killed_on_drop = shell.spawn_command(&recover);
        std::thread::sleep(Duration::from_millis(delay_ms));
    }
    shell.run_command(&recover);
    let other = shell.create_wallet("other");
    let result = shell.run_command(&format!("issuer recover {lost} --to {other} {TREASURY}"));
    assert_eq!([&result["reissued_earlier"], &result["reissued"]], ["10.000000", "0.000000"]);
    assert_eq!(shell.wait_for_balance("new", 10)["credit_count"], 1);

    let mut purchase =
        shell.build_command(&format!("wallet pay {TREASURY} --to {other} --amount 3"));
    expect_exit_code(purchase.args(["--memo", result["memo"].as_str().unwrap()]), 3);
    shell.run_command(&format!("wallet pay --wallet new --to {lost} --amount 4"));
    assert_eq!(shell.run_command("audit")["circulation"]["circulating"], "6.000000");
    assert_eq!(shell.run_command(&recover)["reissued"], "4.000000");
    let circulation = &shell.run_command("audit")["circulation"];
    assert_eq!([&circulation["circulating"], &circulation["stranded"]], ["10.000000", "14.000000"]);

    shell.run_command(&format!("wallet export {TREASURY} --key-file treasury.pem"));
    shell.run_command("wallet restore --wallet restored --key-file treasury.pem");
    let recover = format!("issuer recover {lost} --to {other} --wallet restored");
    let message = shell.expect_error(3, &format!("{recover} --earlier-reissues 14"));
    assert!(message.contains("omit --earlier-reissues"), "{message}");
    let result = shell.run_command(&format!("{recover} --earlier-reissues 0 --allow-repeat"));
    assert_eq!([&result["reissued_earlier"], &result["reissued"]], ["14.000000", "0.000000"]);
    shell.signal_processes("indexer", Signal::KILL);
    assert!(shell.expect_error(11, &recover).contains("lacks the certificate of its transfer 0"));

    shell.signal_processes("validator", Signal::KILL);
    assert_eq!(
        shell.run_command("issuer verify proof"),
        json!({ "address": lost, "stranded": "14.000000" })
    );
    let mut bytes = fs::read(shell.get_path("proof")).unwrap();
    bytes[5] ^= 1;
    shell.write_file("proof", bytes);
    shell.expect_error(4, "issuer verify proof");
    assert!(shell.expect_error(7, "issuer status --timeout 1").contains("0 have answered"));
}

#[test]
fn two_devices_of_the_treasury_reissue_once() {
    let shell = Shell::start_devnet();
    let seize = |name, coins| {
        let address = shell.create_funded_wallet(name, coins);
        if name == "large" {
            let options = format!(
                "--to {} {TREASURY} {KEYS} --reference case-11",
                shell.create_wallet("heir")
            );
            let message = shell.expect_error(5, &format!("issuer recover {address} {options}"));
            assert!(message.contains("is not seized"), "{message}");
        }
        shell.run_command(&format!("issuer seize {address} --reference case-11 {KEYS}"));
        address
    };
    let (lost, large) = (seize("lost", 10), seize("large", 600_000_000));
    shell.run_command(&format!("wallet export {TREASURY} --key-file treasury.pem"));
    shell.run_command("wallet restore --wallet second --key-file treasury.pem");
    let devices = [(TREASURY, "a"), ("--wallet second --earlier-reissues 0", "b")]
        .map(|(options, name)| format!("{options} --to {}", shell.create_wallet(name)));
    let build_commands =
        |address| devices.each_ref().map(|device| format!("issuer recover {address} {device}"));
    for mut process in build_commands(&lost).map(|command| shell.spawn_command(&command)) {
        let exit_code = process.0.wait().unwrap().code();
        assert!(matches!(exit_code, Some(0 | 11)), "{exit_code:?}");
    }
    for command in build_commands(&lost) {
        assert_eq!(shell.run_command(&command)["reissued_earlier"], "10.000000");
    }

    // The treasury's balance covers only the reservation, so the first device stops after that.
    let [first, second] = build_commands(&large);
    assert!(shell.expect_error(5, &first).contains("account is seized"));
    assert!(shell.expect_error(11, &second).contains("has reserved this reissue"));
    shell.expect_error(5, &first);
    shell.expect_error(5, &format!("{second} --allow-repeat"));
}

#[test]
fn new_treasury_counts_the_reissues_of_the_former_one() {
    let shell = Shell::start_devnet();
    let [lost, successor] = ["lost", "successor"].map(|name| shell.create_funded_wallet(name, 10));
    let recover = format!("issuer recover {lost} --to {}", shell.create_funded_wallet("new", 1));
    shell.run_command(&format!("{recover} {TREASURY} {KEYS} --reference case-12"));
    shell.run_command(&format!("{} --output next", build_configure_command(&shell, &successor)));
    shell.run_command(&format!("issuer submit next {}", approve_config(&shell, "next")));
    shell.run_command(&format!("wallet pay {TREASURY} --to {lost} --amount 4"));
    shell.run_command(&format!("issuer seize {lost} --reference case-12 {KEYS}"));
    let recover = format!("{recover} --wallet successor");
    assert!(shell.expect_error(4, &format!("{recover} --earlier-reissues 15")).contains("exceed"));
    for expected in ["4.000000", "0.000000"] {
        assert!(shell.expect_error(11, &recover).contains("--earlier-reissues"));
        let result = shell.run_command(&format!("{recover} --earlier-reissues 10"));
        assert_eq!(result["reissued"], expected);
    }
}

#[test]
fn corrected_sum_of_the_former_treasury_gets_a_new_reissue() {
    let shell = Shell::start_devnet();
    let lost = shell.create_funded_wallet("lost", 10);
    let successor = shell.create_funded_wallet("successor", 20);
    shell.run_command(&format!("issuer seize {lost} --reference case-15 {KEYS}"));
    shell.run_command(&format!("{} --output next", build_configure_command(&shell, &successor)));
    shell.run_command(&format!("issuer submit next {}", approve_config(&shell, "next")));
    let recipient = shell.create_funded_wallet("new", 1);
    let recover = format!("issuer recover {lost} --to {recipient} --wallet successor");
    let results =
        [5, 0, 0].map(|sum| shell.run_command(&format!("{recover} --earlier-reissues {sum}")));
    assert_eq!(
        results.map(|mut result| result["reissued"].take()),
        ["5.000000", "5.000000", "0.000000"]
    );
    shell.wait_for_balance("new", 11);
}

#[test]
fn configuration_without_a_history_requires_the_earlier_sum() {
    let shell = Shell::start_devnet();
    let [lost, successor] = ["lost", "successor"].map(|name| shell.create_funded_wallet(name, 10));
    let recipient = shell.create_funded_wallet("new", 1);
    let recover = format!("issuer recover {lost} --to {recipient} {KEYS} --reference case-14");
    shell.run_command(&format!("{recover} {TREASURY}"));
    let configure = build_configure_command(&shell, &successor);
    shell.run_command(&format!("{configure} --discard all --output next"));
    // Release 0.5.0 drafts the same proposal without `history`.
    type ProposalFile = ([u8; 5], NetworkId, Vec<NetworkEntry>, Vec<[u8; 32]>, Discard);
    let path = shell.get_path("next");
    let mut file: ProposalFile = codec::decode(&fs::read(&path).unwrap()).unwrap();
    let NetworkEntry::IssuerConfig(signed) = &file.2[0] else { panic!("expected a configuration") };
    let mut signed = quorumpay_protocol::issuer::SignedConfig::clone(signed);
    signed.config.history = None;
    file.2[0] = NetworkEntry::IssuerConfig(signed.into());
    fs::write(path, codec::encode(&file)).unwrap();
    shell.run_command(&format!("issuer submit next {}", approve_config(&shell, "next")));
    let recover = format!("{recover} --wallet successor");
    assert!(shell.expect_error(11, &recover).contains("--earlier-reissues"));
    // A later history does not claim that no seizure has ended.
    shell.run_command(&format!("{configure} --discard all --output last"));
    shell.run_command(&format!("issuer submit last {}", approve_config(&shell, "last")));
    assert!(shell.expect_error(11, &recover).contains("--earlier-reissues"));
    let result = shell.run_command(&format!("{recover} --earlier-reissues 10"));
    assert_eq!(result["reissued"], "0.000000");
}

#[test]
fn second_seizure_after_a_discarded_one_counts_the_former_treasury() {
    let shell = Shell::start_devnet();
    let lost = shell.create_funded_wallet("lost", 10);
    let successor = shell.create_funded_wallet("successor", 5);
    let recipient = shell.create_funded_wallet("new", 1);
    let recover = format!("issuer recover {lost} --to {recipient} {KEYS} --reference case-13");
    shell.run_command(&format!("{recover} {TREASURY}"));
    let configure = build_configure_command(&shell, &successor);
    shell.run_command(&format!("{configure} --discard all --output next"));
    shell.run_command(&format!("issuer submit next {}", approve_config(&shell, "next")));
    shell.run_command(&format!("wallet pay {TREASURY} --to {lost} --amount 4"));
    let recover = format!("{recover} --wallet successor");
    assert!(shell.expect_error(11, &recover).contains("--earlier-reissues"));
    // A later configuration of that kind still lists the ended seizure.
    shell.run_command(&format!("{configure} --discard all --output last"));
    shell.run_command(&format!("issuer submit last {}", approve_config(&shell, "last")));
    assert!(shell.expect_error(11, &recover).contains("--earlier-reissues"));
    assert!(
        shell.expect_error(4, &format!("{recover} --earlier-reissues 15")).contains("not seized")
    );
    assert_eq!(
        shell.run_command(&format!("issuer status {lost}"))["accounts"][0]["state"],
        "frozen"
    );
    assert_eq!(
        shell.run_command(&format!("{recover} --earlier-reissues 10"))["reissued"],
        "4.000000"
    );
    let other = shell.create_funded_wallet("other", 1);
    assert_eq!(shell.run_command(&recover.replace(&lost, &other))["reissued"], "1.000000");
}

#[test]
fn second_seizure_under_the_same_treasury_needs_no_earlier_sum() {
    let shell = Shell::start_devnet();
    let [lost, recipient] = ["lost", "new"].map(|name| shell.create_funded_wallet(name, 10));
    let recover =
        format!("issuer recover {lost} --to {recipient} {KEYS} --reference case-18 {TREASURY}");
    shell.run_command(&recover);
    let treasury = shell.run_command(&format!("wallet address {TREASURY}"))["address"].clone();
    let configure = build_configure_command(&shell, treasury.as_str().unwrap());
    shell.run_command(&format!("{configure} --discard all --output next"));
    shell.run_command(&format!("issuer submit next {}", approve_config(&shell, "next")));
    shell.run_command(&format!("wallet pay {TREASURY} --to {lost} --amount 4"));
    assert_eq!(shell.run_command(&recover)["reissued"], "4.000000");
}

#[tokio::test(flavor = "multi_thread")]
async fn configuration_reports_a_freeze_that_arrives_after_its_check() {
    let (test, shell) = (TestCluster::start(&[1000, 100, 100]).await, Shell::new());
    configure_issuer(&test, &shell);
    let [early, late] = [1, 2].map(|account| format_address(&test, account));
    for command in ["freeze", "unfreeze"] {
        shell.run_command(&format!("issuer {command} {early} --reference case-19 {KEYS}"));
    }
    let configure = build_configure_command(&shell, &format_address(&test, 0));
    shell.run_command(&format!("{configure} --output next"));
    let submit = format!("issuer submit next {}", approve_config(&shell, "next"));
    let mut proposal = quorumpay_issuer::Proposal::load_file(&shell.get_path("next")).unwrap();
    proposal.set_approvals(test.keys.approve(&proposal.find_config_id().unwrap().0));
    let (network, credential) =
        (test.cluster.get_network().clone(), test.cluster.load_auditor_credential().unwrap());
    let mut client =
        IssuerClient::connect(network, credential, Duration::from_secs(60)).await.unwrap();
    shell.run_command(&format!("issuer freeze {late} --reference case-20 {KEYS}"));
    let error = client.submit_proposal(&proposal).await.unwrap_err();
    assert!(
        matches!(&error, Error::UndoneOrders(addresses) if addresses == std::slice::from_ref(&late)),
        "{error}"
    );
    assert!(shell.expect_error(4, &submit).contains(&late));
    shell.run_command(&format!("issuer freeze {late} --reference case-20 {KEYS}"));
    shell.run_command(&submit);
}

#[test]
fn new_configuration_keeps_or_discards_the_orders() {
    let shell = Shell::start_devnet();
    let [kept, stolen, seized] = ["a", "b", "c"].map(|name| shell.create_wallet(name));
    let treasury = shell.run_command(&format!("wallet address {TREASURY}"))["address"].clone();
    let configure = build_configure_command(&shell, treasury.as_str().unwrap());
    shell.run_command(&format!("issuer freeze {kept} --reference case-4 --output own {KEYS}"));
    shell.run_command(&format!("{configure} --output outdated"));
    shell.run_command(&format!("issuer freeze {seized} --reference case-5 {KEYS}"));
    let message = shell
        .expect_error(4, &format!("issuer submit outdated {}", approve_config(&shell, "outdated")));
    assert!(message.contains("1 address(es) have changed"), "{message}");

    shell.run_command(&format!("issuer unfreeze {kept} --reference thief {KEYS}"));
    shell.run_command(&format!("issuer freeze {stolen} --reference thief --output theft {KEYS}"));
    shell.run_command(&format!("{configure} --discard freezes --keep own --output next"));
    shell.run_command(&format!("issuer seize {seized} --reference case-5 {KEYS}"));
    shell.run_command(&format!("issuer submit next {}", approve_config(&shell, "next")));
    assert!(shell.expect_error(4, "issuer submit theft").contains("another configuration"));
    for (address, expected) in [(kept, "frozen"), (stolen, "unfrozen"), (seized, "seized")] {
        assert_eq!(
            shell.run_command(&format!("issuer status {address}"))["accounts"][0]["state"],
            expected
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn locked_account_gets_back_all_but_its_higher_transfer() {
    let (test, shell) = (TestCluster::start(&[1000, 100, 1, 100]).await, Shell::new());
    configure_issuer(&test, &shell);
    test.kill_relays().await;
    let transfers = [5, 7].map(|units| test.keys.sign_transfer(1, 0, &[(2, units)]));
    let half_locked = test.keys.sign_transfer(3, 0, &[(2, 9)]);
    for validator in 0..4 {
        test.request_vote(validator, &transfers[validator / 2]).await;
    }
    let (key, recipient) = (TestNetwork::derive_account_key(1), format_address(&test, 2));
    WalletDirectory::create(shell.get_path("locked"), &key, KeyOrigin::Imported, None).unwrap();
    shell.run_command(&format!(
        "wallet request-recovery --wallet locked --to {recipient} --output request"
    ));
    let mut forged = fs::read(shell.get_path("request")).unwrap();
    forged[37..69].copy_from_slice(&TestNetwork::derive_address(3).0);
    shell.write_file("forged", forged);
    let recover = format!("issuer recover {TREASURY} {KEYS} --reference case-6 --request");
    assert!(shell.expect_error(4, &format!("{recover} forged")).contains("signature"));
    let result = shell.run_command(&format!("{recover} request"));
    assert_eq!([&result["reissued"], &result["withheld"]], [&json!(Amount(93)), &json!(Amount(7))]);

    for validator in 0..2 {
        test.request_vote(validator, &half_locked).await;
    }
    let freeze = format!("issuer freeze {} --reference case-7 {KEYS}", format_address(&test, 3));
    let recover = format!(
        "issuer recover {} --to {recipient} {TREASURY} {KEYS} --reference case-7",
        format_address(&test, 3)
    );
    let message = shell.expect_error(11, &recover);
    let status = shell.run_command(&format!("issuer status {}", format_address(&test, 3)));
    let lock = &status["accounts"][0]["locks"][0];
    assert_eq!(lock["outputs"][0]["to"], recipient);
    let transfer_id = lock["transfer_id"].as_str().unwrap();
    assert!(message.contains(transfer_id), "{message}");
    shell.run_command(&format!("{freeze} --permit {transfer_id}"));
    test.settle_transfer(half_locked).await;
    assert_eq!(shell.run_command(&recover)["reissued"], Amount(91).to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn stranded_amount_outlasts_a_recovery_that_abstains() {
    let (test, shell) = (TestCluster::start(&[1000, 100, 1]).await, Shell::new());
    configure_issuer(&test, &shell);
    let transfers = [5, 7].map(|units| test.keys.sign_transfer(1, 0, &[(2, units)]));
    for index in 0..4 {
        test.get_relay(index).kill().await.unwrap();
    }
    for index in 0..4 {
        test.request_vote(index, &transfers[index / 2]).await;
    }
    // The entries of single seizures are merged.
    for account in (1..2).chain(10..27) {
        let (address, output) =
            (format_address(&test, account), format!("--output seizure-{account}"));
        shell.run_command(&format!("issuer seize {address} --reference case-16 {KEYS} {output}"));
    }
    for index in 0..4 {
        test.get_relay(index).start().unwrap();
    }
    for index in 0..2 {
        let validator = test.get_validator(index);
        validator.kill().await.unwrap();
        wipe_data(validator.get_setup()).await.unwrap();
        validator.start().unwrap();
        test.wait_for_status(index, |status| status.phase == Phase::Active).await;
    }
    let status = shell.run_command(&format!("issuer status {}", format_address(&test, 1)));
    assert_eq!(status["accounts"][0]["stranded"], Amount(93).to_string());
    let credential = test.cluster.load_auditor_credential().unwrap();
    let network = test.cluster.get_network().clone();
    let client = IssuerClient::connect(network, credential, Duration::from_secs(60)).await.unwrap();
    let counts = client.get_table().iter_entries(0).filter_map(|(_, entry)| match entry {
        NetworkEntry::SeizureBounds(bounds) => Some(bounds.get_addresses().len()),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(counts), [1, 17].into());

    let configure = build_configure_command(&shell, &format_address(&test, 0));
    for name in ["next", "last"] {
        shell.run_command(&format!("{configure} --discard all --keep seizure-1 --output {name}"));
        shell.run_command(&format!("issuer submit {name} {}", approve_config(&shell, name)));
        let status = shell.run_command(&format!("issuer status {}", format_address(&test, 1)));
        assert_eq!(status["accounts"][0]["stranded"], Amount(93).to_string(), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn draft_of_a_configuration_spreads_the_seizures_that_it_omits() {
    let (test, shell) = (TestCluster::start(&[1000, 100]).await, Shell::new());
    configure_issuer(&test, &shell);
    test.kill_relays().await;
    test.get_validator(3).kill().await.unwrap();
    shell.run_command(&format!(
        "issuer seize {} --reference case-17 {KEYS}",
        format_address(&test, 1)
    ));
    test.get_validator(3).start().unwrap();
    test.get_relay(3).start().unwrap();
    test.wait_for_status(3, |status| status.phase == Phase::Active).await;
    test.get_validator(0).kill().await.unwrap();
    let configure = build_configure_command(&shell, &format_address(&test, 0));
    shell.run_command(&format!("{configure} --output next"));
    let transfer = test.keys.sign_transfer(1, 0, &[(0, 1)]);
    assert_eq!(test.request_vote(3, &transfer).await.reasons, [RefusalReason::Frozen]);
}

#[tokio::test(flavor = "multi_thread")]
async fn freeze_holds_across_a_restart_an_installation_and_a_recovery() {
    let validator_settings = toml::toml! { checkpoint_interval_s = 1 archive_limit_bytes = 2000 };
    let configure = |options| ClusterOptions { validator_settings, ..options };
    let (test, shell) =
        (TestCluster::start_with_options(4, &[99_999, 100, 100], configure).await, Shell::new());
    configure_issuer(&test, &shell);
    shell.run_command(&format!(
        "issuer freeze {} --reference case-8 {KEYS}",
        format_address(&test, 1)
    ));
    let (validator, frozen) = (test.get_validator(3), test.keys.sign_transfer(1, 0, &[(0, 1)]));
    let marker = test.keys.sign_transfer(2, 0, &[(0, 1)]);
    validator.kill().await.unwrap();
    test.settle_transfer(marker.clone()).await;
    // A validator that has yet to apply it has no certificate either.
    for index in 0..3 {
        test.wait_for_status(index, |status| status.applied_count == 1).await;
    }
    let mut transfer_count = 1;
    for index in 0..3 {
        wait_until(async || {
            test.settle_transfer(test.keys.sign_transfer(0, transfer_count - 1, &[(1, 1)])).await;
            transfer_count += 1;
            let response =
                test.send_request(index, Request::GetCertificate((&marker).into())).await;
            (response == Response::Certificate(None)).then_some(())
        })
        .await;
    }
    validator.start().unwrap();
    test.assert_converges(transfer_count).await;
    let fetch_count = || validator.fetch_metric("quorumpay_validator_installed_checkpoints_total");
    wait_until(async || (fetch_count().await.ok()? > 0.0).then_some(())).await;
    assert_eq!(test.request_vote(3, &frozen).await.reasons, [RefusalReason::Frozen]);

    // Without the other relays, only the reports and then its own disk can supply the order.
    for index in 0..3 {
        test.get_relay(index).kill().await.unwrap();
    }
    for is_wiped in [true, false] {
        validator.kill().await.unwrap();
        if is_wiped {
            wipe_data(validator.get_setup()).await.unwrap();
        }
        validator.start().unwrap();
        test.wait_for_status(3, |status| status.phase == Phase::Active).await;
        assert_eq!(test.request_vote(3, &frozen).await.reasons, [RefusalReason::Frozen]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_service_names_the_freeze_of_a_pending_payment() {
    let (shell, client) =
        (Shell::start_devnet(), reqwest::Client::builder().no_proxy().build().unwrap());
    let config: toml::Table =
        shell.read_file("devnet/wallet-service/instance-0.toml").parse().unwrap();
    let token = shell.read_file("devnet/wallet-service/token");
    let post_json = async |path: &str, body: &Value| {
        let url = format!("http://{}/v1/{path}", config["http"]["listen"].as_str().unwrap());
        let response = client.post(url).bearer_auth(token.trim()).json(body).send().await;
        response.unwrap().json::<Value>().await.unwrap()
    };
    let created = post_json("accounts", &json!({ "names": ["alice"] })).await;
    let alice = created["accounts"][0]["address"].as_str().unwrap();
    shell.run_command(&format!("wallet pay {TREASURY} --to {alice} --amount 5"));
    shell.run_command(&format!("issuer freeze {alice} --reference case-9 {KEYS}"));
    let payment = json!({ "account": "alice", "key": "rent", "recipient": alice, "amount": "1" });
    let fetch_code =
        async || post_json("payments?wait_ms=0", &payment).await["error"]["code"].clone();
    wait_until(async || (fetch_code().await == "frozen").then_some(())).await;
    shell.run_command(&format!("issuer unfreeze {alice} --reference case-10 {KEYS}"));
    assert_eq!(post_json("payments?wait_ms=60000", &payment).await["status"], "final");
}

#[tokio::test(flavor = "multi_thread")]
async fn genesis_from_an_export_has_no_frozen_or_seized_balance() {
    let test = TestCluster::start_with_options(4, &[1000, 100, 20, 3, 1], |options| {
        ClusterOptions { validator_settings: toml::toml! { checkpoint_interval_s = 4 }, ..options }
    })
    .await;
    let shell = Shell::new();
    configure_issuer(&test, &shell);
    test.settle_transfer(test.keys.sign_transfer(4, 0, &[(0, 1)])).await;
    for (order, account) in [("seize", 1), ("freeze", 2), ("freeze", 3), ("unfreeze", 3)] {
        let address = format_address(&test, account);
        shell.run_command(&format!("issuer {order} {address} --reference case {KEYS}"));
    }
    wait_until(async || {
        let listed = shell.run_command("checkpoint list");
        (listed["checkpoints"][0]["holders"] == json!([0, 1, 2, 3])).then_some(())
    })
    .await;
    for index in 0..2 {
        test.get_validator(index).kill().await.unwrap();
    }
    shell.run_command("checkpoint export balances.csv");
    (0..4).for_each(|index| drop(describe_operator(&shell, index, &format!("{index}.example:1"))));
    let fee_account = format_address(&test, 0);
    let build = format!(
        "{BUILD} --fee-account {fee_account} --output-directory out 0.toml 1.toml 2.toml 3.toml"
    )
    .replace("--address-prefix qp ", "--address-prefix qpt ");
    let build_from_balances = format!("{build} --amount-column balance --expected-total 0.001124");
    assert!(shell.expect_error(3, &build_from_balances).contains("frozen or seized"));
    shell.run_command(&format!("{build} --expected-total 0.001004"));

    // Without a validator, the orders are unknown.
    for index in 2..4 {
        test.get_validator(index).kill().await.unwrap();
    }
    let name = format!("data/checkpoint.{:020}", 1);
    let path = test.get_validator(3).get_log_path().with_file_name(name);
    shell.run_command(&format!("checkpoint export balances.csv --from {}", path.display()));
    assert!(shell.expect_error(3, &build_from_balances).contains("frozen or seized"));
}
