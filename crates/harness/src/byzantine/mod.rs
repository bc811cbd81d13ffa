//! A validator that uses its key dishonestly.
//!
//! The real validator runs unchanged on a private loopback port. A proxy with the same TLS identity
//! listens in its place, forwards every request, and falsifies the responses. So the lies are
//! plausible, they keep up with full load, and they start and stop on open connections.
//!
//! | behavior | lie |
//! | --- | --- |
//! | `sign_everything` | accepts every transfer, both sides of an equivocation included |
//! | `refuse_everything` | refuses every transfer, with false hints |
//! | `random_votes` | refuses a random half, or signs a view that excludes other validators |
//! | `invalid_signatures` | corrupts every signature |
//! | `false_reads` | signs false balances; falsifies slots, certificates, statuses and audits |
//! | `false_history` | stalls, omits, floods and forges archives, locks, attestations and reports |
//! | `slow` | delays each response by up to a second |
//! | `mixed` | all of them: it changes how it votes each second, and signs every conflict |

mod proxy;
mod schedule;
mod strategy;

use std::sync::Arc;

use anyhow::Result;
use quorumpay_protocol::{Network, SigningKey};
use quorumpay_service::load_key_file;
use quorumpay_validator::{Config, PublicKey};
use tokio::sync::watch;

pub use self::schedule::Schedule;
pub(crate) use self::schedule::write_behavior_file;
use self::{proxy::Proxy, strategy::Strategy};
use crate::cluster::Ports;

/// Decoding and hashing 200,000 transfers/s takes a fifth of a core; the second thread keeps a large
/// archive response from delaying votes.
const PROXY_THREAD_COUNT: usize = 2;

/// Does what `validator run` does with `config`, and lies whenever `schedule` says so.
pub fn run(config: Config, schedule: Schedule) -> Result<()> {
    let network = Arc::new(Network::load(&config.network)?);
    let strategy = Strategy::new(network, load_key_file(&config.key)?)?;
    let mut ports = Ports::new(None);
    // The proxy cannot prove its clients' keys, so the validator lists two of the proxy's instead.
    let [relay_identity, gateway_identity] =
        [(); 2].map(|()| SigningKey::from_seed(&rand::random()));
    let private_config = Config {
        listen: ports.reserve_address()?,
        relay_key: PublicKey(relay_identity.get_public_key()),
        gateway_keys: vec![PublicKey(gateway_identity.get_public_key())],
        ..config.clone()
    };
    let (behavior_sender, behavior) = watch::channel(schedule.read_behavior());
    let upstream = private_config.listen.to_string();
    let proxy = Proxy { config, upstream, relay_identity, gateway_identity, strategy, behavior };

    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(PROXY_THREAD_COUNT).enable_all().build()?;
    runtime.block_on(async { proxy.start() })?;
    runtime.spawn(schedule.publish_behavior(behavior_sender));
    quorumpay_validator::run(&private_config)
}
