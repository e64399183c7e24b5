# Seeds that failed in the last check of 0.5.0

**Found by** a model that ran new seeds of the simulator on commit 2962df1b. This page leaves out the ranges with lost time.
The release was too near for any mend but that of a loss or a wrong answer, so no code was changed, and these seeds have no tests. None was repeated on real processes.

Each seed below fails with the same digest on 5af1efd8, and none has a rollback. So the rollbacks that runs with copies have just gained play no part.

## 941007473: an edge takes an old disk for a new world

This is a bug of the product, which costs an edge a restart. No check of commits or answers had failed when the run ended.

| Time in s | What happens |
| --- | --- |
| 16.1 | Three copies have been promoted, and are the voters 10, 11 and 12. The old voters exit at 20.7. |
| 23.4 | Voter 10 is cut off for good. |
| 25.4 | Voter 12 loses power for 0.1 s. The edge hears no more from it. A simulated link takes up to 3 s to notice a power cut. |
| 25.9 | Voter 11 restarts with its disk from before the promotion, and so is a copy of the earlier world. |
| 26.5 | The edge stops serving, as it should. |
| 26.6 | It has heard no voter of its world for `contact_timeout`, which is 1 s in this run, and hears voter 11. It exits, saying that the voters now run another world. |

**Cause.** `Edge::heard_other_world` takes any other world on a seat for one that has replaced its own. It does not ask how the two are related, though its roster names the earlier world. Release 0.4.0 has the same rule.
An archive's command follows the log as an edge does, so by reading it can stop in the same way, and then wrongly asks for a new archive.

**A likely mend, not tried.** Pass the message's world to that function, and ignore one that is `Kinship::Earlier`.

## 941007883: a copy waits for an operator

This is [documented behaviour](../../docs/internals/log-format.md#the-worlds-mark), on which the simulated operator does not act. The copy had never held a world, and the other nodes served.

| Time in s | What happens |
| --- | --- |
| 1.5 | A fault deletes the empty copy's `world-none`. A debugger showed the names of both files. |
| 1.5 to 4.2 | The copy starts five times. A start writes that file only if it finds no segment, so it stays missing. |
| 5.8 | Another fault deletes the copy's only segment. |
| 10.1 | The world gets its first primary. The copy ignores it, and its status says to restart it or move its directory aside. |

What is left looks like the disk of a copy that release 0.4.0 promoted, and that has [lost its log](missing-log-erases-a-promoted-world.md). To join a world then could erase confirmed calls, so the copy is right to wait.

**Likely mends, not tried.** The simulated operator should empty a copy that says this. A start that reads a whole log without a world could also write `world-none` again, which would have spared this copy.

## 741001026: the check believes a paused machine's old status

This is a mistake of the check, which kills a voter once the primary says that the world would survive that.

| Time in s | What happens |
| --- | --- |
| 3.8 | Voter 2, the primary, is paused. A second pause follows on the first, so it stands still until 12.3. |
| 4.2 | Voter 1 restarts, and waits to hear from both others. Voter 3, which had been elected, steps down at 4.6. |
| 11.5 | The simulator reads voter 2's status out of its memory. That still says what was true at 3.8, so voter 3 is killed for good. |
| 12.3 | Voter 2 wakes. Both voters wait for voter 3, and advise `go-on-without`, as [a restart demands](../../docs/guide/recovery.md#a-voter-is-away). |

A real node answers nothing while it is paused. It then sets its time before it makes its status, in `status_at`, and reports that are over 1.6 s old count for nothing.

**A likely mend, not tried.** `is_survival_promised` should ask no paused machine, and use `status_at`.
