# A tab that runs out of room lets the other tab's outcomes go

Admitted by the model that wrote the [one rule](../who-releases-an-outcome.md). It cannot be mended whole.

**How it shows.** Two tabs share a save. One leaves outcomes unread, and the other needs their room. The first is then told that its calls are unknown. Each has run once.

**No fix can be whole.** Take two histories of one player, each with n rounds in which a process loads the same save, makes 256 calls and falls silent before their outcomes come.
In the first, each process has crashed. In the second, each is a tab that sleeps, and wakes within the hour. Until one wakes, every node and the next process have received the same bytes in both.
Now one more process loads the save and calls. There are three things that can be done, and the same must be done in both histories:

- Keep all outcomes, on whatever streams. Then one player fills memory without bound, as n grows.
- Hold or refuse the call. Then a game that only crashed cannot play for an hour, as [once happened](reloaded-client-waits-for-its-own-acknowledgement.md).
- Let some outcomes go. Then a tab of the second history is told "unknown".

So a fix can only raise the n at which that happens, which is now 1. Moving to a new stream would raise it to a player's number of streams. That was not built. A call that is saved with a number
can only be settled on its own stream, so calls would have no ID until the client had read all repeated outcomes, and a purchase that was saved meanwhile would be unknown after a crash of a lone client.

**Two attempts,** in the TypeScript SDK. A scripted node held 256 outcomes of another client, and the game made 300 calls, one at a time.

| Rule | Calls that ran | The other's outcomes that went | `Discard` records |
| --- | --- | --- | --- |
| As it is | 300 | 65 | 4 |
| Never let another's go | 0 | 0 | 0 |
| Let go only as many as a call needs | 300 | 1 | 299 |

Neither was kept. The first stops a game that only crashed. The second still loses an outcome, and for up to an hour logs a record of some 250 numbers with each call. With 200 outcomes it would have spared the 9 that now go.

**Test.** `a_tab_that_runs_out_of_room_spares_the_other_tabs_outcomes` is expected to fail.

**A second reading** found that the argument holds. It proves that some limit is needed, and not that the limit must be 256, so the promises state that number.
