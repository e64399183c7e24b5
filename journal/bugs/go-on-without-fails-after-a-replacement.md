# `go-on-without` was advised and accepted, and did nothing

A model that tested replication and storage killed a voter that stays during a change of seats. The status of the one that leaves advised `go-on-without`, both accepted it, and nothing committed.

**Cause.** The roster can commit only on the two that stay, unless one is removed. The voter that leaves is never sent that entry, so it knew nothing of it, and the command did not look.

**Fix.** Answers carry the coming roster. The command and the advice share one check, and both name `remove-voter`.
Letting consent lift the bar was rejected, since the absent voter would keep a seat and a disk that knows nothing of the change.

**Cost.** One more field in an answer.

**Test.** `each_advised_command_brings_the_world_back_while_the_voter_stays_away`.
