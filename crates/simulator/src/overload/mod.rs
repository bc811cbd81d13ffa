//! Simulation of flow control: the real routers, gateways and validators, with costs for CPU time,
//! bandwidth and syncs. It finds overload faults as the rest of this crate finds safety faults.
//!
//! | module | job |
//! | --- | --- |
//! | `scenario` | the committee, the faults and the load, and what a seed draws |
//! | `resource`, `costs` | queues for CPU time and bandwidth, and what each request takes |
//! | `validator`, `gateway`, `source` | the hosts of the real state machines |
//! | `flood` | the clients that overload a class other than payments |
//! | `simulation` | the event loop |
//! | `measurements` | goodput, vote amplification and recovery time, and their limits |

mod costs;
mod flood;
mod gateway;
mod measurements;
mod resource;
mod scenario;
mod simulation;
mod source;
mod validator;

pub use flood::{FloodClass, FloodMeasurements, ReplyCounts};
pub use measurements::Measurements;
pub use scenario::{Behavior, Disturbance, Scenario};
pub use simulation::run_scenario;
