# An inactive peer served a seventh of a backlog

**Found by** a model whose added random draw failed `inactive_peer_serves_the_backlog_only_if_no_active_peer_has_it`. The test passed with 12 of 16 seeds.

**Cause.** A relay prefetches only from active peers, but fetches the head of any peer's queue. If the inactive peer's list arrived first, it served two chunks before another had listed them.

**Fix.** While any peer is active, an inactive one serves a backlog of over 32 records only 200 ms after it was listed.

**Failed attempt.** Delaying every record of an inactive peer failed two tests. A peer's status can be outdated, so a single missed certificate took over 300 ms. And validators with full disks are all inactive.

**Test.** The same test, with 16 seeds and its limit of 64 records. Without the fix, the peer served 166.

**Cost.** A backlog that only inactive peers have starts 200 ms later.
