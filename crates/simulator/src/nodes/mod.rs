//! Hosts for the real state machines. Each does what the product's process does around one of them.

mod disks;
mod gateway;
mod host;
mod issuer;
mod known_keys;
mod relay;
mod wallet;

pub use disks::{Damage, DiskFault};
pub use gateway::{GatewayNode, Tag};
pub use host::{Crash, Host, HostEvent};
pub use issuer::IssuerNode;
pub use relay::RelayNode;
pub use wallet::{Device, WalletNode, start_device_loss_step};
