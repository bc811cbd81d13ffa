# A payment of another device had the tag of a payroll run

**Found by** one failure of `payroll_reports_the_rows_that_it_has_paid_before_its_funds_ran_out`, with a false `possible_repeat`. Its keys were not kept.

**Cause.** The test's other device paid the rows' address three times under random keys. A queued row ends if such a transfer has the 15-bit tag of its run, so the test failed once in 11,000 runs (computed).
A key that is chosen to collide gives that error: `known_issue_payment_with_the_tag_of_a_run_makes_its_row_a_possible_repeat`. Every other path to it needs an equal output, a refund or a new row, which the test lacks.
A store's own transfer has its device number, and is never compared.

**Why the product keeps it.** A transfer of one output has a nonce of 32 bits: the device number, the marker, the claim and the tag. A colliding payment and a corrected row of the same run are then the same bytes.

| option | result |
| --- | --- |
| One bit of the tag for "payroll" | A row that a device of 0.5.0 has paid alone lacks it for half of the runs, and would be paid again |
| Another marker for other keys | Release 0.5.0 would ask to confirm every equal payment, and one more random byte in 255 of earlier releases would pass for a tag |
| Ignore transfers of one output | A corrected payroll of one row is paid twice, which is worse than a confirmation |

**Fix.** The tests of a device with queued rows choose keys whose tags differ from the run's.
