# A signature for a closed slot stopped the wallet

**Found by** a model that read the wallet's machine for calls that can arrive while an action is in flight.

## Problem

The check of a cancellation runs between two steps of an agreement. If another device had used the slot and the indexer was down, the
check ended with a failed search for the certificate, and the agreement went on to sign for that slot. `accept_missing_history` during
the signature closed the slot, and the result was then stored as the pending transfer of the next one.

With the Python SDK and a signer that takes 0.7 s, every later payment and `restore` timed out in three of three runs, after a restart
too. The same call 2 s later did no harm. No payment was made twice.

## Options

| option | verdict |
| --- | --- |
| Compare the slot of each signature and acceptor report with the next one | Two more rules, and the wallet would still propose queued payments for a used slot, which makes them `Indeterminate` instead of `Blocked`. |
| **Discard the agreement's next step once its slot is provably used** | Chosen. Only a used slot has a failed search, so no signature or second phase is in flight when the call closes it. |

## What missed it

2,700 seeds of 500 random steps each, with an external signer, faults and calls between an action and its result, did not report it.
