//! `quorumpay committee` on a devnet, whose servers and wallets keep the original network file.

use std::{collections::HashMap, fs};

use quorumpay_client::Route;
use quorumpay_harness::{
    cluster::{Ports, spawn_child},
    workload::{Behavior, FaultKind},
};
use quorumpay_monitor::latency::VoteLatencies;
use quorumpay_protocol::{
    KeyProposal, Network, SigningKey, ValidatorIndex, limits::MAX_KEY_CHANGES, testing::TestNetwork,
};
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    network::{TestCluster, settle_transfer, wait_until},
    shell::{Background, Shell},
};

/// The operators' copy of the network file.
const CURRENT: &str = "--network current.toml";

fn get_key_path(seat: usize) -> String {
    format!("devnet/validator-{seat}/key/key.toml")
}

/// Returns the arguments of `committee submit`, with the approvals of the other three seats.
fn approve_change(shell: &Shell, seat: usize, options: &str) -> String {
    let proposal = format!("{seat}.proposal");
    shell.run_command(&format!(
        "committee propose {CURRENT} --seat {seat} --key {seat}.key --output {proposal}{options}"
    ));
    let mut arguments = format!("committee submit --proposal {proposal}");
    for approver in (0..4).filter(|approver| *approver != seat) {
        let (key, output) = (get_key_path(approver), format!("{seat}-{approver}.approval"));
        shell.run_command(&format!(
            "committee approve {CURRENT} --proposal {proposal} --validator-key {key} --output {output}"
        ));
        arguments += &format!(" {output}");
    }
    arguments
}

/// Starts the new holder of `seat` on the old one's directories, with `replacements` in its configuration.
fn start_holder(shell: &Shell, seat: usize, replacements: &[(&str, &str)]) -> Background {
    let name = format!("validator-{seat}");
    shell.signal_processes(&name, Signal::KILL);
    shell.run_command(&format!("committee update {CURRENT}"));
    fs::rename(shell.get_path(format!("{seat}.key")), shell.get_path(get_key_path(seat))).unwrap();
    let path = format!("devnet/{name}/config.toml");
    let edit = |text: String, (old, new): &(&str, &str)| text.replace(old, new);
    let mut config: toml::Table =
        replacements.iter().fold(shell.read_file(&path), edit).parse().unwrap();
    config.insert("network".into(), "../../current.toml".into());
    shell.write_file(&path, config.to_string());
    shell.spawn_command(&format!("validator run --config {path}"))
}

async fn wait_until_voting(shell: &Shell, seat: usize) -> Value {
    wait_until(async || {
        let status = shell.run_command("committee status")["seats"][seat].clone();
        (status["is_voting"] == true && status["stored_count"] == 4).then_some(status)
    })
    .await
}

#[tokio::test]
async fn original_network_file_works_after_every_seat_has_a_new_key() {
    let (shell, mut ports) = (Shell::start_devnet(), Ports::new(None));
    let original = shell.read_file("devnet/network.toml");
    shell.write_file("current.toml", &original);
    let address = shell.create_wallet("shop");
    let pay_shop = |name: &str, options: &str| {
        shell.run_command(&format!(
            "wallet pay --wallet devnet/wallets/treasury --to {address} --amount 1 \
             --idempotency-key {name} --certificate {name}.certificate{options}"
        ))
    };
    pay_shop("before", "");

    let key = shell.run_command("delegation keygen --key exporter.key")["public_key"].clone();
    let path = "devnet/validator-0/config.toml";
    shell.write_file(path, format!("history_keys = [{key}]\n{}", shell.read_file(path)));
    for (name, network) in [("exporter", "devnet/network.toml"), ("verifier", "current.toml")] {
        let config = format!(
            "network = {network:?}\nkey = 'exporter.key'\nvalidator = 0\nsegment_interval_s = 1\n\
             store.location = 'export'"
        );
        shell.write_file(&format!("{name}.toml"), config);
    }
    shell.run_command("exporter init --config exporter.toml");
    let _exporter = shell.spawn_command("exporter run --config exporter.toml");

    let mut holders = Vec::new();
    for seat in 0..3 {
        let submission = approve_change(&shell, seat, "");
        let (too_few, _) = submission.rsplit_once(' ').unwrap();
        assert!(shell.expect_error(4, too_few).contains("approvals of 2 seats, a quorum is 3"));
        assert_eq!(shell.run_command(&submission)["stored_count"], 4);
        holders.push(start_holder(&shell, seat, &[]));
        wait_until_voting(&shell, seat).await;
    }
    let message = shell.expect_error(4, "committee submit --proposal 2.proposal 1-0.approval");
    assert!(message.contains("1-0.approval: the approval of seat 0 is not for these"), "{message}");

    let old_endpoint = Network::from_toml(&original).unwrap().list_validators().remove(3).endpoint;
    let endpoint = ports.reserve_address().unwrap().to_string();
    shell.run_command(&approve_change(&shell, 3, &format!(" --name other --endpoint {endpoint}")));
    shell.signal_processes("relay-3", Signal::KILL);
    fs::rename(shell.get_path("devnet/validator-3/data"), shell.get_path("old-data")).unwrap();
    holders.push(start_holder(&shell, 3, &[(&old_endpoint, &endpoint)]));
    let path = "devnet/relay-3/config.toml";
    shell.write_file(path, shell.read_file(path).replace(&old_endpoint, &endpoint));
    let _relay = shell.spawn_command(&format!("relay --config {path}"));
    assert_eq!(wait_until_voting(&shell, 3).await["name"], "other");

    // Every quorum now includes the seat that has moved.
    holders.remove(1);
    pay_shop("gateway", "");
    pay_shop("direct", " --direct");
    let mut file = Network::from_toml(&original).unwrap().get_file().clone();
    file.gateways.iter_mut().for_each(|gateway| gateway.endpoint = "127.0.0.1:0".into());
    file.validators.iter_mut().for_each(|validator| validator.endpoint = "127.0.0.1:0".into());
    shell.write_file("http.toml", file.to_toml());
    pay_shop("http", " --network http.toml");
    // A repeat gets the key changes from a gateway, and keeps the earlier file if it cannot.
    let certificate = fs::read(shell.get_path("http.certificate")).unwrap();
    fs::remove_file(shell.get_path("http.certificate")).unwrap();
    pay_shop("http", " --network http.toml");
    file.gateways.iter_mut().for_each(|gateway| gateway.http_url = None);
    shell.write_file("offline.toml", file.to_toml());
    let repeat = format!(
        "wallet pay --wallet devnet/wallets/treasury --to {address} --amount 1 --network offline.toml \
         --idempotency-key http --certificate http.certificate --timeout 2"
    );
    assert!(shell.expect_error(1, &repeat).contains("key change"));
    assert_eq!(fs::read(shell.get_path("http.certificate")).unwrap(), certificate);

    assert!(shell.expect_error(3, "audit").contains("whose key has changed"));
    for name in ["auditor", "indexer-0/key/key"] {
        let path = format!("devnet/{name}.delegation");
        let file: toml::Table = shell.read_file(&path).parse().unwrap();
        shell.run_command(&format!(
            "delegation sign {CURRENT} --validator-key {} --public-key {} --output {path}",
            get_key_path(0),
            file["public_key"].as_str().unwrap()
        ));
    }
    assert_eq!(shell.run_command("audit --timeout 2")["passed"], true);
    wait_until(async || {
        let output = shell.build_command("wallet history --wallet shop").output().unwrap();
        let history: Value = serde_json::from_slice(&output.stdout).unwrap();
        (history["entries"].as_array()?.len() == 4).then_some(())
    })
    .await;

    wait_until(async || {
        let summary = shell.run_command("exporter verify --config verifier.toml");
        (summary["transfer_count"] == 4).then_some(())
    })
    .await;
    let message = shell.expect_error(1, "exporter verify --config exporter.toml");
    assert!(message.contains("a key that the network file lacks"), "{message}");

    // A new indexer reads that export first, before any record has made it fetch a key change.
    let mut config: toml::Table = shell.read_file("devnet/indexer-0/config.toml").parse().unwrap();
    config.retain(|key, _| ["network", "key", "public"].contains(&key));
    let listen = ports.reserve_address().unwrap();
    let options = format!(
        "data_directory = 'new'\nexports = [{{ location = '../../export' }}]\nhttp.listen = '{listen}'"
    );
    shell.write_file("devnet/indexer-0/new.toml", format!("{config}{options}"));
    shell.run_command("indexer init --config devnet/indexer-0/new.toml");
    let mut command = shell.build_command("indexer --config devnet/indexer-0/new.toml");
    let log = fs::File::create(shell.get_path("indexer.log")).unwrap();
    let _indexer = Background(spawn_child(command.stderr(log)).unwrap());
    wait_until(async || {
        let url = format!("http://{listen}/v1/accounts/{address}/counts");
        let body = reqwest::get(url).await.ok()?.text().await.ok()?;
        body.contains(r#""credit_count":"4""#).then_some(())
    })
    .await;
    let log = shell.read_file("indexer.log");
    assert!(!log.contains("cannot read an export"), "{log}");

    drop(holders);
    assert_eq!(shell.read_file("devnet/network.toml"), original);
    for name in ["before", "gateway", "direct", "http"] {
        shell.run_command(&format!("certificate verify {name}.certificate"));
    }
}

#[test]
fn approver_refuses_a_second_proposal_for_a_version_and_a_skipped_counter() {
    let (shell, test) = (Shell::new(), TestNetwork::new(4, &[1]));
    let file = test.network.get_file();
    let mut keys = Vec::from_iter((0..5).map(|index| SigningKey::from_seed(&[index; 32])));
    let (new_key, mut file) = (keys.pop().unwrap(), file.clone());
    for (entry, key) in file.validators.iter_mut().zip(keys) {
        entry.public_key = key.get_public_key();
    }
    shell.write_file("current.toml", file.to_toml());
    quorumpay_service::write_key_file(&shell.get_path("validator.key"), &[0; 32]).unwrap();
    let network = Network::new(file).unwrap();
    let sign_proposal = |counter, name| {
        let committee = network.get_committee();
        KeyProposal::sign(committee, ValidatorIndex(3), counter, &new_key, Some(name), None)
    };
    let mut proposals = HashMap::new();
    let find_collision = |index| {
        let proposal = sign_proposal(1, format!("operator {index}"));
        Some((proposals.insert(proposal.compute_key_id().version, proposal.clone())?, proposal))
    };
    let (first, second) = (0..).find_map(find_collision).unwrap();
    let build_command = |name: &str, proposal: &KeyProposal| {
        shell.write_file(&format!("{name}.proposal"), toml::to_string(proposal).unwrap());
        format!(
            "committee approve {CURRENT} --proposal {name}.proposal --validator-key validator.key \
             --output {name}.approval"
        )
    };

    for _ in 0..2 {
        shell.run_command(&build_command("first", &first));
    }
    let message = shell.expect_error(4, &build_command("second", &second));
    assert!(message.contains("the approval of another proposal for key version 1."), "{message}");
    assert!(!shell.get_path("second.approval").exists());
    let last = sign_proposal(u16::MAX, "operator".into());
    let message = shell.expect_error(4, &build_command("last", &last));
    assert!(message.contains("`counter` is 65535, expected 1"), "{message}");
    shell.run_command(&build_command("other", &sign_proposal(1, "other".into())));
}

#[tokio::test(flavor = "multi_thread")]
async fn submit_does_not_count_a_validator_that_refuses_every_vote() {
    let behavior = Behavior::RefuseEverything;
    let test =
        TestCluster::start_with_faults(4, &[100], &[(FaultKind::Byzantine { behavior }, 1)]).await;
    test.cluster.set_behavior(1, Some(behavior)).unwrap();
    let shell = Shell::new();
    shell.write_file("current.toml", test.get_network().get_file().to_toml());
    std::os::unix::fs::symlink(
        test.cluster.get_network_path().parent().unwrap(),
        shell.get_path("devnet"),
    )
    .unwrap();
    let submission = approve_change(&shell, 2, "");
    let (client, mut sequences) = (test.connect_client(Route::Gateways), 0..);
    let mut pay = async || {
        settle_transfer(&client, test.keys.sign_transfer(0, sequences.next().unwrap(), &[(0, 1)]))
            .await
    };
    wait_until(async || {
        pay().await;
        VoteLatencies::fetch(test.get_network()).await.validators[1].is_refusing.then_some(())
    })
    .await;
    // The gateway reports only on recent traffic.
    let command = tokio::task::spawn_blocking(move || shell.expect_error(7, &submission));
    while !command.is_finished() {
        pay().await;
    }
    let message = command.await.unwrap();
    assert!(
        message.contains("2 other seats vote, expected 3. Wait for the seats [1]"),
        "{message}"
    );
}

#[tokio::test]
async fn submit_refuses_to_stop_payments_and_overlapping_rotations_resume_on_their_logs() {
    let shell = Shell::start_devnet();
    shell.write_file("current.toml", shell.read_file("devnet/network.toml"));
    let submissions = [2, 3].map(|seat| approve_change(&shell, seat, ""));
    for _ in 0..2 {
        assert_eq!(shell.run_command(&submissions[0])["stored_count"], 4);
    }
    let message = shell.expect_error(7, &submissions[1]);
    assert!(
        message.contains("2 other seats vote, expected 3. Wait for the seats [2]"),
        "{message}"
    );
    assert_eq!(shell.run_command("committee status")["seats"][3]["is_voting"], true);
    assert_eq!(shell.run_command("status")["validators"][2]["status"]["phase"], "replaced");

    shell.run_command(&format!("{} --force", submissions[1]));
    let _holders = [2, 3].map(|seat| start_holder(&shell, seat, &[]));
    for seat in [2, 3] {
        wait_until_voting(&shell, seat).await;
    }
    let address = shell.create_wallet("shop");
    shell.run_command(&format!(
        "wallet pay --wallet devnet/wallets/treasury --to {address} --amount 1"
    ));
}

#[tokio::test]
async fn relay_hands_its_validator_the_replacement_that_it_has_missed() {
    let shell = Shell::start_devnet();
    shell.write_file("current.toml", shell.read_file("devnet/network.toml"));
    let submission = approve_change(&shell, 2, "");
    shell.signal_processes("validator-2", Signal::KILL);
    assert_eq!(shell.run_command(&submission)["stored_count"], 3);
    let command = "validator run --config devnet/validator-2/config.toml";
    let old_holder = shell.spawn_command(command);
    wait_until(async || {
        let seat = shell.run_command("committee status")["seats"][2].clone();
        (seat["stored_count"] == 4).then_some(())
    })
    .await;

    drop(old_holder);
    let _old_holder = shell.spawn_command(command);
    wait_until(async || {
        let status = shell.run_command("status")["validators"][2]["status"].clone();
        (status["phase"] == "replaced").then_some(())
    })
    .await;
}

#[tokio::test]
async fn exporter_keeps_its_validator_endpoint_after_a_key_change_with_another() {
    let shell = Shell::start_devnet();
    let original = shell.read_file("devnet/network.toml");
    shell.write_file("current.toml", &original);
    let key = shell.run_command("delegation keygen --key exporter.key")["public_key"].clone();
    let path = "devnet/validator-0/config.toml";
    shell.write_file(path, format!("history_keys = [{key}]\n{}", shell.read_file(path)));
    let endpoint = Network::from_toml(&original).unwrap().list_validators().remove(0).endpoint;
    let config = format!(
        "network = 'devnet/network.toml'\nkey = 'exporter.key'\nvalidator = 0\n\
         validator_endpoint = {endpoint:?}\nsegment_interval_s = 1\nstore.location = 'export'"
    );
    shell.write_file("exporter.toml", config);
    let address = shell.create_wallet("shop");
    shell.run_command(&format!(
        "wallet pay --wallet devnet/wallets/treasury --to {address} --amount 1"
    ));
    shell.run_command(&approve_change(&shell, 0, " --endpoint 127.0.0.1:1"));
    let _holder = start_holder(&shell, 0, &[]);

    shell.run_command("exporter init --config exporter.toml");
    let _exporter = shell.spawn_command("exporter run --config exporter.toml");
    wait_until(async || {
        let summary = shell.run_command("exporter verify --config exporter.toml");
        (summary["transfer_count"] == 1).then_some(())
    })
    .await;
}

#[test]
fn network_file_loads_with_the_most_key_changes() {
    let (shell, test) = (Shell::new(), TestNetwork::new(4, &[1]));
    let mut file = test.network.get_file().clone();
    let counters = 1..=MAX_KEY_CHANGES as u16;
    file.key_changes.extend(counters.map(|counter| test.certify_key_change(0, counter).0));
    shell.write_file("network.toml", file.to_toml());
    let network = Network::load(&shell.get_path("network.toml")).unwrap();
    assert_eq!(network.get_committee().count_key_changes(), MAX_KEY_CHANGES);
}
