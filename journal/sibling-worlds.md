# Two worlds that were promoted apart

**Problem.** A copy that is away during a promotion can be promoted later. [Both worlds then confirmed calls](bugs/two-promoted-worlds-serve-side-by-side.md), even once they had a link.
Nothing can prevent the second promotion, since that copy cannot know of the first. The question is what happens when the two meet. The options that lost were reasoned about or modelled, and not built.

## Who goes on

| Option | Verdict |
| --- | --- |
| The later promotion wins | In the run that showed the bug, the earlier one had the newer calls. The model loses a call within a few steps. |
| A world without calls of its own gives way | It may still begin with more of the earlier log than the other. It would also be a second rule, for one case. |
| Both halt, and an operator chooses | Chosen. It costs an outage, in a case that takes two disasters. |

Only a sibling's own node counts as a meeting. An old voter passes on word of its successor at every start, even if that is long gone, and would halt a working world when the old region's power returns.

## How the choice is made and kept

| Option | Verdict |
| --- | --- |
| The operator empties the loser's disks, as for [two histories](histories.md) | It needs no command. But the winner would wait for ever if the loser's machine is gone, and an old copy of the loser's disk would halt it again. |
| The winner adds the loser to its predecessors | It needs no new format, and even 0.4.0 would stop. But a longer list means a promotion everywhere else: it resets the claims, and outranks a change of seats that is in the log. Two choices would stop both worlds for good. |
| A mark on the winner, and a ban on the loser | The same trouble with two choices, and an old message could lift a later halt. |
| A rank for each side of each pair | Chosen. Ranks merge by their maximum, so no order of messages matters. Two choices that are made apart give equal ranks, and the worlds halt again. The loser only stays halted, so the operator can change their mind. |

One rank for each world would have been shorter. But a third sibling would then have lost to the first winner by rule.

The command is `accept-loss`, which already means that confirmed calls are given up. It refuses a list of nodes that has both worlds.

## What halting is

A halted voter is one that has yet to follow the restart rule, and never begins. The same state serves [a voter without room](bugs/small-voter-keeps-the-others-from-starting.md).
Stopping the process was rejected, since the status is how the operator compares the two, and a node must run to be chosen.

A wrong guess: the status would show how far each world had got. On real processes, both showed offset 21, though one had reached 26. That node had been killed before it noted its last commits, and a voter applies
only what it has noted until it has passed the restart rule. A halted sole voter now applies its whole log. One of three says how many entries its offset leaves out.

Below format level 6, the halt and the choice are kept only in memory, so that 0.4.0 can still read the disk. The worlds then halt again whenever they meet.

## Evidence

- The model has a voter and two copies, with promotions at any time, unread entries, old disks and three choices. It is sound in 424,124 states, and each of four shortcuts fails.
- The simulator has one history, so it cannot run two worlds. The random runs are in the tests of `engine/cluster`, where each world has a referee of its own.
