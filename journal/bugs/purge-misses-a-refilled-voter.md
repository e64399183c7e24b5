# A voter copied the past back after its purge

Script: `purge-misses-a-refilled-voter`. Found by a model that tested the operator's tools.

**How it showed.** Voter 1 was purged, and restarted with an empty disk while voter 2 had its turn. It copied voter 2's old log, and the command
said that no file held anything erased.

**Cause.** The command went through the voters once, and never looked again.

**Fix.** It notes the `boot` of each run that it purged, and reads the list of voters and their statuses again at the end. A voter that is new or has
restarted gets another turn, for three rounds at most, and is then named in a failure. A voter that keeps running takes nothing from its peers that is older than
what it has. Purging all voters at once was only reasoned about: it leaves no disk free for commits, and a refill can still fall between two of them.

**Cost.** A voter that restarts with its disk is purged a second time, and one that stops after its turn now fails the command.

**Test.** `a_purge_does_not_pass_a_voter_that_was_refilled_after_its_turn`, in `crates/cli/tests/all/purge.rs`.
