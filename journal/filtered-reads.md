# One cursor under every filter of `changes`

**The problem.** `changes` had two programs in it. The plain feed checked its start, its term and each gap, and followed a table or a row
through publishes. Any filter chose the other, which listed its doubts and reported them at its end. A feed has no end. Two models that tested
0.4.0 found nine faults in that second program, and none of them in the first. The random test had one fixed publish, no gap, and easy names.

**Options.** The first two were only weighed, and not built.

1. Fail under `--follow` as soon as the list has an entry, and add each missing check. That mends the scripts, and keeps two sets of rules that drift apart.
2. Always replay, and filter the plain feed's lines. That is exact, but a search of a large archive would need the world's memory and its whole log.
3. Delete the second set of rules. This was chosen. `Range` judges the start, the gaps and the end. `Selection` and `CallName` follow the names
   from one schema to the next, and need no world. A replay takes them through the publishes, and the index through its epochs.

**What follows from it.**

- A search stops at a gap, and at once if its start is gone. It used to print what lay beyond, and then exit with 1. The error names the `--after` that goes on.
- A replay with filters lists the rows that a publish converted, as the plain feed does. For that it copies the selected tables before each publish, unless it is of a call.
- Every publish has its line, also in the search of one table. A publish that only renamed the table used to have none.
- A replay that ends at `--until` reads on while a name is unknown. So it accepts a call that came later, as the index does.

**Wrong guesses.**

- The plain feed was taken for sound. But a feed by a table's later name printed the lines of earlier publishes, and only then failed because it had passed over
  commits. Its reader would have stored their offsets. Lines are now held back until the request has a meaning.
- A call was to be followed by its id. A new signature gives it another id, and a timer's call keeps no former ones, so names are the fallback.
- Each publish was taken to have an epoch before it. One that directly follows an image takes that image's epoch's place, so its line named nothing as renamed
  or dropped, as in 0.4.0. A search that would show such a publish now replays the log.

**Not done.** A later name is not followed backwards. The index could do it, but a pipe cannot be read twice, and the answer would then depend on the source.

The index still lacks converted rows. A replay at each publish that rewrote the table would find them, but one added column would then make every later
search by key load the world. Storing them would make a commit as large as its tables, and would not help existing archives. So only a search with `--after` falls back.
The test `a_search_of_the_index_lists_the_rows_that_a_publish_converted` is expected to fail.
