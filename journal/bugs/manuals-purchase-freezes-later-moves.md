# A game that acknowledged only its purchases stalled after 256 moves

Found by a model that tested the SDKs as a game uses them, with `manuals-purchase-freezes-later-moves`.

**How it shows.** A game acknowledges by hand, makes the manual's purchase, and then makes moves without labels. The 257th is never sent, in any SDK. One more acknowledgement frees it.

**Cause.** The world keeps at most 256 unacknowledged outcomes of a stream. C# and TypeScript [let unread ones go](acknowledge-forgets-unread-outcome.md), but only those that had come
at the last acknowledgement. The manuals did not say that moves need one too.

**Options.** Only the last two were built.

| Option | Trouble |
| --- | --- |
| Let each outcome without a label go when it arrives | A game that acknowledges in batches would send only 15 to 31 calls at a time, and one that records slowly could lose a saved outcome |
| Let it go when the window shuts, unless it was saved and has been read | A move that was pending at a save, and is awaited, still stalls the game. Several conformance scenarios hold every SDK to this stall, so it is a change of the option's meaning |
| Let go all that have no label | A back end that saves 300 calls without labels, and records them in a batch, would lose the first 44 in a crash |
| Let go all that have no label, but keep saved ones while the newest call is saved and has none either | It [lost outcomes](saved-call-without-a-label-is-forgotten.md). It is in dd6d70f5 |
| Let go all that have no label, were not saved before they were sent, and come from no save | Chosen, in all three SDKs |

So a program shows that it wants an outcome by a label, or by saving the call before it is sent. Other outcomes go only when the window shuts, or when they come to 256 KiB, half of what
gets calls refused. Until then a look-up still finds them, and nothing slows the calls.

**The rest of it.** One wanted outcome still held the 256th later call up, since the world forgot a stream's outcomes only in order. No rule in a client could end that without a loss.
Only the last of these options was built.

| Option | Trouble |
| --- | --- |
| A window that only bytes bound | Moves fill 512 KiB in under an hour, and every reconnect would repeat them all |
| A second stream | It logs the player in anew, and loses the outcome after an hour |
| A request whose outcome is a copy of an earlier one | The next numbers have been given out and saved by then |
| A flag on each request that lets its outcome lapse after 256 more | The flag is fixed when the call is sent, and large results would still get calls refused |
| A shelf beside the stream, with a message to clear it | A second kind of outcome in the Welcome, which must not overtake its changes |
| `Discard { through, except }` | Chosen |

The window now counts the outcomes that are kept, not the distance from the oldest. A client that runs out of room discards 65 unwanted ones. Each `Discard` covers the earlier ones, so it needs no receipt:
the node keeps the latest, and repeats it with any request that it repeats. It is passed on only with a request, so it cannot add more records than calls do.

A stream stores a gap as the length 0 and a count, which no stored log or image has. The Welcome lists the gaps. A first version left the counts out of the stream's checksum, so that a damaged last one would have moved the next
sequence number unseen.

**Cost.** While an old outcome is kept, the writer counts its stream's outcomes for each request. In the writer's test rig on a busy machine, a call with a result of one byte took 5.2 and 6.6 µs, against 4.2 and 4.4.
With 1,000 bytes it took 9.9 and 10.5, against 7.0 and 10.8. Other streams skip that count.

Calls now wait only when the game itself wants 256 outcomes. That is the stated limit, and nine conformance scenarios still use it to keep a call unsent.

**Tests.** The scenarios `09-moves-need-no-acknowledgement` and `09-saved-call-without-a-label`; every tenth random trace of `compare-sdk`; `a_discard_makes_room_for_exactly_as_many_requests_even_if_it_is_lost_once`;
and discards in the state's random histories.
