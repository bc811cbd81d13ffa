# An SDK wallet used a commit that was never synced

**Found by** a model that tested release 0.5.0. A Python wallet was killed inside the last sync of a commit. Its restart saw that commit, sent its transfer, and wrote nothing. A power loss then rolled it back, and the wallet signed the slot again.

**Cause.** SQLite's empty transaction at the opening syncs nothing, and the wallet committed only if it had changes.

**Fix.** Every opening rewrites the header, before the wallet sends or answers anything. It is in the shared core, because an application's own store can have the same gap.
The header keeps its value, so an opening still fences no other wallet. Test: `test_opening_commits_what_it_has_read`.

**Cost.** One commit per opening, and none per payment.
