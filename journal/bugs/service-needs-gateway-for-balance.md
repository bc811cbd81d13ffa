# The wallet service read no balance without a gateway, and paid slowly

Two models that tested release 0.5.0 found it.

- **How it showed.** With every gateway down, each read of a balance got 503, and each payment took 10 to 20 s.
- **Cause.** The read used only the first route. A payment's route was its worker's, which ends with the payment.
- **Fix.** A read starts the next route every 2 s. A slow request starts a probe, and the instance uses the direct route for as long as the validators answer it and the gateways do not.
- **Test.** `balance_is_read_and_payments_are_made_without_a_gateway`.
- **Cost.** One preflight every 2 s while requests are slow. The payments before the first probe's timeout of 10 s still wait.

**Rejected.** The wallet's rule of keeping a fallback for a minute after any failure. One refusal of one account would move 25,000 payments/s to the validators.
