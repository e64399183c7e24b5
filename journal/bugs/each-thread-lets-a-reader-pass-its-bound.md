# Each session thread let one reader pass its bound

**Found by** the general test, once it drew 16 session threads.

**How it showed.** With all loads at once, a voter of 512 MiB took up to 543. heaptrack found 108 and 132 MiB of sealed frames in two of four runs, where all threads' bounds came to about 36.

**Cause.** One reader always fits, or it would come back for the same bytes and be closed again. That held for each thread, so a burst of commits could leave up to 16 MiB with a slow reader on each of the 16. This was read from the code and the profile's sizes.

**Fix.** What such a reader holds beyond its thread's bound is reserved from one share of the node's, as large as that for loans. Only one that is alone in it may pass it. That voter then peaked at 382 to 409 MiB in 6 runs.

**Cost.** On a small node with many threads, more readers are closed as `Lagging` in a burst, as they would be with one thread.

**Wrong guess.** The first profile showed [resumes](resumes-pass-a-small-nodes-memory.md), and bounding those was not enough.

**Tests.** `not_every_thread_of_a_small_node_has_a_reader_past_its_bound` and `voters_with_many_threads_bear_all_loads_at_once`.
