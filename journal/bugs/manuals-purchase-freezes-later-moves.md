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
gets calls refused. Until then a look-up still finds them, and nothing slows the calls. An outcome with a label still holds the 256th later call up until it is acknowledged, since
acknowledgements are cumulative and the game has asked for it to be kept.

**What is left.** A move that waits unsent at a save, or is loaded from one, looks like a purchase without a label, and needs an acknowledgement too.
No rule in a client can end either stall without a loss, since the world forgets a stream's outcomes only in order. The world would have to keep chosen
outcomes past a later acknowledgement. That changes its records, its checkpoints and the Welcome, and was not built. Going on with a second stream would
log the player in anew, and lose the outcome after an hour. The cheapest true mend seems to be a request whose outcome is a copy of an earlier one. It needs no new record,
but each SDK would have to look for that copy after a restart. It was not built either.

**Tests.** The scenario `09-moves-need-no-acknowledgement`, and "unread outcomes without a label need no acknowledgement", which was expected to fail. Nine scenarios used the
stall to keep a call unsent. Their 256 calls now have a label. What is left is expected to fail, in "the unacknowledged outcome of a ... call holds no later call up".
