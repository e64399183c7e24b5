# Equally slow disks committed nothing

The simulator's journal had noted it, and a model that tested the known bugs showed it with `equally-slow-disks-commit-nothing`. With syncs of 4.5 s on
all disks, 90 s brought no commit and 15 or 16 elections. Syncs of 2.1 s were enough.

**Cause.** Five rules compared a wait with a fixed time. The report named the first. I found the others by reading and with the new tests.

1. The primary handed over after 2 s to any standby that was not overdue at that instant.
2. A sync that queued behind another was charged with both waits.
3. A candidate gave up its votes after about 2 s, before the other voter could have synced one.
4. A standby in a long sync told its edges that it was a poor source, though no other was better.
5. One sync of several seconds was, by itself, the "lasting" gain that moves the primary.

**Fix.** Each wait is now compared with the other voters' disks. A disk has stalled beside another after 2 s plus twice that one's sync time, which
serves 1 and 4, and replaces the special allowance for a new primary. A sync is late only from its turn on. A gain must last for four of the
successor's syncs. A candidate's deadline moves on while every voter that it hears is syncing.

The proposed mend was a new field in `Health`. The checkups already carry the sync time, for 250 ms after each sync, so the receiver remembers
the value before each fall. No message changes, and old voters can run beside new ones.

**What failed.**
- With 1 to 3 mended, a call still took over 100 s on 10 s disks. With 4 mended too, calls committed but the primary still moved, which led to 5.
- I first added twice the peer's current wait to the candidate's deadline. That figure drops when one sync ends and the vote's begins. A quick
  candidate beside a 4.5 s voter stood 16 times, and a call took 107 s. The test of all 27 mixes of three speeds showed it.
- I did not lift the cap on the candidate's own last sync. After a hang of a minute, one lost vote would then cost two minutes.

**Result.** The script shows 30 commits in 90 s, and no election.

**Cost.** A real hang is met later by twice the standby's sync time. Where syncs take over 50 ms, a lost election is repeated up to about 1 s later.

**Tests.** `equally_slow_disks_keep_their_primary_and_commit_every_call`, `equally_slow_disks_replace_a_primary_that_dies_or_hangs` and
`any_mix_of_slow_disks_commits_after_a_restart_and_a_failover`.
