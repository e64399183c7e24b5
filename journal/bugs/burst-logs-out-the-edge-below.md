# A burst still costs edges their leases

**Open, with no test.** A model that tested the core found it with its record of clients under faults. It is what [the mend of a jammed edge](publish-jams-edge.md) has left.

**How it shows.** One player sends 200 calls of 60 KB over HTTP to an edge whose way up carries 6 Mbit/s. In 3 of 3 runs with a chain of edges, those below it lost their leases after 12 to 16 s. About 45 clients
on each were sent away, and 2 or 3 players were logged out. Those edges served throughout, and lagged by under 0.3 s. With a flat tree nobody was sent away. At 4 Mbit/s the jammed edge itself loses its
lease after 25 s, in a flat tree too (2 of 2). No call is lost.

**Cause.** Not found. The loss comes about when the queue has drained. The timings fit a roll call (`Effect::Heard`, in `cluster/src/uptake.rs`) that renews no lease at all, though by reading it should.

**No mend was tried.**
