//! The gateway router against modelled gateways, in virtual time.

mod aborts;
mod failover;
mod false_replies;
mod model;
mod overload;
mod proposals;
mod ranking;
mod redelivery;
mod slot_proofs;
mod slow_gateway;
mod slow_link;
