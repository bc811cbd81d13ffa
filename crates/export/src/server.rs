//! The exporter process. After any failure it connects again, and continues from what the store has.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use metrics::counter;
use quorumpay_client::ValidatorConnection;
use quorumpay_protocol::{SigningKey, message::Rejection};
use quorumpay_sansio::{Backoff, BackoffTimer};
use quorumpay_service::{
    AdminServer, Clock, Readiness, abort_on_panic, init_logging, load_key_file,
    lower_thread_priority, wait_for_shutdown,
};
use tokio::time::{sleep_until, timeout};

use crate::{
    Config, ObjectStore, SegmentStore, Source, checkpoints::export_checkpoints,
    records::export_records,
};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(15));
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// On its validator's machine, the exporter gets the CPU time that payments and catch-up leave.
const NICENESS: i32 = 10;

/// Runs an exporter until SIGINT or SIGTERM. The paths in `config` must be resolved.
pub fn run(config: &Config) -> Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    lower_thread_priority(NICENESS);
    let network = config.load_network()?.into();
    let key = load_key_file(&config.key).context("configuration key `key`")?;
    let objects =
        ObjectStore::open_or_create(&config.store).context("configuration table `store`")?;
    let store = SegmentStore { objects, network };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (shutdown, readiness) = (wait_for_shutdown(), Readiness::new());
        let _admin = AdminServer::start(&config.admin, readiness.clone()).await?;
        tokio::select! {
            () = shutdown => Ok(()),
            never = repeat_sessions(config, &key, &store, &readiness) => match never {},
        }
    })
}

async fn repeat_sessions(
    config: &Config,
    key: &SigningKey,
    store: &SegmentStore,
    readiness: &Readiness,
) -> Infallible {
    let (clock, mut backoff) = (Clock::new(), BackoffTimer::new(RETRY_BACKOFF));
    let error_counter = counter!("quorumpay_exporter_errors_total");
    counter!("quorumpay_exporter_records_total").increment(0);
    counter!("quorumpay_exporter_discontinuities_total").increment(0);
    loop {
        let Err(error) = run_session(config, key, store, readiness).await;
        let reason = match error.downcast_ref() {
            Some(Rejection::Unauthorized) => {
                format!(
                    "the validator's `history_keys` lacks {}",
                    hex::encode(key.get_public_key())
                )
            }
            _ => format!("{error:#}"),
        };
        tracing::warn!("the export is interrupted: {reason}");
        readiness.set_not_ready(reason);
        error_counter.increment(1);
        backoff.record_failure(clock.now());
        sleep_until(clock.to_instant(backoff.get_end_time())).await;
    }
}

async fn run_session(
    config: &Config,
    key: &SigningKey,
    store: &SegmentStore,
    readiness: &Readiness,
) -> Result<Infallible> {
    let connect = ValidatorConnection::connect(&store.network, config.validator, Some(key));
    let connection = async { anyhow::Ok(timeout(CONNECT_TIMEOUT, connect).await??) }.await;
    let connection = connection.context("cannot connect to the validator")?;
    let source = Source { network: store.network.clone(), connection };
    tokio::select! {
        result = export_records(&source, store, config.get_segment_interval(), readiness) => result,
        result = export_checkpoints(&source, &store.objects, config.get_checkpoint_interval_s()) => result,
    }
}
