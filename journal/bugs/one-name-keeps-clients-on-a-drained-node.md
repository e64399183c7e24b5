# One host name kept clients on a drained node

Found by a model that tested the clients, with `one-name-keeps-clients-on-a-drained-node`.

**How it showed.** Three nodes had one name, and the first was drained. No call of any SDK ended in 20 s, while two nodes served.

**Cause.** A drained node opens the WebSocket and refuses the Hello. The SDKs went to a name's next address only if the connection failed to open.

**Options.** Refusing the handshake at the node would have moved only the Rust client, since the others go by TCP's own handshake. A drained node cannot
stop listening, because operators use the same port. So the mend is in the SDKs, where it also covers a node that is cut off or stuck.

**Fix.** Rust and C# move on after any attempt that ends by the node's fault before it is live. Rust stays within the address's family, so that `localhost`
does not trade the node's reason for a refused connection. In Node each attempt starts at the next address.

**What is left.** A browser chooses the address itself, and so does a socket from `openSocket`. Those need a URL for each node, or a balancer that follows `/ready`.

**Tests.** The test of `turned_away` in Rust's `endpoint.rs`, the second test in `dialer.test.ts`, and
`AnAddressThatOpensAndTurnsTheClientAwayIsFollowedByTheNext` in C#. A scenario cannot give a name several addresses.
