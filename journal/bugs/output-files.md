# An output file was partial, or replaced a validator's file

Models that tested the operator's tools and the wallet interrupted `checkpoint export`, which left 1,617 of 61,640 rows, and
overwrote `genesis.bin` and `config.toml` through output options. `history --csv` replaced a link or a pipe, and panicked on
a name that is not UTF-8. An invalid path gave exit code 1.

## Cause

Outputs were written in place and never synced. Only `history` renamed a temporary file, without following links. The
protected contents did not include those files.

## Fix

`OutputFile` writes a temporary file beside the link's target, syncs it and renames it. A pipe, a device, a mount point or a
file in a read-only directory gets a copy once the contents are complete. A payroll's certificates share one `syncfs`.

`checkpoint export` first empties a previous export, so that a failure does not leave an old list. It empties no other file,
because swapped arguments would then destroy the input. That was [reverted](failed-export-empties-its-file.md).

## Tests

`output_files.rs`, and the failed export in `checkpoint.rs`.

## Cost

Two syncs for each file. Output to a pipe needs its size in the temporary directory, and a killed command leaves its
temporary file.

## Regressions

A model that reviewed these fixes overwrote a working `key.pem` that began with a byte order mark or a space: the key's parser
had learned to accept those, and the guard had not. The guard now finds `-----BEGIN ` anywhere in a line.

It also showed that `--results /dev/stdout` unlinked the log file behind that descriptor, and that a replaced file changed its
owner. Links are now followed only up to a descriptor, which gets a copy; standard output and standard error are written at their
own offset. The temporary file takes the previous user and group. If the process cannot assign them, the destination gets a synced
copy, which is not atomic. Without a temporary directory, the contents stay in memory. A replaced file also [keeps its ACL](output-file-loses-its-acl.md).

Tests: `key_after_a_byte_order_mark_or_a_space_is_not_overwritten`, `output_to_a_descriptor_keeps_its_file` and
`replaced_file_keeps_its_owner`. The last can fail only for a user who may call `chown`.

A model that tested the operator's tools noticed that `genesis update` had its own code for this, which lost the owner. After an update by root, a service could not read a
network file of mode 0640. It now keeps the owner. Using the function of the output options was undone, because that refuses a read-only network file. Test: `update_keeps_a_link_and_the_mode_and_no_rebuild_undoes_it`.
