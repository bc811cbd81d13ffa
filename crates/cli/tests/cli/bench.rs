//! `quorumpay bench` on a local cluster, and in shards on a network that `bench prepare` wrote.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;

use crate::shell::{Shell, expect_exit_code};

const HEADER: &str =
    "name = 'test'\nseed = 1\nvalidators = 4\naccounts = 2_000\nwarmup_s = 0.5\nduration_s = 1.5\n";
/// Ten hot senders, so that arrivals queue, reads race with payments, and later runs reuse senders.
const PAYMENTS_AND_READS: &str = "
    { name = 'retail', kind = 'payment', rate = 40, senders = { count = 10 }, connections = 6 },
    { name = 'reads', kind = 'balance_read', rate = 100, senders = { count = 20 } },";
const EQUIVOCATION: &str =
    "{ name = 'equivocation', kind = 'equivocation', rate = 40, senders = { first = 1_500 } },";

fn create_shell(traffic: &[&str], faults: &str) -> Shell {
    let shell = Shell::new();
    shell
        .write_file("workload.toml", format!("{HEADER}traffic = [{}]\n{faults}", traffic.concat()));
    shell
}

#[track_caller]
fn assert_all_arrivals(report: &Value, result: &str, sources: &[&str]) {
    for name in sources {
        let source = &report["sources"][name];
        assert!(source["offered"].as_u64() > Some(0), "{name}: {source}");
        assert_eq!(source[result], source["offered"], "{name}: {source}");
    }
}

#[test]
fn every_traffic_kind_passes_the_audit_and_the_checker() {
    let others = "
        { name = 'direct', kind = 'payment', rate = 20, interface = 'direct' },
        { name = 'http', kind = 'payment', rate = 20, interface = 'http', connections = 8 },
        { name = 'http_reads', kind = 'balance_read', rate = 20, interface = 'http', connections = 2 },
        { name = 'signups', kind = 'payment', rate = 20, recipients = { distribution = 'new' } },
        { name = 'payroll', kind = 'payroll', rate = 3, outputs = 4_100, amount = [1, 9] },
        { name = 'chain', kind = 'chain', rate = 10, hops = 3 },
        { name = 'replay', kind = 'replay', rate = 20 },
        { name = 'gaps', kind = 'sequence_gap', rate = 20, outputs = 3, senders = { count = 10 } },
        { name = 'forgery', kind = 'invalid_signature', rate = 20 },
        { name = 'overdraft', kind = 'overdraft', rate = 20, senders = { first = 900, count = 100 } },
        { name = 'unfunded', kind = 'payment', rate = 20, amount = [1_000_000_000_000, 1_000_000_000_000] },
        { name = 'gateways', kind = 'equivocation', rate = 20, via_gateways = true, senders = { first = 1_000, count = 200 } },
        { name = 'uneven', kind = 'equivocation', rate = 20, split = [3, 1], senders = { first = 1_200, count = 200 } },
        { name = 'abandoned', kind = 'abandoned', rate = 10, deliver_to = 0, senders = { first = 500, count = 400 } },";
    let shell = create_shell(&[PAYMENTS_AND_READS, EQUIVOCATION, others], "");
    let report =
        shell.run_command("bench --workload workload.toml --history history --report report.json");

    let honest = [
        "retail",
        "reads",
        "direct",
        "http",
        "http_reads",
        "signups",
        "payroll",
        "chain",
        "abandoned",
    ];
    assert_all_arrivals(&report, "completed", &honest);
    assert_all_arrivals(&report, "refused", &["forgery", "gaps", "overdraft", "unfunded"]);
    assert!(report["sources"]["replay"]["completed"].as_u64() > Some(0));
    // Three of four votes certify the larger group's transfer.
    let equivocation = &report["equivocation"];
    assert!(equivocation["certified_once"].as_u64() > Some(0), "{equivocation}");
    assert!(equivocation["locked_at_quorum"].as_u64() > equivocation["certified_once"].as_u64());
    assert_eq!(report["audit"]["validator_count"], 4);

    let count_offered = |name| report["sources"][name]["offered"].as_u64().unwrap();
    let payment_sources = ["retail", "direct", "http", "signups", "payroll", "unfunded"];
    assert_eq!(
        report["payments"]["offered"],
        payment_sources.map(count_offered).iter().sum::<u64>()
    );
    assert_eq!(report["honest_unfinished"], 0);
    assert!(report["validator"]["vote_amplification"].as_f64() > Some(0.5));
    assert!(report["validator"]["archive_bytes"].as_u64() > Some(count_offered("payroll") * 4_100));
    // A quorum of three gets each transfer's signature.
    assert!(report["gateway"]["network_bytes_per_transfer"].as_f64() > Some(3.0 * 64.0));

    let verdict = shell.run_command("bench check history");
    assert_eq!(verdict["item_counts"].as_object().unwrap().len(), 8, "{verdict}");
    shell
        .run_command("bench render report.json --html report.html --svg plot --mark 0.5..1=outage");
    assert!(shell.read_file("report.html").contains("outage"));
    assert!(shell.read_file("plot-latency.svg").starts_with("<svg"));
}

#[test]
fn accounts_outside_the_genesis_are_funded_and_pay_beside_a_throttled_validator() {
    let signups = "{ name = 'late', kind = 'payment', rate = 40, senders = { first = 8_990 } },";
    let keys = "genesis_accounts = 5\nfaults = [{ kind = 'throttle', cores = 0.5, at_s = 0, duration_s = 1, count = 1 }]";
    let shell = create_shell(&[PAYMENTS_AND_READS, signups], keys);
    // Three funding transfers, of which the last is not full.
    shell.write_file("workload.toml", shell.read_file("workload.toml").replace("2_000", "9_000"));
    let report = shell.run_command("bench --workload workload.toml --history history");
    shell.run_command("bench check history");
    assert_eq!(report["initial_transfers"], 3);
    assert_all_arrivals(&report, "completed", &["retail", "reads", "late"]);
    assert_eq!(report["recoveries"][0]["fault"], "throttle");
}

#[test]
fn honest_senders_pay_the_opening_fee() {
    // The payrolls exceed the allowance of unpaid openings.
    let traffic = "
        { name = 'signups', kind = 'payment', rate = 20, recipients = { distribution = 'new' } },
        { name = 'payroll', kind = 'payroll', rate = 3, outputs = 4_096, amount = [1, 9], recipients = { distribution = 'new' } },
        { name = 'chain', kind = 'chain', rate = 10, hops = 3, amount = [1, 1] },";
    let shell = create_shell(&[traffic], "");
    let report = shell.run_command("bench --workload workload.toml --history history");
    assert_all_arrivals(&report, "completed", &["signups", "payroll", "chain"]);
    shell.run_command("bench check history");
}

#[test]
fn false_reads_of_more_than_f_validators_fail_the_run() {
    let faults = "faults = [{ kind = 'byzantine', behavior = 'false_reads', at_s = 0, count = 3 }]";
    let shell = create_shell(&[PAYMENTS_AND_READS], faults);
    let mut command = shell.build_command("bench --workload workload.toml --history history");
    let report = expect_exit_code(&mut command, 4);
    assert!(
        report["audit"]["violations"][0].as_str().unwrap().starts_with("false read"),
        "{report}"
    );
    let verdict = expect_exit_code(&mut shell.build_command("bench check history"), 4);
    assert_eq!(verdict["violations"][0]["check"], "consistent_reads");
}

#[test]
fn clients_without_a_gateway_do_not_count_as_connected() {
    let faults =
        "faults = [{ kind = 'kill', role = 'gateway', at_s = 0, duration_s = 2, count = 2 }]";
    let shell = create_shell(&[PAYMENTS_AND_READS], faults);
    let connections = &shell.run_command("bench --workload workload.toml")["connections"];
    assert_eq!([&connections["clients"], &connections["min_open"]], [7, 0]);
}

#[test]
fn validator_table_reaches_local_and_prepared_validators() {
    let shell = create_shell(&[], "[validator]\nworker_threads = 77");
    let prepare = "bench prepare --workload workload.toml --host a --validators a:1,a:2,b:1,b:2";
    shell.run_command(&format!("{prepare} --directory host"));
    assert!(shell.read_file("host/validator-1/config.toml").contains("worker_threads = 77"));

    let shell = create_shell(&[], "[validator]\nworkers = 1");
    let message = shell.expect_error(1, "bench --workload workload.toml");
    assert!(message.contains("unknown field `workers`"), "{message}");
}

#[test]
fn invalid_workload_names_the_key() {
    let shell = create_shell(&["{ name = 'a', kind = 'chain', rate = 1 }"], "");
    assert!(shell.expect_error(3, "bench --workload workload.toml").contains("`traffic[0].hops`"));
}

/// Runs two shards with the directories of `hosts`, and writes their output to the file `results`.
fn run_shards(shell: &Shell, hosts: &[String; 2]) {
    // docs/development/benchmarking.md requires more than 10 s for the set-up on a used network.
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 15;
    let run_shard = |index: usize| {
        let arguments = format!(
            "bench --workload workload.toml --network {}/network.toml --shard {index}/2 \
             --start-at {start_at} --history history-{index}",
            hosts[index]
        );
        shell.run_command(&arguments)["result"].as_str().unwrap().to_owned()
    };
    let lines = std::thread::scope(|scope| {
        [0, 1].map(|index| scope.spawn(move || run_shard(index))).map(|shard| shard.join().unwrap())
    });
    shell.write_file("results", lines.join("\n"));
}

/// Prepares two hosts with ports from `port`, and starts their processes. `first_command` starts
/// validator 0. Returns the hosts, and a guard that stops the processes.
fn start_hosts(shell: &Shell, port: u16, first_command: &str) -> ([String; 2], impl Sized + use<>) {
    // Loopback addresses that are unique to this process leave every port free.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let hosts = [64, 128].map(|base| format!("127.{}.{middle}.{low}", base + high));
    let ([first, second], next_port, gateway_port) = (&hosts, port + 1, port + 2);
    let mut processes = Vec::new();
    for host in &hosts {
        let document = shell.run_command(&format!(
            "bench prepare --workload workload.toml --host {host} --directory {host} \
             --validators {first}:{port},{first}:{next_port},{second}:{port},{second}:{next_port} \
             --gateways {second}:{gateway_port} --data-directory data --archive-directory archive"
        ));
        for process in document["processes"].as_array().unwrap() {
            let [name, config] = ["name", "config"].map(|key| process[key].as_str().unwrap());
            let command = match name.split_once('-').unwrap() {
                ("validator", "0") => first_command,
                ("validator", _) => "validator run",
                (role, _) => role,
            };
            processes.push(shell.spawn_command(&format!("{command} --config {config}")));
        }
    }
    assert_eq!(processes.len(), 9);
    (hosts, processes)
}

#[test]
fn lock_check_fails_a_validator_that_accepts_conflicts_unless_it_is_declared() {
    let shell = create_shell(&[EQUIVOCATION], "");
    let ([host, _], _processes) =
        start_hosts(&shell, 21100, "byzantine --behavior sign_everything");
    let arguments = format!("bench --workload workload.toml --network {host}/network.toml");
    let report = expect_exit_code(&mut shell.build_command(&arguments), 4);
    assert!(report["lock_check"]["accepted"].as_u64() > Some(0), "{report}");
    let violation = report["audit"]["violations"][0].as_str().unwrap();
    assert!(violation.starts_with("validator 0 accepted two transfers"), "{violation}");

    let report = shell.run_command(&format!("{arguments} --byzantine 0"));
    assert!(report["lock_check"]["offered"].as_u64() > Some(0), "{report}");
}

#[test]
fn locks_survive_a_crash_of_all_validators() {
    let faults = "faults = [{ kind = 'kill', at_s = 1, duration_s = 1, count = 4 }]";
    let shell = create_shell(&[PAYMENTS_AND_READS, EQUIVOCATION], faults);
    let check = &shell.run_command("bench --workload workload.toml")["lock_check"];
    assert!(check["refused_as_conflict"].as_u64() > Some(0), "{check}");
    assert_eq!([&check["accepted"], &check["unanswered"]], [0, 0], "{check}");
}

#[test]
fn runs_follow_each_other_on_prepared_hosts() {
    let shell = create_shell(&[PAYMENTS_AND_READS, EQUIVOCATION], "");
    let (hosts @ [first, _], _processes) = &start_hosts(&shell, 21000, "validator run");
    let network = format!("--network {first}/network.toml");
    let whole = shell.run_command(&format!("bench --workload workload.toml {network}"));
    assert_eq!(whole["initial_transfers"], 0);
    run_shards(&shell, hosts);
    let merged = shell.run_command(&format!("bench merge results {network}"));
    assert!(merged["initial_transfers"].as_u64() > Some(0));
    assert_all_arrivals(&merged, "completed", &["retail", "reads", "equivocation"]);
    assert_eq!(merged["payments"], merged["sources"]["retail"]);
    assert!(merged["machines"]["idle_share"].is_number(), "{merged}");
    // Six clients for `retail`, and one in each shard for the other sources.
    assert_eq!(merged["connections"]["clients"], 8);
    assert!(merged["connections"]["min_open"].as_u64() > Some(0), "{merged}");
    let slot_count = merged["equivocation"]["slots"].as_u64().unwrap();
    let refused_count = merged["lock_check"]["refused_as_conflict"].as_u64().unwrap();
    assert!((3 * slot_count..=4 * slot_count).contains(&refused_count), "{merged}");
    shell.run_command("bench check history-0 history-1");
    let attacked_count: u64 =
        [whole, merged].iter().flat_map(|each| each["equivocation"]["slots"].as_u64()).sum();
    let status = shell.run_command(&format!("status {network}"));
    assert_eq!(status["validators"][0]["status"]["lock_count"], attacked_count);

    // The network moves on, so the same results no longer describe it.
    shell.write_file("workload.toml", format!("{HEADER}traffic = [{PAYMENTS_AND_READS}]"));
    shell.run_command(&format!("bench --workload workload.toml {network}"));
    let mut command = shell.build_command(&format!("bench merge results {network} --timeout 0"));
    assert_eq!(expect_exit_code(&mut command, 4)["audit"]["passed"], false);
}
