# A full disk has room for one checkpoint, and can need two

**Found by** a model that reviewed the fix for disks that fill without checkpoints. With 40,000 accounts and a `min_free_bytes` of 1 MiB, all relays stopped
before the second checkpoint, and all volumes filled. After the relays' return, one checkpoint and one payment followed, and all validators stayed full.

**Cause.** The reserve counts one checkpoint, because a new file normally replaces an old one.

**Open.** No fix was tried. The reviewer suggests counting a second one while fewer than two are stored.
`known_issue_all_disks_fill_before_the_first_checkpoint` shows it.
