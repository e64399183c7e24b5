# With a damaged log, the survivor still looked older than a backup

Found by a model that tested the voters, with `loss-status-hides-offset-after-damage`. It is what [the first mend](loss-status-hides-offset.md) missed.

**How it showed.** Two disks were lost, and one byte of the survivor's log was bad. `status` showed offset 1, a backup had 502, and `accept-loss`
went on from 901. The status advised restoring the backup, which would have given up 399 confirmed commits.

**Cause.** A voter forgets the landmarks that its log no longer reaches. The latest one was behind the damage, so the last known commit fell back
to the first entry of the term.

**Fix.** One primary wrote all entries of a term, so a lost landmark proves the entries of its term that are left. The voter draws that conclusion
when it opens its disk, and again after it has copied the best log, since two damaged logs may mend each other in part.

Sometimes nothing proves the end of the log: the last release ran the disk last, or the record of the commit is gone too. Applying the rest anyway
was rejected without a trial, since a disk that is put back may replace those entries. The status now says how far the offset counts, and that a
backup past it may be the older.

**What failed.** The test first removed the survivor's last segment, and with it every record of the later commits. The voters reached entry 105
of 130 and said so, which is right. It now removes a segment in the middle.

**Cost.** None while the world runs.

**Tests.** `voters_that_wait_for_consent_load_all_that_damage_has_left` (entry 2 of 44 before the change),
`voters_say_so_if_their_offset_leaves_out_the_end_of_the_log` and `a_lost_commit_proves_only_entries_of_its_own_term`.
