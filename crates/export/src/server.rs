//! The exporter process. Records and checkpoints each have their own connection. After any failure,
//! that part connects again, and continues from what the store has.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use metrics::counter;
use quorumpay_client::{KeyFollower, ValidatorConnection};
use quorumpay_protocol::{SigningKey, message::Rejection};
use quorumpay_sansio::{Backoff, BackoffTimer};
use quorumpay_service::{
    AdminServer, Clock, Readiness, abort_on_panic, init_logging, load_key_file,
    lower_thread_priority, wait_for_shutdown,
};
use tokio::time::sleep_until;

use crate::{
    Config, ObjectStore, SegmentStore, Source,
    checkpoints::export_checkpoints,
    health::{Activity, Health},
    identity::{check_directory, load_version, locate_watermark},
    records::export_records,
    segment::LAYOUT,
};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(15));
/// On its validator's machine, the exporter gets the CPU time that payments and catch-up leave.
const NICENESS: i32 = 10;

/// Runs an exporter until SIGINT or SIGTERM. The paths in `config` must be resolved.
pub fn run(config: &Config) -> Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    lower_thread_priority(NICENESS);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let (shutdown, readiness) = (wait_for_shutdown(), Readiness::new());
        let _admin = AdminServer::start(&config.admin, readiness.clone()).await?;
        tokio::select! {
            () = shutdown => Ok(()),
            Err(error) = run_export(config, readiness) => Err(error),
        }
    });
    // Dropping the runtime would wait for name lookups.
    runtime.shutdown_background();
    result
}

/// Exports on the current Tokio runtime. Returns only if `config` is unusable.
pub async fn run_export(config: &Config, readiness: Readiness) -> Result<Infallible> {
    let network = config.load_network()?.into();
    let key = load_key_file(&config.key).context("configuration key `key`")?;
    check_directory(&config.store)?;
    let objects = ObjectStore::open_or_create(&config.store, LAYOUT)
        .context("configuration table `store`")?;
    let (store, health) = (SegmentStore { objects, network }, Health::new(readiness));
    let _key_follower = KeyFollower::start_periodic(store.network.clone());
    counter!("quorumpay_exporter_records_total").increment(0);
    counter!("quorumpay_exporter_discontinuities_total").increment(0);
    let connect_source = async || {
        let endpoint = config.validator_endpoint.as_deref();
        let connect = ValidatorConnection::connect_to_endpoint(
            &store.network,
            config.validator,
            endpoint,
            Some(&key),
        );
        let connection = connect.await.context("cannot connect to the validator")?;
        anyhow::Ok(Source { network: store.network.clone(), connection })
    };
    let (interval, mut next_number) = (config.get_segment_interval(), 0);
    let watermark = locate_watermark(config);
    let run_record_session = async || {
        let source = connect_source().await?;
        export_records(&source, &store, &watermark, interval, &health, &mut next_number).await
    };
    let (interval_s, mut pending) = (config.get_checkpoint_interval_s(), None);
    let run_checkpoint_session = async || {
        load_version(&store.objects).await?;
        export_checkpoints(
            &connect_source().await?,
            &store.objects,
            interval_s,
            &health,
            &mut pending,
        )
        .await
    };
    Ok(tokio::select! {
        never = repeat_sessions(Activity::RecordDownload, &key, &health, run_record_session) => never,
        never = repeat_sessions(Activity::CheckpointDownload, &key, &health, run_checkpoint_session) => never,
    })
}

async fn repeat_sessions(
    activity: Activity,
    key: &SigningKey,
    health: &Health,
    mut run_session: impl AsyncFnMut() -> Result<Infallible>,
) -> Infallible {
    let (clock, mut backoff) = (Clock::new(), BackoffTimer::new(RETRY_BACKOFF));
    let error_counter = counter!("quorumpay_exporter_errors_total");
    loop {
        let Err(error) = run_session().await;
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
        error_counter.increment(1);
        health.record_failure(activity, reason);
        backoff.record_failure(clock.now());
        sleep_until(clock.to_instant(backoff.get_end_time())).await;
    }
}
