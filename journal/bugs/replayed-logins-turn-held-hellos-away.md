# A restarted voter turned held Hellos away for logins that were long past

Found by a model that checked a record of clients while all voters were killed.

**How it showed.** 64 Hellos were refused because "a later login came first", though their clients had no other connection. Each lost an attempt, just as the world came back.

**Cause.** A node dates a login by when it applies it. One that replays its log after a start dates all logins as new, and so as later than the Hellos that it holds.

**Fix.** A login that is applied while the node does not serve also keeps the world's time. It counts only if the world's clock has gone on by no more than the Hello's age and a second.
Ignoring all such logins would have been shorter, but a client may really have [logged in elsewhere and left](late-hello-at-a-lagging-node-logs-in-after-logout.md) while the node caught up.

**Test.** `a_held_hello_is_not_turned_away_for_an_old_login_that_its_node_replays` has both cases.
