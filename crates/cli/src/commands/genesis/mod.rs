//! `quorumpay genesis`: the ceremony that creates a network. No private key leaves its machine.

mod balances;
mod descriptor;
mod gateways;
mod network;
mod operator;

use crate::{console::Console, error::CommandResult};

pub use self::{descriptor::check_endpoint, network::write_network_file};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Generate an operator's validator, relay and gateway keys, and print the public keys.
    Keygen(operator::KeygenArguments),
    /// Write an operator's signed, public descriptor.
    Describe(operator::DescribeArguments),
    /// Build the network file and the genesis file, and print the network id.
    Build(Box<network::BuildArguments>),
    /// Check a network file against its genesis file, a network id and descriptors.
    Verify(network::VerifyArguments),
    /// Put an operator's new endpoints and gateway into a network file. The network id stays the same.
    Update(network::UpdateArguments),
    /// Set the fee account and the opening fee of a network file. The network id stays the same.
    SetFee(network::SetFeeArguments),
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    match arguments {
        Arguments::Keygen(arguments) => operator::generate_keys(arguments, console),
        Arguments::Describe(arguments) => operator::write_descriptor(arguments, console),
        Arguments::Build(arguments) => network::build_network(*arguments, console),
        Arguments::Verify(arguments) => network::verify_network(arguments, console),
        Arguments::Update(arguments) => network::update_network(arguments, console),
        Arguments::SetFee(arguments) => network::set_fee(arguments, console),
    }
}
