# A complete address list was refused

**Found by** a model that tested the check for omitted cells.

**Reproduction.** Run `issuer status --file` on a file with the header `case,owner,address,linked address` and the row `1,John Smith,ADDRESS,ADDRESS`. It exits with 3, and advises to give the row a cell for each column, which it has.
Quoted cells, tabs, and the headers `account name` and `wallet type` give the same error. Release 0.5.0 refused every row with two addresses.

**Cause.** `Column::check_other_addresses` in `crates/table/src/address_list.rs` counts a text column whose header has a party's word as one of addresses, and assumes a split even in a quoted cell.

**Fix.** The row has the shape of `Smith,Jo,VICTIM,ADDRESS` without its last cell, which must be refused. So the check now asks whether two earlier cells can be one value. They cannot if either is quoted, the delimiter is a tab,
or a word follows an id such as `17`. A header with `name` or `type` names no column of addresses. For `Lima,John Smith,ADDRESS,ADDRESS` both readings remain, and the error advises quoting.
A model that tested the first version listed the victim for `K-17,K-18` and `3M,Inc`, and for an omitted cell under `victim name`. So an id must end with a digit, the word must have none, and the rule on headers covers only earlier columns.
Both rules also need the other address to be under a party's header, unlike `note`, and the doubtful column to have no address in any row.

**Rejected.** Accepting the row if no row has an address in that column: a generator that writes every name as `Last,First` gives such a file.

**Tests.** New cases of `mentioned_address_is_not_listed` and `row_without_its_own_address_is_named`.

**Cost.** `12,Main Street` counts as two cells. If that row also omits its last cell and has another address before its own, and both rules' conditions hold, the wrong one is listed.
