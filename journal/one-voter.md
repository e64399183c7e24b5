# A world of one voter

Three voters on a developer's machine compile each module three times and sync one disk three times, and a hobby server has one machine.
A model that reviewed the code found five places at which one voter would hang: its claim, the restart rule, the second clock, a primary
that hears nobody, and a node that is alone.

## Where the count lives

The danger is a voter of three that takes itself for the only one. It would commit beside the other two.

| Option | Verdict |
| --- | --- |
| The length of `peers.voters` | No: one edited file splits the world. |
| The seats that are not vacant | No: two removals split it. |
| Lists in place of the roster's three seats, in a new format | Sound, but each stored roster and message would need a second reading. |
| Two seats hold nobody: number 0, removed | Chosen. |

A seat only moves forward, to vacant or to a higher number, and rosters merge by taking the later holder. Nobody comes before every
voter. So no command and no merge can take a seat of three back to it, and no stored byte changes its meaning. The file's list decides only
at the founding. After that a disk refuses a list of the other length, unless the world is [to grow](growing-to-three.md).

## What else had counted to two

- A backup waited for two voters' log ends, and an edge stopped only if two voters' checksums differed from its own. Both now ask the
  roster for its majority.
- An edge's agreed time spanned its own clock and the voter's, if they differed. It now takes the voter's.
- A loss needed two disks that knew of it. One is enough here, or damage would be silent.
- A founding listened for a live world only while it waited for the others' consent. With nobody to ask, it would not have listened at all.

An old disk was first treated as a rollback of all disks, to spare each restart a wait for edges that might know better.
That [lost commits which an edge still held](bugs/a-sole-voter-serves-an-old-disk.md).

Raft still runs, with two of its three members removed at the start, so checkpoints and the feed needed no change.
The first version let it campaign as usual. A real voter's log then showed the same term after a restart: a lone candidate wins within
one call to the library, so the random part of its term was never drawn, and two runs from one old disk would have shared a term.
