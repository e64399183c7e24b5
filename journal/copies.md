# Copies, zones and promotion

**Problem.** A world knew nothing of zones, and its only protection from the loss of a region was a backup. An operator could not ask which losses it would survive.
This is the first step of [one list of members](list-of-members.md), and the only one that needs no change to consensus. The options that lost were reasoned about, not built.

## How a copy follows

| Option | Verdict |
| --- | --- |
| An edge with a disk | Its feed has no checkpoints of its own, no repair and no writer, so a promotion would need a second way to start a voter. |
| A copy names itself, and the voters list nobody | No restart would be needed to add one. But a new primary would not know that a copy is missing, and old voters would not know whom to ask about a promotion. |
| Like [the spare](spare.md), listed in every file | Chosen. It reuses tested code, and the voters can take a copy's log after they have lost their disks. |

The spare's page says that two spares are unsafe, since two replaced machines and one old disk make an old world. That needs machines which once had seats.
So a copy never takes a seat in its world, `replace-voter` refuses its number, and a directory that was a voter's cannot become a copy's.

That rule also gives the promotion its exact offset. A machine notes its latest commit only five times a second, so a copy that lost power would have shown less than it held.
A disk that has never had a seat holds only commits, and applies them all.

## How it becomes a world

| Option | Verdict |
| --- | --- |
| A backup from the copy, restored onto emptied machines | Each machine needs a new file and a move of its directory, in the worst hour. The image is made, sent and loaded three times. |
| A new first checkpoint in place, and the old files moved aside | Two steps on the disk, with a crash between them. The other two copies would download all of it. |
| One write of the metadata, and the log goes on | Chosen. The other two copies need only the entries that they lack, which the restart rule already fetches. |

The price is that the log and the checkpoints hold rosters of the earlier world. A filter at each reader would have been four special cases. Instead a roster names its predecessors, and
merging prefers the longer list. The check that all files are of one world now compares the first world of that list.

An old file must keep working, since a service manager restarts nodes before anybody has edited one. A file whose voters have no seat, and some of whose copies have, is read as if it had been corrected.

The other two copies record that they lack the entries up to the named end. Without that, the loss of the promoted copy's disk in the first moments let the world begin with less than the operator had agreed to, and say nothing.
A disk that hears of the promotion only after the new world has begun records an unknown loss, since it may be an old disk of one of its voters.

## Stopping the old world

The new world could dial the old voters, but it would have to store their addresses and dial them for ever. The old voters already list the copies, so they dial, and the answer is the notice.
One that hears it passes it on for 2 s before it exits. Otherwise a region with one link to the new world would lose one voter, and go on with two.
Voters that all restart already listened for the spare for 1 s. They listen for copies for 3 s, so a region whose power returns usually stops before it confirms anything. That is no guarantee, and the consent says so.

There is no command yet that reads the lost calls out of a stopped voter's directory.

## Zones

A zone has no part in a commit. The commit groups of raft-rs already force the primary's sync, so they cannot also express zones, and with three voters in three zones every majority spans two anyway.

At first zones were only labels. But a spare that takes over for a lost zone usually shares a zone with a voter, and the world then stayed that way until somebody read the alert.
Now the primary swaps the returned machine back in, by the same change of seats that replaced it. It does so only if that gives three zones in one region, with both standbys fit and the spare ready for 30 s without a break.
The cost is one more swap, during which calls wait briefly and the world needs both voters that stay. It never repeats by itself, since three zones leave nothing to improve.
A model that had not written it struck 24 such swaps with kills, pauses, cuts and lost disks, and lost none of 51,000 calls. Nobody has tried a machine that is too slow as a voter but keeps up as the spare, which could be swapped every minute.

A copy's lag is given in seconds, since entries mean nothing to an operator. The copy could have reported the time of its last commit, but that grows in an idle world, and a cut-off copy reports nothing.
So every voter keeps the times at which it learned of commits, thinned to about 32 for each factor of e in age, and looks up the copy's last synced index. A new primary therefore knows at once how far behind a dead copy is.

## Time

The goal was to serve within 30 s at 3 million rows. With Emberfall at 7.5 million rows and 4,000 players, three voters were killed and three copies promoted. The command returned after 2.8 s, with all three serving.
That is one run, with the disks in memory, on a machine whose load was 120. Most of it is the load of a 66 MB checkpoint and the replay after it. Renaming the world in memory would save that, but would need a second way to drop all clients.

## What the tests found

- An edge with an old file learned the promoted roster, and hung up on the one copy that it needed. The simulator showed it in about one run of fifteen.
- A model that tried to lose a call on real processes failed to, in 35 random runs and a dozen staged disasters. It found that a promoted voter with its old disk and a corrected file never rejoined, since only the
  higher number dials and it dialled the earlier world. A promoted world's voters now dial any member that they do not hear. It also promoted a copy beside voters that held a restored world, which is now refused.
- Zones and lags first had a message of their own. That shifted the random draws of two older tests, which then failed for no fault of the product. The routine query already goes to the same machines as often, so they ride in that.
- A copy that was down while the voters' disks were put back could be named as a voter. It stopped at the promotion, and the other two then waited for an operator. Had its log been the longest, the erased history would have been promoted.
  Copies already ask each other twice a second, so they now compare the answers, and the promotion is refused before anything changes.
- A spare that held another world was meant to say so, but the flag was never set.
- Reading the code showed that an empty voter would have believed the commits of a copy of another world, and then voted for nobody. It now ignores followers until it has a world.
