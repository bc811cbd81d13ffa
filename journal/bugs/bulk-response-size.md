# Small bulk requests took a gateway to gigabytes

A model that tested the HTTP API settled a transfer of 4,096 outputs, and repeated a small transfer for its slot in bulk
requests. 3 MB of requests added up to 2.7 GB.

## Cause

Each `superseded` result has the whole certificate, and the response was charged only after it was built. An `equivocation`
result has the whole conflicting transfer too.

## Fix

The conflicting transfers of one response have up to 4,096 outputs in all, which is checked before a result is built. Further
results are `overloaded`. A bound by the request's size alone would never answer a small transfer that a large one has
superseded.

## Tests

`bulk_response_has_one_copy_of_a_large_conflicting_transfer`.

## Cost

A client with several large conflicts in one request repeats some of them.
