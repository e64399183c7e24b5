# Nearly empty nodes held the writer back

A model that read the code under stress gave the lead, and a simulated test showed it.

**How it showed.** Of six nodes, two slow ones had one client each and three had 2,000. The writer was told to wait for the slow ones. The other way round, it did not wait for a slow edge that had all but two of the clients.

**Cause.** The primary left out the slowest quarter of the nodes, however many clients each had. Moving players off slow machines makes such nodes common, since a few clients cannot be moved.

**The mend.** Each node's progress now says how many clients it has. The slowest are left out while they have a quarter of the clients at most. So is any one node, with those that are nearly empty, unless that would leave over three quarters behind.
With equal nodes this is the old rule. While any node's number is unknown, as during an upgrade, all weigh the same.

**Test.** `the_writer_waits_for_nodes_by_how_many_clients_they_have`.
