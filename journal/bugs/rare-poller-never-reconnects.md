# A client that polled seldom never reconnected

Found by a model that tested clients through restores, losses and full worlds, and by one that tested admitted bugs on real nodes (`seldom-polled-client-never-reconnects`).

**How it showed.** A Rust client that polled every 7 s, or every 4 s with TLS, gave a healthy node up as silent at every attempt.

**Cause.** A handshake takes several polls, and its whole time counted as the node's silence.

**The fix.** Each step of the handshake starts that time again. The client also asks the kernel whether TCP has connected, which can spare a poll.

**Tests.** `the_time_between_polls_does_not_end_a_handshake`.
