# Modules that were uploaded at once killed a small voter

Found by a model that tested the mends of the nodes. It is a gap in [the mend of large modules](large-module-kills-small-voters.md).

**How it showed.** Under `ulimit -d` of 410 MiB, three dry runs of 31 MiB at once ended the voter that received them, and so did 16 of 6 MiB. Under 1 GiB it took 8 of 21 MiB. One alone was refused as it should be.

**Cause.** The node read the whole body before it checked the length, and checked each module as if it were the only one.

| Option | Result |
| --- | --- |
| One upload at a time, and the others wait | Only reasoned about. A migration may take hours, and a second publisher is promised an answer at once. |
| One upload at a time, and the others are refused | Only reasoned about. A slow upload would shut out a small, urgent one. |
| Count each part as it comes, against the room of one module | Chosen. The voter's highest resident size was 138 MiB with four of 31, and 172 with 16 of 6. |

An upload that finds no room gives back what it had in the same step, so one of any number gets through. It is still read to its end, without being kept, since only its length tells "too long" from "try again".

That counted only HTTP, on the guess that nobody publishes over several WebSockets at once. A model that tested the mend killed the same voter with three such clients. There a message cannot be refused before its end, since its number is inside it.
So a node takes one message of over 2 MiB at a time, and disconnects a second sender, whose SDK tries again. Counting bytes there too was only reasoned about: the one closed could be the one that had nearly finished, again and again.

**Cost.** An upload over HTTP that is silent for a minute is ended, or it would keep its room. Eight SDK clients with 31 MiB each take about 9 s to get their answers. One module by each way can still meet.

**Tests.** `modules_that_are_sent_at_once_share_the_room_of_one` and `long_modules_come_over_websockets_one_at_a_time`, in `crates/cli/tests/all/host_limits.rs`. Without the mend the voter dies.

**One module by each way** was tried later, at all three voters at once, with the longest that is read and the longest that is passed on. Voters of 256 MiB with a full world
held 230 MiB at most, and none died, so nothing was changed. `long_modules_that_come_both_ways_and_to_all_nodes_end_no_voter_of_a_full_world` keeps that so.
