# One silent address of a name kept all links down

Scripts: `silent-first-address-keeps-links-down`, from a model that tested the specifications, and `silent-address-keeps-links-down`, from one that tested users' reports.

**How it showed.** The voters' name had an IPv6 address that dropped packets, and an IPv4 one that worked. No voter was ready after 49 s.

**Cause.** All addresses were tried in order inside one timeout, which the first used up. An address at which the wrong node answered was never passed over either.

**Fix.** Each address gets a whole handshake with a timeout of its own, and the one that last worked goes first. Racing them would save the first 2 s, but could set up two
links for one lane; it was not built. Edges, `backup` and `changes` dial by the same code.

**Cost.** While a peer is down and one of its addresses is silent, it is dialled only every 2 s.

**Test.** `a_silent_address_delays_only_the_first_dial`.
