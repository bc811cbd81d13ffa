//! The metrics that deploy/ and the docs name, against those that running processes export.

use std::collections::BTreeSet;

use super::{
    deployment::{Deployment, ROLES},
    payments::Payments,
    read_repository_file,
};
use crate::network::wait_until;

/// Returns the metrics that `text` names in full, with each histogram series as its histogram.
fn find_full_names(text: &str) -> BTreeSet<String> {
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    let is_metric = |word: &&str| {
        *word == "quorumpay_ready"
            || ROLES
                .iter()
                .chain(&["network"])
                .any(|role| word.starts_with(&format!("quorumpay_{role}_")))
                && !word.ends_with('_')
    };
    words.filter(is_metric).map(|word| word.trim_end_matches("_bucket").into()).collect()
}

/// Returns the metrics in the first column of the table that follows the role's prefix in `page`.
fn find_table_names(page: &str, role: &str) -> BTreeSet<String> {
    let (prefix, text) = (format!("quorumpay_{role}_"), read_repository_file(page));
    let lines = text.split_once(&format!("starts with `{prefix}`")).unwrap().1.lines();
    let rows =
        lines.skip_while(|line| !line.starts_with('|')).map_while(|row| row.split('|').nth(1));
    let names = rows.flat_map(|cell| cell.split('`').skip(1).step_by(2));
    names.map(|name| format!("{prefix}{}", name.split('{').next().unwrap())).collect()
}

#[tokio::test]
async fn every_named_metric_is_exported_and_every_exported_one_is_documented() {
    let mut deployment = Deployment::install().install_exporter(0).start().await;
    for role in ["exporter", "indexer"] {
        deployment
            .shell
            .run_command(&format!("{role} init --config host0/etc/quorumpay/{role}.toml"));
        deployment.start_process(0, role);
    }
    Payments::start(&deployment).finish(&deployment).await;
    deployment.wait_for_metric(0, "indexer", "commit_seconds_count", |count| count > 0.0).await;
    wait_until(async || {
        let page = deployment.fetch_page(0, "exporter", "/metrics").await.ok()?;
        (page.contains("lag_records") && page.contains("checkpoint_time")).then_some(())
    })
    .await;
    let mut exported = BTreeSet::new();
    for role in ROLES {
        assert_eq!(deployment.fetch_page(0, role, "/health").await.unwrap(), "ok\n");
        let page = deployment.fetch_page(0, role, "/metrics").await.unwrap();
        let names = page.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
        exported.extend(names.map(String::from));
    }

    deployment.stop_process(0, "indexer");

    let mut documented = find_table_names("docs/reference/metrics.md", "validator");
    documented.extend(find_table_names("docs/reference/metrics.md", "relay"));
    documented.extend(find_table_names("docs/reference/metrics.md", "exporter"));
    documented.extend(find_table_names("docs/reference/gateway.md", "gateway"));
    documented.extend(find_full_names(&read_repository_file("docs/reference/indexer.md")));
    documented.extend(find_full_names(&read_repository_file("docs/reference/metrics.md")));
    let undocumented = exported.difference(&documented);
    // docs/reference/http-api.md has the gateway's HTTP metrics.
    let undocumented = Vec::from_iter(undocumented.filter(|name| !name.contains("_http_")));
    assert!(undocumented.is_empty(), "the docs lack {undocumented:?}");

    let paths = [
        "deploy/prometheus/alerts.yml",
        "deploy/grafana/dashboard.json",
        "docs/operations/runbook.md",
    ];
    let files = paths.map(|path| (path, find_full_names(&read_repository_file(path))));
    for (source, names) in files.into_iter().chain([("a table of metrics", documented)]) {
        assert!(!names.is_empty(), "{source} names no metric");
        let missing = Vec::from_iter(names.difference(&exported));
        assert!(missing.is_empty(), "{source} names {missing:?}, which no process exports");
    }
}

#[test]
fn runbook_has_an_entry_for_each_alert_in_order_and_each_alert_links_to_it() {
    const RUNBOOK_PATH: &str = "docs/operations/runbook.md";
    let [alerts, runbook] =
        ["deploy/prometheus/alerts.yml", RUNBOOK_PATH].map(read_repository_file);
    let mut expected_headings = Vec::new();
    for rule in alerts.split("- alert: ").skip(1) {
        let name = rule.lines().next().unwrap();
        let annotation = format!("runbook: {RUNBOOK_PATH}#{}\n", name.to_lowercase());
        assert!(rule.contains(&annotation), "{name} lacks the annotation {annotation:?}");
        expected_headings.push(format!("### {name}"));
    }
    assert!(!expected_headings.is_empty());
    let headings = runbook.lines().filter(|line| line.starts_with("### QuorumPay"));
    assert_eq!(Vec::from_iter(headings), expected_headings);
}

#[tokio::test]
async fn standby_recovery_and_repair_show_without_an_earlier_scrape() {
    const STATE_DIRECTORY: &str = "host0/var/lib/quorumpay-validator";
    let mut deployment = Deployment::install().start().await;
    let restart_after = |deployment: &mut Deployment, script| {
        deployment.stop_process(0, "validator");
        deployment.run_script(STATE_DIRECTORY, script);
        deployment.start_process(0, "validator");
    };
    restart_after(&mut deployment, "mv archive moved");
    deployment.wait_for_reason(0, "validator", "3 of 3 have").await;
    let page = deployment.fetch_page(0, "validator", "/metrics").await.unwrap();
    assert!(page.contains("\nquorumpay_ready 0\n") && !page.contains("_incarnation"), "{page}");

    // This flips one bit of the first frame's magic.
    let flip =
        "printf P | dd of=data/log.segment.000000000001 bs=1 seek=8 conv=notrunc status=none";
    let script = format!("mv moved archive && {flip}");
    restart_after(&mut deployment, &script);
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
    deployment.wait_for_metric(0, "validator", "repair_time_seconds", |time| time > 1e9).await;
    deployment.wait_for_metric(0, "validator", "recovery_time_seconds", |time| time == 0.0).await;

    restart_after(&mut deployment, "rm -r data");
    deployment.wait_for_metric(0, "validator", "recovery_time_seconds", |time| time > 1e9).await;
    wait_until(async || {
        let page = deployment.fetch_page(0, "validator", "/metrics").await.ok()?;
        page.contains("\nquorumpay_ready 1\n").then_some(())
    })
    .await;
}
