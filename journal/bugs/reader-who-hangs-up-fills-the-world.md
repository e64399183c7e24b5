# A reader who hung up filled the world with streams

A model that tested the latest fixes found it. One player sent HTTP queries and hung up after one to three commit times. That left 150 to
220 streams a second in the world, each for an hour, and a 32 MiB world at three quarters passed its limit in 45 and 64 s. Before
[every read proved its freshness](http-read-misses-a-confirmed-call.md), 11 a second were left.

A caller who hangs up ends its handler at any wait, and drops what that holds. The node's proof ran in the handler, so its session was dropped, and
the next proof opened a stream under a new identity, which no ration counted. `/ready` had the same code. So had a caller's own
session: once it had made a call, dropping it gave its stream up.

- The node's own commits run in a task of their own, under one identity, and a new session takes the old stream over.
- A request holds its session as a `Lease`, which goes back to the pool when dropped. It first waits for an outcome that is due, or
  reopens the stream to end a read. After an error it does not go back, since the caller has been told the ID.
- A read whose session was opened for it, as every player's is, makes no second commit. The opening is one, and was sent after the request came.

Running every handler to its end would have been less code. It was not tried: a long query would go on with no reader, and outside the
limit on connections. A publish whose caller hangs up still leaves one stream, since its outcome may take hours.

The script now leaves 66 streams after 58,857 reads. A hang-up in a read on a used stream costs one commit. `callers_who_hang_up_leave_no_streams_and_no_answers_behind` shows the mend, and
`a_players_read_on_a_paused_node_shows_what_was_confirmed_meanwhile` that one commit is enough.
