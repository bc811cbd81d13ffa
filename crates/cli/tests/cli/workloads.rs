//! Small versions of the fault workloads. `bench` exits with an error on any violation.

use std::{path::Path, time::Duration};

use quorumpay_harness::{
    accounts::Accounts,
    bench::{Bench, Run},
    cluster::{ClusterOptions, LocalCluster},
    deployment::KeySource,
    faults::disk::wipe_data,
    generator::Partition,
    process_id::ProcessId,
    workload::{DRAIN, Workload},
};
use quorumpay_monitor::status::{fetch_status, is_voting};
use quorumpay_protocol::{ValidatorIndex, message::Status};
use serde_json::Value;

use crate::{
    network::wait_until,
    shell::{EXECUTABLE, Shell},
};

const RETAIL: &str =
    "{ name = 'retail', kind = 'payment', rate = 200, senders = { count = 5_000 } },";
const EQUIVOCATION: &str =
    "{ name = 'equivocation', kind = 'equivocation', rate = 50, senders = { first = 9_000 } },";

/// Runs a workload, checks its history, and returns its report.
pub fn run_workload(
    validator_count: usize,
    duration_s: u32,
    traffic: &[&str],
    faults: &str,
) -> Value {
    let shell = Shell::new();
    let workload = format!(
        "name = 'test'\nseed = 1\nvalidators = {validator_count}\naccounts = 10_000\nwarmup_s = 1\n\
         duration_s = {duration_s}\ntraffic = [{}]\nfaults = [{faults}]",
        traffic.concat()
    );
    shell.write_file("workload.toml", workload);
    let report = shell.run_command("bench --workload workload.toml --history history");
    shell.run_command("bench check history");
    assert_eq!(report["audit"]["passed"], true);
    report
}

#[track_caller]
pub fn assert_all_completed(report: &Value, name: &str) {
    let source = &report["sources"][name];
    assert!(source["offered"].as_u64() > Some(0), "{name}: {source}");
    assert_eq!(source["completed"], source["offered"], "{name}: {source}");
}

/// Asserts that exactly the `expected` faults were recovered from, and returns what each missed.
#[track_caller]
fn assert_recovered<const N: usize>(report: &Value, expected: [(u64, &str); N]) -> [u64; N] {
    let recoveries = report["recoveries"].as_array().unwrap();
    assert_eq!(recoveries.len(), N, "{recoveries:?}");
    expected.map(|(validator, fault)| {
        let is_match = |entry: &&Value| entry["validator"] == validator && entry["fault"] == fault;
        let recovery = recoveries.iter().find(is_match).expect("the fault has a recovery");
        assert!(recovery["catch_up_s"].is_number(), "{recovery}");
        recovery["missed_transfers"].as_u64().unwrap()
    })
}

#[test]
fn validators_catch_up_after_an_outage_and_then_replace_others() {
    let faults = "
        { kind = 'kill', at_s = 0, duration_s = 2, indexes = [0, 1] },
        { kind = 'partition', at_s = 4, duration_s = 2, indexes = [2, 3] }";
    let report = run_workload(7, 7, &[RETAIL], faults);
    assert_all_completed(&report, "retail");
    let missed =
        assert_recovered(&report, [(0, "kill"), (1, "kill"), (2, "partition"), (3, "partition")]);
    assert!(missed.iter().all(|count| *count > 0), "{missed:?}");
}

#[test]
fn equivocations_are_locked_and_never_certified() {
    let report = run_workload(7, 3, &[RETAIL, EQUIVOCATION], "");
    assert_all_completed(&report, "retail");
    let equivocation = &report["equivocation"];
    assert!(equivocation["locked_at_quorum"].as_u64() > Some(0), "{equivocation}");
    assert_eq!(
        (&equivocation["certified_once"], &equivocation["certified_twice"]),
        (&0.into(), &0.into())
    );
}

#[test]
fn shed_equivocations_are_resent_until_every_slot_is_split() {
    // Each validator resumes with several times the requests that it admits at once.
    let traffic = "{ name = 'equivocation', kind = 'equivocation', rate = [[0, 1], [0.1, 4_000]] }";
    let faults = "{ kind = 'pause', at_s = 0, duration_s = 2, count = 4 }";
    let report = run_workload(4, 2, &[traffic], faults);
    assert_all_completed(&report, "equivocation");
    assert!(report["equivocation"]["shed"].as_u64() > Some(0), "{}", report["equivocation"]);
    assert_eq!(report["equivocation"]["certified_once"], 0, "{}", report["equivocation"]);
}

#[test]
fn slots_that_reach_a_quorum_of_locks_in_a_recovery_after_the_drain_are_resolved() {
    // The first group is empty, so the four running validators lock the second transfer.
    // Validator 1 adopts the fifth lock when it recovers.
    let traffic = "{ name = 'equivocation', kind = 'equivocation', rate = 50, split = [1, 7] }";
    let faults = "
        { kind = 'kill', at_s = 0, indexes = [0, 2] },
        { kind = 'wipe', at_s = 0, indexes = [1] }";
    let report = run_workload(7, 3, &[traffic], faults);
    let equivocation = &report["equivocation"];
    let source = &report["sources"]["equivocation"];
    // A refused attack has every reply and no quorum. One that times out is unfinished instead.
    assert!(source["refused"].as_u64() > Some(0), "{source}");
    assert_eq!(equivocation["certified_once"], equivocation["slots"], "{equivocation}");
}

/// Starts four validators in `directory`, and sets up a run of 3 s with `traffic` on them.
async fn attach_run(directory: &Path, traffic: &str) -> (LocalCluster, Run<'static>) {
    let workload = Workload::from_toml(&format!(
        "name = 'test'\nseed = 1\nvalidators = 4\naccounts = 10_000\nwarmup_s = 0\nduration_s = 3\n\
         traffic = [{traffic}]"
    ))
    .unwrap();
    let genesis_path = directory.join("genesis.bin");
    let genesis = Accounts::open_or_create(&workload, &genesis_path).unwrap().get_summary();
    let options = ClusterOptions {
        keys: KeySource::Seed(workload.seed),
        ..ClusterOptions::new(EXECUTABLE, directory, 4, &genesis_path, genesis)
    };
    let cluster = LocalCluster::start(options).await.unwrap();
    let bench = Bench {
        workload,
        rate_scale: 1.0,
        genesis_path,
        history_path: None,
        shard: Partition::ALL,
        start_time: None,
        notify: &|line| println!("{line}"),
    };
    let run = bench.attach(cluster.get_network().clone(), Vec::new()).await.unwrap();
    (cluster, run)
}

async fn wait_for_status(cluster: &LocalCluster, index: u8, condition: fn(&Status) -> bool) {
    wait_until(async || {
        fetch_status(cluster.get_network(), ValidatorIndex(index)).await.ok().filter(condition)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn quorum_locks_of_a_validator_that_returns_for_the_audit_are_resolved() {
    let directory = tempfile::tempdir().unwrap();
    let traffic = "{ name = 'equivocation', kind = 'equivocation', rate = 20, split = [1, 3] }";
    let (cluster, run) = attach_run(directory.path(), traffic).await;
    let validator = cluster.get_process(ProcessId::validator(0));
    // Relays complete a lock only after 5 s, so this validator keeps the third lock of most slots.
    let kill_validator = async {
        wait_for_status(&cluster, 0, |status| status.lock_count >= 20).await;
        validator.kill().await.unwrap();
    };
    let (result, ()) = tokio::join!(run.generate_load(), kill_validator);
    let validators = Vec::from_iter(cluster.get_network().get_committee().iter_indexes());
    let restart_validator = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        validator.start().unwrap();
    };
    let (report, ()) = tokio::join!(run.audit(result.unwrap(), &validators), restart_validator);
    let report = report.unwrap();
    assert!(report.audit.passed, "{:?}", report.audit.violations);
    // Each quorum lock is applied and in the ledger, so no relay can change the result later.
    let status = fetch_status(cluster.get_network(), ValidatorIndex(0)).await.unwrap();
    assert!(status.applied_count >= 20, "{status:?}");
    assert_eq!(status.applied_count, report.equivocation.certified_once);
}

#[tokio::test(flavor = "multi_thread")]
async fn attacked_slots_of_withheld_accounts_are_resolved() {
    let directory = tempfile::tempdir().unwrap();
    let (cluster, run) = attach_run(directory.path(), EQUIVOCATION).await;
    let network = cluster.get_network();
    // A workload's faults have fixed times, so its second wipe could precede the first recovery.
    let wipe_validators = async {
        for index in [0, 1] {
            wait_for_status(&cluster, index, |status| status.lock_count >= 10).await;
            let validator = cluster.get_process(ProcessId::validator(index.into()));
            validator.kill().await.unwrap();
            wipe_data(validator.get_setup()).await.unwrap();
            validator.start().unwrap();
            wait_for_status(&cluster, index, is_voting).await;
        }
    };
    let (result, ()) = tokio::join!(run.generate_load(), wipe_validators);
    let validators = Vec::from_iter(network.get_committee().iter_indexes());
    let report = run.audit(result.unwrap(), &validators).await.unwrap();
    assert!(report.audit.passed, "{:?}", report.audit.violations);
}

/// Runs `equivocation` and `faults` beside payments that make the validators prune, and credit the attackers.
fn assert_pruned_slots_are_resolved(equivocation: &str, faults: &str) {
    let workload = format!(
        "name = 'test'
        seed = 1
        validators = 4
        accounts = 10_000
        warmup_s = 0
        duration_s = 15
        validator = {{ checkpoint_interval_s = 1, archive_limit_bytes = 500_000 }}
        faults = [{faults}]
        traffic = [
            {{ name = 'retail', kind = 'payment', rate = 2_000, senders = {{ count = 5_000 }} }},
            {{ name = 'equivocation', kind = 'equivocation', rate = 20, {equivocation}, senders = {{ first = 9_000 }} }},
        ]"
    );
    let shell = Shell::new();
    shell.write_file("workload.toml", &workload);
    let report = shell.run_command("bench --workload workload.toml");
    assert_eq!(report["audit"]["passed"], true);
    let warnings = report["warnings"].to_string();
    assert!(warnings.contains("no longer store the certificates"), "{warnings}");
}

#[test]
fn attacked_slots_with_pruned_certificates_are_resolved() {
    // Three of four validators lock the second transfer, so relays complete it after 5 s.
    assert_pruned_slots_are_resolved("split = [1, 3]", "");
}

#[test]
fn pruned_slots_whose_votes_permit_both_transfers_are_resolved() {
    // Only one validator gets a transfer, so its relay sees no conflict and completes it.
    let faults = "{ kind = 'kill', role = 'validator', at_s = 0, duration_s = 2, count = 3 }";
    assert_pruned_slots_are_resolved("split = [1, 1]", faults);
}

#[test]
fn payments_complete_beside_byzantine_validators_and_a_gateway_crash() {
    let others = "
        { name = 'reads', kind = 'balance_read', rate = 100 },
        { name = 'direct', kind = 'payment', rate = 10, interface = 'direct', senders = { first = 5_000, count = 1_000 } },
        { name = 'abandoned', kind = 'abandoned', rate = 5, deliver_to = 0, senders = { first = 6_000, count = 1_000 } },";
    let faults = "
        { kind = 'byzantine', behavior = 'mixed', at_s = 0, count = 2 },
        { kind = 'kill', role = 'gateway', at_s = 2, duration_s = 1, count = 1 }";
    let report = run_workload(7, 6, &[RETAIL, EQUIVOCATION, others], faults);
    for name in ["retail", "reads", "direct", "abandoned"] {
        assert_all_completed(&report, name);
    }
    // Both Byzantine validators sign both transfers, so one of the two reaches a quorum.
    assert!(report["equivocation"]["certified_once"].as_u64() > Some(0));
    assert_eq!(report["equivocation"]["certified_twice"], 0);
    assert_eq!(report["audit"]["validator_count"], 5);
}

#[test]
fn reads_of_senders_with_withheld_certificates_complete_without_relays() {
    let traffic = "
        { name = 'reads', kind = 'balance_read', rate = 100, senders = { count = 20 } },
        { name = 'abandoned', kind = 'abandoned', rate = 10, deliver_to = 0, senders = { count = 20 } },";
    // No relay completes a transfer before the end of the drain.
    let pause_s = 3 + DRAIN.as_secs();
    let faults = format!(
        "{{ kind = 'pause', role = 'relay', at_s = 0, duration_s = {pause_s}, count = 4 }}"
    );
    let report = run_workload(4, 2, &[traffic], &faults);
    assert_all_completed(&report, "abandoned");
    assert_all_completed(&report, "reads");
}

#[test]
fn validators_with_lost_disks_recover_and_then_replace_others() {
    let faults = "
        { kind = 'byzantine', behavior = 'sign_everything', at_s = 0, indexes = [0] },
        { kind = 'wipe', at_s = 1, duration_s = 0.5, indexes = [1] },
        { kind = 'rollback', at_s = 1.5, duration_s = 0.5, age_s = 1, indexes = [2] },
        { kind = 'pause', at_s = 8, indexes = [3, 4] }";
    let report = run_workload(10, 9, &[RETAIL, EQUIVOCATION], faults);
    assert_all_completed(&report, "retail");
    let missed =
        assert_recovered(&report, [(1, "wipe"), (2, "rollback"), (3, "pause"), (4, "pause")]);
    assert!(missed.iter().all(|count| *count > 0), "{missed:?}");
    assert_eq!(report["equivocation"]["certified_twice"], 0);
}

#[test]
fn history_has_the_keys_that_sign_after_a_key_change() {
    // Only the new key completes a quorum during the pause.
    let faults = "
        { kind = 'replace_key', at_s = 0, duration_s = 0.5, indexes = [3] },
        { kind = 'pause', at_s = 5, duration_s = 2, indexes = [1] }";
    run_workload(4, 7, &[RETAIL], faults);
}

#[test]
fn repeated_and_overlapping_faults_of_every_role_end_with_the_run() {
    let faults = "
        { kind = 'kill', at_s = 0, duration_s = 0.5, repeat_every_s = 4, indexes = [0] },
        { kind = 'delay', at_s = 0, delay_ms = 20, indexes = [0] },
        { kind = 'pause', role = 'relay', at_s = 0, duration_s = 1, repeat_every_s = 2, count = 1 },
        { kind = 'partition', role = 'relay', at_s = 1, duration_s = 2, count = 1 },
        { kind = 'partition', role = 'gateway', at_s = 1, duration_s = 1, count = 1 }";
    let report = run_workload(4, 3, &[RETAIL], faults);
    assert_all_completed(&report, "retail");
    assert_recovered(&report, [(0, "kill"), (0, "kill"), (0, "delay")]);
}

#[test]
fn overload_is_refused_and_loses_nothing() {
    // While there is no quorum, more arrives than one gateway admits, however fast the machine is.
    // The low rate afterwards lasts long enough for a slow machine to complete the backlog.
    let workload = "
        name = 'overload'\nseed = 1\nvalidators = 4\ngateways = 1\naccounts = 300_000\nwarmup_s = 0
        duration_s = 35
        traffic = [{ name = 'retail', kind = 'payment', rate = [[0, 25_000], [4, 25_000], [4.1, 100]] }]
        faults = [{ kind = 'pause', at_s = 0, duration_s = 4, indexes = [0, 1] }]";
    let shell = Shell::new();
    shell.write_file("workload.toml", workload);
    let report = shell.run_command("bench --workload workload.toml");
    let source = &report["sources"]["retail"];
    // The generator resends a refused transfer, so a refusal is not the arrival's outcome.
    assert!(source["overload_refusal_ms"]["count"].as_u64() > Some(0), "{source}");
    assert_all_completed(&report, "retail");
    assert_eq!((&source["unfinished"], &source["shed"]), (&0.into(), &0.into()), "{source}");
    assert_eq!(report["audit"]["passed"], true);
}

#[test]
fn shed_payments_count_as_unfinished_and_in_every_latency() {
    // There is no quorum until the drain ends, so no arrival completes.
    let workload = "
        name = 'shed'\nseed = 1\nvalidators = 4\ngateways = 1\naccounts = 300_000\nwarmup_s = 0
        duration_s = 4
        traffic = [
            { name = 'retail', kind = 'payment', rate = 25_000 },
            { name = 'web', kind = 'payment', rate = 10, interface = 'http' },
        ]
        faults = [{ kind = 'pause', at_s = 0, indexes = [0, 1] }]";
    let shell = Shell::new();
    shell.write_file("workload.toml", workload);
    let report = shell.run_command("bench --workload workload.toml");
    for source in report["sources"].as_object().unwrap().values() {
        let get_count = |key: &str| source[key].as_u64().unwrap();
        assert_eq!(source["latency_ms"]["count"], source["offered"], "{source}");
        assert_eq!(get_count("completed") + get_count("unfinished"), get_count("offered"));
        assert!(get_count("shed") <= get_count("unfinished"), "{source}");
        let medians = [
            &source["latency_ms"]["p50"],
            &source["spendable_ms"]["p50"],
            &source["worst_10_s"]["p50_ms"],
            &source["timeline"][3]["p50_ms"],
        ];
        let drain_ms = Some(DRAIN.as_millis() as f64);
        assert!(medians.iter().all(|median| median.as_f64() >= drain_ms), "{source}");
    }
    let (retail, web) = (&report["sources"]["retail"], &report["sources"]["web"]);
    assert!(retail["shed"].as_u64() > Some(0), "{retail}");
    // At this rate every arrival is a sample.
    assert_eq!(web["spendable_ms"]["count"], web["offered"], "{web}");
}
