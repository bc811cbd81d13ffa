//! Reads a connection in rounds while it **floods**: it requests votes on single transfers, and delivers no
//! certificates for them. Equivocators do that, and no payment waits for their votes.
//!
//! Each round's requests share their wake-ups, a verification and one packet of replies. TCP also acknowledges
//! unread data less often. Every request is still served (journal/attack-cost.md).

use std::{mem, num::NonZeroU32, time::Duration};

use quorumpay_protocol::message::Request;
use quorumpay_sansio::Budget;
use tokio::time::Instant;

/// The uncertified votes that a connection may request per second, and at once.
const UNCERTIFIED_VOTES_PER_S: u64 = 100;
const UNCERTIFIED_VOTE_BURST: usize = 200;
/// A budget is full once its clock has passed this.
const BURST_DURATION: Duration =
    Duration::from_secs(UNCERTIFIED_VOTE_BURST as u64 / UNCERTIFIED_VOTES_PER_S);
/// Far below the 5 s after which relays query a lock, so they find both transfers of an equivocation.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// A faster connection gets shorter rounds. Locking this many takes the state thread about one turn, and their
/// frames fit in any receive window.
const TARGET_ROUND_REQUESTS: u32 = 128;

pub struct FloodPacer {
    start_time: Instant,
    uncertified_votes: Budget,
    /// When the previous round has ended.
    round_time: Instant,
    /// The requests of this round, from the first that has exceeded `uncertified_votes`.
    request_count: u32,
}

impl Default for FloodPacer {
    fn default() -> Self {
        let uncertified_votes = Budget::new(UNCERTIFIED_VOTES_PER_S, UNCERTIFIED_VOTE_BURST);
        let now = Instant::now();
        Self { start_time: now, uncertified_votes, round_time: now, request_count: 0 }
    }
}

impl FloodPacer {
    pub fn record_request(&mut self, request: &Request) {
        if matches!(request, Request::Certify(_) | Request::Apply(_)) {
            self.uncertified_votes.deposit_cost(1);
        }
        let is_excess = request.get_batch().is_some_and(|batch| batch.transfers.len() == 1) && {
            let now = self.start_time.elapsed() + BURST_DURATION;
            !self.uncertified_votes.try_withdraw_cost(now, 1)
        };
        self.request_count += u32::from(is_excess || self.is_flooding());
    }

    pub fn is_flooding(&self) -> bool {
        self.request_count > 0
    }

    /// Ends the round, once no request is queued. Returns when the next starts, if the connection floods.
    pub fn finish_round(&mut self) -> Option<Instant> {
        let request_count = NonZeroU32::new(mem::take(&mut self.request_count))?;
        let now = Instant::now();
        let duration = now - mem::replace(&mut self.round_time, now);
        let interval = duration * TARGET_ROUND_REQUESTS / request_count.get();
        Some(now + interval.min(MAX_ROUND_INTERVAL))
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{Batch, testing::TestNetwork};
    use tokio::time::{sleep, sleep_until};

    use super::*;

    /// Reads `requests` at `rate_per_s` for 5 s. Returns the delay of the round after that.
    async fn measure_delay(pacer: &mut FloodPacer, requests: &[Request], rate_per_s: u128) -> u128 {
        let (start_time, mut read_count, mut delay) = (Instant::now(), 0, Duration::ZERO);
        while start_time.elapsed() < Duration::from_secs(5) {
            let sent_count = start_time.elapsed().as_millis() * rate_per_s / 1000;
            for _ in mem::replace(&mut read_count, sent_count)..sent_count {
                for request in requests {
                    // A connection looks for queued requests only while it floods.
                    if !pacer.is_flooding() {
                        assert_eq!(pacer.finish_round(), None);
                    }
                    pacer.record_request(request);
                }
            }
            let round_time = pacer.finish_round();
            delay = round_time.map_or(Duration::ZERO, |time| time - Instant::now());
            match round_time {
                Some(time) => sleep_until(time).await,
                None => sleep(Duration::from_millis(5)).await,
            }
        }
        delay.as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_flood_of_uncertified_single_votes_is_delayed_and_only_while_it_lasts() {
        let signed = TestNetwork::new(4, &[1]).sign_transfer(0, 0, &[(0, 1)]);
        let [single, pair] = [1, 2]
            .map(|count| Request::Vote(Batch { transfers: vec![signed.clone(); count] }.into()));
        let (mut pacer, certificate) = (FloodPacer::default(), Request::Apply(Vec::new()));
        for (requests, rate_per_s, expected_ms) in [
            (vec![single.clone()], 90, 0..=0),
            (vec![single.clone()], 600, 200..=200),
            (vec![single.clone()], 5000, 25..=35),
            (vec![certificate, single], 5000, 0..=0),
            (vec![pair], 5000, 0..=0),
        ] {
            let delay_ms = measure_delay(&mut pacer, &requests, rate_per_s).await;
            assert!(expected_ms.contains(&delay_ms), "{delay_ms} ms at {rate_per_s}/s");
        }
    }
}
