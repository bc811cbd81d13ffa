//! Lists of addresses: on the command line, and in a text or CSV file with one in each row.

use std::{
    collections::BTreeSet,
    fs::File,
    path::{Path, PathBuf},
};

use encoding_rs_io::DecodeReaderBytes;
use quorumpay_protocol::{Address, AddressPrefix, Network};
use quorumpay_service::read_to_limit;
use quorumpay_table::InvalidFile;

use crate::error::CommandResult;

/// About a million addresses.
const MAX_FILE_BYTES: usize = 64 << 20;
/// A word of this length is meant as an address, which has at least 61 characters.
const MIN_ADDRESS_LENGTH: usize = 40;

#[derive(clap::Args)]
pub struct AddressArguments {
    /// The accounts' addresses.
    #[arg(value_name = "ADDRESS")]
    addresses: Vec<String>,
    /// A text or CSV file with one address in each row. A header and other columns are ignored.
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
}

impl AddressArguments {
    pub fn read_addresses(&self, network: &Network) -> CommandResult<BTreeSet<Address>> {
        let mut addresses = match &self.file {
            Some(path) => read_file(path, network.get_file().address_prefix)?,
            None => BTreeSet::new(),
        };
        for text in &self.addresses {
            addresses.insert(network.parse_address(text)?);
        }
        Ok(addresses)
    }
}

fn read_file(path: &Path, prefix: AddressPrefix) -> CommandResult<BTreeSet<Address>> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| read_to_limit(DecodeReaderBytes::new(file), MAX_FILE_BYTES, &mut bytes))
        .map_err(|error| error.to_string())
        .and_then(|()| parse_rows(&String::from_utf8_lossy(&bytes), prefix))
        .map_err(|cause| InvalidFile::new(path, cause).into())
}

/// Rows without an address are allowed only before the first, so that a damaged one is never skipped.
fn parse_rows(text: &str, prefix: AddressPrefix) -> Result<BTreeSet<Address>, String> {
    if text.contains('\0') {
        return Err("it is no text file; save a workbook as CSV".into());
    }
    let (mut addresses, address_start) = (BTreeSet::new(), format!("{}1", prefix.as_str()));
    let is_fragment = |word: &str| word.to_ascii_lowercase().starts_with(&address_start);
    for (number, row) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        let words =
            row.split(|each: char| !each.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
        let is_candidate = |word: &&str| {
            // A case may name a hash in another column.
            word.len() >= MIN_ADDRESS_LENGTH
                && !word.trim_start_matches("0x").bytes().all(|each| each.is_ascii_hexdigit())
        };
        match Vec::from_iter(words.clone().filter(is_candidate))[..] {
            [word] => {
                let address = prefix.parse_address(word);
                addresses.insert(address.map_err(|error| format!("row {number}: {error}"))?);
            }
            [] if words.clone().any(is_fragment) => {
                return Err(format!("row {number} has an incomplete address"));
            }
            [] if addresses.is_empty() || words.count() == 0 => {}
            [] => return Err(format!("row {number} has no address")),
            _ => return Err(format!("row {number} has several addresses; keep one column")),
        }
    }
    (!addresses.is_empty()).then_some(addresses).ok_or("it has no address".into())
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn each_spelling_gives_the_same_addresses_or_names_the_row() {
        let prefix = TestNetwork::new(4, &[1]).network.get_file().address_prefix;
        let expected = BTreeSet::from([0, 1].map(TestNetwork::derive_address));
        let [a, b] = [0, 1].map(|each| prefix.format_address(&TestNetwork::derive_address(each)));
        for text in [
            format!("{a}\n{b}"),
            format!(
                "Sanctions\r\n\r\nName;Address\r\n\"A, Ltd\";\"{a}\"\r\n;\r\nB; {b} ;{}\r\n",
                "ab".repeat(32)
            ),
            format!("{}\r{b}\r{a}\r", a.to_uppercase()),
        ] {
            assert_eq!(parse_rows(&text, prefix).as_ref(), Ok(&expected), "{text}");
        }
        for (text, cause) in [
            (format!("{}\n{b}", &a[1..]), "row 1: "),
            (format!("{a}\n{}", &b[20..40]), "row 2 has no address"),
            (format!("{a}\n{}", &b[..20]), "row 2 has an incomplete"),
            (format!("address\n{} {}\n{b}", &a[..30], &a[30..]), "row 2 has an incomplete"),
            (format!("{a},{b}"), "row 1 has several"),
            ("address\n".into(), "it has no address"),
            ("PK\x03\x04\0".into(), "it is no text file"),
        ] {
            assert!(parse_rows(&text, prefix).unwrap_err().starts_with(cause), "{text}");
        }
    }
}
