# Growing a live world from one voter to three

**Problem.** A world that began on one machine needed a backup and a restore to get three voters. Tried with players connected, that lost 13 calls.

## The way in

| Option | Verdict |
| --- | --- |
| [One list of members](list-of-members.md), changed by joint consensus | It would also give five voters and the way back to one. But it replaces five mechanisms that keep confirmed calls, and no part of it could be shipped alone before most were rewritten. Modelled, and not built. |
| Promote three copies | It exists, but makes a new world, so clients start afresh and pending calls end as unknown. |
| Fill the two empty seats | Chosen. A world of one already has three seats, and [nobody comes before every voter](one-voter.md), so the new roster merges forward like any other. No stored format changes. |

Seats only move forward, so this way has no reverse.

## When the roster is in force

The first design committed the roster's entry as the sole voter commits anything, alone, and put it in force when it was applied. Working through a lost disk showed the flaw: edges could hold
that entry as committed while neither newcomer had it, and the two would then ask for consent to a loss of nothing.

The second put the roster in force outside the log. The routine query tells a roster before it is synced, so a power cut could then have left edges with a roster that no voter had.

What was built does as Raft does. The library's members change when the entry is appended, so that entry already needs a standby, and the roster is in force when it is on the voter's disk. Calls are held
until both newcomers have synced everything before it.

## The old disk

A disk from before the growth says that its voter is alone. Nothing on it can say otherwise, so the file must. `grow` therefore takes no list. The voter reads its own file again, which
also spares it a restart. A voter whose file lists newcomers, and whose disk does not, waits for both to say that they have no seats.

That turns an error at the start into a wait. `node --check` still refuses such a file, since [a rolling restart once stopped a world that way](bugs/checked-file-stops-the-only-voter.md).
An old disk together with the old file, cut off from both others, is beyond what any node can tell.

Marking the newcomers' disks as copies' would have let them apply their whole logs at a start. It was dropped: a voter that lost its metadata reads the old roster from a checkpoint, and would have taken uncommitted entries for commits.

## Evidence

- The model in `tests/members/src/growth.rs` finds no loss with any number of restarts and lost disks in turn. It finds one if the voter asks neither newcomer or only one, and if they may lag.
- The simulator has runs that grow during a storm, with faults aimed at the switch. Four of its first 400 failed, all through the simulated operator: two kept the short silence of runs with absences without their ending, and in
  two an edge's file named only a voter that had since been replaced. The guide now tells operators to correct those files.
- One of the next 7,000 found a real fault. The voter answered a repeated order with success as soon as its own disk had the roster, and then lost that disk before a newcomer had heard. The world asked for consent, and lost nothing.
  The answer now waits for a newcomer, as the first one does. `worldkeep grow` itself had always gone on to wait for all three.
- Then 100,000 new seeds passed, of which 19,500 grow.
- A model that had not written the code failed to lose any of 74,000 calls in 36 runs of real processes, with kills, pauses, cuts, and old and empty disks around the switch. It tried no wrong clocks and no real power cuts.

## The pause

In seven runs of real processes, the longest call around the switch took 50, 53, 57, 64, 72, 116 and 129 ms, where the longest of the two seconds before had taken 14 to 49 ms. No call failed, and there was no election.
Those were debug builds with their disks in memory, on a machine whose load was about 100, with seven callers over HTTP. The switch is about ten syncs and round trips in a row, so real disks and zones will add to it.

**What stayed.** Each newcomer needed the other's answer to pass the restart rule, so one that died in those few hundred milliseconds stopped the world. That was [mended later](bugs/growing-world-waits-for-a-newcomer.md).
