# A key change moves an exporter off `validator_endpoint`

**Found by** a model that tested release 0.5.0.

**Symptom.** After its seat's key change with `--endpoint`, an exporter connected to that public endpoint, which it could not reach. It exported nothing, so pruning stopped.

**Cause.** The setting was written into the network file's entry, which any later change overrides.

**Fix.** The exporter passes the endpoint to each connection, as the relay does.

**Test.** `exporter_keeps_its_validator_endpoint_after_a_key_change_with_another`.

**Cost.** None.
