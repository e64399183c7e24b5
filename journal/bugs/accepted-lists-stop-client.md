# Queries with long lists stopped the client

Scripts: `accepted-lists-stop-client`, `long-list-stops-client`, `accepted-lists-stop-the-client`. Found by a model that tested the clients and
connectors, and by one that tested the C# SDK.

**How it showed.** 40 queries with 1,000 values each were accepted one by one. At the next reconnect the client stopped for good as `TooLarge`.
One query with 35,000 values did so at once, where 5,000 got a refusal of that query.

**Cause.** A node let the lists in one message take 1 MiB once decoded, at 32 bytes a value. The SDKs count bytes as sent, and a Hello holds
all queries. The bound had been added so that 86,000 empty parameters could not take 5 MB unseen.

| Option | Result |
| --- | --- |
| Count decoded bytes in each SDK | Not tried. Three SDKs would know the size of a Rust value, and released clients would still stop. |
| Refuse a change once the queries pass 1 MiB decoded | Not tried. It takes away what 0.1.0 served, and one long list still ends the connection. |
| Derive the bound from the size of a message | Chosen. The densest list is one of empty names with a flag each, 56 bytes for 3, so 20 times 256 KiB always does. |

**The same mistake**, found by reading: a node decodes values 64 deep, and no SDK counted that. A deeper parameter is `Malformed`, which stops the
client. Each SDK now refuses one that is over 32 deep, twice what a column's type may be.

**Cost.** One message may take 5 MiB of a node while it waits, and so may one batch of an import. A message still counts toward its session thread's 128 MiB.

**Tests.** `the_densest_lists_that_fit_a_message_get_a_refusal_of_their_query` in the sessions, a test of the depth in each SDK, and the scenario
`05-long-lists`. Its first version asked 150 queries of 4,000 keys as a player and had not ended after 6 minutes, in any SDK. An administrator, who has no
share of the time to wait for, plays it in 1.4 s.
The older test of 86,000 parameters now expects the thread's bound to close that client, and a new one reaches `TooLarge` with lists that lie about their lengths.
