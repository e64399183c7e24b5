# A refused crowd shut out the administrator

**Found by** the test of a small voter's connections, whose request for the status had been given a retry.

**How it showed.** While a node refused a crowd for want of memory, some of the administrator's connections were reset unread.

**Cause.** Connections past a limit have 8 MiB in which to send a request, since only that tells who they are. About 340 took it all, for 2 s each if they were silent, and the next was dropped. The 256 places past `clients.connections_max` had the same fault.

**Fix.** Such a connection takes none of that room until it has sent a byte, and then waits up to 10 s for it. It counts as 1.5 KiB meanwhile, and about 2,700 may wait. The room is now 1/32 of a node that has under 256 MiB, and half as much again for those who wait.

| Only reasoned about | Why not |
| --- | --- |
| Closing the oldest for the newest | An administrator whose TLS handshake takes longer than the crowd's turnover would never get in. |
| A line in the order of arrival | One address with a thousand stalled handshakes would hold it up for a minute. Those who wait try every 50 ms instead, and an address must leave room for others as before. |
| Leaving them in the kernel's backlog | That is such a line too. |

**Cost.** A player who used to be dropped at once may now wait for the refusal, until the SDK tries another node.

**A part was undone.** The fix also let 3,000 pass `clients.connections_max`, in place of 256. They count in the total, so in a storm of logins the refusals fed themselves: a tester's node with a limit of 2,000 had no players for up to 8 s. That number is 256 again, which `a_crowd_that_is_being_refused_leaves_most_places_to_players` holds. Counting them apart would be better, and was not built.

**What remains.** A connection is still dropped if thousands are waiting already, or 256 past that setting, if the node has under 256 files left, or if the threads for crowds get no CPU time for 1.5 s.

**Tests.** `a_full_node_answers_its_administrator_behind_a_crowd_that_it_is_refusing` in `crates/cli`, whose request was reset before. The test in `hard_limits` asks only once again.
