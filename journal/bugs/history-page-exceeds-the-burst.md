# A history page over the burst always got 429

**Found by** a model that reviewed the gateway. With `max_client_rate = 40`, a page with a certificate of 4,096 outputs got 429 on every retry.

**Cause.** The certificate's charge was compared with the burst without the page's charge.

**Fix.** Their sum is compared, and gives 413.

**Test.** `history_page_that_exceeds_the_burst_by_one_operation_is_too_large`.
