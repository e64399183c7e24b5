# A save of 0.1.0 took its twin's outcome

Scripts: `old-save-takes-anothers-outcome`, from a model that tested the clients, and `old-tab-takes-its-twins-outcome`, from a model that wrote
scripts for the known bugs.

**How it showed.** A tab of 0.1.0 was duplicated, and saved a purchase that it could not send. The copy made another call under that number. After a
reload, the first tab was told that its purchase had committed, with the copy's result. That happened with today's SDK and with the old one.

**Cause.** A save of 0.1.0 has no marks. Today's SDKs gave its calls the mark 0, which matched any outcome. The node trusted an old client that had
only just loaded a save, since it shows no epoch.

**Fix, in today's SDKs.** No exact one exists: a twin looks just like a plain reload. So such a call finishes as unknown if its number has run.

One case is certain, and keeps its outcome. A later connection numbers its calls above all that had run by its Welcome, and shuts the earlier ones out.
So if the stream's first connection ran a number, every save that has that number has the same call. That is so if the outcome has the mark 1, or if
this is only the stream's second connection. The second test is for outcomes that nodes of 0.1.0 wrote, which have no mark. Making every such call
unknown would have been one line shorter, and was not built.

**Cost.** If a lone client of 0.1.0 had reconnected before it made a call, today's SDK reports that call of its save as unknown. That happens once, at the upgrade.

**Tests.** `a_save_of_the_first_release_still_settles_its_call` and its like in TypeScript. C# has the same rule for saves that another SDK has converted,
and no test of it.

## With the SDK of 0.1.0

**The first fix was undone.** Commit 5e06522 had the node apply the same rule to a plain `Hello` that shows no epoch, by raising the Welcome's
`acknowledged`. The script passed. But the outside check's chapter `operations` failed: its clients restart now and then, and had their own outcomes
withheld. So would every client of 0.1.0 that saves its calls, from its second reload on. Commit fa23c66 let the lone client win, since the manuals of 0.1.0
promise it its outcomes and forbid sharing a save. That was the wrong choice. A duplicated tab shares a save without anyone's asking, and a game can handle
"unknown", but not a purchase that is reported and never ran.

**Why the node cannot serve both.** These two histories send it the same bytes:

| Connection | A lone client | Twins |
| --- | --- | --- |
| 1 | it connects and saves | the tab connects and saves; it then saves "shield" as call 1, and cannot send it |
| 2 | it loads the save, saves "sword" as call 1, sends it, and dies | the copy loads the earlier save, sends "sword" as call 1, and is closed |
| 3 | it loads its last save | the tab loads its last save |

The lone client must get outcome 1, and the tab must not. Only the saved call differs. The old SDK does not send a call that the Welcome counts as run. Of
its save it sends the world, the stream and the last settled number. It refuses a Welcome that changes the first two, so no epoch can be hidden there.

**Options not built.**

- Lower the Welcome's `next_sequence`, so that the call is sent again, and compare it. The world keeps no arguments. A client without that call would
  also give the number to a new one.
- Hold the Welcome until a living twin has had time to come back. That is the script's case. But each such reload would wait, the stream would have to store what was
  learned, and a twin that has been closed would still go unseen.
- Withhold only from browsers, by their headers. A lone page would lose its outcomes all the same.

- Trust a save that has acknowledged an outcome of the connection in question, which proves that it had that connection. The world has dropped that
  outcome's mark by then, so each request of an old client would have to record more.

**Fix.** The node withholds again, but less than 5e06522 did. That commit also denied a client that had reconnected, called, and was reloaded once, as
any phone's game does. A stream can have a twin only once somebody has loaded a save of it. So the stamp in the schema's hash now also says that its client is
the stream's *founder*: it showed the previous epoch at every connection. A founder's requests get the mark 1, which the node and today's SDKs already take
for certain. Nothing new is stored. A Hello that never got its Welcome ends that status, which errs toward "unknown".

**Cost.** A client of 0.1.0 that has been reloaded, and is reloaded again with a call unsettled, is told "unknown". It can still look the ID up until it
acknowledges. Clients that only reconnect, and those with an `ExtendedHello`, lose nothing.

**Rust twins in one process.** That fix took any hash for proof that its client had had a connection. But Rust clients of 0.1.0 that are made from one `Config`
start with the newest hash that any of them was sent. So a client that had only loaded a save showed its twin's stamp, and was given its outcome. The model that
wrote the fix saw this by reading, and left a test that was expected to fail.

A stamp now counts only in a Hello with an offset. By the source of 0.1.0, a client has one only once it has been live, and by then it has been sent a stamp of its own.
That also stops the node from trusting a hash for outcomes without a mark. The cost is small: those SDKs drop their offset only after a breach of the protocol, a refused
query or a lost stream. A client that does so counts as reloaded. `a_rust_client_is_not_given_the_outcome_of_a_twin_that_shares_its_config` sends the Hellos that
the source of 0.1.0 would; that client itself was not run.

**The outside check.** Every second player now sends an `ExtendedHello` in all chapters, and must be sent every outcome, restarted or not. At first the check let a node
withhold any outcome from a plain player that had restarted, which was more than the manual allows. It now keeps its own account of when a twin can first have existed.
A Welcome may pass over outcomes only if its Hello had no offset, and the last of them ran after that point and is no cancellation. The player looks those up, so every
call still needs its true outcome.

**Tests.** Those in the sessions' `twins.rs`. `a_reloaded_tab_is_not_given_the_outcome_of_its_twins_call` had been expected to fail.
`a_lone_client_that_is_reloaded_twice_gets_its_outcome` asked for the opposite from the same bytes, and is gone.

**Since 0.2.0,** nodes refuse clients of 0.1.0, so the code and the tests that served those [are gone](../client-protocol-2.md).
