//! The validator process: the state machine, the store and maintenance on a thread each, a pool of
//! workers for each class, and one thread for all connections.
//!
//! ```text
//! connections --requests--> state --jobs--> workers --completions--> state
//!                           state --commit--> store --replies--> connections
//!                           state --snapshot chunks--> maintenance
//! ```

mod connections;
mod monitoring;
mod threads;

use std::{fs::File, sync::Arc, time::Instant};

use anyhow::{Context, Result};
use quorumpay_service::{
    AdminServer, Readiness, init_logging, raise_open_file_limit, wait_for_shutdown,
};

use self::{connections::Connections, threads::Threads};
use crate::{Config, Store, admin::LockedDisks};

/// Runs the validator until SIGINT or SIGTERM.
pub fn run(config: &Config) -> Result<()> {
    init_logging(&config.log)?;
    raise_open_file_limit()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (network, key) = config.load_identity()?;
    let settings = config.build_settings(&network, key);
    let locked = LockedDisks::open(config)?;
    let readiness = Readiness::new();
    let _admin = runtime.block_on(AdminServer::start(&config.admin, readiness.clone()))?;
    monitoring::register_counters();

    let started_at = Instant::now();
    let (disks, genesis, opened_settings) =
        (locked.disks.clone(), config.genesis.clone(), settings.clone());
    let open = move || {
        Store::open(
            Arc::new(network),
            || File::open(&genesis),
            &disks,
            opened_settings,
            rand::random(),
        )
    };
    // The runtime answers health checks meanwhile.
    let opened = runtime.block_on(runtime.spawn_blocking(open))?.with_context(|| {
        let (data, genesis) = (config.data_directory.display(), config.genesis.display());
        format!("cannot load the state from `genesis` {genesis} and `data_directory` {data}")
    })?;
    opened.maintenance.prepare_next_segment()?;
    let status = opened.validator.get_status();
    tracing::info!(?status, duration = ?started_at.elapsed(), "loaded the state");

    let connections = Arc::new(Connections::default());
    let threads = Threads::start(opened, &settings, connections.clone(), readiness)?;
    runtime.block_on(async {
        tokio::select! {
            result = connections.serve(config, &settings.key, threads.get_inbox()) => result?,
            () = wait_for_shutdown() => {}
        }
        // The connections stay open for the replies to admitted requests.
        Ok(tokio::task::spawn_blocking(|| threads.stop()).await?)
    })
}
