# A failed restore hid a lost disk

Found by a model that tested the operator's tools, with `failed-restore-hides-a-loss`.

**How it showed.** Two disks were lost, a restore crashed, and the survivor's directory was put back. The world served gold 100 where
999 had been confirmed, and asked nobody.

**Cause.** A founder gives up its claim of a loss before it writes the first checkpoint, and nothing took that back.

**Fix.** A disk without a world claims an unknown loss again when it hears of a world from another voter. That covers a crash, a full
disk, and directories that the last release left so. Giving up the claim only after the checkpoint was considered: a crash in between would
have made a plain founding ask for consent. The fix costs nothing.

**Test.** `a_founding_that_failed_does_not_hide_a_lost_disk`, where the founding fails for want of space, with and without a restart.
