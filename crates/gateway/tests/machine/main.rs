//! The gateway's state machine against the testkit's validators, in virtual time.

mod batching;
mod clock;
mod delay;
mod disputes;
mod isolation;
mod simulation;
mod verification;
