//! The CPU time that **side traffic** may use while the listed gateways' votes queue. That is every request but
//! their payments.
//!
//! All threads charge the time that they spend on a class, and the connections enforce the limit. A class may
//! proceed while the shared allowance or its own floor has time left.

use std::{
    hash::{BuildHasher, RandomState},
    sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use crate::{ClientId, Load, Role, TrafficClass};

/// A tenth of a core. The burst lets ordinary traffic pass while the host withholds a core for 100 ms.
const SHARED_RATE: Rate = Rate { core_divisor: 10, burst: Duration::from_millis(60) };
/// 3% of a core: 600 direct votes, or 60,000 transfers for a peer's catch-up, per second.
const FLOOR_RATE: Rate = Rate { core_divisor: 32, burst: Duration::from_millis(2) };
/// For refusing a class's backlog: 23,000 single vote requests per second, which covers the attack and its retries.
const SHEDDING_RATE: Rate = Rate { core_divisor: 16, burst: Duration::from_millis(30) };
/// Floods are shed for this long after a backlog. A slow host has many backlogs, most of them too short to be seen.
const FLOOD_SHEDDING_DURATION: Duration = Duration::from_secs(2);
/// Further debt is cancelled, so that one long job cannot stop its class for longer.
const MAX_DELAY: Duration = Duration::from_millis(250);
/// How soon a waiting request notices that the votes no longer queue.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The work on a request that no thread measures: TLS, decoding, admission and the reply.
const REQUEST_TIME: Duration = Duration::from_micros(10);
/// With this weight, the public still gets about 200 votes per second.
const MAX_WEIGHT_PERCENT: u32 = 1600;
/// Clients are hashed to this many queues.
const CLIENT_QUEUE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SideClass {
    GatewayRead,
    GatewayQuery,
    Relay,
    Delegate,
    Public,
}

impl SideClass {
    const COUNT: usize = Self::Public as usize + 1;

    /// Returns the class of all requests with `role`, which needs no decoding, unless it is a listed gateway.
    pub fn from_role(role: Role) -> Option<Self> {
        match role {
            Role::Gateway => None,
            Role::Relay => Some(Self::Relay),
            Role::Delegate => Some(Self::Delegate),
            Role::Public => Some(Self::Public),
        }
    }

    /// Returns the class that pays for the steps and jobs of `class`.
    pub fn from_traffic_class(class: TrafficClass) -> Option<Self> {
        match class {
            TrafficClass::Gateway => None,
            TrafficClass::GatewayQuery => Some(Self::GatewayQuery),
            TrafficClass::Relay => Some(Self::Relay),
            TrafficClass::Query => Some(Self::Delegate),
            TrafficClass::Public | TrafficClass::PublicQuery => Some(Self::Public),
        }
    }
}

#[derive(Clone, Copy)]
struct Rate {
    core_divisor: u32,
    /// The CPU time that may be used at once.
    burst: Duration,
}

/// A token bucket, stored as the time in nanoseconds at which it is full again. It has no lock, because threads
/// of all priorities use it.
struct Allowance(Rate, AtomicU64);

impl Allowance {
    fn new(rate: Rate) -> Self {
        Self(rate, AtomicU64::new(0))
    }

    fn get_refill_duration(&self) -> Duration {
        self.0.burst * self.0.core_divisor
    }

    fn charge_time(&self, now: Duration, cpu_time: Duration) {
        let add_time = |full_time| {
            let full_time =
                Duration::from_nanos(full_time).max(now) + cpu_time * self.0.core_divisor;
            Some(full_time.min(now + self.get_refill_duration() + MAX_DELAY).as_nanos() as u64)
        };
        self.1.fetch_update(Relaxed, Relaxed, add_time).ok();
    }

    fn get_delay(&self, now: Duration) -> Duration {
        Duration::from_nanos(self.1.load(Relaxed)).saturating_sub(now + self.get_refill_duration())
    }
}

struct ClassBudget {
    is_limited: AtomicBool,
    floor: Allowance,
    /// Apart from `floor`, so that refusals do not take the turns of other clients.
    shedding: Allowance,
    /// Tokio's mutex is a FIFO queue. A connection waits in its client's, and then in its class's, so the clients
    /// take turns, and within each the connections.
    client_queues: [Mutex<()>; CLIENT_QUEUE_COUNT],
    class_queue: Mutex<()>,
}

pub struct SideBudget {
    start_time: Instant,
    shared: Allowance,
    /// The factor on the public's CPU time.
    weight_percent: AtomicU32,
    /// The nanoseconds from `start_time` until which floods are shed.
    flood_shedding_end: AtomicU64,
    /// The value that a backlog gives to `flood_shedding_end`.
    next_shedding_end: AtomicU64,
    classes: [ClassBudget; SideClass::COUNT],
    hasher: RandomState,
}

impl Default for SideBudget {
    fn default() -> Self {
        let classes = std::array::from_fn(|_| ClassBudget {
            is_limited: false.into(),
            floor: Allowance::new(FLOOR_RATE),
            shedding: Allowance::new(SHEDDING_RATE),
            client_queues: std::array::from_fn(|_| Mutex::new(())),
            class_queue: Mutex::new(()),
        });
        let (start_time, hasher) = (Instant::now(), RandomState::new());
        let shared = Allowance::new(SHARED_RATE);
        Self {
            start_time,
            shared,
            weight_percent: 100.into(),
            flood_shedding_end: 0.into(),
            next_shedding_end: 0.into(),
            classes,
            hasher,
        }
    }
}

impl SideBudget {
    /// The relay of a validator that is catching up supplies payments, and must outpace the gateways.
    pub fn set_load(&self, Load { has_vote_backlog, is_catching_up }: Load) {
        for (index, class) in self.classes.iter().enumerate() {
            let is_exempt = is_catching_up && index == SideClass::Relay as usize;
            class.is_limited.store(has_vote_backlog && !is_exempt, Relaxed);
        }
        if has_vote_backlog {
            self.flood_shedding_end.store(self.next_shedding_end.load(Relaxed), Relaxed);
        }
    }

    /// Records a listed gateway's vote request. Without those, a backlog is no reason to shed floods.
    pub fn record_gateway_vote(&self) {
        let end_time = self.start_time.elapsed() + FLOOD_SHEDDING_DURATION;
        self.next_shedding_end.store(end_time.as_nanos() as u64, Relaxed);
    }

    /// Returns whether to refuse the excess vote requests of flooding connections.
    pub fn is_shedding_floods(&self) -> bool {
        self.start_time.elapsed() < Duration::from_nanos(self.flood_shedding_end.load(Relaxed))
    }

    /// Below one core, the public's rates become shares of `core_count`.
    pub fn set_core_count(&self, core_count: f64) {
        let weight_percent = (100.0 / core_count) as u32;
        self.weight_percent.store(weight_percent.clamp(100, MAX_WEIGHT_PERCENT), Relaxed);
    }

    pub fn is_limited(&self, class: SideClass) -> bool {
        self.classes[class as usize].is_limited.load(Relaxed)
    }

    /// Returns whether snapshots and the scrub yield to a backlog of votes. A catch-up changes the accounts faster than
    /// a slowed snapshot would write them.
    pub fn should_slow_background_work(&self) -> bool {
        self.is_limited(SideClass::Relay)
    }

    /// Has no effect unless `class` is limited.
    pub fn charge_time(&self, class: SideClass, cpu_time: Duration) {
        if self.is_limited(class) {
            let now = self.start_time.elapsed();
            let cpu_time = match class {
                SideClass::Public => cpu_time * self.weight_percent.load(Relaxed) / 100,
                _ => cpu_time,
            };
            self.shared.charge_time(now, cpu_time);
            self.classes[class as usize].floor.charge_time(now, cpu_time);
        }
    }

    /// Returns whether a request of `class` may proceed now. `cpu_time` estimates its work that is not charged later.
    pub fn try_admit(&self, class: SideClass, cpu_time: Duration) -> bool {
        let is_admitted = self.get_delay(class).is_zero();
        if is_admitted {
            self.charge_time(class, REQUEST_TIME + cpu_time);
        }
        is_admitted
    }

    /// Returns whether a request of `class` may be refused now, which takes `cpu_time`. Below one core,
    /// shedding gets a sixteenth of the validator's usage, because payments come before evidence.
    pub fn try_shed(&self, class: SideClass, cpu_time: Duration) -> bool {
        let (allowance, now) = (&self.classes[class as usize].shedding, self.start_time.elapsed());
        let has_time = allowance.get_delay(now).is_zero();
        if has_time {
            allowance.charge_time(now, cpu_time * self.weight_percent.load(Relaxed) / 100);
        }
        has_time
    }

    /// Waits until one request of `client` may proceed.
    pub async fn wait_for_turn(&self, class: SideClass, client: ClientId) {
        let ClassBudget { client_queues, class_queue, .. } = &self.classes[class as usize];
        let index = self.hasher.hash_one(client) as usize % CLIENT_QUEUE_COUNT;
        let _client_turn = client_queues[index].lock().await;
        let _class_turn = class_queue.lock().await;
        while !self.try_admit(class, Duration::ZERO) {
            sleep(self.get_delay(class).min(POLL_INTERVAL)).await;
        }
    }

    fn get_delay(&self, class: SideClass) -> Duration {
        if !self.is_limited(class) {
            return Duration::ZERO;
        }
        let now = self.start_time.elapsed();
        self.shared.get_delay(now).min(self.classes[class as usize].floor.get_delay(now))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::time::advance;

    use super::{SideClass::*, *};

    const BACKLOG: Load = Load { has_vote_backlog: true, is_catching_up: false };

    /// Lets each of `classes`, in that order, take all that it can for 10 s. Returns their shares of a core.
    async fn measure_shares<const N: usize>(load: Load, classes: [SideClass; N]) -> [f64; N] {
        let budget = SideBudget::default();
        budget.set_load(load);
        measure_budget(&budget, classes).await
    }

    async fn measure_budget<const N: usize>(
        budget: &SideBudget,
        classes: [SideClass; N],
    ) -> [f64; N] {
        let mut shares = [0.0; N];
        for _ in 0..10_000 {
            advance(Duration::from_millis(1)).await;
            for (class, share) in classes.into_iter().zip(&mut shares) {
                let cpu_time = Duration::from_micros(100) - REQUEST_TIME;
                *share +=
                    (0..10).filter(|_| budget.try_admit(class, cpu_time)).count() as f64 / 1e5;
            }
        }
        shares
    }

    #[tokio::test(start_paused = true)]
    async fn saturated_classes_share_under_a_quarter_of_a_core_and_each_keeps_its_floor() {
        let [share] = measure_shares(BACKLOG, [Public]).await;
        assert!((0.1..0.11).contains(&share), "{share}");
        let shares =
            measure_shares(BACKLOG, [GatewayRead, GatewayQuery, Relay, Delegate, Public]).await;
        assert!(shares.iter().sum::<f64>() < 0.25, "{shares:?}");
        assert!(shares.iter().all(|share| *share > 0.03), "{shares:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn limit_needs_a_vote_backlog_and_exempts_the_relay_during_catch_up() {
        let [share] = measure_shares(Load { has_vote_backlog: false, ..BACKLOG }, [Public]).await;
        assert!(share > 0.99, "{share}");
        let [relay, public] =
            measure_shares(Load { is_catching_up: true, ..BACKLOG }, [Relay, Public]).await;
        assert!(relay > 0.99 && public < 0.11, "{relay}, {public}");
    }

    #[tokio::test(start_paused = true)]
    async fn public_gets_a_tenth_of_the_usage_below_one_core() {
        for (core_count, expected) in [(0.0, 0.00625), (0.25, 0.025), (1.0, 0.1), (4.0, 0.1)] {
            let budget = SideBudget::default();
            budget.set_load(Load { is_catching_up: true, ..BACKLOG });
            budget.set_core_count(core_count);
            let [public, relay] = measure_budget(&budget, [Public, Relay]).await;
            assert!((expected..1.1 * expected).contains(&public), "{public} of {core_count} cores");
            assert!(relay > 0.99, "{relay}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn shedding_gets_a_sixteenth_of_the_usage_below_one_core() {
        for (core_count, expected) in [(0.25, 1.0 / 64.0), (1.0, 0.0625), (4.0, 0.0625)] {
            let (budget, mut share) = (SideBudget::default(), 0.0);
            budget.set_core_count(core_count);
            for _ in 0..10_000 {
                advance(Duration::from_millis(1)).await;
                share += f64::from(budget.try_shed(Public, Duration::from_micros(100))) / 1e5;
            }
            assert!((expected..1.1 * expected).contains(&share), "{share} of {core_count} cores");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn client_waits_for_one_request_of_a_flooder_with_many_connections() {
        let budget = Arc::new(SideBudget::default());
        budget.set_load(BACKLOG);
        let get_index = |client| budget.hasher.hash_one(client) as usize % CLIENT_QUEUE_COUNT;
        let flooder = ClientId::Gateway(0);
        let mut clients = (1..).map(ClientId::Gateway);
        let honest = clients.find(|client| get_index(*client) != get_index(flooder)).unwrap();
        for _ in 0..100 {
            let budget = budget.clone();
            tokio::spawn(async move {
                loop {
                    budget.wait_for_turn(Public, flooder).await;
                    budget.charge_time(Public, Duration::from_secs(10));
                }
            });
        }
        sleep(Duration::from_secs(1)).await;
        let start_time = Instant::now();
        budget.wait_for_turn(Public, honest).await;
        assert!(
            start_time.elapsed() <= 2 * MAX_DELAY + POLL_INTERVAL,
            "{:?}",
            start_time.elapsed()
        );
    }
}
