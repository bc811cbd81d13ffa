//! The validator process. All threads queue their events for the state machine, which one of them runs at a time.
//!
//! ```text
//! connections --requests--> state --jobs--> workers --completions--> state
//!                           state --commits--> store --replies--> sockets
//!                           state --snapshot chunks--> maintenance
//! ```
//!
//! On a validator with less than two cores, one thread serves all connections, runs the state task and verifies the
//! listed gateways' batches.

mod coalescing;
mod committer;
mod connections;
mod delegate_pools;
mod disk_health;
mod flood_pacer;
mod gateway_thread;
mod gateway_turns;
mod input;
mod job_queue;
mod listed_gateways;
mod load_meters;
mod monitoring;
mod refusal_queue;
mod rounds;
mod router;
mod scrubbing;
mod senders;
mod session;
mod shared_state;
mod side_budget;
mod slot_requests;
mod socket_load;
mod start_up;
mod state;
mod threads;
mod throttle;
mod wake_up;

use std::{collections::BTreeSet, path::Path, pin::pin, sync::Arc, thread};

use anyhow::{Context, Result};
use quorumpay_service::{
    AdminServer, Readiness, ReloadSignal, abort_on_panic, init_logging, lower_thread_priority,
    wait_for_shutdown,
};
use tokio::{runtime::Builder, sync::watch, task::unconstrained};

use self::{
    coalescing::WakeUpCoalescer,
    connections::Connections,
    disk_health::DiskHealth,
    gateway_thread::GatewayThread,
    input::Input,
    listed_gateways::reload_gateway_keys,
    socket_load::SocketLoad,
    start_up::StartUp,
    threads::{BACKGROUND_NICENESS, Threads},
};
use crate::Config;

/// Decrypting and decoding a batch takes less than a quarter of the time of its verification.
const WORKERS_PER_GATEWAY_THREAD: usize = 4;

/// Runs the validator until SIGINT or SIGTERM.
pub fn run(config: &Config) -> Result<()> {
    run_server(config, None)
}

/// Like [`run`], for the `config` that was loaded from `config_path`. SIGHUP reloads its gateway keys.
pub fn run_from_file(config: &Config, config_path: &Path) -> Result<()> {
    run_server(config, Some(config_path))
}

fn run_server(config: &Config, config_path: Option<&Path>) -> Result<()> {
    init_logging(&config.log)?;
    abort_on_panic();
    let (network, key) = config.load_identity()?;
    if network.get_file().fee_account.is_none() && network.get_file().opening_fee.0 > 0 {
        tracing::warn!(
            "the network file has no fee_account, so accounts open only from the allowance; run \
             `quorumpay genesis set-fee`"
        );
    }
    let config = &config.add_network_gateways(&network);
    let settings = config.build_settings(&network, key);
    let (mut builder, coalescer) =
        (Builder::new_current_thread(), Arc::<WakeUpCoalescer>::default());
    // Without workers, this thread also serves the listed gateways, and must not sleep.
    if settings.worker_count > 0 {
        let coalescer = coalescer.clone();
        builder.on_thread_park(move || thread::sleep(coalescer.take_poll_delay()));
    }
    let runtime = builder.enable_all().build()?;
    let (key_sender, gateway_keys) = watch::channel(config.gateway_keys.clone());
    if let Some(path) = config_path {
        let signal = runtime.block_on(async { ReloadSignal::install_handler() });
        runtime.spawn(reload_gateway_keys(signal, path.into(), *network.get_id(), key_sender));
    }
    let readiness = Readiness::new();
    let _admin = runtime.block_on(AdminServer::start(&config.admin, readiness.clone()))?;
    monitoring::register_counters();

    let start_up = Arc::new(StartUp {
        config: config.clone(),
        gateway_keys: gateway_keys.clone(),
        network: Arc::new(network),
        settings: settings.clone(),
        readiness: readiness.clone(),
    });
    // Signals keep their default action until the first poll, so they also end a long load.
    let mut shutdown = pin!(async { wait_for_shutdown().await });
    let Some((components, locks)) = start_up.load_state(&runtime, &mut shutdown)? else {
        return Ok(());
    };

    let gateway_thread_count = settings.worker_count.div_ceil(WORKERS_PER_GATEWAY_THREAD);
    let socket_load = Arc::new(SocketLoad::new(gateway_thread_count));
    let mut connections = Connections::new(start_up.network.clone(), coalescer);
    for key in BTreeSet::from_iter(config.history_keys.iter().map(|key| key.0)) {
        let consumer = components.maintenance.get_retention().add_consumer(&hex::encode(key));
        connections.consumers.insert(key, consumer.context("configuration key `history_keys`")?);
    }
    let connections = Arc::new(connections);
    // The locks outlive every thread.
    let disk_health =
        Arc::new(DiskHealth::new(locks, components.store.list_superseded_patterns()?));
    let (mut threads, state) = Threads::start(
        components,
        &settings,
        connections.clone(),
        readiness,
        disk_health.clone(),
        socket_load.clone(),
    )?;
    let start_gateway_thread = |index| {
        let (inbox, state) = (threads.get_inboxes().gateways.clone(), threads.state.clone());
        GatewayThread { index, inbox, state, socket_load: socket_load.clone() }.start()
    };
    let gateway_threads =
        (0..gateway_thread_count).map(start_gateway_thread).collect::<Result<Vec<_>>>()?;
    let state = if settings.worker_count > 0 {
        let running = threads.start_state_thread(state)?;
        lower_thread_priority(BACKGROUND_NICENESS);
        runtime.spawn(async move { _ = running.await })
    } else {
        // A round may write more replies than the task's budget allows.
        runtime.spawn(unconstrained(state.run()))
    };
    let serve = async {
        tokio::select! {
            result = connections.serve(config, gateway_keys, &settings.key, threads.get_inboxes(), &gateway_threads) => result?,
            () = shutdown => {}
        }
        // The connections stay open for the replies to admitted requests.
        threads.get_inboxes().events.send_input(Input::Stop);
        anyhow::Ok(())
    };
    let run_state = async { state.await.context("the state machine failed") };
    runtime.block_on(async { tokio::try_join!(serve, run_state) })?;
    Ok(runtime.block_on(runtime.spawn_blocking(|| threads.join()))?)
}
