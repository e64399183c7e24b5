# Two voters that restart without the third

## The problem

A restarted voter needed answers from both others. So with one voter gone for good, any restart of another stopped the world
until an operator ran `remove-voter --accept-risk`, which can lose commits if a disk is old.

## Options

Only the last was built. The others were reasoned about, and nothing about them was measured.

| Option | Why not, or why |
| --- | --- |
| A spare that follows the log and takes the seat | It restores the third copy by itself, which nothing else does. But it needs a fourth machine and a new kind of node, and helps nobody who runs three. Its empty disk is a lost disk until it has caught up, and a machine that was only cut off for 30 s is shut out for good. It could be added on top: it would be `replace-voter`, given automatically. |
| Vacate the seat with a roster entry | A roster only moves forward, is in every checkpoint, and is merged from anyone, so a return would change its stored form. A voter also has to refuse the third from the moment that it *holds* the entry, which after a restart it cannot see without reading its log. |
| One value for the cluster, ordered by the primary's term | A disk from an erased history has a later term than any true value. It could have made two voters believe that the third was out while it was committing. |
| An agreement between the two, in each one's metadata | Chosen. Nothing is ordered and nothing is taken from the third. Each step needs a fresh word from the partner, and the log is used only to show that both have every commit. |

The price, against a spare, is that a voter which is out cannot stand in for a second loss. If it comes back just as another
goes, the world waits, where before it would have gone on if the third had only been cut off. That cannot be avoided: the
voter that has gone may return with a disk that says that it has every commit.

Two voters also cannot check each other against a third. Two old disks from the time of an absence go on by themselves, as
three always could. Where one disk might be old or the other erased, the two wait for the third, as before.

## What the tests found

With the silence cut to 1.1 s, 2,000 random runs of `cluster` passed, with old, empty and damaged disks, twins and replacements.
So did 10,000 simulator seeds, of which about one in five has absences. Those had 10,096 fault draws while a voter was out, and 14,585
restarts without one that was gone for good. Rollbacks of all disks are among the simulator's faults, but a single disk from an erased
history is covered by one scenario only.

Those random runs were weak evidence. With the refusal, the levelling or the need for both disks taken out, all 150 that were tried
still passed. So another kind was written, which only cuts links, restarts voters and puts back disks from recent absences:

| Taken out | Such runs that fail |
| --- | --- |
| Refusing the third | 7 of 150 |
| Waiting until the standby is level | 4 of 1,000 |
| Needing both disks when the partner is unchecked | 13 of 1,000 |
| Needing the partner's word at all at a restart | 9 of 150 |
| The partner's word before the third is let back | 8 of 150 |
| Taking the refusal from the partner at a restart | none of 1,000 |

With nothing taken out, none of 5,000 lost a commit. Two did not settle in time, because a narrow link still had 31 s and 67 s of
messages queued when the run took the faults to be over. The runs now wait for that queue.

With real processes, one voter was killed and 35 s passed. The world was ready again 0.7 s after another was killed and started,
0.7 s after that one was emptied, and 0.8 s after both were restarted. Release 0.1.0 stayed down in all three.

Each clause was also taken out under the scenarios of `cluster`:

| Taken out | Scenarios that fail |
| --- | --- |
| Refusing the third | 2 |
| Waiting until the standby is level | 1 |
| Needing both disks when the partner is unchecked | 1 |
| Needing the partner's word at all at a restart | 1 |
| Taking the refusal from the partner at a restart | 1 |
| The partner's word before the third is let back | 1 |
| That this word echoes the last step | 1 |
| Waiting for the third when terms or losses are in doubt | 1 |
| That the partner is in the primary's term | 1 |

The fifth and the seventh here passed every scenario at first, and theirs were written because of that. No scenario meets the last, which needs a
primary that stays unaware of a later term through 30 s of its partner's answers. It got a unit test later.

The changed timing also made one of the earlier random runs fail, with no voter out. A new primary had committed its term's first
entry with the voter that a roster in its log was replacing. Its disk was then lost, the loss was accepted, and the edges that had
that entry stopped. No record was lost. A later primary now sends that voter no entries, and that voter does not stand. The roster's
own entry could still commit on the primary and the voter that leaves, until [a later mend](bugs/primary-lost-in-a-replacement.md).

## Two stops in 100,000 simulator seeds and more

One seed of 100,000 left the world down with two good voters. An answer of the absent voter arrived over 4 s late, just as one of the pair
restarted. The other took it for a return, and so needed the third again, for good. A return now takes an answer to a query that was
sent after the last step, and a partner that is running.

Two of the next 50,000 lost the primary 16 and 40 ms after the third had begun to serve again. A test shows how that stops the world: the
standby waits for the primary's last word before it lets the third in. One of the pair must be the last to know. That is now the
primary, without which the third does not serve.

In a later seed the standby began to put out a voter that was back at work with the primary. It went by the primary's word of
the silence, which was taken back only if the standby had asked. It now always is.

The simulator was then made to wait, before it took a second voter, until nobody was refused. That also stopped it from checking
that a voter which serves again can stand in. With the wait kept only for a voter that was put out while it still served, 2 seeds of
20,000 failed: heartbeats that had waited in a cut link made a voter serve while it was out. After a second's silence, a heartbeat
must now echo a new challenge, as after a restart.

That last wait was taken out again later, with no other change to the simulator. Seeds 0 to 2,499 and 8,000 new ones passed without it, so a run once more takes a second voter as soon as all serve.
A model that read that change saw that the wait had also been the only check that such a voter is let back in. One run cannot have both, so odd seeds now wait, and even ones do not.
That left each seed with one check of the two. A seed in which the wait decides anything is now run both ways.
