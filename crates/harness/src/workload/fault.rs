//! The `[[faults]]` tables.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString};

use super::{KeyPath, Workload, WorkloadError};

/// Bounds the busy loops of one target, each of which is a thread, to 255.
const MIN_THROTTLE_CORES: f64 = 1.0 / 256.0;

/// One fault, or one series of faults. Times count from the end of the warm-up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    pub at: Duration,
    /// `None` lasts through the drain.
    pub duration: Option<Duration>,
    pub role: Role,
    pub targets: Targets,
    pub kind: FaultKind,
    pub repeat_every: Option<Duration>,
}

/// The kind of process that a fault affects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    #[default]
    Validator,
    Gateway,
    Relay,
    /// A benchmark starts no indexer, so a workload cannot name one.
    #[serde(skip_deserializing)]
    Indexer,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Targets {
    /// This many, drawn from those that are neither faulty nor recovering.
    Count(usize),
    /// Distinct indexes, each below the number of processes in the role.
    Indexes(Vec<usize>),
}

/// `Wipe`, `ReplaceKey`, `Rollback` and `Byzantine` apply to validators only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    Delay { delay: Duration },
    Throttle { busy_loop_count: usize },
    Wipe,
    ReplaceKey,
    Rollback { age: Duration },
    Byzantine { behavior: Behavior },
}

/// How a Byzantine validator uses its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display, EnumString)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Behavior {
    SignEverything,
    RefuseEverything,
    RandomVotes,
    InvalidSignatures,
    FalseReads,
    FalseHistory,
    Slow,
    Mixed,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FaultTable {
    kind: KindName,
    at_s: f64,
    duration_s: Option<f64>,
    #[serde(default)]
    role: Role,
    count: Option<usize>,
    indexes: Option<Vec<usize>>,
    repeat_every_s: Option<f64>,
    delay_ms: Option<f64>,
    cores: Option<f64>,
    age_s: Option<f64>,
    behavior: Option<Behavior>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum KindName {
    Kill,
    Pause,
    Partition,
    Delay,
    Throttle,
    Wipe,
    ReplaceKey,
    Rollback,
    Byzantine,
}

impl FaultTable {
    pub(super) fn validate(
        mut self,
        key_path: &KeyPath,
        workload: &Workload,
    ) -> Result<Fault, WorkloadError> {
        let parse_length = |key, value: Option<f64>| {
            value.map(|value| key_path.parse_length(key, value)).transpose()
        };
        let kind = self.take_kind(key_path)?;
        // Without a duration, the new holder starts at once.
        let default_duration = (kind == FaultKind::ReplaceKey).then_some(Duration::ZERO);
        Ok(Fault {
            kind,
            at: key_path.parse_time("at_s", self.at_s)?,
            duration: parse_length("duration_s", self.duration_s)?.or(default_duration),
            repeat_every: parse_length("repeat_every_s", self.repeat_every_s)?,
            role: self.role,
            targets: self.take_targets(key_path, workload)?,
        })
    }

    fn take_kind(&mut self, key_path: &KeyPath) -> Result<FaultKind, WorkloadError> {
        let kind = match self.kind {
            KindName::Kill => FaultKind::Kill,
            KindName::Pause => FaultKind::Pause,
            KindName::Partition => FaultKind::Partition,
            KindName::Delay => {
                let delay_ms = key_path.take_required("delay_ms", &mut self.delay_ms)?;
                FaultKind::Delay { delay: key_path.parse_length("delay_ms", delay_ms)? / 1000 }
            }
            KindName::Throttle => {
                let cores = key_path.take_required("cores", &mut self.cores)?;
                key_path.check_range("cores", cores, MIN_THROTTLE_CORES, 1.0)?;
                FaultKind::Throttle { busy_loop_count: cores.recip().round() as usize - 1 }
            }
            KindName::Wipe => FaultKind::Wipe,
            KindName::ReplaceKey => FaultKind::ReplaceKey,
            KindName::Rollback => {
                let age_s = key_path.take_required("age_s", &mut self.age_s)?;
                FaultKind::Rollback { age: key_path.parse_length("age_s", age_s)? }
            }
            KindName::Byzantine => FaultKind::Byzantine {
                behavior: key_path.take_required("behavior", &mut self.behavior)?,
            },
        };
        let needs_validator = matches!(
            self.kind,
            KindName::Wipe | KindName::ReplaceKey | KindName::Rollback | KindName::Byzantine
        );
        if needs_validator && self.role != Role::Validator {
            return Err(key_path.build_error("role", "must be \"validator\" for this kind"));
        }
        key_path.reject_unused(&[
            ("delay_ms", self.delay_ms.is_some()),
            ("cores", self.cores.is_some()),
            ("age_s", self.age_s.is_some()),
            ("behavior", self.behavior.is_some()),
        ])?;
        Ok(kind)
    }

    fn take_targets(
        self,
        key_path: &KeyPath,
        workload: &Workload,
    ) -> Result<Targets, WorkloadError> {
        let process_count = match self.role {
            Role::Validator | Role::Relay => workload.validator_count,
            Role::Gateway => workload.gateway_count,
            Role::Indexer => 0,
        };
        match (self.count, self.indexes) {
            (Some(count), None) => {
                key_path.check_range("count", count, 1, process_count).map(Targets::Count)
            }
            (None, Some(indexes)) if !indexes.is_empty() => {
                for (position, index) in indexes.iter().enumerate() {
                    let key = format!("indexes[{position}]");
                    key_path.check_range(&key, *index, 0, process_count - 1)?;
                    if indexes[..position].contains(index) {
                        return Err(key_path.build_error(&key, format!("repeats {index}")));
                    }
                }
                Ok(Targets::Indexes(indexes))
            }
            _ => {
                Err(key_path
                    .build_error("count", "or a non-empty `indexes` is required, and not both"))
            }
        }
    }
}
