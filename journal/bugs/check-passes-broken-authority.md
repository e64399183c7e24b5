# `node --check` passed nodes that could not start

Scripts: `check-passes-broken-authority` and `rolling-restart-ends-a-voter-with-anothers-file`, from models that tested the operator's tools; `check-passes-bad-authority`, from one that
tested the specifications; and `final-dot-spoils-the-certificate`, from one that tested users' reports.

**How it showed.** The check said "is valid" for a cut `ca.pem`, another voter's `id` and a port in use. `rolling-restart` then ended a serving voter for good. A name with a final dot
passed too, and then no client accepted the certificate.

**Cause.** The check ran only a part of the start, since the node that it stands in for still holds its ports and its directory.

**Fix.** It now makes the links' certificate as the start does, and both verify that against `ca.pem`. It binds the addresses. A port in use passes only if it may be the node's own, and before a
restart the running node says which those are. It reads the voter's number from a segment's head, without the lock. A certificate's names lose their final dot, and `init` refuses a name such as `db.1`.

**Left.** A check that is run by hand cannot tell whose port is in use. AF_XDP's queues are not tried, since the running node has them. `init` has a voter with a name listen on IPv4 alone.

**Tests.** `a_node_that_would_not_come_back_is_not_restarted` and `a_name_may_have_a_final_dot`.
