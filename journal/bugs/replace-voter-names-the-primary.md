# `replace-voter` said that the primary is no voter

A model that tested the operator's tools found it. Told to replace voter 2 while that was the primary, the command answered "voter 2 is not another voter of this world", which reads like a wrong number.

**Cause.** One check and one error served both an unknown number and the number of the voter that was asked. The command always goes to the primary.

**Fix.** The primary says that it is the primary, and to run `hand-over` first. A removal that is sent over HTTP to the voter that is to go had the same answer, and now says to stop that voter first.
I did not make the command hand over by itself, since an operator who names the primary may have mistaken the number. It costs nothing.

**Test.** The table of refused commands in the cluster's `operations.rs` held the old error, and now has both new ones.
