//! Measures what each kind of the validator's threads uses within the measured seconds.

use std::{
    collections::BTreeMap,
    ops::Range,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Result;
use procfs::process::Process;
use serde_json::{Value, json};

/// By thread name: the nanoseconds on a core, those in a run queue, and the number of times that it got a core.
type Counters = BTreeMap<String, [u64; 3]>;

/// Returns a thread whose result is the usage of the process `process_id` during `interval`, which starts from now.
pub fn start_measurement(process_id: i32, interval: Range<Duration>) -> JoinHandle<Result<Value>> {
    let start_time = Instant::now();
    thread::spawn(move || {
        let [first, last] = [interval.start, interval.end].map(|time| {
            thread::sleep(time.saturating_sub(start_time.elapsed()));
            read_counters(process_id)
        });
        let (first, seconds) = (first?, (interval.end - interval.start).as_secs_f64());
        let usages = last?.into_iter().map(|(name, counters)| {
            let initial = first.get(&name).copied().unwrap_or_default();
            let [run_ns, wait_ns, switch_count] = [0, 1, 2]
                .map(|index| counters[index].saturating_sub(initial[index]) as f64 / seconds);
            let [cores, waiting] = [run_ns, wait_ns].map(|rate| (rate / 1e6).round() / 1e3);
            (
                name,
                json!({"cores": cores, "waiting": waiting, "switches_per_s": switch_count as u64}),
            )
        });
        Ok(Value::Object(usages.collect()))
    })
}

fn read_counters(process_id: i32) -> Result<Counters> {
    let mut totals = Counters::new();
    for task in Process::new(process_id)?.tasks()?.flatten() {
        let (Ok(stat), Ok(times)) = (task.stat(), task.schedstat()) else { continue };
        for name in [stat.comm, "all".into()] {
            let counters = [times.sum_exec_runtime, times.run_delay, times.pcount];
            let total = totals.entry(name).or_default();
            total.iter_mut().zip(counters).for_each(|(total, counter)| *total += counter);
        }
    }
    Ok(totals)
}
