//! Loads the validator's state, after a standby if files are missing, outdated or unusable.

use std::{
    fs::File,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use quorumpay_protocol::Network;
use quorumpay_service::{Clock, Readiness, lower_thread_priority, start_runtime};
use tokio::{runtime::Runtime, sync::watch};

use super::{
    connections::Connections,
    input::{Input, create_queues},
    monitoring,
    threads::BACKGROUND_NICENESS,
};
use crate::{
    Config, Directory, Disks, LedgerStore, LossPolicy, OpenError, PublicKey, Settings, Standby,
    ValidatorComponents, check_config,
    directories::{Directories, DirectoryLocks},
    last_paths::{find_intact_files, record_paths},
    store::find_key_id,
};

/// The time between two attempts to start on a full disk.
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub struct StartUp {
    pub config: Config,
    /// Replaces `gateway_keys` of `config`.
    pub gateway_keys: watch::Receiver<Vec<PublicKey>>,
    pub network: Arc<Network>,
    pub settings: Settings,
    pub readiness: Readiness,
}

impl StartUp {
    /// Returns the validator and the locks on its directories, or `None` if `shutdown` ends a wait.
    pub fn load_state(
        self: &Arc<Self>,
        runtime: &Runtime,
        shutdown: impl Future<Output = ()>,
    ) -> Result<Option<(ValidatorComponents, DirectoryLocks)>> {
        let directories = Directories::new(&self.config)?;
        // The runtime answers health checks meanwhile.
        let open_store = |loss_policy| {
            let (start_up, disks) = (self.clone(), directories.get_disks());
            runtime
                .block_on(runtime.spawn_blocking(move || start_up.open_store(&disks, loss_policy)))
        };
        let mut shutdown = pin!(shutdown);
        let mut loss_policy = LossPolicy::Refuse;
        let mut locks = directories.lock_existing()?;
        let mut result = open_store(loss_policy)?;
        if let Err(OpenError::Incomplete { directory, reason }) = &result {
            check_config(&self.config)?;
            let cause = format!("{}: {reason}", directories.describe_directory(*directory));
            // A recovery from genesis would set an intact log aside, for a probable misspelling.
            let operator_advice = match *directory == Directory::Archive
                && !self.config.get_archive_directory().exists()
            {
                true => Some("If the archives are lost, create the directory and restart".into()),
                // Once a recovery has announced itself, the intact files may need one too.
                false => {
                    find_intact_files(&directories, find_key_id(&self.network, &self.settings.key)?)
                }
            };
            let standby_runtime = start_runtime("standby", 1)?;
            let standby = standby_runtime.spawn(self.clone().run_standby(cause, operator_advice));
            let wait_for_quorum = async {
                tokio::select! { result = standby => Some(result), () = &mut shutdown => None }
            };
            let Some(outcome) = runtime.block_on(wait_for_quorum) else { return Ok(None) };
            outcome??;
            // This closes the standby's listener and connections.
            drop((standby_runtime, locks));
            directories.create_missing()?;
            locks = directories.lock_existing()?;
            loss_policy = LossPolicy::Recover;
            result = open_store(loss_policy)?;
        }
        while let Err(OpenError::Storage(error)) = &result
            && error.is_disk_full()
        {
            let reason = format!("waiting for free disk space: {error}");
            tracing::error!("{reason}");
            self.readiness.set_not_ready(reason);
            let wait =
                async { tokio::time::timeout(FULL_DISK_RETRY_INTERVAL, &mut shutdown).await };
            if runtime.block_on(wait).is_ok() {
                return Ok(None);
            }
            result = open_store(loss_policy)?;
        }
        let components = result.with_context(|| {
            let (data, genesis) =
                (self.config.data_directory.display(), self.config.genesis.display());
            format!("cannot load the state from `genesis` {genesis} and `data_directory` {data}")
        })?;
        record_paths(&directories);
        Ok(Some((components, locks)))
    }

    fn open_store(
        &self,
        disks: &Disks,
        loss_policy: LossPolicy,
    ) -> Result<ValidatorComponents, OpenError> {
        lower_thread_priority(BACKGROUND_NICENESS);
        let started_at = Instant::now();
        let components = LedgerStore::open(
            self.network.clone(),
            || File::open(&self.config.genesis),
            disks,
            self.settings.clone(),
            loss_policy,
            rand::random(),
        )?;
        components.maintenance.prepare_next_segment()?;
        let status = components.validator.get_status();
        tracing::info!(?status, duration = ?started_at.elapsed(), "loaded the state");
        Ok(components)
    }

    /// Serves a [`Standby`] until it has a quorum, or for ever with `operator_advice`.
    async fn run_standby(
        self: Arc<Self>,
        cause: String,
        operator_advice: Option<String>,
    ) -> Result<()> {
        let (committee, key) = (self.network.get_committee(), &self.settings.key);
        let subject = find_key_id(&self.network, key)?.seat;
        let quorum = committee.get_quorum();
        let needs_operator = operator_advice.is_some();
        let alternative = match operator_advice {
            Some(advice) => advice,
            None => format!(
                "The validator writes nothing until {quorum} others attest that they are active, and \
                 then starts recovering"
            ),
        };
        let advice = format!(
            "{cause}. If the key or the path is wrong, or a volume is not mounted, correct that and restart. \
             {alternative}"
        );
        tracing::error!("{advice}");
        let report_progress = |active_count| {
            let reason = format!("{advice} ({active_count} of {quorum} have attested)");
            self.readiness.set_not_ready(reason);
        };
        monitoring::record_status(&Standby::STATUS, None, false, &[], &self.readiness);
        report_progress(0);

        let mut standby = Standby::new(self.network.clone(), subject, key.clone(), rand::random());
        let connections = Arc::new(Connections::new(self.network.clone(), Arc::default()));
        let (inboxes, mut inputs) = create_queues();
        let answer_requests = async {
            while needs_operator || !standby.has_quorum() {
                // `inboxes` outlives this loop, so the queues stay open.
                let Some(Input::Request(request, ..)) = inputs.receive_input().await else {
                    continue;
                };
                connections.send_replies(vec![standby.handle_request(Clock::new().now(), request)]);
                report_progress(standby.get_active_count());
            }
            tracing::warn!("a quorum of others is active; starting a recovery");
        };
        tokio::select! {
            result = connections.serve(&self.config, self.gateway_keys.clone(), key, &inboxes, &[]) => result,
            () = answer_requests => Ok(()),
        }
    }
}
