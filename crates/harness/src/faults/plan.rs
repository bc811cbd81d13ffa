//! Chooses the processes that faults affect.

use std::collections::HashSet;

use rand::{Rng, seq::SliceRandom};

use crate::{
    process_id::ProcessId,
    workload::{Fault, FaultKind, Role, Targets},
};

/// Draws the targets of each fault that needs a proxy in place before the cluster starts, so that the
/// other processes get none. It draws only processes that no other fault names, and leaves a fault
/// as it is if it repeats or there are too few.
pub(crate) fn assign_targets(
    faults: &[Fault],
    count_processes: impl Fn(Role) -> usize,
    rng: &mut impl Rng,
) -> Vec<Fault> {
    let mut faults = faults.to_vec();
    for position in 0..faults.len() {
        let Fault { targets: Targets::Count(count), repeat_every: None, role, kind, .. } =
            faults[position]
        else {
            continue;
        };
        let needs_proxy = matches!(
            kind,
            FaultKind::Partition | FaultKind::Delay { .. } | FaultKind::Byzantine { .. }
        );
        let named = collect_named_targets(&faults);
        let free =
            (0..count_processes(role)).filter(|&index| !named.contains(&ProcessId { role, index }));
        let free: Vec<usize> = free.collect();
        if needs_proxy && free.len() >= count {
            faults[position].targets = Targets::Indexes(draw_indexes(free, count, |_| false, rng));
        }
    }
    faults
}

/// Returns the processes that some fault names by index.
pub(super) fn collect_named_targets(faults: &[Fault]) -> HashSet<ProcessId> {
    let mut named = HashSet::new();
    for Fault { targets, role, .. } in faults {
        if let Targets::Indexes(indexes) = targets {
            named.extend(indexes.iter().map(|&index| ProcessId { role: *role, index }));
        }
    }
    named
}

/// Returns `count` random `candidates` in ascending order, and reserved ones only if it must.
pub(super) fn draw_indexes(
    mut candidates: Vec<usize>,
    count: usize,
    is_reserved: impl Fn(usize) -> bool,
    rng: &mut impl Rng,
) -> Vec<usize> {
    candidates.shuffle(rng);
    candidates.sort_by_key(|index| is_reserved(*index));
    candidates.truncate(count);
    candidates.sort_unstable();
    candidates
}

/// Returns whether a fault whose kind passes `filter` may affect `process`.
pub(crate) fn is_possible_target(
    faults: &[Fault],
    process: ProcessId,
    filter: impl Fn(FaultKind) -> bool,
) -> bool {
    let mut faults = faults.iter().filter(|fault| fault.role == process.role && filter(fault.kind));
    faults.any(|fault| match &fault.targets {
        Targets::Count(_) => true,
        Targets::Indexes(indexes) => indexes.contains(&process.index),
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn build_fault(kind: FaultKind, targets: Targets) -> Fault {
        let role = Role::Validator;
        Fault { at: Duration::ZERO, duration: None, role, targets, kind, repeat_every: None }
    }

    #[test]
    fn proxied_faults_get_targets_that_no_other_fault_names() {
        let faults = [
            build_fault(FaultKind::Partition, Targets::Count(2)),
            build_fault(FaultKind::Kill, Targets::Indexes(vec![0, 2])),
            build_fault(FaultKind::Partition, Targets::Count(1)),
            build_fault(FaultKind::Pause, Targets::Count(1)),
        ];
        let assigned = assign_targets(&faults, |_| 4, &mut rand::rng());
        assert_eq!(assigned[0].targets, Targets::Indexes(vec![1, 3]));
        assert_eq!(assigned[1..], faults[1..]);
    }

    #[test]
    fn reserved_candidates_are_drawn_last() {
        let drawn = draw_indexes((0..20).collect(), 3, |index| index > 2, &mut rand::rng());
        assert_eq!(drawn, [0, 1, 2]);
    }
}
