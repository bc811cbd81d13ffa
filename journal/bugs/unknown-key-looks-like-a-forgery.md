# A restarted gateway calls a valid certificate invalid

**Symptom.** The promise checker got status 422 for a valid certificate, in the round that kills a gateway after a key change. Earlier runs had missed the short window.

**Cause.** A gateway stores no key changes. It starts from its network file and fetches them, and until then it answered every `CertificateError` with `invalid_certificate`.

**Fix.** `UnknownKey` gives `overloaded`, on which every client resends. A new failure would name the cause better, but wallets of 0.4.0 cannot decode one.
A forgery that names a key which never existed got the same answer each time, until [a later fix](forged-key-version-gets-overloaded.md).
