//! The adversary holds the keys of f validators and of some accounts. It runs gateways of its own,
//! keeps every vote that it receives, and chooses when validators crash and lose their disks.

mod attack;
mod byzantine;
mod scripts;

pub use attack::Attack;
pub use byzantine::{Behavior, Verdict, intercept_request, tamper_with_response};
pub use scripts::draw_scripts;
