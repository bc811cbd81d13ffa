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
because swapped arguments would then destroy the input.

## Tests

`output_files.rs`, and the failed export in `checkpoint.rs`.

## Cost

Two syncs for each file. Output to a pipe needs its size in the temporary directory, and a killed command leaves its
temporary file.
