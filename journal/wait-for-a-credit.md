# A wallet waits for a credit before it refuses a payment

## Problem

A payment is final when its certificate exists, and validators apply it one trip later. A payee that spends it at once can read its balance first.
With the payer's gateway 60 ms from four validators and the payee's beside them, 28 of 30 such payments got a false `insufficient_funds`.

## Options

| option | verdict |
| --- | --- |
| The payer returns its receipt only after the delivery | Adds a round trip to every payment. |
| The payee calls `receive_certificate` first | It works, but a payee that only gets a notification has no certificate, and nothing tells a program that it must. |
| **Read again for 1 s before a refusal** | Chosen: 0 of 30. A funded payment sends nothing more. |

The reads follow after 50, 150, 350, 750 and 1,000 ms. One wait serves every payment that was queued at its start, so 1,000 unfunded rows take
1 s and not 1,000. `wallet payroll` compares its total itself, and waits likewise.

A first design let a payment with a shorter timeout expire as `unavailable`. Each retry would have started a new wait, and never learned of the missing
funds. So the deadline ends the wait with `insufficient_funds`.

## Cost

A true refusal takes 1 s and five more state queries. Payments leave in order, so those behind it wait too: for up to 2 s if unfunded ones keep arriving.
A credit that needs more than 1 s was still refused, until refusals [needed a proof](bugs/final-credit-gives-insufficient-funds.md).
