# A summary during a job killed an edge

**Found by** a model that tested the limits of 0.5.0 before its release.

**How it showed.** An edge of 1 GiB held 637 MiB of letters, which a job kept rewriting. An administrator asked it for one sum under four `LIKE`s, and it ran out of memory.

**Cause.** A [summary of a whole table](../summaries-of-any-size.md) reads it as a checkpoint does, and so keeps each row that changes before it is reached. A voter's size allows for one such copy, and an edge's for none.
The rows also lay in buffers that grew by doubling, so they took up to twice their length, in checkpoints too.

**Options.**

| Option | Against it |
| --- | --- |
| Refuse the summary when the rows do not fit | It would fail every time while the job runs. |
| Keep only the columns that it reads | Here it reads the long one. A summary that reads only short columns is quicker than any job anyway. |
| Test each row as it changes, on the thread that applies commits | It delays commits as much as waiting does, and needs the fold on two threads. |
| **Reserve the rows, and have records wait when they fill their room** | The node's players fall behind meanwhile. |

**Fix.** The rows reserve their bytes from the share of HTTP requests, and may take half of what is free there. Then the next record waits until the summary has read some, which it does first. Full buffers are copied to their exact size.
The script's edge then grew from 803 to 870 MiB, and gave its answer.

**The same mistake elsewhere.**

- Every read in slices notes the keys of the rows that are written meanwhile, copies of those that it has yet to try, and the keys of its partners. None of that counted. It now counts toward the room of long reads, which makes them take turns and refuses none.
- The history may grow to four times its size while it is being read, which is half of a small node. That was neither taken from the clients' memory nor bounded by it. Now it is both.
- A checkpoint's rows were counted already.

**Cost.** A node that is short of memory lags for as long as such a summary outlasts its room. In the script that was most of 47 s, with a debug build on a machine whose load was about 100.

**Tests.** `table_scans.rs` in `engine/sessions`. In `engine/views`, `reads_that_find_little_wait_for_each_other_too_while_their_table_is_rewritten` and `a_history_that_is_being_read_counts_its_growth_and_keeps_to_the_share`.
