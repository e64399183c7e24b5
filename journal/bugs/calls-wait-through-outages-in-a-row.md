# Calls wait through outages in a row

Found by a model that recorded clients while nodes failed under load, at d636eef2.

**How it showed.** In a run of 200,727 commits and 30 faults, calls waited 17.9 and 11.7 s around two of the faults, which is past the checker's limit.
Nothing was lost or wrong. Those calls spanned outages of the whole cluster that came back to back, with about a second of service between them.

**Causes.** A client that has failed for a while sleeps 1 to 2 s between tries. It slept that long after each node, a dead one too, so with two of four nodes
down it could miss 6 s of service.

**What was done.** The delay is there to spare nodes that answer. All three SDKs now pass over those that they cannot reach, and sleep once a round for them all.
The tests are named "nodes that cannot be reached cost one delay a round". The recorded run was not repeated.

**What is left.** A client can still sleep through service that is shorter than `retry_delay_max`. No design catches every such moment, since a node that has just
started cannot call its clients:

| Option | Trouble |
| --- | --- |
| Try more often | To catch a quarter of a second, 200,000 clients must make 800,000 handshakes a second, on nodes that are trying to recover. A small game can set that |
| A node that does not serve keeps the Hello until it does | The client misses another node that serves meanwhile, and all logins come in the first instant. It does nothing for a node that starts, serves and dies within one sleep |
