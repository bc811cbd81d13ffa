//! The wallet's rules, against a model of the validators.

mod account_lock;
mod agreement;
mod backups;
mod cancellation;
mod crashes;
mod deadlines;
mod deliveries;
mod devices;
mod expiry;
mod format;
mod funds;
mod model;
mod open_loop;
mod openings;
mod ownership;
mod payment_uris;
mod payments;
mod preflights;
mod pruning;
mod queue_gaps;
mod refunds;
mod repeats;
mod restore;
mod signer;
mod unpaid_reports;
mod upgrade;
