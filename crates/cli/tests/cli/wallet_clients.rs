//! The benchmark's `"wallet"` and `"sdk"` clients.

use serde_json::{Value, json};

use crate::workloads::{assert_all_completed, run_workload};

/// No sender pays twice, because the time between its payments would decide whether it delivers the first.
const SOURCES: [(&str, &str); 5] = [
    ("open", "kind = 'payment', reopen_ratio = 0, senders = { first = 0, count = 2_500 }"),
    ("reopened", "kind = 'payment', reopen_ratio = 1, senders = { first = 2_500, count = 2_500 }"),
    ("mixed", "kind = 'payment', memo_bytes = 16, senders = { first = 5_000, count = 2_500 }"),
    (
        "sign-ups",
        "kind = 'payment', recipients = { distribution = 'new' }, senders = { first = 7_500 }",
    ),
    ("reads", "kind = 'balance_read'"),
];

fn run_sources(client: &str) -> Value {
    let traffic = SOURCES.map(|(name, keys)| {
        format!("{{ name = '{name}', client = '{client}', rate = 4, {keys} }},")
    });
    run_workload(4, 3, &[&traffic.concat()], "")
}

#[test]
fn emulated_and_real_wallets_send_the_same_requests() {
    let (emulated, real) = (run_sources("wallet"), run_sources("sdk"));
    for (name, _) in SOURCES {
        assert_all_completed(&emulated, name);
        assert_all_completed(&real, name);
        for key in ["offered", "requests"] {
            assert_eq!(emulated["sources"][name][key], real["sources"][name][key], "{name}.{key}");
        }
    }
    // The table of `docs/development/workloads.md`.
    let get_count = |name: &str| real["sources"][name]["offered"].as_u64().unwrap();
    for (name, _) in &SOURCES[..2] {
        let count = get_count(name);
        let expected = json!({ "preflight": count, "submit": count, "deliver": count });
        assert_eq!(real["sources"][name]["requests"], expected, "{name}");
    }
    assert_eq!(real["sources"]["reads"]["requests"], json!({ "read_signed": get_count("reads") }));
}

#[test]
fn all_clients_share_their_senders_while_a_validator_is_down() {
    let traffic = ["raw", "wallet", "sdk"].map(|client| {
        let keys = format!("client = '{client}', rate = 4, senders = {{ count = 8 }}");
        format!(
            "{{ name = '{client}', kind = 'payment', recipients = {{ count = 8 }}, {keys} }},
             {{ name = '{client}-reads', kind = 'balance_read', {keys} }},"
        )
    });
    let report = run_workload(4, 3, &[&traffic.concat()], "{ kind = 'kill', at_s = 0, count = 1 }");
    for name in report["sources"].as_object().unwrap().keys() {
        assert_all_completed(&report, name);
    }
}

#[test]
fn wallets_without_a_quorum_are_unfinished_and_the_ledger_is_exact() {
    // With the delay, the quorum is lost during every step of some payment.
    let faults = "
        { kind = 'delay', at_s = 0, delay_ms = 50, indexes = [2, 3] },
        { kind = 'pause', at_s = 1, indexes = [0, 1] }";
    let traffic = "
        { name = 'wallet', kind = 'payment', client = 'wallet', rate = 50 },
        { name = 'sdk', kind = 'payment', client = 'sdk', rate = 50 },
        { name = 'reads', kind = 'balance_read', client = 'wallet', rate = 50 }";
    let report = run_workload(4, 2, &[traffic], faults);
    for name in ["wallet", "sdk", "reads"] {
        let source = &report["sources"][name];
        assert!(source["unfinished"].as_u64() > Some(0), "{name}: {source}");
        assert_eq!(source["latency_ms"]["count"], source["offered"], "{name}: {source}");
        assert!(source["latency_ms"]["max"].as_f64() > Some(5000.0), "{name}: {source}");
    }
}

#[test]
fn every_emulated_wallet_sends_its_request_while_the_gateways_are_paused() {
    let traffic = "{ name = 'reads', kind = 'balance_read', client = 'wallet', rate = 80_000 }";
    let faults = "{ kind = 'pause', at_s = 0, role = 'gateway', count = 2 }";
    let report = run_workload(4, 1, &[traffic], faults);
    let source = &report["sources"]["reads"];
    assert!(source["unfinished"].as_u64() > Some(70_000), "{source}");
    assert_eq!(source["requests"]["read_signed"], source["offered"], "{source}");
}

/// Each first request times out after 10 s, and the drain ends before any retry does.
#[test]
fn arrivals_beyond_the_limit_of_concurrent_wallets_send_no_retry() {
    let rate = "[[0, 0], [0.5, 160_000], [1, 0]]";
    let traffic =
        format!("{{ name = 'reads', kind = 'balance_read', client = 'wallet', rate = {rate} }}");
    let faults = "{ kind = 'pause', at_s = 0, role = 'gateway', count = 2 }";
    let report = run_workload(4, 8, &[&traffic], faults);
    let source = &report["sources"]["reads"];
    assert!(source["unfinished"].as_u64() > Some(70_000), "{source}");
    let retry_count =
        source["requests"]["read_signed"].as_u64().unwrap() - source["offered"].as_u64().unwrap();
    assert_eq!(retry_count, 1 << 16, "{source}");
    assert!(report["warnings"].to_string().contains("limit of concurrent wallets"), "{report}");
}
