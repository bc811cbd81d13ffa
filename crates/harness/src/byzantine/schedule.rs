//! When a Byzantine validator lies, and how.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::Result;
use tokio::{sync::watch, time::sleep};

use crate::{deployment::write_file, workload::Behavior};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub enum Schedule {
    /// One behavior from a wall-clock time, so that validators on separate hosts start together.
    Interval { behavior: Behavior, start: SystemTime, duration: Option<Duration> },
    /// The behavior that this file names at each moment. Without one, the validator is honest.
    File(PathBuf),
}

impl Schedule {
    pub(super) fn read_behavior(&self) -> Option<Behavior> {
        match self {
            Self::Interval { behavior, start, duration } => {
                let elapsed = start.elapsed().ok()?;
                duration.is_none_or(|duration| elapsed < duration).then_some(*behavior)
            }
            Self::File(path) => fs::read_to_string(path).ok()?.trim().parse().ok(),
        }
    }

    pub(super) async fn publish_behavior(self, sender: watch::Sender<Option<Behavior>>) {
        loop {
            sleep(POLL_INTERVAL).await;
            let behavior = self.read_behavior();
            if sender.send_replace(behavior) != behavior {
                tracing::warn!(?behavior, "changed the Byzantine behavior");
            }
        }
    }
}

/// Writes the file of [`Schedule::File`].
pub(crate) fn write_behavior_file(path: &Path, behavior: Option<Behavior>) -> Result<()> {
    write_file(path, &behavior.map(|behavior| behavior.to_string()).unwrap_or_default())
}
