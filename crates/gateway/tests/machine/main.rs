//! The gateway's state machine against the testkit's validators, in virtual time.

mod arrival_order;
mod batching;
mod clock;
mod delay;
mod disputes;
mod isolation;
mod preflights;
mod simulation;
mod verification;
mod windows;
