//! The exporter's readiness. Only the success of an activity ends its failure.

use std::{collections::BTreeMap, pin::pin, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use quorumpay_service::Readiness;
use tokio::time::timeout;

/// A full segment takes this long at 9 Mbit/s.
const STALL_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Activity {
    RecordDownload,
    SegmentUpload,
    CheckpointDownload,
    CheckpointUpload,
}

pub(crate) struct Health {
    readiness: Readiness,
    failures: Mutex<BTreeMap<Activity, String>>,
}

impl Health {
    pub fn new(readiness: Readiness) -> Self {
        let failures = BTreeMap::from([(Activity::RecordDownload, "starting".into())]);
        Self { readiness, failures: failures.into() }
    }

    pub fn record_success(&self, activity: Activity) {
        self.failures.lock().remove(&activity);
        self.publish_readiness();
    }

    pub fn record_failure(&self, activity: Activity, reason: String) {
        self.failures.lock().insert(activity, reason);
        self.publish_readiness();
    }

    /// Awaits `step`, and records a failure of `activity` if it fails or stalls.
    pub async fn watch_step<T>(
        &self,
        activity: Activity,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut step = pin!(step);
        let result = match timeout(STALL_DURATION, &mut step).await {
            Ok(result) => result,
            Err(_) => {
                self.record_failure(
                    activity,
                    format!("{activity:?} has stalled for {STALL_DURATION:?}"),
                );
                step.await
            }
        };
        result.inspect_err(|error| self.record_failure(activity, format!("{error:#}")))
    }

    fn publish_readiness(&self) {
        match self.failures.lock().values().next() {
            Some(reason) => self.readiness.set_not_ready(reason),
            None => self.readiness.set_ready(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_upload_is_not_ready_although_downloads_succeed() {
        let health = Health::new(Readiness::new());
        health.record_success(Activity::RecordDownload);
        let mut upload =
            pin!(health.watch_step::<()>(Activity::SegmentUpload, std::future::pending()));
        for is_stalled in [false, true] {
            timeout(STALL_DURATION * 2 / 3, &mut upload).await.unwrap_err();
            health.record_success(Activity::RecordDownload);
            assert_eq!(health.readiness.get_not_ready_reason().is_some(), is_stalled);
        }
    }
}
