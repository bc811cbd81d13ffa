//! The wallet's rules, against a model of the validators.

mod crashes;
mod deadlines;
mod format;
mod model;
mod payments;
mod restore;
