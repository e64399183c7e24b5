# `purge` took an old voter's answer for a proxy's

Found by a model that tested the mends of the voters.

**How it showed.** A voter of bb8e745 purged its disk, and the command exited with 3: "what came has no `purged`, so it is not the node's".

**Cause.** To [tell a node's answer from a proxy's](edit-fails-behind-json-proxy.md), the answer had got a field, which bb8e745 does not send.
That also broke callers that expect `{}`.

**Fix.** The answer is `{}` again. The command reads the voter's status before and after, and requires the same run and a higher count of
purges. The count of checkpoints alone would have needed no new field, but a busy voter takes routine ones. It is used only for bb8e745,
which shows nothing better. There, a proxy that makes up a success just as a routine checkpoint ends would still be believed.

**Cost.** Two more requests for each voter. A voter that restarts just after its purge leaves the command in doubt, and it can be repeated.

The fall-back for bb8e745 went with 0.2.0, whose nodes all restart together.

**Test.** `a_purge_that_a_proxy_makes_up_is_not_believed`.
