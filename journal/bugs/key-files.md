# A key stayed unencrypted, or could not be imported

Models that tested the wallet found that `restore --encrypt` left an existing key unencrypted, that a restore could not be
repeated after a full disk, and that a trailing empty line or another Unicode form of the passphrase made a key unreadable.
The journal noted that a killed creation left the manifest unsynced.

## Cause

`restore` applied `--encrypt` only while it created a wallet. Creation wrote the key first, and refused a directory with a
key. The PEM parser and scrypt got raw bytes. Opening synced only the parents of the directory.

## Fix

- `restore --encrypt` replaces an unencrypted `key.pem` atomically, with or without `--key-file`.
- Creation writes the store, the key and the manifest, in this order. It completes a directory that has the same key, and
  keeps its store.
- A key file is trimmed, and a passphrase is tried as given, composed and decomposed. Normalizing it at encryption would make
  OpenSSL refuse the passphrase as typed.
- Opening the store syncs its directory. An unreadable `--key-file` is exit code 3.

## Tests

`crates/cli/tests/cli/key_files.rs` and `opening_a_store_makes_the_manifest_of_a_killed_creation_durable`.

## Cost

One directory sync at each opening. The unencrypted key's freed blocks are not erased.
