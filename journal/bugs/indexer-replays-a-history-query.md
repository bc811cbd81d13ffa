# An indexer could replay a history query at other indexers

It was a known issue of release 0.5.0.

**Symptom.** Any server that a wallet asks for its history, as by `--indexer` or an altered network file, could read that account at the real indexers for 30 minutes.

**Cause.** The signed digest named no audience.

**Fix.** Wallets, webhooks and the SDKs' readers sign the hash of the URL's origin. An indexer accepts its listening address and `urls`, which default to the `indexers` of its own network file.
The first version read that file only at the start. A model that tested it followed the manual, which lists an indexer after its start, and every wallet got 401. So the indexer now follows the file
(`query_for_a_url_that_is_listed_after_the_start_is_accepted`).

| rejected | why |
| --- | --- |
| The indexer's key as the audience | A client learns it from the server, which can state another's key and relay a challenge. |
| Compare the audience with the `Host` header | The replayer sets that. |
| Let the indexer find its own URL by requesting each listed one | A replayer forwards that request too. |
| Repeat a refused request with an unbound query | The replayer would refuse. |
| Require `urls` | Every indexer would need a new setting at the upgrade. The listed indexers usually have delegations, and see every payment anyway. |

**Tests.** `indexer_cannot_present_a_query_to_another` on processes, `query_for_a_configured_url_is_accepted`, and new cases of `each_credential_opens_only_its_scope`.

**Cost.** A proxy is indistinguishable from a replayer, so a private indexer whose URL is not in its network file needs `urls`. Release 0.5.0 refuses the new form, so indexers upgrade first.

**Limits.** Without `urls`, listed indexers accept each other's queries (`known_issue_indexer_without_urls_accepts_a_query_for_another_listed_indexer`). A query that a user signs by hand, as for the support page, names no audience, nor does one of release 0.5.0.
