//! Signals, resource limits and the clock.

use std::time::Duration;

use quorumpay_service::{Clock, raise_open_file_limit, wait_for_shutdown};
use rlimit::Resource;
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
