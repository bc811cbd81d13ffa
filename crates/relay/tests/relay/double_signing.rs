//! The heartbeats that a relay carries.

use std::time::Duration;

use quorumpay_protocol::{
    evidence::{DoubleSigningRequest, Heartbeat, InstanceId},
    message::{Request, Response},
};
use quorumpay_testkit::byzantine::ResponseMutator;

use crate::cluster::Cluster;

#[test]
fn relay_forwards_a_predecessors_heartbeat_but_not_its_replay_of_another_signers() {
    for (signer, is_expected) in [(3, true), (2, false)] {
        let mut cluster = Cluster::start(4);
        let heartbeat = Heartbeat { instance: InstanceId([0; 24]), observed: None };
        let signed =
            ResponseMutator::for_validator(&cluster.test, signer).sign_statement(&(), heartbeat);
        let exchange =
            Request::DoubleSigning(DoubleSigningRequest::ExchangeHeartbeat(signed.clone()));
        cluster.nodes[3].interceptor = Some(Box::new(move |_, response| match response {
            Response::Heartbeat(_) => Some(Response::Heartbeat(Some(signed.clone()))),
            response => Some(response),
        }));
        cluster.run_for(Duration::from_secs(6));

        assert_eq!(cluster.requests.iter().any(|sent| sent.request == exchange), is_expected);
    }
}
