# The proxies dropped nodes with a public certificate

**Found by** a model that tested the operator's tools.

**How it showed.** HAProxy marked all three nodes as down, with a failed handshake.

**Cause.** Its check sent no server name, got the public certificate, and verified that against `ca.pem`. The nginx recipe did the same.

**Fix.** A node shows its own certificate for `localhost`, and both recipes ask for that name.

**Test.** `a_node_with_a_public_certificate_is_still_reached_by_its_address_and_as_localhost` in `crates/cli`.
