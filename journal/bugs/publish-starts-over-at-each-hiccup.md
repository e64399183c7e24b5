# A large publish started over whenever an edge's sources changed places

Found by a model that tested the mend of `publish-jams-edge` (`publish-starts-over-at-each-hiccup`).

A module of 6 MB went through an edge at 8 Mbit/s, which takes 7 to 8 s. If the standbys stood still for 150 ms every 4 s, it had not ended after
52 s and 52 MB, in 3 runs of 3.

**Cause.** A swap of the edge's two sources is a change of route. That dropped the parts that were on their way, and the session sent the request
again from its first byte. A standby and a relay did the same at each change of their own route. And one lost part spoiled the whole in silence:
the sender went on to the end, and the session waited a second for each 128 KiB before it tried again.

| Option | Verdict |
| --- | --- |
| Parts keep their link while it stands, whichever source is the main one | Only reasoned about. An edge drops a source after about 0.6 s of silence, so longer stalls would still have undone everything |
| Keep sending after a change of route, without waiting for the session | Only reasoned about. Inputs are dropped there on purpose, since the next node may have another history |
| Name a request by a hash, and ask the receiver where to go on | Only reasoned about. It costs a round trip at each swap, and a pass over 32 MB |
| The sender remembers how much each peer was sent, and the receiver reports gaps | Chosen. Progress is never undone, whatever the pattern of stalls |

**Fix.** A request that has begun is put aside at a change of route, and goes on only if the session repeats the same bytes within 30 s. A receiver
keeps each unfinished request for 30 s after its last part. It answers a part that follows a gap with `PartsMissing`, and the sender goes back there.

**Result.** With the stalls the script's publish ends after 7 s and 6.5 MB, and without them after 7 s and 6.2 MB.

**Cost.** A request may cross the link once for each voter that becomes the main source meanwhile. Both ends may hold an abandoned one for 30 s.

**A request that is lost whole.** The same model read that 32 MB would be repeated only after 4 minutes, but could not make one get lost. A loss of
its last parts would still do that. The first repeat now comes after 15 s at most, and later ones after twice as long each. A node drops the repeat
of what it is still sending. If the request has just left, it crosses the link once more for nothing, and so it does behind a node of the last release.

**Messages.** `PartsMissing` is new. It goes only to a node that has sent a part, which none of the last release does.

**Tests.** `a_large_request_goes_on_where_it_was_after_each_stall` and `a_large_request_survives_the_loss_of_some_parts` failed first.
`an_interrupted_whole_goes_on_only_when_it_is_repeated` was written with the fix. In `sessions`,
`a_lost_request_of_any_size_is_repeated_within_seconds_and_then_more_rarely` fails without its change.
