# An archive gave up commits that a silent voter kept

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** Two voters restarted while the command was away for 14 s, forgot its hold, and pruned. The third was paused for a few seconds just as the command came back. The archive took a gap, and said that the voters no longer had the commits.

**Cause.** Every reader of the past gave a silent voter 3 s. That suits a feed, which can be run again, but an archive's gap is for good.

**Fix.** An archive skips commits only once every voter has said that its log begins too late, or after 15 minutes. It searches afresh every few seconds, so a voter that offered the log and then hung gets another turn.
`--once` does not count that wait as a stall. It would otherwise give up after 30 s at each run, and never get past a voter that is dead.

**Cost.** If a gap is certain and one voter is down, the archive lags for 15 more minutes, during which the others keep their log.

**Left.** An archive that has met damage and needs an old image still waits only 3 s for a silent voter's.

**Tests.** `an_archive_waits_a_quarter_of_an_hour_for_the_one_voter_that_may_have_its_log`, and `under_random_faults_an_archive_claims_only_what_it_has_and_gets_no_gap`.
