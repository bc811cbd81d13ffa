//! The Rust client over the HTTP API.

use std::{num::NonZero, sync::Arc, time::Duration};

use quorumpay_client::{
    Client, Operation, Outcome, Pipeline, Reply, Route, replace_gateways, stream::FrameBuilder,
};
use quorumpay_protocol::{Network, Sequence, testing::TestNetwork};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

use crate::{
    cluster::{TIMEOUT, create_client_config},
    http::{Api, send_request},
};

fn get_base_url(api: &Api) -> String {
    format!("http://{}", api.gateway.get_http_address().unwrap())
}

fn build_provider_network(api: &Api) -> Arc<Network> {
    replace_gateways(&api.cluster.test.network, &[get_base_url(api)]).unwrap().into()
}

#[tokio::test]
async fn client_gets_both_replies_and_waits_out_the_rate_limit() {
    let api = Api::start(|http| http.max_client_rate = NonZero::new(4));
    let config = create_client_config(Route::Gateways);
    let (pipeline, mut completions) = Pipeline::connect(build_provider_network(&api), config);
    let build_operation = |sender: usize| {
        let outputs = Vec::from_iter((10..11 + sender * 100).map(|recipient| (recipient, 1)));
        let transfer = api.cluster.test.sign_transfer(sender, 0, &outputs);
        (sender as u64, Operation::Submit { transfer, notify_spendable: true })
    };
    pipeline.send((0..5).map(build_operation).collect());
    let mut replies = Vec::new();
    while replies.len() < 10 {
        replies.extend(timeout(TIMEOUT, completions.recv()).await.unwrap().unwrap());
    }
    replies.sort_by_key(|completion| completion.tag);
    for pair in replies.chunks(2) {
        assert!(matches!(pair[0].reply, Reply::Outcome(Outcome::Final(_))), "{pair:?}");
        assert!(matches!(pair[1].reply, Reply::Spendable), "{pair:?}");
    }
}

#[tokio::test]
async fn binary_port_replaces_the_http_api_once_it_connects() {
    let (api, firewall) = (Api::start(|_| {}), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let mut file = api.cluster.build_network(&[firewall.local_addr().unwrap()]).get_file().clone();
    file.gateways[0].http_url = Some(get_base_url(&api));
    let client =
        Client::connect(Network::new(file).unwrap().into(), create_client_config(Route::Gateways));
    let pay =
        async |sender| client.submit(api.cluster.test.sign_transfer(sender, 0, &[(9, 1)])).await;
    assert!(matches!(pay(0).await, Outcome::Final(_)));
    assert!(client.is_using_http());

    let address = api.gateway.get_address();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = firewall.accept().await {
            let mut upstream = TcpStream::connect(address).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut socket, &mut upstream).await });
        }
    });
    let switch = async {
        while client.is_using_http() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, switch).await.unwrap();
    assert!(matches!(pay(1).await, Outcome::Final(_)));
}

#[tokio::test]
async fn body_must_have_one_operation() {
    let (api, mut builder) = (Api::start(|_| {}), FrameBuilder::default());
    let read =
        Operation::Read { address: TestNetwork::derive_address(0), min_sequence: Sequence(0) };
    (0..2).for_each(|tag| builder.push_operation(tag, &read));
    for body in [vec![], vec![0; 9], builder.take_frames().concat()] {
        let (status, problem) =
            send_request(api.client.post(api.build_url("operations")).body(body)).await;
        assert_eq!((status, &problem["code"]), (400, &"invalid_request".into()));
    }
}
