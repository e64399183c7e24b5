# One address took all the memory for connections

**Found by** a model that tested [the counting of connections](../memory-of-connections.md), minutes after it was written. No release has it.

**How it showed.** One address without a token sent 600 unfinished requests with 33 KB of headers, and 400 short ones, to a voter of 256 MiB. None of 200 players got in, and 3 of an administrator's 40 requests were answered, while the process held only 177 MiB.

**Cause.** The limit for one address counts connections, and 1,000 of them can hold more than the share and the spare together.

**Fix.** An address leaves as much of either free as its own connections could take, up to half. So a household can have nearly the last of the memory, and all crowded addresses together leave half of it. A body, which used to be counted even past the share, is now read in small pieces when there is no room.
A fixed quarter for each address was the other choice. It needs a count of bytes for each, and four addresses would take everything.

**Cost.** A node whose players all seem to come from one address, as behind a balancer that it does not trust, takes half as many.

**Left.** A proxy that names its clients in a header has all their unfinished requests as its own.

**Test.** `one_address_leaves_half_of_the_memory_and_of_the_spare`.
