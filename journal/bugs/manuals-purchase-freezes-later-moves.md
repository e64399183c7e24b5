# Open: a game that acknowledges only its purchases stalls after 256 moves

Found by a model that tested the SDKs as a game uses them, with `manuals-purchase-freezes-later-moves`.

**How it shows.** A game acknowledges by hand, makes the manual's purchase, and then makes moves without labels. The 257th is never sent, in any SDK. One more acknowledgement frees it.

**Cause.** The world keeps at most 256 unacknowledged outcomes of a stream. C# and TypeScript [let unread ones go](acknowledge-forgets-unread-outcome.md), but only those that had come
at the last acknowledgement. The manuals did not say that moves need one too.

**Options.** None was built.

| Option | Trouble |
| --- | --- |
| Let each outcome without a label go when it arrives | A game that acknowledges in batches would send only 15 to 31 calls at a time, and one that records slowly could lose a saved outcome |
| Let it go when the window shuts, unless it was saved and has been read | A move that was pending at a save, and is awaited, still stalls the game. Several conformance scenarios hold every SDK to this stall, so it is a change of the option's meaning |

The three manuals now say to acknowledge regularly. That is no mend for a game that does not.

**Test.** "expected to fail: unread outcomes without a label need no acknowledgement", in `saves.test.ts`.
