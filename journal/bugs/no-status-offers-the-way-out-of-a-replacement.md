# No status offered the way out of a replacement

Found by a model that tested the voters, with `no-status-offers-the-way-out-of-a-replacement`. It is what
[the mend of replacements](primary-lost-in-a-replacement.md) missed.

**How it showed.** A voter that stayed died while the newcomer was copying. The survivor waited for "a working primary". The newcomer said that the
dead voter might hold the only copy, though the survivor had everything. `remove-voter` worked, but nobody named it.

**Cause.** The survivor took the change for finished once the newcomer had claimed its seat, which comes before the copy. And each voter gave its
advice from its own disk alone, where a newcomer's looks like a lost one.

**Options.** Advising removal whenever the other voter is recovering would be short, but that one may have lost a commit which only the silent voter
still has. It was not built. Instead each voter keeps the last answer of the others. It names the silent voter whenever the other has not passed the
restart rule, and advises removal only if the two miss nothing that either has acknowledged. A voter's first run has acknowledged nothing. The
newcomer refers to the survivor's status.

This also mends the opposite case, found by reading: a whole voter that restarted beside an emptied one advised removing the third, which might hold the only copy.

**Limits.** A newcomer that restarts before it has learnt how long the log is looks like an emptied voter, so the advice is then the careful one. The
first run after an upgrade from 0.1.0 passed for a newcomer's, which is [mended since](upgraded-voter-passes-for-a-newcomer.md).

**Cost.** None on the path of a call. No message changes.

**Tests.** `the_survivor_offers_removal_if_a_voter_dies_while_the_newcomer_catches_up` fails either voter after each message of the newcomer's start.
`no_voter_advises_removing_one_that_may_hold_what_another_has_lost` is the opposite case. Both failed before the change.

## Two tests that the earlier mend had weakened

These were found by reading the code.

- `a_replacement_that_commits_late_leaves_every_commit_on_both_voters_that_stay` cuts the witness off again, besides stalling it. It requires that
  the primary appends nothing behind the roster, since "no records" had come to hold whether or not calls were held back; it fails with that hold taken out. The leaver must stop within
  2 s of the witness's return, before the newcomer starts. It must no longer stop while the witness is away, which was the bug.
- `replace_a_voter_in_doubt` mostly cut the primary off before the new empty entry was acknowledged, so no roster was appended. After a storm it now
  runs until the roster is in the primary's log, fails if it never is, and cuts then. The series with a head start still cuts earlier.
