# A connected Rust client never tries the HTTP API

**Found by** a model that read the known issues of release 0.5.0, and shown on processes.

**Symptom.** A wallet service has paid through a gateway's binary port, which a firewall then blocks. Its next payment stays pending, and reads get 503, although the HTTP API is reachable. A restart helps.

**Cause.** `GatewayLink` dropped the URL at its first connection, so that a gateway's restart would not get each client's handshake on both ports.

**Fix.** `GatewayLink::select_route` decides for the whole life of the link. It probes the HTTP API after the binary port has been closed or silent for 2 to 4 s, with jitter, and switches once a probe succeeds.
A paused gateway answers no probe, so its connection stays. A new connection to the binary port ends the fallback.

**Test.** `connected_client_uses_the_http_api_while_the_binary_port_is_blocked`, with a firewall that closes and one that drops.

**Cost.** A gateway that is down for over 2 s also gets one HTTP probe from each client every 2 to 4 s.
