//! The genesis ceremony, from the operators' keys to a payment on the new network.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt, symlink},
};

use quorumpay_protocol::{
    Address, AddressPrefix, Approval, KeyChange, KeyProposal, Network, SigningKey, ValidatorIndex,
};
use quorumpay_service::{load_key_file, write_key_file};
use serde_json::Value;
use tokio::net::TcpSocket;

use crate::{payroll::format_invalid_recipients, shell::Shell};

pub const BUILD: &str =
    "genesis build --network-name main --address-prefix qp --balances balances.csv";

/// Writes the keys and the descriptor `INDEX.toml` of an operator, and returns its public keys.
pub fn describe_operator(shell: &Shell, index: usize, endpoint: &str) -> Value {
    let keys = shell.run_command(&format!("genesis keygen --key-directory keys-{index}"));
    shell.run_command(&format!(
        "genesis describe --key-directory keys-{index} --network-name main --name operator-{index} \
         --endpoint {endpoint} --output {index}.toml"
    ));
    keys
}

fn create_address(shell: &Shell, wallet: &str) -> String {
    let result = shell.run_command(&format!("wallet new --wallet {wallet} --address-prefix qp"));
    result["address"].as_str().unwrap().into()
}

#[test]
fn ceremony_creates_a_network_that_settles_payments() {
    let shell = Shell::new();
    // A bound socket that does not listen reserves its port for a server with SO_REUSEADDR.
    let sockets = [(); 4].map(|()| TcpSocket::new_v4().unwrap());
    let mut keys = Vec::new();
    for (index, socket) in sockets.iter().enumerate() {
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        keys.push(describe_operator(&shell, index, &socket.local_addr().unwrap().to_string()));
    }
    let (treasury, shop) = (create_address(&shell, "treasury"), create_address(&shell, "shop"));
    shell.write_file(
        "balances.csv",
        format!("address,amount\n{treasury},1000\n{shop},5\nTotal,1005"),
    );
    let network = shell.run_command(&format!(
        "{BUILD} --fee-account {treasury} --output-directory devnet 0.toml 1.toml 2.toml 3.toml"
    ));

    let mut processes = Vec::new();
    for (index, keys) in keys.iter().enumerate() {
        let mut validators = network["validators"].as_array().unwrap().iter();
        let position =
            validators.position(|entry| entry["public_key"] == keys["validator_key"]).unwrap();
        let (listen, relay_key) = (sockets[index].local_addr().unwrap(), &keys["relay_key"]);
        let validator_config = format!(
            "network = 'devnet/network.toml'\ngenesis = 'devnet/genesis.bin'\n\
             key = 'keys-{index}/validator.key'\ndata_directory = 'data-{index}'\n\
             listen = '{listen}'\nrelay_key = {relay_key}\nworker_threads = 1\n"
        );
        let relay_config = format!(
            "network = 'devnet/network.toml'\nkey = 'keys-{index}/relay.key'\n\
             validator = {position}\nstate_directory = 'relay-{index}'\n"
        );
        shell.write_file(&format!("validator-{index}.toml"), validator_config);
        shell.write_file(&format!("relay-{index}.toml"), relay_config);
        shell.run_command(&format!("validator init --config validator-{index}.toml"));
        processes
            .push(shell.spawn_command(&format!("validator run --config validator-{index}.toml")));
        processes.push(shell.spawn_command(&format!("relay --config relay-{index}.toml")));
    }
    shell.run_command(&format!(
        "wallet pay --wallet treasury --to {shop} --amount 20 --timeout 120"
    ));
    shell.wait_for_balance("shop", 25);
}

#[test]
fn network_id_depends_on_keys_and_balances_alone() {
    let shell = Shell::new();
    (0..4)
        .for_each(|index| drop(describe_operator(&shell, index, &format!("{index}.example:7000"))));
    let (first, second) = (create_address(&shell, "first"), create_address(&shell, "second"));
    shell.write_file(
        "balances.csv",
        format!("address,amount\n{first},1000\n{second},5\nTotal,1005"),
    );
    let build = format!("{BUILD} --output-directory a 0.toml 1.toml 2.toml 3.toml");
    assert!(shell.expect_error(3, &build).contains("--fee-account"));
    let build = format!("{build} --fee-account {first}");
    let id = shell.run_command(&build)["network_id"].clone();
    shell.write_file(
        "balances.csv",
        format!("Amount;Address\r\n5,00;{second}\r\n1.000,00;{first}\r\n1005;Total"),
    );
    shell.run_command(&format!(
        "{BUILD} --fee-account {first} --output-directory b 2.toml 0.toml 3.toml 1.toml"
    ));
    assert_eq!(shell.read_file("a/network.toml"), shell.read_file("b/network.toml"));

    describe_operator(&shell, 0, "moved.example:7000");
    let verify = format!(
        "genesis verify --network a/network.toml --network-id {} 0.toml",
        id.as_str().unwrap()
    );
    shell.expect_error(4, &verify);
    shell.run_command("genesis update --network a/network.toml 0.toml");
    shell.run_command(&verify);

    shell.write_file(
        "balances.csv",
        format!("address,amount\n{first},1000\n{second},6\nTotal,1006"),
    );
    assert!(shell.expect_error(3, &build).contains("another network"));
    shell.run_command(&build.replace("directory a", "directory c"));
    shell.expect_error(4, &verify.replace("a/network", "c/network"));
    fs::copy(shell.get_path("c/genesis.bin"), shell.get_path("a/genesis.bin")).unwrap();
    shell.expect_error(4, &verify);
}

#[test]
fn invalid_descriptors_and_balances_are_refused() {
    let shell = Shell::new();
    let keys: Vec<_> = (0..5)
        .map(|index| describe_operator(&shell, index, &format!("{index}.example:7000")))
        .collect();
    let address = create_address(&shell, "treasury");
    shell.write_file("balances.csv", format!("address,amount\n{address},1\nTotal,1"));
    let build = format!("{BUILD} --output-directory out 0.toml 1.toml 2.toml");

    assert!(shell.expect_error(3, &build).contains("3 validators"));
    assert!(shell.expect_error(3, &format!("{build} 1.toml")).contains("same key"));
    assert!(
        shell
            .expect_error(4, &format!("{build} 3.toml").replace("main", "test"))
            .contains("for network")
    );
    let [own_key, other_key] = [3, 4].map(|index| keys[index]["validator_key"].as_str().unwrap());
    for (original, forged) in [(own_key, other_key), ("3.example", "forged.example")] {
        shell.write_file("forged.toml", shell.read_file("3.toml").replace(original, forged));
        assert!(shell.expect_error(4, &format!("{build} forged.toml")).contains("has not signed"));
    }
    shell.write_file("balances.csv", format!("address,amount\n{address},1\n\n{address},2\n"));
    assert!(shell.expect_error(3, &format!("{build} 3.toml")).contains("rows 2 and 4"));
    shell.write_file("balances.csv", format_invalid_recipients("qp"));
    let message = shell.expect_error(3, &format!("{build} 3.toml"));
    assert_eq!(message.matches("not a valid public key").count(), 2, "{message}");
    assert!(!shell.get_path("out").exists());
}

#[test]
fn exported_checkpoint_may_have_addresses_that_are_no_valid_keys() {
    let shell = Shell::new();
    (0..4)
        .for_each(|index| drop(describe_operator(&shell, index, &format!("{index}.example:7000"))));
    let exported = format_invalid_recipients("qp")
        .replace("amount", "balance,next_sequence,credit_count")
        .replace(",1\n", ",1,0,1\n");
    shell.write_file("balances.csv", exported);
    let fee_account = create_address(&shell, "treasury");
    shell.run_command(&format!(
        "{BUILD} --amount-column balance --fee-account {fee_account} --expected-total 2 --output-directory out 0.toml 1.toml 2.toml 3.toml"
    ));
}

#[test]
fn balances_must_be_unambiguous_and_have_the_expected_total() {
    let shell = Shell::new();
    (0..4).for_each(|index| drop(describe_operator(&shell, index, &format!("{index}.example:1"))));
    let address = create_address(&shell, "treasury");
    let build = format!("{BUILD} --output-directory public 0.toml 1.toml 2.toml 3.toml");
    shell.write_file("balances.csv", format!("address,amount,owner\n{address},4,200.50\n"));
    assert!(shell.expect_error(3, &build).contains("row 2: \"4,200.50\" can be one value"));
    shell.expect_error(3, &format!("{build} --expected-total 4200.50"));
    shell.write_file("balances.csv", format!("address,amount,owner\n{address},\"4,200.50\"\n"));
    assert!(shell.expect_error(11, &build).contains("pass --expected-total"));
    assert!(shell.expect_error(3, &format!("{build} --expected-total 4")).contains("4200.500000"));
    assert!(!shell.get_path("public").exists());
    shell.run_command(&format!("{build} --expected-total 4200.50"));
}

#[test]
fn old_descriptor_stays_readable_and_does_not_revert_an_endpoint() {
    let shell = Shell::new();
    // Release 0.1.0 signed the fixture with this key.
    fs::create_dir(shell.get_path("keys-0")).unwrap();
    write_key_file(&shell.get_path("keys-0/validator.key"), &[1; 32]).unwrap();
    shell.write_file("v1.toml", include_str!("../fixtures/descriptor-v1.toml"));
    (0..4)
        .for_each(|index| drop(describe_operator(&shell, index, &format!("{index}.example:7000"))));
    shell.write_file(
        "balances.csv",
        format!("address,amount\n{},1\nTotal,1", create_address(&shell, "treasury")),
    );
    shell.run_command(&format!("{BUILD} --output-directory a v1.toml 1.toml 2.toml 3.toml"));

    let update = "genesis update --network a/network.toml";
    shell.write_file("old.toml", shell.read_file("0.toml"));
    describe_operator(&shell, 0, "moved.example:7000");
    for name in ["v1.toml", "old.toml", "0.toml", "0.toml"] {
        shell.run_command(&format!("{update} {name}"));
    }
    shell.write_file(
        "redated.toml",
        shell.read_file("old.toml").replace("signed_at_ms = ", "signed_at_ms = 9"),
    );
    for (name, cause) in
        [("v1.toml", "not newer"), ("old.toml", "not newer"), ("redated.toml", "has not signed")]
    {
        assert!(shell.expect_error(4, &format!("{update} {name}")).contains(cause));
    }
    assert!(shell.read_file("a/network.toml").contains("moved.example"));
}

const VERIFY: &str = "genesis verify --network a/network.toml";
const UPDATE: &str = "genesis update --network a/network.toml";
const DESCRIPTORS: &str = "0.toml 1.toml 2.toml 3.toml";

/// Writes the descriptor `INDEX.toml` with a new gateway key at `port`, and returns that key.
fn describe_gateway(shell: &Shell, index: usize, port: u16) -> String {
    describe_operator(shell, index, &format!("{index}.example:1"));
    fs::remove_file(shell.get_path(format!("keys-{index}/gateway.key"))).unwrap();
    let keys = shell.run_command(&format!("genesis keygen --key-directory keys-{index}"));
    shell.run_command(&format!(
        "genesis describe --key-directory keys-{index} --network-name main --name operator-{index} \
         --endpoint {index}.example:1 --gateway-endpoint {index}.example:{port} --output {index}.toml"
    ));
    keys["gateway_key"].as_str().unwrap().into()
}

/// Builds the network `a` with a gateway for each operator, and returns their keys.
fn build_with_gateways(shell: &Shell) -> [String; 4] {
    let keys = [0, 1, 2, 3].map(|index| describe_gateway(shell, index, 2));
    let address = create_address(shell, "treasury");
    shell.write_file("balances.csv", format!("address,amount\n{address},1\nTotal,1"));
    shell.run_command(&format!("{BUILD} --output-directory a {DESCRIPTORS}"));
    keys
}

#[test]
fn verify_refuses_an_added_gateway_and_another_epoch() {
    let shell = Shell::new();
    build_with_gateways(&shell);
    shell.run_command(&format!("{VERIFY} {DESCRIPTORS}"));
    assert!(shell.expect_error(4, &format!("{VERIFY} 0.toml")).starts_with("3 gateway(s)"));
    let (original, key) = (shell.read_file("a/network.toml"), "ab".repeat(32));
    let entry = format!("[[gateways]]\npublic_key = '{key}'\nendpoint = 'other.example:2'");
    shell.write_file("a/network.toml", format!("{original}{entry}"));
    for descriptors in [DESCRIPTORS, "0.toml", ""] {
        assert!(shell.expect_error(4, &format!("{VERIFY} {descriptors}")).contains(&key));
    }
    shell.run_command(&format!("{VERIFY} {DESCRIPTORS} --gateway-key {key}"));
    shell.write_file("a/network.toml", original.replace("epoch = 0", "epoch = 1"));
    assert!(shell.expect_error(4, VERIFY).contains("the epoch is 1"));
}

#[test]
fn update_removes_a_replaced_gateway_key() {
    let shell = Shell::new();
    let keys = build_with_gateways(&shell);
    let expect_removal = |arguments: &str, key: &str| {
        let result = shell.run_command(&format!("{UPDATE} {arguments}"));
        assert_eq!(result["removed_gateways"][0]["public_key"], key);
        assert!(!shell.read_file("a/network.toml").contains(key));
        shell.run_command(&format!("{VERIFY} {DESCRIPTORS}"));
    };
    shell.write_file("old.toml", shell.read_file("0.toml"));
    let new_key = describe_gateway(&shell, 0, 3);
    expect_removal("0.toml", &keys[0]);
    describe_operator(&shell, 0, "0.example:1");
    expect_removal("0.toml", &new_key);
    shell.expect_error(4, &format!("{UPDATE} old.toml"));

    // Earlier releases did not record whose each gateway is.
    let text = shell.read_file("a/network.toml").replace("\nvalidator = ", "\n# ");
    shell.write_file("a/network.toml", text);
    describe_gateway(&shell, 1, 2);
    assert!(shell.expect_error(3, &format!("{UPDATE} 1.toml")).contains("--previous-gateway"));
    expect_removal(&format!("1.toml --previous-gateway {}", keys[1]), &keys[1]);
    describe_operator(&shell, 2, "2.example:1");
    assert!(shell.expect_error(3, &format!("{UPDATE} 2.toml")).contains("--previous-gateway"));
    expect_removal(&format!("2.toml --previous-gateway {}", keys[2]), &keys[2]);
    describe_gateway(&shell, 0, 2);
    shell.run_command(&format!("{UPDATE} 0.toml --previous-gateway none"));
    shell.run_command(&format!("{VERIFY} {DESCRIPTORS}"));
}

#[test]
fn set_fee_upgrades_a_network_file_and_keeps_its_id() {
    let shell = Shell::new();
    build_with_gateways(&shell);
    let verify = format!("{VERIFY} {DESCRIPTORS}");
    let built = shell.run_command(&verify);
    assert!(shell.read_file("balances.csv").contains(built["fee_account"].as_str().unwrap()));
    // Earlier releases wrote neither key.
    let text = shell.read_file("a/network.toml").replace("\nfee_account = ", "\n# ");
    shell.write_file("a/network.toml", text.replace("\nopening_fee = ", "\n# "));
    assert_eq!(shell.run_command(&verify)["fee_account"], Value::Null);

    let set_fee = "genesis set-fee --network a/network.toml --fee-account";
    let zero = AddressPrefix::new("qp").unwrap().format_address(&Address([0; 32]));
    for invalid in [&*zero, "qp1typo"] {
        assert!(shell.expect_error(3, &format!("{set_fee} {invalid}")).contains("fee_account"));
    }
    let account = create_address(&shell, "fees");
    for (option, fee) in [("", "0.010000"), ("--opening-fee 0.5", "0.500000"), ("", "0.500000")] {
        shell.run_command(&format!("{set_fee} {account} {option}"));
        let result = shell.run_command(&verify);
        assert_eq!(result["network_id"], built["network_id"]);
        assert_eq!([&result["fee_account"], &result["opening_fee"]], [&*account, fee]);
    }
}

#[test]
fn update_keeps_a_link_and_the_mode_and_no_rebuild_undoes_it() {
    let shell = Shell::new();
    let keys = build_with_gateways(&shell);
    let path = shell.get_path("a/network.toml");
    fs::set_permissions(&path, Permissions::from_mode(0o646)).unwrap();
    // Only root can give the file another owner.
    std::os::unix::fs::chown(&path, Some(1), Some(1)).ok();
    let get_owner = || path.metadata().map(|file| (file.uid(), file.gid())).unwrap();
    let expected_owner = get_owner();
    symlink(&path, shell.get_path("link.toml")).unwrap();
    describe_operator(&shell, 0, "0.example:1");
    shell.run_command("genesis update --network link.toml 0.toml");
    assert!(!shell.read_file("a/network.toml").contains(&keys[0]));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o646);
    assert_eq!(get_owner(), expected_owner);

    shell.write_file("old.toml", shell.read_file("1.toml"));
    describe_operator(&shell, 1, "1.example:1");
    shell.run_command(&format!("{UPDATE} 1.toml"));
    let build = format!("{BUILD} --output-directory a 0.toml old.toml 2.toml 3.toml");
    assert!(shell.expect_error(3, &build).contains("newer entries"));
}

#[test]
fn update_refuses_the_endpoint_of_another_operator() {
    let shell = Shell::new();
    build_with_gateways(&shell);
    describe_operator(&shell, 0, "1.example:1");
    assert!(shell.expect_error(3, &format!("{UPDATE} 0.toml")).contains("operator-1"));
}

#[test]
fn entry_that_is_ahead_of_the_clock_yields_to_no_older_descriptor() {
    let shell = Shell::new();
    build_with_gateways(&shell);
    let text = shell.read_file("a/network.toml").replace("signed_at_ms = ", "signed_at_ms = 1");
    shell.write_file("a/network.toml", text);
    describe_operator(&shell, 0, "0.example:1");
    assert!(shell.expect_error(4, &format!("{UPDATE} 0.toml")).contains("delete that line"));
}

#[test]
fn verify_refuses_a_gateway_with_another_owner() {
    let shell = Shell::new();
    build_with_gateways(&shell);
    let text = shell.read_file("a/network.toml").replace("\nvalidator = 0", "\nvalidator = 4");
    shell.write_file("a/network.toml", text);
    assert!(shell.expect_error(4, &format!("{VERIFY} {DESCRIPTORS}")).contains("alters"));
}

#[test]
fn verify_shows_the_indexers() {
    let shell = Shell::new();
    build_with_gateways(&shell);
    let url = "https://indexer.example";
    shell.run_command(&format!("{BUILD} --indexer {url} --output-directory a {DESCRIPTORS}"));
    assert_eq!(shell.run_command(&format!("{VERIFY} {DESCRIPTORS}"))["indexers"][0], url);
}

#[test]
fn descriptor_of_a_replaced_key_is_refused_with_that_cause() {
    let shell = Shell::new();
    let keys = Vec::from_iter(
        (0..4).map(|index| describe_operator(&shell, index, &format!("{index}.example:7000"))),
    );
    let treasury = create_address(&shell, "treasury");
    shell.write_file("balances.csv", format!("address,amount\n{treasury},1000\nTotal,1000"));
    let build = format!("{BUILD} --output-directory devnet 0.toml 1.toml 2.toml 3.toml");
    let validators = shell.run_command(&build)["validators"].as_array().unwrap().clone();
    let seat = validators
        .iter()
        .position(|entry| entry["public_key"] == keys[0]["validator_key"])
        .unwrap();
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let committee = network.get_committee();
    let load_key =
        |index| load_key_file(&shell.get_path(format!("keys-{index}/validator.key"))).unwrap();
    let key = SigningKey::from_seed(&[1; 32]);
    let proposal = KeyProposal::sign(committee, ValidatorIndex(seat as u8), 1, &key, None, None);
    let digest = proposal.compute_digest(committee);
    let approvals =
        (0..4).filter_map(|index| Approval::sign(committee, &load_key(index), &digest)).collect();
    committee.add_key_change(&KeyChange { proposal, approvals }).unwrap();
    shell.write_file("devnet/network.toml", network.build_current_file().to_toml());

    let verify = "genesis verify --network devnet/network.toml";
    shell.run_command(&format!("{verify} 1.toml"));
    let message = shell.expect_error(4, &format!("{verify} 0.toml"));
    assert!(message.contains(&format!("has a replaced key of seat {seat}")), "{message}");
    let message = shell.expect_error(3, &build);
    assert!(message.contains("has key changes"), "{message}");
}
