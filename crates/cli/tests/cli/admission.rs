//! What a validator process does with requests before their admission.

use futures::future::join_all;
use quorumpay_client::{Route, ValidatorConnection};
use quorumpay_protocol::{
    SigningKey, ValidatorIndex,
    access::{Delegation, DelegationBody},
    message::{Rejection, Request, Response},
};

use crate::network::{TestCluster, settle_transfer};

#[tokio::test(flavor = "multi_thread")]
async fn flood_of_forged_delegations_is_shed_and_a_direct_payment_settles() {
    let cluster = TestCluster::start(&[100]).await;
    let (network, key) = (cluster.get_network(), &SigningKey::from_seed(&[9; 32]));
    let body = DelegationBody { public_key: key.get_public_key(), expires_at: u64::MAX };
    let forged = &Delegation::sign(network.get_committee(), ValidatorIndex(0), key, &(), body);
    let floods = network.get_committee().iter_indexes().map(async |validator| {
        let connection = ValidatorConnection::connect(network, validator, Some(key)).await.unwrap();
        let mut verified_count = 0;
        for _ in 0..1000 {
            match connection.send_request(Request::Authorize(forged.clone())).await.unwrap() {
                Response::Rejected(Rejection::Unauthorized) => verified_count += 1,
                response => assert_eq!(response, Response::Rejected(Rejection::Overloaded)),
            }
        }
        // The limit allows 100 only after eight minutes.
        assert!((1..100).contains(&verified_count), "{verified_count} were verified");
    });
    let client = cluster.connect_client(Route::Direct);
    let payment = settle_transfer(&client, cluster.keys.sign_transfer(0, 0, &[(1, 1)]));
    tokio::join!(join_all(floods), payment);
}
