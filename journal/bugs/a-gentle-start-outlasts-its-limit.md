# A gentle start outlasted its limit

A node that has restarted itself loads at low priority, which was meant to end after 10 s. A model that tested it found by reading that it need not, for two reasons.

- The time was checked only after each thread had answered a visit. A thread that is building an index answers none, so the check waited for the very work that it should have sped up.
- The loader's helpers went to a niceness of 10, and nothing raised those that were running. One of them can hold a whole index, and its pass waits for it.
  A niceness of 5 [once made a start three times as slow](a-start-waits-for-low-priority-work.md) on busy cores, and the world has one copy fewer meanwhile.

**Mend.** A timer ends the gentle start, and raises the helpers that still run. A process that may not raise priorities no longer lowers its helpers, since it could not undo that.
Such a node therefore loads as after any other start.

`a_gentle_start_raises_its_threads_only_when_it_ends` checks the helpers' part. No start of over 10 s was timed.
