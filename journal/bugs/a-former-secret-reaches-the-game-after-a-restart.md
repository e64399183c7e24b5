# A former secret reached the game after a restart

**Found by** a model that tested the operator's tools.

**How it showed.** A service kept its answer by `Idempotency-Key`, with the caller's key in it. The operator changed the secret and restarted the voters. A retry got the kept answer, and the old key reached a table and a backup.

**Cause.** Former values were kept only in memory. [The earlier mend](a-secret-reaches-the-game-in-three-more-forms.md) held that they could not be stored, but the promise is only about the module, the log and backups.

| Option | Verdict |
| --- | --- |
| Withhold the body of any retry that began before the node did | Not built. A restart would turn paid purchases into errors, and a service may quote the old key in a new request's answer. |
| Store a hash of each form | Not built. A hash that is quick enough to try at every byte gives the secret away. |
| Put the values into the log, encrypted | Not built. A backup and the keys would then give every secret, and it needs a new record. |
| Keep them on each voter's own disk, encrypted | Chosen. |

**Fix.** Each host has a file in the data directory. It has one copy for each of the world's three keys, so it outlasts a change of any two, and of all three while the old player key is listed.
A value under 8 bytes used to be forgotten at once, and is now sought for requests that were made before it was replaced.

The first mend sought the values of a secret that had left the settings for good. A model that tested it found that this broke the guide's own advice for a value that the game needs in its tokens. Such values now count as short ones do.

**Cost.** One synced write at each start and each change. The data directory and the keys together now give a secret that is only in a variable.

**Left.** A voter that never had the value cannot know it, as after a restore to new machines. The promises say so.

**Tests.** `a_secret_from_before_a_restart_of_all_voters_is_removed_from_an_answer` and `the_last_values_are_sought_through_restarts_and_short_ones_only_for_older_requests`, which takes the place of the test of values in memory.

That model also saw that a file which could not be read at a start was replaced. It is now left alone, and read once it can be. The test is `a_file_that_cannot_be_read_at_the_start_is_kept_and_read_later`.
