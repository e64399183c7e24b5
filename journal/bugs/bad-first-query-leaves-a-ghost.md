# A refused first query left a session behind

Found by a model that tested the clients, with `bad-first-query-leaves-a-ghost`.

**How it showed.** A game subscribed before it was connected, and the query was refused. Three seconds after `close()` the player was still online. One new
guest passed the connect hook as two identities.

**Cause.** A Hello's queries are judged after its login has committed. The node then sent only `BadQuery`, so the client of any SDK knew neither
its stream nor its token, and logged in anew.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Judge the queries before the login | Some are refused only once their rows are read, and the connect hook may change those |
| End the session at once | The hooks run twice, and a guest still becomes two |
| Keep new queries out of a first Hello | A round trip more for each login, and old clients stay as they are |
| Send the Welcome before the `Close` | The game hears of one connection more |

**Fix.** The Welcome goes first, and the client comes back on that stream. Writing it was not enough: a `Close` replaces what is waiting in the outbox,
so `BadQuery` now keeps that, as `Denied` does.

**The same with `OverLimit`.** At first a Hello was still closed without a Welcome if its player watched on too many connections, or had used up its share. Each
attempt then left a stream, and a session in its grace period. That refusal now takes the same way, and keeps the outbox too.

**Tests.** `a_client_whose_first_query_is_refused_is_told_its_stream`. The scenario `05-bad-queries` has each SDK make a bad change before its first connection.
`a_client_past_the_limit_on_watching_connections_is_told_its_stream` had been expected to fail.
