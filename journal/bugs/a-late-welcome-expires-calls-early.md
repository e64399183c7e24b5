# A late Welcome made calls expire early

Found by a model that recorded clients over a long link with loss.

**How it showed.** Just after a first connect, a call with 460 ms to live was refused as expired after 110 ms.

**Cause.** Until its first `Ping` was answered, each SDK took the Welcome's time for the present. The link had held that Welcome for 350 ms.

**Options.** Holding such calls until the `Pong` is exact, but costs them and all behind them a round trip. Instead, expiries now take the Welcome's time
for that of the Hello, which is the latest that the clock can be. A call of that first round trip may thus live longer by the time of the login.
The time that a game reads is as before.

That mended only half of it. The next record had 11 more cases, since the first `Pong` can wait for a second behind the login's backlog, and its midpoint was trusted.
Expiries now always take the latest that the clock can be. A call thus lives longer by the quickest `Ping`'s way to the node.

That [made calls run late](a-call-runs-past-its-expiry.md). The page on it has the present design, and the tests of both.
