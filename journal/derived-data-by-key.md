# Derived data by key

**Problem.** A model built a survival game from the guides. `Derived` is rebuilt after any change to a table that it read, so one dig threw away the whole navigation grid.
289 paths took 13 of the writer's 20 seconds, 40% of players' steps did not run, and no metric showed why.

## Knowing that a value is stale

| Option | Trouble |
| --- | --- |
| Watch writes, with an index from rows and ranges to the values that read them | Only reasoned about. Every write to such a table pays, and the index must follow undo, rollback and a new instance. |
| Have the game keep a version in each chunk's row | A forgotten increment is a wrong answer. |
| Keep a digest of each read, and make the reads again once the table's checksum has changed | Chosen. It depends on contents alone, so no undo can mislead it, and writes pay nothing. |

The price is that the first use after any change to the table reads that value's rows once more. The host hashes them, so they are not copied into the module.
A call does a few milliseconds of such checking on its own time. Beyond that it stops, and the check runs where builds do. Otherwise a large value would fail every call at
its deadline, and the undo would discard the check each time.

Builds by key stop the call and start it again, as other builds do. A build inside the call would be undone by a rejection, and a call that needed many would never get through them.

## Making room

Players may choose keys, so values must be dropped. A module cannot ask its allocator how much a value takes.

- A fixed number of keys bounds no bytes, and was not built.
- The first try stopped adding keys once a build had grown the memory past three quarters of the cap. It failed its test at the 198th key. Each call allocated 8 MiB for a moment, the next values
  filled that room, and so only calls ever grew the memory, until one could not.
- Now any growth past that mark lowers the number of values that are kept, whoever caused it. 2,500 values of ten times the cap then pass beside those calls, and a value in constant use is never dropped.

**Left.** That number does not rise again until the next instance. A call that lacks many values starts again for each, so its earlier work is repeated. Logic in TypeScript has no derived data.
