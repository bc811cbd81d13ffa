# One liar's report made a recovery download every checkpoint

**Found by** a model that read the core. A test then counted 16 downloads of 16 checkpoints.

**Symptom.** A report named a checkpoint beyond all others. The relay downloaded each new one, and each installation restarted all reports. So a recovery whose download and
reports outlast a checkpoint interval could not end.

**Cause.** The relay kept the highest checkpoint that any page had named.

**Fix.** A download starts at once only if the other reporters cannot form a quorum. Otherwise each installation is followed by a backoff as long as the recovery so far,
so the time between two restarts doubles. The relay uses each peer's last page.

**Rejected.** Ignoring uncertified checkpoints: a liar can name the newest certified one. Requiring f + 1 reporters: one honest reporter may be needed while others are silent.

**Test.** `report_with_a_false_checkpoint_does_not_cause_a_download_of_each_new_one`.

**Cost.** A recovery that needs another download for a few honest reporters, while others are silent, can take twice as long. f liars still cause each download, but they can block a recovery anyway.
