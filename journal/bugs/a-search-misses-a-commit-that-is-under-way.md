# A search missed a commit that was under way

**Found by** a model that tested the operator's tools.

**How it showed.** `changes --until T` succeeded during a long call that had begun before T. The next window, `--since T`, lacked that commit too. On a running world, a T in the future also succeeded.

**Cause.** An archive has all that was *confirmed* before some time, and the search took that for all that *bears* such a time.

| Option | Verdict |
| --- | --- |
| Subtract a margin | Not enough. A migration's hook can take minutes, and so long a margin would refuse ordinary searches. |
| Have the primary say that its writer is idle | Not built. It needs a new message, and a manifest of format 1 cannot say which kind of claim it holds. |
| Succeed only before a later record, and ask for one if the world is quiet | Chosen. The barrier that logins use makes such a record, on 0.4.0 too. |

**Fix.** `--until` needs a record of a later time. A live search, an archive and a backup with a past ask for one. Where there is none, an hour must have passed, so that older files of quiet worlds can still be searched.

We first left a restore by time as it was, since it gives what had been confirmed by then. Another tester showed the harm: `restore --check --time T` passed during a long publish, and the same T later restored that publish.
The command now claims no time after its last record, so readers and older archives are unchanged. A backup's file never grows once it claims a time, so it needs no such rule.

**Cost.** Beside a running archive, a quiet world writes a small record about every four seconds, and so also gets its daily image. A command that ends waits up to 3 s for its record if the world has no primary.

**Tests.** `an_archive_restores_no_time_for_which_a_commit_may_still_come`, `a_time_has_passed_only_once_a_later_record_or_an_hour_shows_that` and `a_search_of_a_quiet_world_succeeds_up_to_the_present_and_no_further`.
