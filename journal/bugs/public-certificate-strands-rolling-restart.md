# A public certificate shut out commands that knew nodes by address

**Found by** a model that tested the operator's tools.

**How it showed.** `rolling-restart` restarted one node, and could never verify it again.

**Cause.** A client sends no server name for an address, and the node then showed the public certificate.

**Fix.** It shows its own then, unless the public one has an address. Such a client could not have accepted the public one. Having commands trust the
public authorities too was rejected, since it would widen who can get an administrator's token.

**Test.** `a_node_with_a_public_certificate_is_still_reached_by_its_address_and_as_localhost` in `crates/cli`.
