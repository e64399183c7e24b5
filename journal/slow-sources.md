# Feeding edges from a source that is on time

## The problem

On separate machines the hosts withheld two to three of eight cores from both standbys, and healthy edges spent 6 to 15 ms on links where 3 would do. An edge left its source only if that was
over 50 ms later than the other for most of the time. A machine that stops for 30 ms of every 50 never is, and two such machines never differ. The primary fed nobody while a standby answered.

## The options

| Option | Result |
| --- | --- |
| Every voter tells every edge when it had each stretch of the log | Only reasoned about. It is the true delay, but a stall of the edge between two answers looks like a late voter. |
| The primary is a third source, and sends a copy whenever both others are late | Only reasoned about. Nothing could swing, but every hiccup would have the primary send the log to all edges at once. |
| Each source says [how slow its machine is](slow-voters.md), and the edge adds what its last three pings took beyond the shortest | Chosen. |

The edge counts only the delay that is over twice the other source's, so equally slow machines do not differ. A full voter may pass it on to a relay. The primary takes up to 32 edges and keeps 24.
The comparison of two sources by 50 ms stays, since a queue of entries shows in neither figure. Its patience and its memory of late sources now serve all three signs.

## In simulated time

`delay_by_sickness` makes calls on the primary and on healthy edges, with links and syncs of 1 ms. A cell has how much longer the edges' calls took, as mean and p99 in ms, and then the changes of source in 5 s.
It is one seed for each cell, from the fourth second of the sickness on. "After" is the first working version, and both columns had stops that varied by 30%. The tests hold the final version to 3.0 and 4.5 ms, or 5 and 8 with relays.

| Sickness | Edges | Before | After |
| --- | --- | --- | --- |
| None | 18 | 1.5; 2.0; 0 | the same |
| A standby stops for 30 ms of 50 | 3 | 1.4; 4.0; 2 | 1.3; 1.5; 0 |
| | 18 | 1.8; 6.5; 40 | 1.6; 1.5; 0 |
| | 60 | 3.2; 11.5; 261 | 3.1; 4.0; 26 |
| Both do | 3 | 6.6; 8.5; 2 | 1.6; 1.5; 0 |
| | 18 | 7.3; 8.5; 84 | 1.6; 1.5; 0 |
| | 60 | 8.3; 10.5; 258 | 2.7; 2.5; 0 |
| Both stop for 60 ms of 200 | 18 | 2.5; 3.0; 545 | 2.2; 2.0; 0 |
| Both standbys' round trips to the edges grow by 40 ms | 18 | 21.5; 21.5; 0 | 2.4; 2.5; 0 |
| Or by 10 ms | 18 | 6.6; 6.5; 0 | 6.6; 7.0; 0 |
| A standby's syncs take 70 ms | 18 | 1.7; 5.0; 0 | the same |
| A standby's committed state hangs | 18 | 1.5; 1.5; 0 | the same |

Changes of source where all three voters stop for 30 ms of 50 fell from 138 to none. Only a part of the gain with two starved standbys may be the primary's: a starved source also took its own stalls
for a queue on the link, and stopped its second copies for 4 to 128 s. Both were mended together, and not measured apart.

## With real processes

Emberfall had 8,000 players on three voters and three edges, on 16 cores of a machine whose load was over 100. Starved nodes stopped for 30 ms of every 50. A cell has the median second's p99 before and during
the sickness, in ms. Each pair ran in turn with one seed, and no run had a refusal, a dropped client or a fault in its audit.

| Sickness | ff381bf9 | With the change |
| --- | --- | --- |
| Both standbys, with players on edges only | 36; 55 | 34; 40 |
| | 30; 55 | 30; 40 |
| | 33; 53 | 31; 37 |
| The mean time on links in those three whole runs | 5.3, 5.3, 4.3 | 0.9, 0.6, 0.6 |
| One standby, with players on edges only | 31; 31 | 38; 37 |
| One standby, with players on all nodes | 31; 52 | 36; 32 |
| One standby and one edge, with players on all nodes | 30; 77 | 26; 33 |

The last two rows include the new way of moving players, and their gain is mostly that: the second copy already hid one starved standby from the edges.

## Wrong guesses

- **That edges should wait for room at the healthy standby.** With 60 edges, those that stayed had 11 ms more at the p99. Those that a full standby passed on to relays had 4.
- **That a source which has been well for two seconds has recovered.** In one run on 58 machines, edges swung between two starved standbys and the primary for 35 s, because a host withholds time in spells.
  Each swing makes an edge send its open calls again. Edges now leave by the last 2 s and go back by the last 10. With simulated spells of 5 s and lulls of 4, changes fell from 55 to none. That has not run on separate machines.
- **That the standbys were most of the time on links.** At the end of that run the primary and the one feeding standby each lost under half a core, and links still took 10 ms. Over the whole run the middle edge lost 0.7 of its four cores, and the worst 1.9.
  So separate machines have shown that edges find the better source, and have shown no gain from it.

## What is left

- A healthy call crosses three links and waits for one sync. No hop was found that could go.
- A standby with a slow disk keeps its edges, which wait for two more links.
- The primary counts as 10 ms further away, so links to both standbys that add up to 7 ms each way are borne.
- Stops of 5 ms in every 15 move nobody, and cost up to 5 ms at the p99.
- With over 32 edges and two slow standbys, the primary passes about eight edges on to relays every two seconds. So the last of 60 should need about ten.
- Where all voters stop for 60 ms and more, edges still change sources for silence.
- Copies and the spare feed no edges, and their own way of following was left as it is.
