# An outcome was acknowledged before the game had had it

Scripts: `acknowledge-forgets-unread-outcome`, from a model that tested the C# SDK, and `missed-outcome-is-acknowledged`, from a model that
tested the clients.

**How it showed.** A C# game followed the manual for two purchases. It waited for the first, saved, acknowledged and died. Both had run, but
after the restart nothing knew of the second. In Rust, a purchase that finished behind 32 MiB of other events during blocking requests left the
save and was acknowledged, though the program had been told only `Missed`.

**Cause.** Settled was taken for seen. C# and TypeScript dropped a call from saves as soon as its outcome arrived. Rust kept a list of unseen
outcomes, but `Missed` emptied it. And all three settled a call before the update of its own transaction, so a save in that update lacked it.

**Fix.** With manual acknowledgement, a finished call stays in a list of unseen ones until it is handed over, in all three SDKs. Saves have
the list, and an acknowledgement stops short of it. Rust hands the outcomes that found no room over after `Missed`.

In C# and TypeScript a game need not listen for outcomes, and may never look at those of its moves. These options were weighed, and only the
last was built:

| Option | Trouble |
| --- | --- |
| Keep every outcome until it is read | A game that follows the manual and ignores its moves stalls after 256 calls. |
| Keep only those that were in a save | A move that happens to be pending at a save stalls it just the same. |
| Put the outcome itself into the save | A new format, and saves that grow for ever with unread moves. |
| Keep those with a label or in a save, and let those without a label go when the window would shut | Chosen. A label says that the game means to read the outcome. |

A promise does not say whether anyone has awaited it. So with manual acknowledgement TypeScript returns a subclass whose `then` tells. Promises that
settle in one frame are spaced two microtasks apart. Otherwise all would count as taken before the code behind the first `await` made its save.

**Cost.** A game without a listener that gives calls labels and never reads them stalls, as in Rust. A client that acknowledges by itself pays
for one copy of a call's name and types, in Rust and only for calls by name.

**Tests.** The scenario `09-save-in-an-update` failed in all three SDKs before the fix. So did the tests of unread outcomes in `CallTests.cs` and
`saves.test.ts`. Rust has `an_outcome_beyond_the_limit_stays_in_saves_until_it_is_handed_over`.
