# Relieving a node that keeps its players waiting

On separate machines, one edge whose host took half its cores set the p99 of a whole run. It ran from 100 ms to seconds late, and kept its players.
Their calls were late for all who watched them, on every node.

Shares went by fullness, which is the session threads' CPU time. A node that gets little time uses little, so it looked roomy. Nor does fullness count applying the log, which
costs the same however few the players are.

## The measure

A node samples its **delay** seven times a second: how far it is behind the log, plus how long its oldest frame has waited. A node that stands still as a whole hears of commits late too,
and sees neither. So a sample is never less than the time by which it was overdue itself.

The primary calls a node late if its mean delay is over 40 ms, and over three times that of the middle node with players. One that was emptied for lateness [still counts](bugs/the-last-node-with-players-is-never-late.md). If most are late, the world is too busy, and nobody is moved.

## What follows

| Option | Trouble |
| --- | --- |
| Stop serving, as for a stuck link | All its clients are disconnected at once, and it is empty and ready a moment later |
| Count lateness as fullness | That gives up a fifth of the players, and takes them back as soon as it helps |
| Give up a part in each second until it keeps up, and then hold that limit | Chosen |

Only the last was built. The limit lasts a minute, and twice as long each further time. The players go to all other nodes, by their room, and a full node takes at most 15% more than its share.
Without that bound, each relieved node would make the next one late. That [happened with 200,000 players](large-runs.md#five-times-the-peak), on nodes that only looked roomy.
So room beyond the 15% is now used for at most two late nodes' players.

- **The first version was too slow.** It waited for three reports and then began at the pace of ordinary spreading: the first move came 6 s after the edge was starved, and then 18, 41, 104 and 244 a second.
  Now a node that has been over 80 ms late for a whole second, and is not catching up, gives up half at once. Late nodes report five times a second, so that a stall of all is not taken for one node's.
- **Failed moves ended the relief.** In an overload they made the other nodes pass for unreachable, for a minute. Clients that had stayed before were also left alone for minutes. A late node now asks them again, and insists from the second time.

## Runs

Emberfall ran on four edges, one of which was put on one CPU beside busy loops. These are single runs, on a machine that other work kept overloaded.

| The edge | Players on it | Result |
| --- | --- | --- |
| Beside 10 loops | 750 | The first move came after about 3 s, and 610 had moved 2 s later. 49 had reconnected by themselves. It kept 91, whose frames then waited no longer than others' |
| Beside 50 loops | 400 | 283 gave it up as silent within 3 s, and the other 117 were moved |
| Frozen for 1 s, four times | 400 | Nobody was moved |

**Cost.** A node that stays weak is filled again at each trial, and its players are then late for a few seconds. A new primary forgets the limits.
