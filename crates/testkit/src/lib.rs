//! What tests of several crates share: real validators without threads or files, and the ways in
//! which a validator can lie.
//!
//! | item | job |
//! | --- | --- |
//! | [`Node`] | one real validator on memory disks, with a virtual clock |
//! | [`Cluster`] | the active nodes of a committee |
//! | [`ServedCluster`] | a cluster behind TLS listeners on loopback, in real time |
//! | [`SlowLink`] | loopback proxies that share a bandwidth limit |
//! | [`byzantine`] | response mutations, for directed tests, the simulator and the harness |
//!
//! ```
//! use quorumpay_protocol::testing::TestNetwork;
//! use quorumpay_testkit::Cluster;
//!
//! let mut cluster = Cluster::start(TestNetwork::new(4, &[100]));
//! let transfer = cluster.test.sign_transfer(0, 0, &[(1, 30)]);
//! cluster.apply_records(0..3, &[cluster.test.certify_batch(&[transfer])]);
//! assert_eq!([0, 3].map(|index| cluster.get_status(index).applied_count), [1, 0]);
//! ```

pub mod byzantine;
mod cluster;
mod inline;
mod node;
mod server;
mod slow_link;

pub use quorumpay_validator::{ClientId, MAX_RECENT_LOCK_AGE, RequestSource, Role};

pub use crate::{
    cluster::{Cluster, build_vote_request},
    inline::{run_until_idle, write_snapshot},
    node::Node,
    server::ServedCluster,
    slow_link::SlowLink,
};
