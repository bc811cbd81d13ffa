# A store that 0.3.0 or 0.4.0 had migrated paid a damaged entry

[The decision on unconfirmed payments](../unconfirmed-migrations.md) listed it as not covered.

**Cause.** SDK stores before 0.3.0 have no checksums. Those two releases migrate one without a record, and compute their checksums over any damage.

**Fix.** There is a trace after all: only the wallets of earlier releases sign transfers of kind 0. If a store's open or last transfer has that kind, its queue can date from before the migration, so the SDKs leave its unsigned
payments to the user's confirmation, once.

| not covered | why |
| --- | --- |
| A store that has never signed | It equals a new one of 0.3.0 |
| One that has signed since | That transfer has taken the old queue's funded payments already |
| The damaged key of a signed or final payment | Treating each old output as another copy's would refuse the recurring payments of every intact store, to guard the retry of a key that is three releases old |

The first version also stopped a new store that had imported such a transfer, as a model that tested it found. The rule now needs a store without a device number, which every restore assigns.

**Tests.** `migrated_store_confirms_its_unsigned_payments_unless_it_has_signed_since` and `restored_store_confirms_no_payment_after_an_imported_transfer_of_kind_0`.

**Cost.** No read is added. An intact store with such a queue needs one call.
