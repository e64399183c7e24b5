# A small voter kept the other two from starting

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** All three voters started, and one had too little memory for its checkpoint. The other two waited for its answer, and their status said to start it.

**Cause.** A voter without room stopped its whole replica, so that it looked paused.

**Fix.** It stays for good in the state of a voter that has yet to follow the restart rule. It claims its seat, answers for its disk and serves its files. To the others that is a slow voter, which the protocol already allows for. Skipping it in the restart rule was rejected, since it may hold the only other copy of a commit.

At first it answered every query, and so was never put out. A model that tested the mend found that the world then waited for it, if it was stopped to get more memory and another voter restarted within 30 s.
It now leaves out the routine queries of a machine that has a primary. That is as safe as a lost message, and the other two put it out as they would a silent voter.

**Tests.** `two_voters_start_beside_one_that_has_no_room_for_the_world`, `two_voters_restart_without_one_that_has_long_had_no_room` and `a_voter_without_room_gives_the_only_copy_of_a_commit_and_helps_to_make_none`.
