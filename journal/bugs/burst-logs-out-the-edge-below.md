# A burst cost edges their leases

A model that tested the core found it with its record of clients under faults. It is what [the mend of a jammed edge](publish-jams-edge.md) had left.

**How it showed.** One player sends 200 calls of 60 KB over HTTP to an edge whose way up carries 6 Mbit/s. In 3 of 3 runs with a chain of edges, those below it lost their leases after 12 to 16 s. About 45 clients
on each were sent away, and 2 or 3 players were logged out. Those edges served throughout, and lagged by under 0.3 s. At 4 Mbit/s the jammed edge itself lost its
lease after 25 s, in a flat tree too (2 of 2). No call was lost.

**Cause.** The primary's roll call had never renewed a lease. It named each node by its boot number. But a node takes a new lease, a hash of the last, whenever it loads a world, and it does that once at its start.
So only the nodes' own renewals counted, and those wait in line with the calls. The roll call's test ran in the cluster's harness, which has no sessions, and expected the boot number too.

A wrong guess was that the roll call itself waits behind calls.

| Option | Result |
| --- | --- |
| Keep the boot number as the first lease | Only reasoned about. After a reload the roll call would renew the old lease, and keep sessions alive that the node has forgotten. |
| A new field in a node's progress | Only reasoned about. Earlier releases could not read it. |
| A node names its progress by its lease | Chosen. The name was only a key in the primary's tally, so the message is the same. |

**Result.** The script that found it sent 94 clients away before, and none after. At 4 Mbit/s nobody is sent away either, in a chain or a flat tree (one run each).

**Cost.** A node whose calls do not get through keeps its lease for as long as it serves, as was meant all along. A node of an earlier release, or any node under such a primary, still has the bug.

**Tests.** The simulator now checks that each renewal names a lease that a node has taken, which `the_fixed_seeds_keep_every_promise` fails if the roll call names boot numbers.
`the_writer_hears_of_a_node_while_a_long_line_of_calls_waits_there` now gives its node a lease that is not its boot number.
