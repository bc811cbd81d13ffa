# A copy of a default SDK store locked the account

**Found by** a model that tested release 0.5.0. The README listed it.

**Symptom.** A closed store was copied, as by a device migration. Both copies paid at once, both signed for one slot, and the locks split for good.

**Cause.** Ownership of a slot followed from a count in the store, which a copy inherits.

**Fix.** The count holds only for the identity under which it was written. A store with another identity, or none, fences its slot before it signs, and binds a new count to its own identity at the first shared slot.
It keeps the old count until then, so that its cancellations and expiries still close the slot that its original may own.

| store | identity | a copy that keeps it |
| --- | --- | --- |
| Python's `SqliteStore` | Random, and valid while the file's inode and times are those of the last commit | None of files |
| Node.js's `FileStore` | Inodes, and the change time of LevelDB's lock file | One that rewrites only the changed files in place |
| `IndexedDbStore` | Random, in the Cache API | A whole browser profile |
| Rust's `WalletDirectory` | Inode and creation time | One over the same file |
| The wallet service | Constant: its leases and its watermark detect copies | |

**Rejected.** A fence at every opening needs no identity, but would put each reopened wallet's payment through the agreement, which a gateway caps at 20,000 payments/s. Resetting the count at the opening was the first idea:
a copy would then report a payment as expired that its original has signed.

**Left.** A snapshot of a whole machine or file system keeps every identity (`known_issue_undetected_copy_of_an_owner_signs_a_second_transfer`). The command line does not fence at sequence 0, where no claim shows an owner.

**Test.** `copy_of_an_owner_fences_and_never_signs_a_second_transfer`, `moved_store_fences_once_and_owns_the_slot_again`, and the SDKs' tests of identities.

**Cost.** After a copy, a move to another file system or the upgrade, an owner uses one sequence for the fence (four requests), and agrees on its next four transfers. An application's own store without an `identity`
pays that at each opening.
