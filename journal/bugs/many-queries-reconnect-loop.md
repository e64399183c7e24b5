# A client's own batch of queries got it disconnected

Scripts: `many-queries-reconnect-loop`, `large-questions-overflow-the-node`. Found by a model that tested the clients and connectors, and by one
that tested the C# SDK.

**How it showed.** Of 200 one-off queries of 18 KB, 122 had answers after 30 s and 26 closed connections. Twenty at a time took 0.8 s.

**Cause.** A node closes a connection on which 1,024 reads or 1 MiB wait. The SDKs kept to the count alone, and sent everything again on each connection.

**Fix.** Each SDK leaves at most 512 KiB unanswered in each of its two queues. The sum is taken anew over at most 512 entries, so that no counter can
go wrong across a reconnect. Having the node pause the socket was not tried: that would hold up calls and heartbeats too.

**Cost.** Released clients still behave as they did. A call may now pass a change that waits behind 512 KiB of others, as it already could behind 512 changes.

**Tests.** "No more bytes are unanswered than a node lets wait", in each SDK: 16 queries of 100 KB were all sent before, and 10 are now.
