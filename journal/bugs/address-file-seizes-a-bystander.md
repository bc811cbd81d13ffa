# `issuer seize --file` seized accounts that the file only mentioned

**Found by** a model that tested release 0.5.0. An address in a comment, a title or a note was seized, which no order undoes. A first row with `#N/A`, and a row
with an empty address beside a Cyrillic name, were skipped without a notice. A note of two lines or a long link made a valid file fail.

**Cause.** The issuer's commands had a reader of their own, which took any long word of a physical line. It knew no columns, quotation marks or comments.

**Fix.** That reader is deleted, and `crates/table` reads the list with the payroll's CSV reader. Only whole cells of one column count, and each row below the header needs one.
Release 0.5.0 accepted any header or none, so requiring `address` would have refused working files. Without that header the column is the one with addresses, and a second address
in a row is an error. A header in another language cannot be told from a first row that says `unknown`, so the command prints the header that it assumed.
`--address-column` is new, because a file with a postal `Address` beside a `Wallet` has no other remedy.

Tests: `crates/table/src/tests/address_list.rs`.

**Cost.** A line with text beside its address and no delimiter, such as `ADDRESS was the victim`, is now an error.
