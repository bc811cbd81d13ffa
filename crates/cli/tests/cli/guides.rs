//! Runs the examples of the pages under docs/.
//!
//! A page's `sh` blocks form one Bash script, which runs beside a devnet in the directory `devnet`
//! and must not fail. Each line of its `text` blocks must then match a line of the output, in order;
//! `...` matches anything. Blocks in other languages, such as `console`, are not run.

use std::{
    env, fs,
    path::Path,
    process::{Command, Stdio},
};

use quorumpay_protocol::Network;
use rustix::process::Signal;

use crate::{
    network::wait_until,
    shell::{EXECUTABLE, Shell},
};

#[test]
fn access_page_runs() {
    run_page("reference/access.md", &Shell::start_devnet());
}

#[test]
fn command_line_guide_runs() {
    run_page("guides/command-line.md", &Shell::start_devnet());
}

#[test]
fn genesis_guide_runs() {
    run_page("operations/genesis.md", &Shell::new());
}

#[test]
fn http_api_reference_runs() {
    run_page("reference/http-api.md", &Shell::start_devnet());
}

#[test]
fn issuer_guide_runs() {
    run_page("guides/issuer.md", &Shell::start_devnet());
}

#[test]
fn issuer_controls_guide_runs() {
    run_page("guides/issuer-controls.md", &Shell::start_devnet());
}

#[test]
fn merchant_guide_runs() {
    run_page("guides/merchant.md", &Shell::start_devnet());
}

#[tokio::test]
async fn merchant_guide_runs_with_a_private_indexer() {
    let (shell, path) = (Shell::start_devnet(), "devnet/indexer-0/config.toml");
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let address = shell.create_wallet("unrelated");
    let url = format!("{}/v1/accounts/{address}/feed", network.get_file().indexers[0]);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let fetch_status = async || Some(client.get(&url).send().await.ok()?.status().as_u16());
    shell.signal_processes("indexer", Signal::KILL);
    wait_until(async || fetch_status().await.is_none().then_some(())).await;
    let config = shell.read_file(path).replace("public = true", "public = false");
    shell.write_file(path, config.replace("\"data\"", "\"private-data\""));
    shell.run_command(&format!("indexer init --config {path}"));
    let _indexer = shell.spawn_command(&format!("indexer --config {path}"));
    assert_eq!(wait_until(fetch_status).await, 401);
    run_page("guides/merchant.md", &shell);
}

#[test]
fn payroll_guide_runs() {
    run_page("guides/payroll.md", &Shell::start_devnet());
}

#[test]
fn monitoring_page_runs() {
    run_page("operations/monitoring.md", &Shell::start_devnet());
}

#[test]
fn wallet_backend_guide_runs() {
    run_page("guides/wallet-backend.md", &Shell::start_devnet());
}

fn run_page(name: &str, shell: &Shell) {
    let page =
        fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(name))
            .unwrap();
    let script = extract_blocks(&page, "sh");
    assert!(!script.is_empty(), "{name} has no sh block");
    let executable_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let result = Command::new("bash")
        .args(["-euo", "pipefail", "-c", &format!("exec 2>&1\n{script}")])
        .env("PATH", format!("{executable_directory}:{}", env::var("PATH").unwrap()))
        .current_dir(shell.get_path(""))
        .stdin(Stdio::null())
        .output()
        .unwrap();
    let output = String::from_utf8_lossy(&result.stdout);
    assert!(result.status.success(), "{name} failed:\n{output}");
    let mut lines = output.lines();
    for expected in extract_blocks(&page, "text").lines() {
        assert!(
            lines.any(|line| matches_pattern(line, expected)),
            "{name} lacks {expected:?}:\n{output}"
        );
    }
}

pub fn extract_blocks(page: &str, language: &str) -> String {
    let blocks = page.split("```").skip(1).step_by(2);
    blocks.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

fn matches_pattern(line: &str, pattern: &str) -> bool {
    let Some((prefix, rest)) = pattern.split_once("...") else { return line == pattern };
    line.strip_prefix(prefix).is_some_and(|line| {
        (0..=line.len())
            .filter_map(|start| line.get(start..))
            .any(|suffix| matches_pattern(suffix, rest))
    })
}
