# Pushed entries filled a slow link, and never arrived

**Found by** two models that tested release 0.5.0.

**Symptom.** A validator behind 2 Mbit/s never got a configuration of 4 MB, nor any later order, although it was `active`. After a mass unfreeze, a restarted one never got a single missed order.

**Cause.** Every relay uploaded the same page at once, so each copy exceeded the 60 s of a frame, and all started again. A relay also kept superseded entries, which a peer never stores and so always lacks.
An upload had the 3 s timeout of a small request.

## Fix

- A relay keeps its copy in the validator's kind of table, which drops superseded entries.
- Relays upload a large page by rank. A later rank starts only if the peer's first missing entry has not changed while it waited.
- The timeout of an offer or an upload includes its time on the slowest link, shared by all relays. An offer has 512 ids instead of 4,096.

Pulling by the validator's own relay would need no ranks. But a peer lists whole entries, so each of n − 1 lists would repeat what the validator has. A request for ids would disconnect validators of 0.5.0, and needs idle polling.

**Test.** `returning_validator_gets_one_copy_of_a_large_entry_and_no_superseded_one`.

On processes, one run each at 2 Mbit/s: with 10 validators, the 4 MB configuration arrived after 18 s and 4.4 MB on the link; it had not after 240 s and over 50 MB.
After the mass unfreeze, with 4 validators, the missed order took 1 s and 16 KB.

## Cost

- Each lower rank that is down delays a large page, and the entries behind it, by twice its time at 2 Mbit/s: 34 s for 4 MiB, by calculation. The issuer's commands upload directly.
- After a reconnection, each relay still offers every id, at 32 bytes each.
