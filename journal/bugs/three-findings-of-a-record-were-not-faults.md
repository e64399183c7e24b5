# Three findings of a record were not faults

A model recorded clients at a72b044e while nodes failed under load. Its checker reported these beside [a late expiry](a-call-runs-past-its-expiry.md). Each was traced in the kept record.

**A snapshot had 9 of 11 missed events.** It was marked as lacking events. An overflow in one of its queries cost the client its cache at offset 81,082. While the node was collecting the events since, a publish at 82,258
rewrote `player`, which the events' rule reads. The snapshot had those up to 81,774, and lacked the two at 82,084 and 82,209, which could no longer be judged. The docs allow that. The checker took for granted that a marked snapshot
has the *last* events. It should accept the missed events in their order, with stretches left out.

**A restored world did not send two HTTP requests.** The shop had answered both 160 ms before the restored offset, and their `answered` calls ran 23 ms or more after it. An answer is logged by a record that takes no offset, and its call
follows. The restored world sent neither request, yet ran both calls, so it had the answers. The checker counts a request as pending until its call has run. It should not ask for one that the shop had answered by the restored commit's time.

**604 calls were refused as overloaded after the last fault.** The machine was overloaded, with a second rig beside this one. The primary's writer was busy for 28.9 s by the clock, and got 8.6 s of CPU time. Commits took 60 to 530 ms at the median to reach
most nodes' clients in those seconds, and the clients' own processes fell silent for over 120 ms. The refusals came from seven nodes at once, after calls had waited for some hundred milliseconds. The checker assumes that a cluster without faults has room. It can judge
this only on a machine that is not starved.

A second model agreed on the first two, but kept the third check as it was. See [the last check](../last-check.md#changes-to-the-checker).
