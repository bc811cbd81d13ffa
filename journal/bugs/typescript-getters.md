# TypeScript paid without a memo that was a getter

A model that tested the SDKs paid an instance of a class with `get memo()`. The payment was final with an empty memo.

## Cause

`{ ...payment }` copies only own properties.

## Fix

The members are read by name. The same spread dropped `timeoutMs`, and the `sequence` of `signQuery`, which then signed for
the whole history. Python read a payment with `vars`, which misses slots and properties.

## Tests

"getters of a payment and of its options are read" and `test_payment_is_read_through_its_attributes`.

## Cost

None.
