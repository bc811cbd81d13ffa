# A complete address list is refused (open)

**Found by** a model that tested the check for omitted cells.

**Reproduction.** Run `issuer status --file` on a file with the header `case,owner,address,linked address` and the row `1,John Smith,ADDRESS,ADDRESS`. It exits with 3, and advises to give the row a cell for each column, which it has.
Quoted cells, tabs, and the headers `account name` and `wallet type` give the same error. Release 0.5.0 refused every row with two addresses.

**Cause.** `Column::check_other_addresses` in `crates/table/src/address_list.rs` counts a text column whose header has a party's word as one of addresses, and assumes a split even in a quoted cell.

**Possible fix, not tried.** Skip that check if the earlier cells are quoted or the delimiter is a tab, and advise to rename the column if the row is complete.
