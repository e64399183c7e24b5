# A pause during a clean stop kept the world down

A model that tested replication and storage paused voter 3 for 1.5 s while voter 2 got SIGTERM. Voters 1 and 3 then committed nothing for as long as 2 was away.

**Cause.** A clean stop put the third voter out after 1 s of silence, and the way back in needs the word of the one that has stopped.

**Fix.** That second is enough only if the third's link broke while it was still heard, which shows that its process ended. Otherwise the stop waits for an answer until the silence has lasted 4 s.

| Other option | Why not |
| --- | --- |
| Let the partner readmit the third alone | The stopped disk still has it out, so one old disk would lose their commits. |
| Never put out a voter that is not known to have ended | A restart beside a machine that has lost power would wait for it. |
| Wait the usual 30 s | A stop must end within 20 s, of which moving players may take 13. |

**Cost.** A stop just after another voter has fallen silent takes up to 3 s longer.

A pause of over 4 s was [mended later](long-silence-during-a-clean-stop.md).

**Tests.** `a_voter_that_pauses_while_another_stops_cleanly_goes_on_with_the_third` and `a_clean_stop_waits_only_briefly_for_a_voter_whose_process_has_ended`.
