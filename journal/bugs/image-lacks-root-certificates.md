# The Docker image could open no S3 store

**Found by** a model that tested the operator's tools. With an empty `/etc/ssl`, the exporter exited with "No CA certificates were loaded from the system".

**Cause.** `debian:bookworm-slim` has no root certificates.

**Fix.** The image copies the bundle from its build stage.

**Test.** None. Docker was not available, so neither the defect nor the fix was seen in a real image.
