//! Renews this instance's leases, and resumes the unfinished work of the accounts that it owns.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use metrics::gauge;
use quorumpay_service::Readiness;
use tokio::time::{sleep, timeout};

use crate::{
    ServiceError,
    account::Accounts,
    store::{Owner, RollbackDetector},
};

/// Renewals in one lease timeout.
const RENEWAL_COUNT: u32 = 5;
/// A commit that has timed out can succeed after any scan, so the scans never end.
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(15);
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(500);

/// After a failure the owners stay as they are, because each commit checks its lease.
pub(crate) async fn renew_leases(
    accounts: Arc<Accounts>,
    mut detector: RollbackDetector,
    lease_timeout: Duration,
    readiness: Readiness,
) {
    loop {
        match run_renewal(&accounts, &mut detector).await {
            Ok(()) => readiness.set_ready(),
            Err(error) => {
                tracing::warn!(error = format!("{error:#}"), "the instance is not ready");
                readiness.set_not_ready(format!("{error:#}"));
            }
        }
        sleep(lease_timeout / RENEWAL_COUNT).await;
    }
}

/// Fails unless the instance can make payments.
async fn run_renewal(accounts: &Accounts, detector: &mut RollbackDetector) -> Result<()> {
    gauge!("quorumpay_wallet_service_pending_payments").set(accounts.count_pending() as f64);
    accounts.set_rollback(detector.verify_store().await.context("cannot verify the store")?);
    let leases = accounts.store.database.renew_leases().await.context("cannot renew the leases")?;
    let owned_count = leases.owners.iter().filter(|each| **each == Owner::Local).count();
    gauge!("quorumpay_wallet_service_owned_partitions").set(owned_count as f64);
    if leases.has_acquired || *accounts.owners.borrow() != leases.owners {
        tracing::info!(owned_count, "the partitions have new owners");
        accounts.owners.send_replace(leases.owners);
        accounts.scan_request.notify_one();
    }
    ensure!(
        !detector.is_waiting(),
        "the database has failed over or was recovered, and another instance has not verified its commits yet"
    );
    let defect = leases.defect.or_else(|| accounts.store.get_commit_failure());
    defect.map_or(Ok(()), |defect| Err(anyhow!(defect)))
}

pub(crate) async fn resume_accounts(accounts: Arc<Accounts>) {
    loop {
        timeout(MAX_SCAN_INTERVAL, accounts.scan_request.notified()).await.ok();
        if let Err(error) = scan_partitions(&accounts).await {
            tracing::warn!(error = error.detail, "cannot resume every account yet");
            accounts.scan_request.notify_one();
        }
        sleep(MIN_SCAN_INTERVAL).await;
    }
}

async fn scan_partitions(accounts: &Arc<Accounts>) -> Result<(), ServiceError> {
    for partition in (0..=u8::MAX).filter(|partition| accounts.owns_partition(*partition)) {
        let names = accounts.store.database.list_active_accounts(partition).await;
        for name in names.map_err(crate::store::convert_error)? {
            accounts.resume_account(&name).await?;
        }
    }
    Ok(())
}
