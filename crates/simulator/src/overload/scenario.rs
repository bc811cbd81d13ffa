//! The parameters of one run.

use std::{ops::Range, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    FloodClass,
    costs::{READ_COST, TRANSFER_COST},
};
use crate::environment::Draw;

/// The clock of every process at the start.
pub const START_TIME: Duration = Duration::from_secs(1_800_000_000);
/// Measurements start after this, when the gateways' windows have opened.
pub const WARM_UP: Duration = Duration::from_secs(2);
const DISTURBANCE_START: Duration = Duration::from_secs(4);
/// Reads per payment of the capacity, in mixed traffic.
pub const READ_RATIO: f64 = 0.5;

/// What one of the first f validators does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    Down,
    Silent,
    /// Delays each response by 5 ms to 1 s.
    Slow,
    Reject,
    RefuseEverything,
    SignEverything,
    RandomVotes,
    InvalidSignatures,
    InventViews,
    FalseReads,
    /// Another of the connected behaviors in each second.
    Mixed,
}

impl Behavior {
    /// `Mixed` takes turns among all but the last two.
    pub const FAULTS: [Self; 11] = [
        Self::SignEverything,
        Self::RefuseEverything,
        Self::Slow,
        Self::RandomVotes,
        Self::FalseReads,
        Self::InvalidSignatures,
        Self::Reject,
        Self::InventViews,
        Self::Silent,
        Self::Down,
        Self::Mixed,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disturbance {
    None,
    /// The slow validator stops for this long.
    Stall(Duration),
    /// The round trip to the slow validator grows by this much, for good.
    LongerRoute(Duration),
    /// The gateways' links have a quarter of their bandwidth for this long.
    NarrowLinks(Duration),
    /// No validator is slow for good. Instead, another f are eight times slower in each second.
    RotatingSlowSet,
    /// The load starts at a tenth, and rises to its full rate in 2 s.
    LoadStep,
    /// The load is five times as high for this long.
    Burst(Duration),
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    /// One for each of f validators, beside 2f + 1 honest ones. The last of those is slow.
    pub behaviors: Vec<Behavior>,
    pub gateway_count: usize,
    /// Each payment client's share of the load.
    pub client_shares: Vec<f64>,
    /// Whether each client prefers one gateway, as the wallet of one account does.
    pub has_home_gateways: bool,
    pub round_trip: Duration,
    /// The offered payments, as a multiple of [`Self::get_capacity`].
    pub load_factor: f64,
    /// Whether there are also reads, replays, overdrafts, future sequences and equivocations.
    pub has_mixed_traffic: bool,
    pub disturbance: Disturbance,
    /// The other classes that are overloaded, each with its load as a multiple of its capacity.
    pub floods: Vec<(FloodClass, f64)>,
    /// The gateways' bandwidth, as a multiple of what the capacity for payments needs with other traffic.
    pub link_factor: f64,
}

impl Scenario {
    /// Payments alone, through three gateways in one region.
    pub fn new(behaviors: &[Behavior], load_factor: f64) -> Self {
        Self {
            seed: 0,
            behaviors: behaviors.to_vec(),
            gateway_count: 3,
            client_shares: vec![0.75, 0.25],
            has_home_gateways: false,
            round_trip: Duration::from_millis(2),
            load_factor,
            has_mixed_traffic: false,
            disturbance: Disturbance::None,
            floods: Vec::new(),
            link_factor: 1.0,
        }
    }

    pub fn draw(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let max_faulty = random.random_range(1..=3);
        let behaviors = match random.random() {
            true => vec![random.draw_item(&Behavior::FAULTS); max_faulty],
            false => (0..max_faulty).map(|_| random.draw_item(&Behavior::FAULTS)).collect(),
        };
        let load_factor = random.draw_item(&[0.7, 0.7, 0.7, 2.0, 10.0]);
        let stall = Disturbance::Stall(Duration::from_millis(random.random_range(1..=30) * 100));
        let others = [stall, stall, stall, Disturbance::None, Disturbance::LoadStep];
        Self {
            seed,
            gateway_count: random.random_range(1..=3),
            round_trip: Duration::from_millis(random.draw_item(&[2, 2, 20, 80])),
            has_mixed_traffic: load_factor < 1.0 && random.random(),
            disturbance: if load_factor < 1.0 {
                random.draw_item(&others)
            } else {
                Disturbance::None
            },
            ..Self::new(&behaviors, load_factor)
        }
    }

    pub fn get_validator_count(&self) -> usize {
        3 * self.behaviors.len() + 1
    }

    /// Returns the payments per second that the slow validator could serve if requests had no fixed cost.
    pub fn get_capacity(&self) -> f64 {
        // The other transfers are a fifth of the payments, and most of them are refused unverified.
        let mixed_cost = READ_COST.mul_f64(READ_RATIO) + TRANSFER_COST / 20;
        1.0 / (TRANSFER_COST + mixed_cost * self.has_mixed_traffic.into()).as_secs_f64()
    }

    /// Returns the offered payments per second.
    pub fn get_rate(&self, time: Duration) -> f64 {
        let step = time.saturating_sub(DISTURBANCE_START).as_secs_f64().min(2.0) / 2.0;
        let share = match self.disturbance {
            Disturbance::LoadStep => 0.1 + 0.9 * step,
            Disturbance::Burst(duration)
                if (DISTURBANCE_START..DISTURBANCE_START + duration).contains(&time) =>
            {
                5.0
            }
            _ => 1.0,
        };
        self.get_capacity() * self.load_factor * share
    }

    /// Returns the time in which less than the capacity is possible, if there is any.
    pub fn get_outage(&self) -> Option<Range<Duration>> {
        match self.disturbance {
            Disturbance::Stall(duration)
            | Disturbance::LongerRoute(duration)
            | Disturbance::NarrowLinks(duration) => {
                Some(DISTURBANCE_START..DISTURBANCE_START + duration)
            }
            Disturbance::None
            | Disturbance::RotatingSlowSet
            | Disturbance::LoadStep
            | Disturbance::Burst(_) => None,
        }
    }

    pub fn get_route_increase(&self) -> Duration {
        if let Disturbance::LongerRoute(increase) = self.disturbance {
            increase
        } else {
            Duration::ZERO
        }
    }

    pub fn get_duration(&self) -> Duration {
        if let Disturbance::Burst(duration) = self.disturbance {
            // The time in which the spare capacity drains the backlog, and a fifth more.
            let busy_duration = duration.mul_f64(4.0 * self.load_factor / (1.0 - self.load_factor));
            return DISTURBANCE_START + busy_duration.mul_f64(1.2);
        }
        self.get_outage()
            .map_or(Duration::from_secs(12), |outage| outage.end + Duration::from_secs(14))
    }
}
