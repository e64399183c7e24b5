# Reads over HTTP filled the world with streams

Scripts: `reading-token-fills-the-world`, found by a model that tested the commands for data, and `http-readers-use-up-the-streams`, found by a model that tested the system under load.

**How it showed.** A reading token's holder who hung up before each answer left 62,197 streams in a minute, and players were refused. So did 5,000 players who only polled in turn: 101,573 streams in 14 s.

**Cause.** A read needs a session, and a session's stream stays in the world for an hour. The node forgot the stream whenever it dropped the session: when the caller left, and when its pool of 4,096 was full.
A reading token also got a new identity for each session.

| Option | Result |
| --- | --- |
| Finish each read though its caller has left | Only reasoned about. It does nothing for the rotation, and runs queries for nobody. |
| Have the writer forget a stream with no requests at once | Only reasoned about. An SDK, or a caller of `/v1/streams`, may have numbered calls on it, so it needs a new message between nodes. |
| The node remembers streams on which no request was made, and opens them again | Chosen. No caller knows their IDs. Only the opening outlives a caller, since it tells the ID. |

The rotation now leaves 5,003 streams after 128,000 queries. The reader who hangs up leaves 795 in 100 s; I take that for the most that it had under way at once, but did not check.

**Cost.** Up to 262,144 remembered streams on a node. Not mended: a stream on which a call without an ID was made is not used again once its session is dropped, since the caller may
have taken it over. Those count against that player's own ration.

**Tests.** In `crates/cli/tests/all/memory.rs`, `a_reader_who_hangs_up_leaves_no_streams_behind` left 363 streams on the old program, and `more_readers_than_a_node_keeps_sessions_for_get_one_stream_each` 8,802 for 4,400 readers.
