# Going back after a stalled upgrade ended the network

**Found by** a model that tested the operator's tools.

**Symptom.** Two of four operators upgraded from 0.2.0, the others were late, and the two started 0.2.0 again. It opened the files, logged
that one watermark copy was damaged, and committed a recovery. With f + 1 validators recovering, no release could resume the network.

**Cause.** Release 0.3.0 added a field to the watermark and kept envelope version 1, so earlier releases saw a corrupt copy instead of a newer format.
Only a log payload of version 2 stopped them, and a stalled upgrade has no traffic that would write one.

**Fix.** The watermark, `log.header` and `backup.manifest` have envelope version 2. A start rewrites the first two before its first other modification of the log or
the archives, also when it begins a recovery. In the sources of all three releases, `Log::open` and `Log::reset` fail on either before they write.
The version stands for the whole directory, so a later change of any format needs only the next number.

The alternative was to keep the old layout until the first new payload, so that going back works. It needs a writer for each old format, and was not built.

**Test.** `first_start_raises_the_versions_that_earlier_releases_refuse`, on the directories of each release, with each disk lost in turn.

**Cost.** No earlier release, 0.3.0 included, starts on a validator's files once this one has. The defect remains between 0.3.0 and its predecessors, so those must upgrade directly.
