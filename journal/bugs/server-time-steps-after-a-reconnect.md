# A client's server time stepped back by seconds after a reconnect

Found by a model that tested the protocol in Chromium, on a link of 400 kbit/s that its transactions overfilled.

**How it showed.** A node closed the client, which came back. Its `serverTimeMs` was then 3.2 s behind its node's clock, with a round trip of 8.4 s.
In a lighter run without a reconnect it was right to the millisecond, with a round trip of 3.9 s.

**Cause.** A client trusts the quickest of its last eight exchanges, but forgot them all at each Welcome. A new connection's first `Pong`s are the likeliest to wait
behind a backlog, and that wait is all in one direction.

**Fix.** The exchanges outlast the connection. One from a node with another clock is dropped by the rule that was there for a clock that jumps: an older exchange goes
once a newer one rules it out. No other option was tried. A link that stays full for eight exchanges still gives a time that is off by up to half its round trip.

**Tests.** In each SDK, "the quickest exchange sets the clock until a later one rules it out".
