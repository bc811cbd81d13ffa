# A webhook signed an amount that the disk had damaged

**Found by** a model that tested release 0.5.0.

**Symptom.** One bit of a pending message flipped after a clean stop. A payment of 19.90 arrived as 99.90, with a valid signature.

**Cause.** redb verifies no checksum on a read, and trusts a file that was closed cleanly. The wallet's store handled that, and the outbox did not.

**Fix.** The outbox opens through the wallet's checked file, which verifies every page on each read. A checksum for each message would not have covered the cursor or a page that hides messages, and needed a migration.

**Test.** `damaged_outbox_is_refused_instead_of_signed`.

**Cost.** 8 bytes of memory for each page, and one pass over the file after a crash or the upgrade. A damaged outbox stops the process.
A backlog of 20,001 took 3.3, 2.9 and 4.3 s with a development build, and 2.4, 2.4 and 2.5 s with the release build of 0.5.0, alternately on 4 busy cores with 4 validators. The builds differ, so this only bounds the cost.
