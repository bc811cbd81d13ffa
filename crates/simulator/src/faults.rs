//! The schedule of faults. Each seed enables a random subset of the kinds, so that some runs have one
//! kind at a high rate and others have all of them.

use std::time::Duration;

use rand::Rng;

use crate::{
    environment::{Draw, Environment, Event, Random},
    network::{ClientId, Direction, FrameFaults},
    nodes::{Crash, Damage, DiskFault},
};

#[derive(Clone, Debug)]
pub enum Fault {
    SetFrameFaults(FrameFaults),
    /// Drops the frames between `clients` and `validators` in `directions` until the time `end`.
    Partition {
        clients: Vec<ClientId>,
        validators: Vec<usize>,
        directions: Vec<Direction>,
        end: Duration,
    },
    Crash {
        validator: usize,
        crash: Crash,
        downtime: Duration,
    },
    Disk(usize, DiskFault),
    /// Skipped if more than f validators would need a recovery, because none could then complete.
    Damage(usize, Damage),
    /// Without damage, the new key keeps the disks. Unless they are intact, it is skipped like `Damage`.
    ReplaceKey(usize, Option<Damage>),
    /// Moves the key of `validator` to the disks of `source`. Skipped like `Damage`.
    MoveKey {
        validator: usize,
        source: usize,
    },
    SetWrongPath(usize),
    CorrectPath(usize),
    RestartClient {
        client: ClientId,
        downtime: Duration,
    },
}

#[derive(Clone, Copy)]
enum Kind {
    FrameFaults,
    Partition,
    Crash,
    /// All validators lose power within a few disk operations.
    Blackout,
    /// A power loss within a commit, a snapshot or a start-up.
    InterruptedWrite,
    FailedSync,
    FullDisk,
    Damage,
    /// Any number of validators restart while some of their disks are unmounted.
    MissingFiles,
    /// Any number of validators restart on empty directories or old copies, and may start to recover.
    WrongPath,
    RestartClient,
    /// A validator misses some certificates, and its relay returns only after others may have pruned them.
    LongOutage,
    KeyChange,
    /// Any number of seats rotate their keys at once, perhaps while one recovers.
    OverlappingKeyChanges,
    /// A validator starts on the disks of another seat, as after an exchange of two keys.
    ExchangedKeys,
}

const KINDS: [Kind; 11] = [
    Kind::FrameFaults,
    Kind::Partition,
    Kind::Crash,
    Kind::Blackout,
    Kind::InterruptedWrite,
    Kind::FailedSync,
    Kind::FullDisk,
    Kind::Damage,
    Kind::MissingFiles,
    Kind::WrongPath,
    Kind::RestartClient,
];

pub fn draw_damage(random: &mut Random) -> Damage {
    random.draw_item(&[Damage::WipeData, Damage::WipeSome, Damage::RollBack, Damage::CorruptByte])
}

/// Schedules the faults of a run. The effect of each ends with the fault period at the latest.
pub fn schedule_faults(environment: &mut Environment, has_key_mistakes: bool) {
    let period = environment.scenario.fault_period;
    let kinds = environment.scheduler.random.draw_subset(&KINDS);
    let random = &mut environment.scheduler.random;
    let mut faults =
        Vec::from_iter(environment.scenario.has_long_outage.then_some(Kind::LongOutage));
    faults.extend((0..random.random_range(0..=20)).map(|_| random.draw_item(&kinds)));
    if environment.scenario.has_key_changes {
        faults.extend(vec![Kind::KeyChange; random.random_range(1..=6)]);
    }
    if has_key_mistakes {
        faults.push(Kind::ExchangedKeys);
        faults.extend(environment.scenario.has_key_changes.then_some(Kind::OverlappingKeyChanges));
    }
    for kind in faults {
        let start = period.mul_f64(environment.scheduler.random.random());
        for (time, fault) in draw_faults(environment, kind, start) {
            environment.scheduler.schedule_at(time, Event::Fault(fault));
        }
    }
}

/// Returns the steps of one fault that begins at `start`, each with its time.
fn draw_faults(
    environment: &mut Environment,
    kind: Kind,
    start: Duration,
) -> Vec<(Duration, Fault)> {
    let Environment { scheduler, scenario, links, .. } = environment;
    let (random, validators) = (&mut scheduler.random, scenario.list_validators());
    let validator = random.draw_item(&validators);
    let max_duration_ms = random.draw_item(&[50, 500, 3000]);
    let end = (start + random.draw_ms(0..max_duration_ms)).min(scenario.fault_period);
    let downtime = end - start;
    let create_disk_fault = |time, fault| (time, Fault::Disk(validator, fault));
    match kind {
        Kind::FrameFaults => {
            let [loss, duplication, reordering] =
                [(); 3].map(|()| random.draw_item(&[0.0, 0.02, 0.3]));
            let faults = FrameFaults { loss, duplication, reordering };
            vec![
                (start, Fault::SetFrameFaults(faults)),
                (end, Fault::SetFrameFaults(FrameFaults::default())),
            ]
        }
        Kind::Partition => {
            let (clients, validators) = match random.random() {
                true => (links.clients.clone(), vec![validator]),
                false => (random.draw_subset(&links.clients), random.draw_subset(&validators)),
            };
            let directions = random.draw_subset(&[Direction::ToValidator, Direction::ToClient]);
            vec![(start, Fault::Partition { clients, validators, directions, end })]
        }
        Kind::LongOutage => {
            let directions = vec![Direction::ToValidator];
            let create_partition = |clients, validators, end| {
                (
                    start / 4,
                    Fault::Partition { clients, validators, directions: directions.clone(), end },
                )
            };
            vec![
                create_partition(links.clients.clone(), vec![validator], start),
                create_partition(
                    vec![ClientId::Relay(validator)],
                    validators,
                    scenario.fault_period,
                ),
            ]
        }
        Kind::Crash => {
            let crash = random.draw_item(&[Crash::Kill, Crash::PowerLoss]);
            vec![(start, Fault::Crash { validator, crash, downtime })]
        }
        Kind::Blackout => {
            let cut_power = |index| {
                (start, Fault::Disk(index, DiskFault::LosePowerAfter(random.random_range(0..6))))
            };
            validators.into_iter().map(cut_power).collect()
        }
        Kind::InterruptedWrite => {
            let mut faults = vec![create_disk_fault(
                start,
                DiskFault::LosePowerAfter(random.random_range(0..20)),
            )];
            if random.random() {
                faults.push((start, Fault::Crash { validator, crash: Crash::Kill, downtime }));
            }
            faults
        }
        Kind::FailedSync => vec![create_disk_fault(start, DiskFault::FailNextSync)],
        Kind::FullDisk => vec![
            create_disk_fault(start, DiskFault::Fill(random.draw_item(&[0, 100, 10_000, 50_000]))),
            create_disk_fault(end, DiskFault::FreeSpace),
        ],
        Kind::Damage => {
            let mut faults = vec![
                create_disk_fault(start.mul_f64(random.random()), DiskFault::SaveImages),
                (start, Fault::Damage(validator, draw_damage(random))),
            ];
            // Interrupts the recovery with another loss, or with a power loss.
            let time = (start + random.draw_ms(0..400)).min(scenario.fault_period);
            match random.random_range(0..4) {
                0 => faults.push((time, Fault::Damage(validator, draw_damage(random)))),
                1 => faults.push(create_disk_fault(
                    start,
                    DiskFault::LosePowerAfter(random.random_range(0..40)),
                )),
                _ => {}
            }
            faults
        }
        Kind::KeyChange => {
            let validator = random.draw_item(&scenario.uncompromised);
            let damage = random.random::<bool>().then(|| draw_damage(random));
            let mut faults = vec![
                (start.mul_f64(random.random()), Fault::Disk(validator, DiskFault::SaveImages)),
                (start, Fault::ReplaceKey(validator, damage)),
            ];
            // The new holder may lose its disk, during its first recovery or after it.
            let time = (start + random.draw_ms(0..3000)).min(scenario.fault_period);
            faults.extend(
                random
                    .random::<bool>()
                    .then(|| (time, Fault::Damage(validator, draw_damage(random)))),
            );
            faults
        }
        Kind::OverlappingKeyChanges => {
            let damage = Fault::Damage(validator, draw_damage(random));
            let rotations = (random.draw_subset(&scenario.uncompromised).into_iter())
                .map(|validator| Fault::ReplaceKey(validator, None));
            let faults = random.random::<bool>().then_some(damage).into_iter().chain(rotations);
            faults.map(|fault| (start, fault)).collect()
        }
        Kind::ExchangedKeys => {
            let pair = random.draw_items(&scenario.uncompromised, 2);
            vec![(start, Fault::MoveKey { validator: pair[0], source: pair[1] })]
        }
        Kind::MissingFiles => {
            let list_steps = |validator| {
                let (crash, downtime) = (Crash::Kill, Duration::ZERO);
                [
                    (start, Fault::Disk(validator, DiskFault::Unmount)),
                    (start, Fault::Crash { validator, crash, downtime }),
                    (end, Fault::Disk(validator, DiskFault::Mount)),
                ]
            };
            random.draw_subset(&validators).into_iter().flat_map(list_steps).collect()
        }
        Kind::WrongPath => {
            let (mut faults, mut time) = (Vec::new(), start);
            for validator in random.draw_subset(&validators) {
                faults.extend([
                    (start.mul_f64(random.random()), Fault::Disk(validator, DiskFault::SaveImages)),
                    (time, Fault::SetWrongPath(validator)),
                    (end, Fault::CorrectPath(validator)),
                ]);
                // The next fault may interrupt this recovery.
                time = (time + random.draw_ms(0..200)).min(end);
            }
            if random.random() {
                faults.push((time, Fault::Damage(validator, draw_damage(random))));
            }
            faults
        }
        Kind::RestartClient => vec![(
            start,
            Fault::RestartClient { client: random.draw_item(&links.clients), downtime },
        )],
    }
}
