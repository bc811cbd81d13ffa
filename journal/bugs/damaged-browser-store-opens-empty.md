# A damaged IndexedDB store opened empty

**Found by** a model that tested release 0.5.0. After one flipped bit, Chromium replaced the database with an empty one, and ten stored payments were gone without an error.

**Cause.** Nothing outside the database showed that it had existed.

**Fix.** The number of commits is also in the Cache API, as `FileStore` keeps it in a file. A database that is behind it gives `corrupt_store`.
Chromium's `dataLoss` flag was the simpler option, but it appears once, in one browser, and not for a lost end of the log. The origin's private file system has no writer on older Safari's main thread.
A deliberate `deleteDatabase` looks the same as a loss, so `IndexedDbStore.deleteStore` removes both parts. Test: `reopenLostStore` in the browser test.

**Cost.** One cache write per commit. An application that deletes the database itself must call `deleteStore` instead.
