//! Which gateways a validator lists under the example configuration, and after SIGHUP.

use quorumpay_client::ValidatorConnection;
use quorumpay_protocol::{
    CheckpointRank, Network, SigningKey, ValidatorIndex,
    message::{Rejection, Request, Response},
};
use quorumpay_service::load_key_file;
use rustix::process::Signal;

use super::deployment::Deployment;
use crate::network::wait_until;

async fn connect_as(deployment: &Deployment, role: &str) -> ValidatorConnection {
    let network = Network::load(&deployment.shell.get_path("public/network.toml")).unwrap();
    let validator = ValidatorIndex(deployment.get_validator_index(0) as u8);
    ValidatorConnection::connect(&network, validator, Some(&load_key(deployment, role)))
        .await
        .unwrap()
}

/// The keys are another operator's, and only the gateway's is in the network file.
fn load_key(deployment: &Deployment, role: &str) -> SigningKey {
    load_key_file(&deployment.get_configured_path(1, role, "key")).unwrap()
}

/// Returns `None` if the validator has closed the connection.
async fn check_listing(connection: &ValidatorConnection) -> Option<bool> {
    let (start, checkpoint) = (Default::default(), CheckpointRank::ZERO);
    match connection
        .send_request(Request::ListRecords { start, limit: 1, checkpoint })
        .await
        .ok()?
    {
        Response::RecordIds(_) => Some(true),
        Response::Rejected(Rejection::Unauthorized) => Some(false),
        response => panic!("{response:?}"),
    }
}

#[tokio::test]
async fn network_file_lists_gateways_and_sighup_reloads_further_keys() {
    let deployment = Deployment::install();
    deployment.edit_config(0, "validator", |config| drop(config.remove("gateway_keys")));
    let deployment = deployment.start().await;
    let published = connect_as(&deployment, "gateway").await;
    let mut added = connect_as(&deployment, "relay").await;
    assert_eq!(check_listing(&added).await, Some(false));

    let reload_keys = |keys: Vec<String>| {
        deployment.set_config_value(0, "validator", "gateway_keys", keys);
        deployment.send_signal(0, "validator", Signal::HUP);
    };
    let key = hex::encode(load_key(&deployment, "relay").get_public_key());
    for (keys, is_listed) in [(vec![key.clone()], true), (vec![], false), (vec![key], true)] {
        reload_keys(keys);
        wait_until(async || check_listing(&added).await.is_none().then_some(())).await;
        added = connect_as(&deployment, "relay").await;
        assert_eq!(check_listing(&added).await, Some(is_listed));
    }

    reload_keys(vec!["abcd".into()]);
    let is_logged = || deployment.read_log(0, "validator").contains("64 hexadecimal digits");
    wait_until(async || is_logged().then_some(())).await;
    assert_eq!(check_listing(&added).await, Some(true));
    assert_eq!(check_listing(&published).await, Some(true));
}
