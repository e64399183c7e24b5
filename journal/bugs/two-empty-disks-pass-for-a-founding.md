# Two lost disks passed for a founding

The manual admitted it, and a model that tested the known bugs showed it with `two-empty-disks-pass-for-a-founding`.

**How it showed.** A voter died between the founding and the first election. The other two ran the world and then lost their disks. With the
third back, all served the world as it was founded.

**Cause.** A whole log that had seen no election excused two empty disks. But the others could elect without that voter, once it had answered them.

**Options.** The founder could record each peer that it has supplied. That needs a new field on disk, misses a survivor that is not the
founder, and asks for consent after a crash in mid-founding. So the excuse was made true instead: no voter passes the restart rule while the
founder is in the founding's term. The others give up their claims on its word, and it then moves to a later term. All of that is told only
once it is synced. A peer syncs the later term before it copies the first checkpoint, or it could look like a founder itself.

That term is 2³², which `status` counts as 1, so operators see the same numbers as before.

**Cost.** A founding takes a few more rounds of questions, 50 ms apart. All three voters must run this release for it: beside a founder of
the last one, the others would wait. A disk that the last release left in the founding's term still excuses two empty ones.

**Test.** `two_empty_disks_do_not_pass_for_a_founding_once_anything_has_committed` cuts each voter's power at each of the first 300 ms of a
founding. It also requires that a founding which was only interrupted ends without consent.
