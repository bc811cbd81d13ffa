# A Python store with an unwritable marker did not open

**Found by** a model that tested the store's identity. After a `chown` of the database alone, `SqliteStore` raised `PermissionError`, where 0.5.0 opened the store.

**Cause.** The marker file now holds the identity, so each opening writes it. **Fix.** An inaccessible marker is replaced, after the check for truncation has used it.
Test: `test_unwritable_marker_is_replaced`.

**Cost.** That store gets a new identity, and so closes one slot before it signs.
