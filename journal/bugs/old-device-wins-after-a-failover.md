# After a failover, the old device threw out the new one

Found by a model that tested sessions on real nodes.

**How it showed.** A game used the manual's hook that lets only the newest device play. The first device's node was killed, and a second device signed in before the first was back.
The first then reconnected by itself, and the second was stopped with "you signed in on another device". Any lost connection did the same.

**Cause.** The reason for an ending went only to the connection that the session had. A client that had none took up its stream again, and `start_session` ran as for a sign-in.

**The fix.** If the session lingers, or this primary has not heard its node, the writer keeps the reason for a grace period and gives it to the next connection that asks for that stream.
The first version forgot the reason once it was given. But a node repeats its question, and the copy would have started the session. So the same connection gets the same answer.

A new status in the stored session would outlast a second failover. It was not built, since it changes the log's format, and a client that is away for longer than the grace period signs in anew anyway.

**Left.** A client whose connection is dead without its node's knowing is still not told.

**Tests.** `an_old_device_that_was_between_connections_does_not_throw_out_the_new_one` in the test kit, and
`a_client_whose_session_was_ended_during_a_failover_is_told_once_if_it_is_soon_back` in the writer.
