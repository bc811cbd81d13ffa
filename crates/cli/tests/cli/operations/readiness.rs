//! What an operator's processes report about the other validators and about its own disks.

use quorumpay_harness::cluster::fetch_page;
use rustix::process::Signal;

use super::{
    deployment::{Deployment, NETWORK},
    payments::Payments,
};
use crate::network::wait_until;

const ROLES: [&str; 2] = ["relay", "gateway"];

/// Restarts the validator of `host` with `min_free_bytes`.
fn restart_validator(deployment: &mut Deployment, host: usize, min_free_bytes: i64) {
    deployment.stop_process(host, "validator");
    deployment.set_config_value(host, "validator", "min_free_bytes", min_free_bytes);
    deployment.start_process(host, "validator");
}

#[tokio::test]
async fn connected_validators_that_do_not_vote_lower_the_margin_and_fail_readiness() {
    let mut deployment = Deployment::install().start().await;
    restart_validator(&mut deployment, 1, i64::MAX);
    deployment.wait_for_reason(1, "validator", "min_free_bytes").await;
    // Without its relay, the validator of host 2 cannot pass its start-up check.
    deployment.stop_process(2, "relay");
    restart_validator(&mut deployment, 2, 0);
    deployment.wait_for_reason(2, "validator", "waiting for its relay").await;
    deployment.wait_for_metric(0, "gateway", "connected_validators", |count| count == 4.0).await;
    // A new relay connects to every validator at once.
    deployment.stop_process(0, "relay");
    deployment.start_process(0, "relay");
    for role in ROLES {
        deployment.wait_for_metric(0, role, "quorum_margin", |margin| margin == -1.0).await;
        deployment.wait_for_metric(0, role, "max_quorum_margin", |margin| margin == 1.0).await;
        deployment.wait_for_reason(0, role, "2 validators that are active, a quorum is 3").await;
    }

    restart_validator(&mut deployment, 1, 0);
    deployment.start_process(2, "relay");
    for role in ROLES {
        deployment.wait_for_metric(0, role, "quorum_margin", |margin| margin == 1.0).await;
        deployment.fetch_page(0, role, "/ready").await.unwrap();
    }
}

#[tokio::test]
async fn validator_is_not_ready_while_a_sync_hangs() {
    let mut deployment = Deployment::install().start().await;
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/hung_sync.c");
    deployment.run_script("", &format!("cc -shared -fPIC -o hung_sync.so '{source}'"));
    deployment.stop_process(0, "validator");
    let variables = [("LD_PRELOAD", deployment.shell.get_path("hung_sync.so"))];
    deployment.start_with_environment(0, "validator", &variables);
    let fetch_readiness = async || deployment.fetch_page(0, "validator", "/ready").await.ok();
    wait_until(fetch_readiness).await;

    let payments = Payments::start(&deployment);
    deployment.run_script("", "touch hung");
    deployment.wait_for_reason(0, "validator", "a commit has waited for a disk").await;
    deployment.run_script("", "rm hung");
    wait_until(fetch_readiness).await;
    payments.finish(&deployment).await;
}

#[tokio::test]
async fn relay_that_starts_while_its_validator_is_down_counts_the_other_validators() {
    let mut deployment = Deployment::install().start().await;
    deployment.stop_process(0, "relay");
    deployment.stop_process(0, "validator");
    deployment.start_process(0, "relay");
    deployment.wait_for_metric(0, "relay", "quorum_margin", |margin| margin == 0.0).await;
}

#[tokio::test]
async fn servers_survive_sighup_and_a_gateway_serves_during_its_shutdown_delay() {
    let deployment = Deployment::install();
    deployment.set_config_value(0, "gateway", "shutdown_delay_ms", 600_000);
    let deployment = deployment.start().await;
    for role in ["validator", "relay", "gateway"] {
        let wait_until_ready =
            || wait_until(async || deployment.fetch_page(0, role, "/ready").await.ok());
        wait_until_ready().await;
        deployment.send_signal(0, role, Signal::HUP);
        wait_until_ready().await;
    }
    deployment.send_signal(0, "gateway", Signal::TERM);
    deployment.wait_for_reason(0, "gateway", "shutting down").await;
    let address = deployment.read_config(0, "gateway")["http"]["listen"].as_str().unwrap().parse();
    let account =
        deployment.shell.run_command(&format!("wallet address --wallet payer0 {NETWORK}"));
    let path = format!("/v1/accounts/{}", account["address"].as_str().unwrap());
    assert!(fetch_page(address.unwrap(), &path).await.unwrap().contains("1000000"));
}
