//! Reads a connection in rounds while it **floods**: it requests votes on single transfers, and delivers no
//! certificates for them. Equivocators do that, and no payment waits for their votes.
//!
//! Each round's requests share their wake-ups, a verification and one packet of replies. TCP also acknowledges
//! unread data less often. Only a validator that is short of CPU time refuses the excess (journal/attack-cost.md).

use std::{mem, num::NonZeroU32, time::Duration};

use quorumpay_protocol::message::Request;
use quorumpay_sansio::Budget;
use tokio::time::Instant;

/// The single votes that a connection may request per second, and at once, since its last certificate.
const UNCERTIFIED_VOTES: Budget = Budget::new(100, 200);
/// A budget is full once its clock has passed this.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// A flood ends at most this long after the rate has fallen.
const MAX_DEBT: Duration = Duration::from_secs(1);
/// Every validator serves the same one in this many senders of a flood. So an equivocation is locked on both
/// sides or on none, and an honest client still gets the certificate that ends its flood.
const SAMPLING_DIVISOR: u8 = 16;
/// The earlier bytes of an address rank the relays.
const SAMPLING_BYTE_INDEX: usize = 8;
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
    /// The requests of this round that have exceeded `uncertified_votes`.
    request_count: u32,
}

impl Default for FloodPacer {
    fn default() -> Self {
        let now = Instant::now();
        Self {
            start_time: now,
            uncertified_votes: UNCERTIFIED_VOTES,
            round_time: now,
            request_count: 0,
        }
    }
}

impl FloodPacer {
    /// Returns whether `request` is part of a flood, and may be shed.
    pub fn record_request(&mut self, request: &Request) -> bool {
        if matches!(request, Request::Certify(_) | Request::Apply(_)) {
            self.uncertified_votes = UNCERTIFIED_VOTES;
        }
        let Some([signed]) = request.get_batch().map(|batch| &batch.transfers[..]) else {
            return false;
        };
        let now = self.start_time.elapsed() + BURST_DURATION;
        let is_excess = self.is_flooding();
        if self.uncertified_votes.is_available(now + MAX_DEBT) {
            self.uncertified_votes.withdraw_cost(now, 1);
        }
        self.request_count += u32::from(is_excess);
        is_excess
            && !signed.transfer.get_slot().sender.0[SAMPLING_BYTE_INDEX]
                .is_multiple_of(SAMPLING_DIVISOR)
    }

    pub fn is_flooding(&self) -> bool {
        !self.uncertified_votes.is_available(self.start_time.elapsed() + BURST_DURATION)
    }

    /// Ends the round, once no request is queued. Returns when the next starts, if the connection floods.
    pub fn finish_round(&mut self) -> Option<Instant> {
        let request_count = NonZeroU32::new(mem::take(&mut self.request_count));
        let request_count = request_count.filter(|_| self.is_flooding())?;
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
    async fn flood_may_be_shed_except_for_a_fixed_sample_of_senders_until_a_certificate() {
        let (test, mut pacer) = (TestNetwork::new(4, &[1]), FloodPacer::default());
        let mut served_count = 0;
        for sender in 0..520 {
            let signed = test.sign_transfer(sender, 0, &[(0, 1)]);
            let is_sampled = signed.transfer.get_slot().sender.0[SAMPLING_BYTE_INDEX] % 16 == 0;
            let is_shed =
                pacer.record_request(&Request::Vote(Batch { transfers: vec![signed] }.into()));
            assert_eq!(is_shed, (200..500).contains(&sender) && !is_sampled, "sender {sender}");
            served_count += usize::from(is_sampled && (200..500).contains(&sender));
            if sender == 499 {
                pacer.record_request(&Request::Apply(Vec::new()));
            }
        }
        assert!(served_count > 0);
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
