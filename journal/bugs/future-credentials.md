# An indexer obtained history credentials for any future time

[The entry on URLs](../urls-and-plaintext.md) replaces this fix: the SDKs sign only queries for one slot.

A model that tested the SDKs answered `restore` with 401 and a false `Date`. A private indexer accepted the resulting
credential 60 days later.

## Cause

To tolerate a wrong clock, the SDKs signed again for whatever time the server stated.

## Fix

A history query is signed for a time ahead of the local clock only as far as a majority of the answering gateways has reached
it. No signed time is available over HTTP, so an indexer together with that majority can still do it.

A slot query still follows its gateway's clock, so that one honest gateway suffices to pay. It opens only the slot whose
signed transfer that gateway is about to get, and that transfer opens the slot for ever.

## Tests

`test_history_query_is_signed_for_no_later_time_than_that_of_the_gateways`, which also shows that a clock that is a day
behind is corrected.

## Cost

A client whose clock is behind asks each gateway for the time, once a minute.

## Regression

A model that reviewed the fix restored a wallet whose clock was two hours behind, and imported nothing if one of two gateways stated an
old date, or if both had been unreachable within the last minute. The lower of two times won, and a reading without an answer was cached.

Such a reading is no longer cached, and the indexer's own date breaks a tie. So an indexer together with half of the answering gateways
can obtain a future credential. Test: `test_clock_is_corrected_despite_one_gateway_or_an_earlier_outage`.
