//! Which gateways a validator lists under the example configuration.

use quorumpay_client::ValidatorConnection;
use quorumpay_protocol::{
    CheckpointRank, Network, ValidatorIndex,
    message::{Rejection, Request, Response},
};
use quorumpay_service::load_key_file;

use super::deployment::Deployment;

#[tokio::test]
async fn gateway_of_the_network_file_is_listed_without_gateway_keys() {
    let deployment = Deployment::install();
    deployment.edit_config(0, "validator", |config| drop(config.remove("gateway_keys")));
    let deployment = deployment.start().await;
    let network = Network::load(&deployment.shell.get_path("public/network.toml")).unwrap();
    let validator = ValidatorIndex(deployment.get_validator_index(0) as u8);
    // Both keys are another operator's, and only the gateway's is in the network file.
    let list_records = async |role| {
        let key = load_key_file(&deployment.get_configured_path(1, role, "key")).unwrap();
        let connection =
            ValidatorConnection::connect(&network, validator, Some(&key)).await.unwrap();
        connection
            .send_request(Request::ListRecords {
                start: Default::default(),
                limit: 1,
                checkpoint: CheckpointRank::ZERO,
            })
            .await
            .unwrap()
    };
    let response = list_records("gateway").await;
    assert!(matches!(response, Response::RecordIds(_)), "{response:?}");
    assert_eq!(list_records("relay").await, Response::Rejected(Rejection::Unauthorized));
}
