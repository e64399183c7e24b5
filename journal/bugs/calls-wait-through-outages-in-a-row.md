# Calls wait through outages in a row

Found by a model that recorded clients while nodes failed under load, at d636eef2.

**How it showed.** In a run of 200,727 commits and 30 faults, calls waited 17.9 and 11.7 s around two of the faults, which is past the checker's limit.
Nothing was lost or wrong. Those calls spanned outages of the whole cluster that came back to back, with about a second of service between them.

**Causes.** A client that has failed for a while sleeps 1 to 2 s between tries. It slept that long after each node, a dead one too, so with two of four nodes
down it could miss 6 s of service.

**What was done.** The delay is there to spare nodes that answer. All three SDKs now pass over those that they cannot reach, and sleep once a round for them all.
The tests are named "nodes that cannot be reached cost one delay a round". The recorded run was not repeated.

**Sleeping at the node.** In a later record, a call waited 16.9 s through three faults in a row. Its client had been turned away by a running node 0.4 s before service began, and was still asleep 0.8 s into it.

| Option | Trouble |
| --- | --- |
| Try more often | To catch a quarter of a second, 200,000 clients must make 800,000 handshakes a second, on nodes that are trying to recover. A small game can set that |
| A node that does not serve keeps every Hello until it does | The client misses another node that serves meanwhile |
| It keeps the Hello only for the time that the client would have slept | Chosen |

Once its delay is over a second, a client sets a feature bit, and counts the delay from its Hello. The node holds that Hello for 1.5 s, which is the mean of the longest delay. So attempts are no more frequent, and the first quick ones are as before.
The cost is that the held logins all begin when service does, where they used to be spread over 2 s. That was not measured with a large crowd.

With the same seed, the slowest calls in the two power cuts then took 3.5 and 3.3 s. That is one run, and a seed does not fix the timing.

**What is left.** A client that reaches no node at all still sleeps, and misses one that starts, serves and dies meanwhile. A node that has just started cannot call its clients.

**Tests.** "A long delay is spent at a node that holds the Hello" in all three SDKs, and `a_node_that_does_not_serve_holds_a_hello_for_a_while_if_it_is_asked_to`.

**Looked at again for 0.5.0.** Catching any second of service means a sleep of under a second, so two and a half times the attempts. Doing that only while no node is reached sounds free, but a client cannot tell a dead node from
one whose queue of connections overflows, and a browser is not even told that a port is closed. So the extra attempts would fall on a cluster that is recovering. That was not built, since it could not be measured with a crowd.
