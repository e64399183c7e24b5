# A promoted voter without its log took itself for an old one

**Found by** a model that tested promotion and growth on the real programs.

**How it showed.** It lost its log files before its first checkpoint in the new world. It then marked its disk as one of the earlier world, and exited at every start.

**Cause.** Its checkpoint named the earlier world, and only its log had said that the disk was a copy's.

**Fix.** A disk may also join if the new roster seats it and its own does not. Its log must still end no later than the agreed entry, and it records a loss of unknown extent. A checkpoint after each promotion would only have shortened the window. The fix costs nothing.

**Test.** `a_promoted_voter_that_has_lost_its_log_catches_up`.
