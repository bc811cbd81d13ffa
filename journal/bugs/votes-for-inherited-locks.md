# Votes for inherited locks had the wrong admission rules

**Found by** a model that reviewed [the admission of inherited locks](admission-bypasses.md), on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One validator had locked a transfer to an invalid key. After any recovery, relays completed it | The vote for an inherited lock checked only the fee, and was the (f + 1)-th | New and inherited locks share one check | `inherited_lock_with_an_invalid_recipient_needs_an_endorsement` |
| A final transfer with 1,000 unpaid openings was not applied after a voter's recovery | Anyone's new transfers could drain the allowance, and each repeated vote was charged again | Inherited locks have an allowance of their own, and are charged once after each start | `inherited_lock_is_charged_once_to_an_allowance_that_new_locks_cannot_use` |

**Cost.** A recovered validator admits up to twice as many unpaid openings, while it has inherited locks.

**Still open.** A liar can report enough unpaid locks to drain the second allowance. A recovery cannot tell them from a final transfer, which may also have a single honest reporter.
A vote for all of them would be the (f + 1)-th, which admits any number of free accounts at every validator. An allowance for each reporter was not built: it multiplies the liars' share by f, and
frozen locks with unpaid openings drain an honest reporter's too.
Expected failure: `known_issue_reported_unpaid_locks_delay_another_inherited_lock`.
