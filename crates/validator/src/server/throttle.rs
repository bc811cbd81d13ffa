//! Applies the [`SideBudget`] to one connection.
//!
//! A listed gateway's socket also carries votes, so its excess is refused at once, and its driver asks other
//! validators. Any other connection is not read until its turn, which costs nothing. If its requests pile up
//! meanwhile, they are refused. That also empties the socket, in which no relay could find a conflicting transfer.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{cost::RequestClass, message::Request};
use tokio::time::{Instant, timeout};

use super::side_budget::{SideBudget, SideClass};
use crate::{RequestSource, machine::is_query};

/// A connection's backlog is shed once its requests have waited for this long in all.
const MAX_WAIT: Duration = Duration::from_millis(200);
/// The requests that are served before that, however long they wait: those of a wallet that opens.
const MIN_SERVED_COUNT: u32 = 4;
/// The decryption, the decoding and the rejection of a frame take about 2 µs, or as long as this many further bytes.
const FRAME_OVERHEAD_BYTES: usize = 512;
const SHED_TIME_PER_BYTE: Duration = Duration::from_nanos(4);
/// A read runs among the payments, where its time is not measured. An address takes about 0.6 µs.
const READ_TIME_PER_BYTE: Duration = Duration::from_nanos(20);

pub struct Throttle {
    budget: Arc<SideBudget>,
    /// Since the connection last had no backlog.
    wait_time: Duration,
    served_count: u32,
    is_shedding: bool,
}

impl Throttle {
    pub fn new(budget: Arc<SideBudget>) -> Self {
        Self { budget, wait_time: Duration::ZERO, served_count: 0, is_shedding: false }
    }

    /// Returns whether the previous frame was subject to the limit. Otherwise `was_queued` has no effect.
    pub fn is_active(&self) -> bool {
        self.served_count > 0 || self.is_shedding
    }

    /// Returns whether to serve a frame of `source`, after waiting for its turn. `was_queued` says that the
    /// frame had arrived before the previous one was handled. A flooding connection waits only briefly, because its
    /// unread requests would outlast the relays' search for conflicts.
    pub async fn admit_frame(
        &mut self,
        source: RequestSource,
        frame_bytes: usize,
        was_queued: bool,
        is_flooding: bool,
    ) -> bool {
        let class =
            SideClass::from_role(source.role).filter(|class| self.budget.is_limited(*class));
        if class.is_none() || !was_queued {
            (self.wait_time, self.served_count, self.is_shedding) = Default::default();
        }
        let Some(class) = class else { return true };
        if self.wait_time >= MAX_WAIT && (is_flooding || self.served_count >= MIN_SERVED_COUNT) {
            (self.wait_time, self.served_count, self.is_shedding) = (Duration::ZERO, 0, true);
        }
        self.is_shedding = self.is_shedding && self.try_shed(class, frame_bytes);
        if self.is_shedding {
            return false;
        }
        let start_time = Instant::now();
        let max_wait = if is_flooding { MAX_WAIT } else { Duration::MAX };
        let has_turn = timeout(max_wait, self.budget.wait_for_turn(class, source.client)).await;
        self.wait_time += start_time.elapsed();
        self.served_count += 1;
        has_turn.is_ok()
    }

    /// Returns whether to refuse a vote request that exceeds the allowance of a flooding connection.
    pub fn try_shed_excess(&self, frame_bytes: usize) -> bool {
        self.budget.is_shedding_floods() && self.try_shed(SideClass::Public, frame_bytes)
    }

    fn try_shed(&self, class: SideClass, frame_bytes: usize) -> bool {
        self.budget
            .try_shed(class, SHED_TIME_PER_BYTE * (FRAME_OVERHEAD_BYTES + frame_bytes) as u32)
    }

    /// Returns whether to serve a listed gateway's `request`.
    pub fn admit_gateway_request(&self, request: &Request, frame_bytes: usize) -> bool {
        if request.get_class() == RequestClass::Vote {
            self.budget.record_gateway_vote();
        }
        if request.get_class() == RequestClass::Read {
            self.budget.try_admit(SideClass::GatewayRead, READ_TIME_PER_BYTE * frame_bytes as u32)
        } else {
            !is_query(request) || self.budget.try_admit(SideClass::GatewayQuery, Duration::ZERO)
        }
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{Batch, BatchCertificate, BatchId, preflight::PreflightBatch};

    use super::*;
    use crate::{Load, Role};

    const CLIENT: RequestSource = RequestSource::new(0, Role::Public);

    fn create_throttle() -> Throttle {
        let budget = SideBudget::default();
        budget.set_load(Load { has_vote_backlog: true, is_catching_up: false });
        Throttle::new(budget.into())
    }

    async fn admit_after_long_job(throttle: &mut Throttle, was_queued: bool) -> bool {
        throttle.budget.charge_time(SideClass::Public, Duration::from_secs(1));
        throttle.admit_frame(CLIENT, 512, was_queued, false).await
    }

    #[tokio::test(start_paused = true)]
    async fn client_without_a_backlog_is_never_shed() {
        let mut throttle = create_throttle();
        for index in 0..40 {
            assert!(admit_after_long_job(&mut throttle, index % 4 > 0).await, "request {index}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn endless_backlog_is_shed_in_bounded_parts_and_still_progresses() {
        let (mut throttle, mut served_indexes) = (create_throttle(), Vec::new());
        for index in 0..15_000 {
            if admit_after_long_job(&mut throttle, true).await {
                served_indexes.push(index);
            }
        }
        // The burst covers 7,325 frames, and is restored while 4 requests wait for 250 ms each.
        let expected = (0..4).chain(7329..7333).chain(14_658..14_662);
        assert_eq!(served_indexes, Vec::from_iter(expected));
    }

    #[tokio::test(start_paused = true)]
    async fn flood_is_read_at_the_rate_of_shedding_even_if_it_gets_no_turn() {
        let (mut throttle, start_time) = (create_throttle(), Instant::now());
        for _ in 0..100_000 {
            throttle.budget.charge_time(SideClass::Public, Duration::from_secs(1));
            assert!(!throttle.admit_frame(CLIENT, 170, true, true).await);
        }
        let rate_per_s = 100_000.0 / start_time.elapsed().as_secs_f64();
        assert!((20_000.0..26_000.0).contains(&rate_per_s), "{rate_per_s}");
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_shedding_of_floods_outlasts_a_backlog() {
        let mut throttle = create_throttle();
        assert!(!throttle.try_shed_excess(512), "no payment has met the backlog");
        assert!(
            throttle
                .admit_gateway_request(&Request::Vote(Batch { transfers: Vec::new() }.into()), 512)
        );
        for has_vote_backlog in [true, false] {
            throttle.budget.set_load(Load { has_vote_backlog, is_catching_up: false });
        }
        tokio::time::advance(Duration::from_secs(1)).await;
        for _ in 0..100 {
            assert!(admit_after_long_job(&mut throttle, true).await && !throttle.is_active());
        }
        assert!(throttle.try_shed_excess(512));
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(!throttle.try_shed_excess(512));
    }

    #[tokio::test(start_paused = true)]
    async fn exhausted_budget_refuses_only_the_reads_and_queries_of_a_gateway() {
        let mut throttle = create_throttle();
        for class in [SideClass::GatewayRead, SideClass::GatewayQuery] {
            throttle.budget.charge_time(class, Duration::from_secs(1));
        }
        assert!(throttle.admit_frame(RequestSource::new(0, Role::Gateway), 512, true, false).await);
        let certificate =
            BatchCertificate { batch_id: BatchId([0; 32]), votes: Default::default() };
        for (request, expected) in [
            (Request::ReadAccounts(Vec::new()), false),
            (Request::QuerySlots(Vec::new()), false),
            (Request::GetStatus, true),
            (Request::Preflight(PreflightBatch(Vec::new()).into()), true),
            (Request::Certify(certificate), true),
        ] {
            assert_eq!(throttle.admit_gateway_request(&request, 512), expected, "{request:?}");
        }
    }
}
