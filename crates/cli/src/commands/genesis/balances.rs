//! The genesis balances, in an order that does not depend on the file's.

use std::path::Path;

use quorumpay_protocol::{Address, AddressPrefix, Amount, genesis::GenesisAccount};
use quorumpay_table::{InvalidFile, TableOptions, TableSummary, check_recipients};
use rayon::prelude::*;

/// Reads a table, and returns its accounts by ascending address, without those of zero balance.
/// It keeps 48 bytes of each row in memory.
pub fn read_balances(
    path: &Path,
    options: &TableOptions,
    prefix: AddressPrefix,
) -> Result<(impl Iterator<Item = GenesisAccount> + use<>, TableSummary), InvalidFile> {
    let mut rows: Vec<(Address, u64, Amount)> = Vec::new();
    let table = options.read_rows(path, prefix, |row_number, output| {
        rows.push((output.recipient, row_number, output.amount));
        Ok(())
    })?;
    let is_export =
        ["next_sequence", "credit_count"].iter().all(|name| table.has_ignored_column(name));
    if is_export && table.has_ignored_column("order") && !table.has_ignored_column("balance") {
        let problem = "the column `balance` of an export can have frozen or seized balances, which the new \
                       network would let their owners spend; omit --amount-column. If `order` is \
                       `unknown`, export again beside a running validator, or remove those balances and \
                       that column";
        return Err(InvalidFile::new(path, problem));
    }
    // Earlier releases settled payments to invalid keys, and their balances are part of the supply.
    if !is_export {
        check_recipients(
            path,
            rows.par_iter().map(|&(address, row_number, _)| (row_number, address)),
        )?;
    }
    rows.par_sort_unstable();

    let repeated = rows.array_windows().find(|[first, second]| first.0 == second.0);
    let supply = rows.iter().try_fold(Amount::ZERO, |sum, row| sum.checked_add(row.2));
    let problem = match (repeated, supply) {
        (Some([(address, first_row, _), (_, second_row, _)]), _) => {
            let address = prefix.format_address(address);
            format!("rows {first_row} and {second_row} both have the address {address}")
        }
        (_, None) => format!("the supply exceeds the maximum of {}", Amount(u64::MAX)),
        (_, Some(Amount::ZERO)) => "the supply is zero, and can never grow".into(),
        (None, Some(_)) => {
            let accounts = rows.into_iter().map(|(address, _, balance)| (address, balance));
            return Ok((accounts.filter(|(_, balance)| *balance != Amount::ZERO), table));
        }
    };
    Err(InvalidFile::new(path, problem))
}
