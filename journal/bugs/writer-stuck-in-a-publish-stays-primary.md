# A writer that was stuck in a publish stayed the primary

Script: `writer-stuck-in-a-publish-stays-primary`. Found by a model that tried the admitted limits on real nodes.

**How it showed.** The primary's writer thread was held still during a migrate hook. No call had an outcome for 120 s, beside two healthy standbys.

**Cause.** A migration may hold the writer for long, so the watchdog excused a silent writer whenever a module was staged, without a limit.

**The fix.** The watchdog reads the thread's CPU time while it waits. A writer that is silent and has had none for 9 s is stuck, publish or not.
One that works in a publish gets 10 minutes, and twice as long after each time that this ran out on that voter. So an endless loop in the host's code ends,
and an honest migration of any length passes on some later try. Commits in the script resume after 15 s, and after 11 s in its control.

The same excuse hid in a second place: a primary whose module is not compiled answers the watchdog, and holds all inputs. It now hands over after 20 s.
Its compilation goes on, so this loses no work.

| Option, reasoned about only | Why not |
| --- | --- |
| One flat limit | It would cancel a long migration at every try. |
| A counter that the migration raises | Every long loop in three crates would have to raise it, and the one that was missed would be cancelled for ever. A hook raises nothing for 60 s. |

**Cost.** Nothing while the writer answers. Without `/proc` a silent writer is taken to work, and only the 10 minutes apply.

**Tests.** The three in `crates/node/src/watchdog.rs`. They test the new judgement and the reading of a real thread, so they cannot run on the old code; the script holds a real node's writer.
