//! `quorumpay devnet` and `quorumpay demo`.

use std::{fs, net::TcpListener};

use procfs::process::Process;
use rustix::process::Signal;

use crate::{
    network::wait_until,
    shell::{Shell, expect_exit_code},
};

fn is_running(pid: i32) -> bool {
    // An orphan stays a zombie where the init process reaps none, as in some containers.
    Process::new(pid).and_then(|process| process.stat()).is_ok_and(|stat| stat.state != 'Z')
}

#[tokio::test]
async fn children_die_with_a_killed_devnet_even_if_they_are_stopped() {
    let mut shell = Shell::start_devnet();
    let pids = shell.list_pids("");
    assert!(pids.len() >= 10 && pids.iter().all(|pid| is_running(*pid)), "{pids:?}");
    shell.signal_processes("validator", Signal::STOP);
    assert!(!shell.stop_devnet(Signal::KILL).success());
    wait_until(async || (!pids.iter().any(|pid| is_running(*pid))).then_some(())).await;
}

#[test]
fn interrupted_devnet_stops_its_children_and_resumes_from_its_directory() {
    let mut shell = Shell::start_devnet();
    let address = shell.create_funded_wallet("alice", 5);
    let message = shell.expect_error(1, "devnet --directory devnet");
    assert!(message.contains("another process"), "{message}");
    let pids = shell.list_pids("");
    assert!(shell.stop_devnet(Signal::INT).success());
    assert!(!pids.into_iter().any(is_running));
    let message = shell.expect_error(1, "devnet --directory devnet --validators 7");
    assert!(message.contains("4 validators"), "{message}");

    shell.run_devnet();
    shell.run_command(&format!(
        "wallet pay --wallet devnet/wallets/treasury --to {address} --amount 2"
    ));
    shell.wait_for_balance("alice", 7);
    assert_eq!(shell.run_command("audit")["applied_count"], 2);
}

#[test]
fn devnet_names_a_base_port_that_is_in_use() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let arguments = format!("devnet --directory devnet --base-port {}", address.port());
    let message = Shell::new().expect_error(1, &arguments);
    assert!(message.contains(&address.to_string()), "{message}");
}

#[test]
fn demo_reaches_the_audit_and_leaves_no_files() {
    let shell = Shell::new();
    let mut command = shell.build_command("demo --validators 7");
    let document = expect_exit_code(command.env("TMPDIR", shell.get_path("")), 0);
    let audit = document["steps"].as_array().unwrap().last().unwrap();
    let texts: Vec<_> =
        audit["lines"].as_array().unwrap().iter().map(|line| &line["text"]).collect();
    assert_eq!(texts[..3], ["62.500000", "0.000000", "50.000000"]);
    assert_eq!(texts[3], "identical at all 7 validators, after 3 transfers");
    assert_eq!(fs::read_dir(shell.get_path("")).unwrap().count(), 0);
}
