//! Signals, panics, resource limits and the clock.

use std::{os::unix::process::ExitStatusExt, time::Duration};

use quorumpay_service::{Clock, abort_on_panic, raise_open_file_limit, wait_for_shutdown};
use rlimit::Resource;
use rustix::process::Signal;
use tokio::time::{Instant, sleep_until, timeout};

#[tokio::test]
async fn signal_before_the_first_poll_requests_shutdown() {
    for signal_name in ["TERM", "INT"] {
        let shutdown = wait_for_shutdown();
        let command = format!("kill -{signal_name} {}", std::process::id());
        assert!(
            std::process::Command::new("sh").args(["-c", &command]).status().unwrap().success()
        );
        timeout(Duration::from_secs(60), shutdown).await.expect("the signal was missed");
    }
}

#[test]
fn open_file_limit_reaches_the_hard_limit() {
    let hard_limit = Resource::NOFILE.get_hard().unwrap();
    Resource::NOFILE.set(256, hard_limit).unwrap();
    assert_eq!(raise_open_file_limit().unwrap(), hard_limit);
    assert_eq!(Resource::NOFILE.get_soft().unwrap(), hard_limit);
}

#[tokio::test(start_paused = true)]
async fn timer_expires_when_the_clock_reaches_its_deadline() {
    let clock = Clock::new();
    let deadline = clock.now() + Duration::from_secs(3600);
    sleep_until(clock.to_instant(deadline)).await;
    assert_eq!(clock.now(), deadline);
    assert!(clock.to_instant(Duration::ZERO) <= Instant::now());
    assert!(clock.to_instant(Duration::MAX) > Instant::now());
}

/// Runs itself in a child process, in which the variable selects where to panic.
#[tokio::test]
async fn panic_in_a_thread_or_a_task_aborts_the_process() {
    const SITE_VARIABLE: &str = "QUORUMPAY_TEST_PANIC_SITE";
    if let Ok(site) = std::env::var(SITE_VARIABLE) {
        Resource::CORE.set(0, 0).unwrap();
        abort_on_panic();
        match site.as_str() {
            "thread" => drop(std::thread::spawn(|| panic!("panic in a thread")).join()),
            _ => drop(tokio::spawn(async { panic!("panic in a task") }).await),
        }
        return;
    }
    for site in ["thread", "task"] {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.args(["panic_in_a_thread_or_a_task", "--nocapture"]).env(SITE_VARIABLE, site);
        let output = command.output().unwrap();
        assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("panic in a {site}")));
    }
}

#[test]
fn stalled_log_reader_does_not_block_the_process() {
    const CHILD_VARIABLE: &str = "QUORUMPAY_TEST_LOGGING_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        std::thread::spawn(|| {
            std::thread::sleep(std::time::Duration::from_secs(60));
            std::process::abort();
        });
        quorumpay_service::init_logging(&Default::default()).unwrap();
        return (0..5000).for_each(|index| tracing::error!("{index:999}"));
    }
    let (_reader, writer) = std::io::pipe().unwrap();
    let mut child = std::process::Command::new(std::env::current_exe().unwrap());
    child.args(["--exact", "stalled_log_reader_does_not_block_the_process"]);
    assert!(child.env(CHILD_VARIABLE, "1").stderr(writer).output().unwrap().status.success());
}
