# A read error hid a promotion

**Found by** a model that tested the voters' mends on real processes.

**How it showed.** A machine of a promoted world could not read its log at one start.

| Machine | What followed | In 0.4.0 |
| --- | --- | --- |
| The only voter, once the old voters had returned | It copied their log and deleted its own, with all the new world's confirmed calls. | The same |
| The only voter, beside a running copy | It asked for `accept-loss` at its next start, though it could read everything. | The same |
| A copy | It stayed banned by its own world until its disk was emptied. | It went on. |

**Cause.** Only the log told of the promotion, until enough had been logged for a routine checkpoint. So the machine took itself for a damaged copy of the earlier world.
In the second case it joined its own world again, and recorded its unknown loss anew, which deleted [the kept note](read-error-that-has-passed-needs-consent.md). In the third, the next start kept the ban as the stricter of two.

**Fix.** Each machine takes a checkpoint as soon as it has applied an entry of the new world, and a checkpoint names its world. A loss that is on record is not recorded again.
A start that can read the log again drops a ban whose successor does not succeed the world that it finds there. It keeps the unknown loss if the log turns out to be from before the promotion, since the disk may then be an old one.

**What is left.** The first case remains until that checkpoint is saved, or if it cannot be read either. Two ways to close it were reasoned about, and not built.
A copy that could not read its log's end could refuse to copy, but then none with a bad sector would repair itself. The new world could wait for the checkpoint, but that lengthens the outage by the time to write the whole world.

**Cost.** One more checkpoint on each machine after a promotion.

**Tests.** `a_promoted_voter_knows_its_world_though_it_cannot_read_its_log` and those after it, in `engine/cluster/tests/all/promotion.rs`. `a_promoted_voter_knows_its_world_even_before_its_first_checkpoint` and `a_promoted_voter_that_can_read_nothing_at_one_start_keeps_its_world` were expected to fail, until [a later mend](a-promoted-world-is-erased-after-a-read-error.md).
