//! The rules of one validator process.

use std::{collections::BTreeSet, fs, net::SocketAddr, process::Command, time::Duration};

use procfs::process::{FDTarget, Process};
use quorumpay_client::{VALIDATOR_OPTIONS, ValidatorConnection};
use quorumpay_harness::{
    accounts::derive_key,
    cluster::{Ports, spawn_child},
    deployment::{KeySource, ProcessSetup, ValidatorSetup, build_network_file},
    faults::disk::wipe_data,
    process_id::ProcessId,
};
use quorumpay_monitor::status::{is_voting, request_status};
use quorumpay_protocol::{
    Network, NetworkFile, Record, ValidatorIndex, VoteBody, codec,
    message::{ApplyResult, Envelope, ReadRequest, RefusalReason, Rejection, Request, Response},
    testing::TestNetwork,
};
use quorumpay_transport::{ConnectionOptions, FrameReceiver, FrameSender, connect};
use tempfile::TempDir;
use tokio::{io::AsyncReadExt, net::TcpStream, time::timeout};

use crate::{
    network::{TIMEOUT, TestCluster, wait_until},
    shell::{Background, EXECUTABLE, expect_exit_code},
};

#[tokio::test]
async fn validator_killed_right_after_voting_refuses_the_conflicting_transfer() {
    let test = TestCluster::start(&[100]).await;
    let [first, second] = [1, 2].map(|payee| test.keys.sign_transfer(0, 0, &[(payee, 100)]));
    test.kill_relays().await;
    assert_eq!(test.request_vote(0, &first).await.reasons, []);
    test.get_validator(0).kill().await.unwrap();

    // Its relay can reach only two others, which suffice to start but know nothing of the vote. Their
    // locks keep the relay from certifying the transfer.
    test.get_validator(3).kill().await.unwrap();
    for validator in [1, 2] {
        assert_eq!(test.request_vote(validator, &second).await.reasons, []);
    }
    test.get_validator(0).start().unwrap();
    test.get_relay(0).start().unwrap();
    assert_eq!(test.wait_for_status(0, is_voting).await.incarnation.0, 0);
    assert_eq!(test.request_vote(0, &second).await.reasons, [RefusalReason::Conflict]);
    assert_eq!(test.request_vote(0, &first).await.reasons, []);
}

#[tokio::test]
async fn certificate_that_arrives_before_its_funding_waits_across_a_restart() {
    let test = TestCluster::start(&[100]).await;
    let funding = test.keys.sign_transfer(0, 0, &[(1, 60)]);
    let spend = test.keys.sign_transfer(1, 0, &[(2, 50)]);
    assert!(matches!(test.apply_transfer(0, &spend).await, ApplyResult::Deferred(_)));
    assert_eq!(test.read_balances(0).await, [100, 0, 0]);

    test.get_validator(0).kill().await.unwrap();
    test.get_validator(0).start().unwrap();
    assert_eq!(test.wait_for_status(0, is_voting).await.deferred_count, 1);
    assert_eq!(test.read_balances(0).await, [100, 0, 0]);

    assert!(matches!(test.apply_transfer(0, &funding).await, ApplyResult::Applied(_)));
    test.assert_converges(2).await;
    assert_eq!(test.read_balances(0).await, [40, 10, 50]);
}

/// Starts validator 0 of a committee of 40. It applies certificates although it never votes.
fn start_lone_validator(directory: &TempDir, ports: &mut Ports) -> (Background, TestNetwork) {
    let keys = TestNetwork::new(40, &[100, 100]);
    let validator_keys: Vec<_> = (0..40).map(|index| derive_key(1, "validator", index)).collect();
    let listen = ports.reserve_address().unwrap();
    let entries = validator_keys.iter().map(|key| (key.get_public_key(), listen.to_string()));
    let file = build_network_file(
        keys.network.get_file().genesis,
        *keys.network.get_opening_fee(),
        entries,
        [],
    );
    let [network, genesis, home, data_directory] =
        ["network.toml", "genesis.bin", "validator", "data"]
            .map(|name| directory.path().join(name));
    fs::write(&network, file.to_toml()).unwrap();
    fs::write(&genesis, &keys.genesis).unwrap();

    let setup = ProcessSetup::new(home, network, ports.reserve_address().unwrap());
    KeySource::Seed(1).load_or_create_key(ProcessId::validator(0), &setup.key_directory).unwrap();
    let validator = ValidatorSetup {
        genesis,
        data_directory,
        archive_directory: None,
        listen,
        relay_key: derive_key(1, "relay", 0).get_public_key(),
        gateway_keys: Vec::new(),
        colocated_count: 1,
        settings: Default::default(),
    };
    setup.write_validator_config(&validator).unwrap();
    setup.initialize_validator(0).unwrap();
    let mut command = Command::new(EXECUTABLE);
    command
        .args(["validator", "run", "--config"])
        .arg(setup.get_config_path())
        .env("RUST_LOG", "error");
    let network = Network::new(file).unwrap().into();
    (
        Background(spawn_child(&mut command).unwrap()),
        TestNetwork { network, validator_keys, ..keys },
    )
}

#[tokio::test]
async fn invalid_certificates_are_rejected() {
    let (directory, mut ports) = (TempDir::new().unwrap(), Ports::new(None));
    let (_process, keys) = start_lone_validator(&directory, &mut ports);
    let batch = [0, 1].map(|sender| keys.sign_transfer(sender, 0, &[(2, 10)]));
    let hashed = keys.certify_batch(&batch).verify(&keys.network).unwrap();
    let valid = hashed.extract_certificate(0).unwrap().to_record().unwrap();
    assert_eq!((valid.votes.len(), valid.cover.len()), (27, 1));

    // The same keys sign the same batch id, for a network that differs only in its name.
    let file = NetworkFile { name: "other".into(), ..keys.network.get_file().clone() };
    let other = TestNetwork {
        network: Network::new(file).unwrap().into(),
        validator_keys: keys.validator_keys.clone(),
        genesis: Vec::new(),
    };
    let foreign = (0..27)
        .map(|index| other.sign_vote(index, &hashed.tree.get_batch_id(), VoteBody::default()));
    let repeated = valid.votes[..26].iter().chain([&valid.votes[25]]).cloned();
    let invalid = [
        ("26 votes", Record { votes: valid.votes[..26].into(), ..valid.clone() }),
        ("a repeated signer", Record { votes: repeated.collect(), ..valid.clone() }),
        ("another network's votes", Record { votes: foreign.collect(), ..valid.clone() }),
        ("a wrong Merkle path", Record { cover: vec![[7; 32]], ..valid.clone() }),
    ];

    let connect =
        async || ValidatorConnection::connect(&keys.network, ValidatorIndex(0), None).await.ok();
    let connection = wait_until(connect).await;
    let apply = async |record: &Record| {
        connection.send_request(Request::Apply(vec![record.encode()])).await.unwrap()
    };
    for (defect, record) in &invalid {
        assert_eq!(apply(record).await, Response::Applied(vec![ApplyResult::Invalid]), "{defect}");
    }
    let status = request_status(&connection).await.unwrap();
    assert_eq!((status.applied_count, status.deferred_count), (0, 0));
    apply(&valid).await;
    assert_eq!(request_status(&connection).await.unwrap().applied_count, 1);
}

async fn connect_frames(
    test: &TestCluster,
    options: ConnectionOptions,
) -> (FrameReceiver, FrameSender) {
    let entry = &test.get_network().get_file().validators[0];
    connect(&entry.endpoint, entry.public_key, None, options).await.unwrap()
}

#[tokio::test]
async fn unknown_request_is_unsupported_and_only_a_malformed_one_closes_the_connection() {
    let test = TestCluster::start(&[100]).await;
    let (mut receiver, sender) = connect_frames(&test, VALIDATOR_OPTIONS).await;
    let mut exchange_frame = async |frame: Vec<u8>| -> Option<Envelope<Response>> {
        sender.send(frame.into()).await.unwrap();
        let reply = timeout(TIMEOUT, receiver.receive()).await.unwrap().ok()?;
        Some(codec::decode(&reply).unwrap())
    };
    for number in [25u8, 29, 200] {
        let unknown = codec::encode(&Envelope { id: 7, body: [number, 1, 2, 3] });
        let expected = Envelope { id: 7, body: Response::Rejected(Rejection::Unsupported) };
        assert_eq!(exchange_frame(unknown).await, Some(expected));
    }
    let mut status = codec::encode(&Envelope { id: 8, body: Request::GetStatus });
    let reply = exchange_frame(status.clone()).await;
    assert!(matches!(reply, Some(Envelope { id: 8, body: Response::Status(_) })), "{reply:?}");
    status.push(0);
    assert_eq!(exchange_frame(status).await, None);
}

#[tokio::test]
async fn slow_reader_is_disconnected_while_payments_continue() {
    let test = TestCluster::start(&[100]).await;
    // Every payment now needs the validator that the slow reader uses.
    test.get_validator(3).kill().await.unwrap();
    let options = ConnectionOptions { send_timeout: TIMEOUT, ..VALIDATOR_OPTIONS };
    let (_unread, sender) = connect_frames(&test, options).await;
    let addresses = vec![TestNetwork::derive_address(0); 4096];
    let frame = codec::encode(&Envelope {
        id: 0,
        body: Request::Read(ReadRequest { nonce: [0; 16], addresses }),
    });
    let flood = async {
        while sender.send(frame.clone().into()).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let pay = async {
        for sequence in 0..10 {
            test.settle_transfer(test.keys.sign_transfer(0, sequence, &[(1, 1)])).await;
        }
    };
    timeout(TIMEOUT, async { tokio::join!(flood, pay) })
        .await
        .expect("the validator closes the connection");
    test.settle_transfer(test.keys.sign_transfer(0, 10, &[(1, 1)])).await;
}

#[tokio::test]
async fn half_open_connections_are_closed() {
    let test = TestCluster::start(&[100]).await;
    let endpoint = &test.get_network().get_file().validators[0].endpoint;
    let mut before_handshake = TcpStream::connect(endpoint).await.unwrap();
    // This end neither sends keepalives nor times out, like a peer whose host has lost power.
    let never = 10 * TIMEOUT;
    let options = ConnectionOptions {
        keepalive_interval: never,
        receive_timeout: never,
        ..VALIDATOR_OPTIONS
    };
    let (mut after_handshake, _sender) = connect_frames(&test, options).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    assert!(timeout(TIMEOUT, before_handshake.read_u8()).await.unwrap().is_err());
    assert!(timeout(TIMEOUT, after_handshake.receive()).await.unwrap().is_err());
}

/// Returns the local address of each TCP and UDP socket of the process `pid`.
fn list_local_addresses(pid: u32) -> Vec<SocketAddr> {
    let process = Process::new(pid as i32).unwrap();
    let get_inode = |target| if let FDTarget::Socket(inode) = target { Some(inode) } else { None };
    let inodes: BTreeSet<u64> =
        process.fd().unwrap().filter_map(|file| get_inode(file.ok()?.target)).collect();
    let tcp = [process.tcp(), process.tcp6()].into_iter().flatten().flatten();
    let udp = [process.udp(), process.udp6()].into_iter().flatten().flatten();
    let sockets = tcp.map(|socket| (socket.inode, socket.local_address));
    let sockets = sockets.chain(udp.map(|socket| (socket.inode, socket.local_address)));
    sockets.filter(|(inode, _)| inodes.contains(inode)).map(|(_, address)| address).collect()
}

#[tokio::test]
async fn validator_opens_no_outbound_connection_even_to_recover() {
    let test = TestCluster::start(&[100]).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    let validator = test.get_validator(0);
    validator.kill().await.unwrap();
    wipe_data(validator.get_setup()).await.unwrap();
    validator.start().unwrap();

    // An accepted connection has its listener's address. An outbound one would have another port.
    let mut addresses = BTreeSet::new();
    let sample = async {
        loop {
            let pid = validator.get_pid().unwrap();
            addresses.extend(
                tokio::task::spawn_blocking(move || list_local_addresses(pid)).await.unwrap(),
            );
        }
    };
    let exercise = async {
        test.wait_for_status(0, is_voting).await;
        test.settle_transfer(test.keys.sign_transfer(0, 1, &[(1, 1)])).await;
        test.assert_converges(2).await;
    };
    tokio::select! { () = sample => (), () = exercise => () }
    addresses.extend(list_local_addresses(validator.get_pid().unwrap()));
    let listen = test.get_network().get_file().validators[0].endpoint.parse().unwrap();
    assert_eq!(addresses, BTreeSet::from([listen, validator.get_setup().admin]));
}

#[tokio::test]
async fn second_process_on_one_data_directory_or_key_is_refused() {
    let test = TestCluster::start(&[100]).await;
    let setup = test.get_validator(0).get_setup();
    let original: toml::Table =
        fs::read_to_string(setup.get_config_path()).unwrap().parse().unwrap();
    let other = TempDir::new().unwrap();
    let (key_copy, other_data) = (other.path().join("key/key.toml"), other.path().join("data"));
    fs::create_dir(other.path().join("key")).unwrap();
    fs::copy(original["key"].as_str().unwrap(), &key_copy).unwrap();

    let data_directory = original["data_directory"].as_str().unwrap().into();
    for (changed_key, path, shared_directory) in [
        ("key", key_copy, data_directory),
        ("data_directory", other_data, setup.key_directory.clone()),
    ] {
        let mut config = original.clone();
        config["listen"] = "127.0.0.1:0".into();
        config.remove("admin");
        config[changed_key] = path.to_str().unwrap().into();
        let config_path = other.path().join("config.toml");
        fs::write(&config_path, config.to_string()).unwrap();
        let mut command = Command::new(EXECUTABLE);
        command.args(["--json", "validator", "run", "--config"]).arg(config_path);
        let document = expect_exit_code(&mut command, 1);
        let message = document["error"]["message"].as_str().unwrap();
        let names_directory = message.contains(shared_directory.to_str().unwrap());
        assert!(names_directory && message.contains("another process"), "{message}");
    }
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    test.assert_converges(1).await;
}
