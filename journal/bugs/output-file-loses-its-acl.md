# A replaced output file lost its ACL

**Found by** the model that made [output files](output-files.md) atomic.

**Symptom.** The ACL's users lost their access, and the file's group gained that of the mask.

**Cause.** The temporary file took only the owner and the mode, and kept its directory's default ACL.

**Fix.** It takes the ACL too, or none, as does an updated network file.

**Reverted.** The first fix also overwrote a file with hard links in place, so that every link got the new contents.
A kill could then leave a partial file again, and a backup made with `cp -al` changed. Such a file is replaced by a rename, like any other.

**Tests.** `replaced_file_keeps_its_acl_and_inherits_none` and `hard_link_to_a_replaced_file_keeps_its_contents`.

**Cost.** If the temporary file cannot take the ACL, the contents are copied into the destination, as for a mount point. A kill during that copy leaves a partial file.
