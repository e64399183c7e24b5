# A service with only P-384 was never reached

Script: `service-with-p384-is-never-reached`. Found by a model that tested outgoing HTTP and sign-in.

**How it showed.** Every attempt ended in `HandshakeFailure`.

**Cause.** Nodes leave that curve out to keep logins cheap, and used the same list as clients.

**Fix.** `client_provider` lists it last, for outgoing requests, OpenID Connect, S3 and the commands.

**Cost.** None. A node still does not accept the curve.

**Tests.** `the_handshake_offers_p384`.
