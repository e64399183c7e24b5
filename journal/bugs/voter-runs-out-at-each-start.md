# A small voter ran out of memory at each start

**Found by** the models that read [the mend of small voters](small-voter-dies-in-what-it-missed.md). It was a known issue.

**How it showed.** A voter came back with less memory, and died in a large transaction that it had missed, at every start. Either its `memory_mib` overstated its memory, or 0.3.0 had written the transaction.

**Cause.** A voter measures a record strictly only if it is known to have had no say in the world's limit. In these two cases that is not known.

| Option | Result |
| --- | --- |
| Be strict in these cases too | It was tried before, and all three voters gave up on one accepted call. The measure counts up to three times what a record really takes. |
| Let the record's buffer fail to grow | Only reasoned about. It covers `ulimit` and no cgroup, and another thread may be the one that finds no memory. |
| Leave a file, and wait at the next start | Only reasoned about. It needs a supervisor, room on the disk, and a rule for when the file is out of date. |
| **Run the program again at the moment of failure, without the world** | Chosen. It acts only where the process would have ended, so no replay is stricter. |

**Fix.** `exhausted_start.rs` prepares the next run's arguments ahead, and a small thread starts that run when an allocation fails or the machine's memory is nearly gone. That holds for a node with a disk, until it first serves.
The next run is halted like any voter without room, so it still answers for its disk.

It tries again after 15 s, and then after twice as long each time. That is needed: with 160 MiB, one run of two got through such a log.

**Cost.** One small thread during a start. A start that fails by chance is repeated after 15 s, where a supervisor might have been quicker. Windows cannot replace a process, so a node there still exits.
So does one that the kernel kills before the node sees its memory run out. No cgroup was tried.

**Tests.** `a_voter_whose_setting_overstates_its_memory_outlives_a_large_transaction_that_it_missed`, which now also requires the next try.
The script with a real log of 0.3.0 no longer showed the bug at its 160 MiB. With 128 and 112 MiB, the voter ended at three starts of three before the mend, and waited after it. The script has been deleted.
