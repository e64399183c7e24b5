# The guide's steps brought the wrong history back

A model that followed the operator's guide emptied and restarted two voters five seconds apart, to give up their history. The first copied that history from the second.

**Cause.** The guide and the status named no order. The first voter cannot tell this from an ordinary lost disk, which must copy the running world.

**Fix.** Both now say to stop every voter of that history before any is started. Only the words changed, so there is no test, and the old order still keeps the running history.
