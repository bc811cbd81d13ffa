//! Lists of addresses: on the command line, and in a text or CSV file with one in each row.

use std::{collections::BTreeSet, path::PathBuf};

use quorumpay_protocol::{Address, Network};
use quorumpay_table::read_address_list;

use crate::{console::Console, error::CommandResult};

#[derive(clap::Args)]
pub struct AddressArguments {
    /// The accounts' addresses.
    #[arg(value_name = "ADDRESS")]
    addresses: Vec<String>,
    /// A text or CSV file with one address in each row. A header and other columns are ignored.
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// The header of the file's column to read [default: address, or else the only one with addresses].
    #[arg(long, value_name = "NAME", requires = "file")]
    address_column: Option<String>,
}

impl AddressArguments {
    pub fn read_addresses(
        &self,
        network: &Network,
        console: Console,
    ) -> CommandResult<BTreeSet<Address>> {
        let mut addresses = BTreeSet::new();
        if let Some(path) = &self.file {
            let prefix = network.get_file().address_prefix;
            let list = read_address_list(path, self.address_column.as_deref(), prefix)?;
            if let Some((row_number, text)) = list.assumed_header {
                console
                    .print_notice(format_args!("row {row_number} is read as the header: {text:?}"));
            }
            addresses = list.addresses;
        }
        for text in &self.addresses {
            addresses.insert(network.parse_address(text)?);
        }
        Ok(addresses)
    }
}
