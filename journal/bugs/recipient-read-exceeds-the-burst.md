# A wallet paid nothing if its recipient read exceeded the burst

**Found by** a model that reviewed the gateway. With `max_client_rate = 16`, an SDK wallet finished none of 1,100 payments.

**Cause.** A read of 1,024 addresses counts as 17 operations and got 413. The wallet repeated it unchanged.

**Fix.** After `too_large` or `rate_limited`, the wallet halves its reads, down to 32 addresses.

**Test.** `recipient_read_is_halved_while_the_gateway_answers_too_large`.

**Cost.** A rate-limited transfer can take 128 reads instead of 4. Each transfer starts at 1,024 addresses again.
