# The manual against the code

A model listed 25 places where the documents of bb8e745 disagreed, and 33 where they promised less than the requirements. After some 230 mends, another model went through
all of them, and through four limits that had been admitted and had no verdict. It read the pages, the journal and parts of the code. A verdict rests on that reading,
unless it says *run*, which means on three real voters. Two showed [a bug in timers](bugs/failed-tick-drops-the-ticks-that-are-owed.md).

## Where the documents disagreed

| | Subject | Verdict |
| --- | --- | --- |
| 1 | Whether the writer waits | The overview was wrong, and is corrected. The writer holds back [on purpose](surges.md), for disks and nodes and never for one client. |
| 2 | Two healthy voters | The page already says when two are enough. [No safe mend exists](what-voters-cannot-tell.md#two-healthy-voters-stand-still) for the other cases. |
| 3 | A voter that never repairs itself | [Mended](bugs/stranded-entry-undoes-every-copy.md). The simulator's page now says so. |
| 4 | Rejections in the log | The outcome is logged, with no offset. Three sentences had "record" or "log" for "commit", and are corrected. |
| 5 | Statics after a rejection | *Run*: they stay, and a panic resets them. The promise now lists that. Resetting after each refusal for memory [halved one game's calls](bugs/refused-timers-slow-every-call.md), and any player can cause rejections. |
| 6 | A one-shot timer that fails | It is kept after a panic or a limit, and used up if the game returns an error. The promise was loose, and now says which. |
| 7 | The order of timers, and `CatchUp` | *Run*: one panic dropped 590 ticks that were owed. Mended. The page now names failures and full memory among the exceptions to the order. |
| 8 | Brief calls are refused only under overload | The manual has the other reasons. Only the changelog's line was too wide. |
| 9 | A costly topic disconnects its watchers | [Mended](bugs/chat-watchers-are-disconnected.md): it is suspended. Clients of 0.1.0 have no message for that, and the page says that they are closed. |
| 10 | A save of 0.1.0 takes a twin's outcome | [Mended](bugs/old-save-takes-anothers-outcome.md): such a call ends as unknown. |
| 11 | Clients of 0.1.0 keep playing | They do, but for queries that could give [another variant's rows](bugs/old-client-asks-for-another-variant.md), or whose `DISTINCT` was ignored. The manual agrees, and the changelog has the steps. |
| 12 | Nothing worse for a client that lags | Events are lost [far less often](replays-in-slices.md), and never in silence. A node cannot keep them without bound, so the promise's limits now have that case. |
| 13 | What hidden rows show | The promise named a table's size, and the page of queries more. It now points to that list. Five mends [left those](hidden-work-costs-time.md); only a clock can try values. |
| 14 | Every limit gives a quick reason | Work past a share waits, and a node with no room for a connection cannot answer on it. Both sentences now say so. |
| 15 | Logins wait | They wait at the writer, and after 10 s the node closes with `Unavailable`, which SDKs retry. The writer's page now adds that. |
| 16 | The connect hook over HTTP | [Mended](bugs/banned-player-calls-on-trust.md): each request passes it. |
| 17 | What is open without a token | *Run*: `POST /v1/guest` is, where guests are on. Added to the list, with the WebSocket. |
| 18 | Widening 8-bit integers | Both were true of different things. Columns and clients widen from any width. A call's identity and a conversion's parameter need the same bytes, and the page now gives that reason. |
| 19 | Two voters restart from an empty disk | One at a time may, and both together may not. The manual is right, and the changelog's line was short. |
| 20 | A bad read | The manual is right: a voter stops if it has not applied what it cannot read, and is repaired at its next start. The changelog's line was short. |
| 21 | A closed pipe | *Run*: a query into `head` exits with 0, its own status, as the manual says. The changelog meant that a failure is no longer hidden. |
| 22 | Who may explain a query | *Run*: a player is refused. "Any client" meant any SDK with an administrator's token, and is reworded. |
| 23 | The order of events | *Run*: events of two tables arrive in the order of emission. Rust and C# hand over a list for each table. The pages now say both. |
| 24 | Why a call is unknown | The tables of outcomes left out saves. They now point to those cases. |
| 25 | A test repeats exactly | Not if the game reads a `static` or a `HashMap`'s order, which a native test cannot reset or seed. The sentence now says so. |

## Where they promised less than the requirements

| | Subject | Verdict |
| --- | --- | --- |
| 1 | 50 ms is a p99, and is missed from 20 ms away | Still so. These are measurements, and the round had no work on speed. |
| 2 | A lost packet costs a WebSocket 200 ms | Still so: that is TCP's timer, and [datagrams](datagrams.md) are the remedy. Node has none. |
| 3 | Long calls, timers, hooks and summaries hold others | Still so, within the stated bounds. One writer runs each transaction whole. |
| 4 | 100 machines of bots at most | Still so. The requirements say "up to" 1,000, and the page gives the true number. |
| 5 | The writer holds back | Kept [on purpose](surges.md), for nodes that cannot apply the log. One hot row no longer [stalls its node](bugs/hot-row-stalls-its-node.md). |
| 6 | Views left behind; a costly topic | The first costs only time, now that [replays go in slices](replays-in-slices.md). The second [disconnects no current client](bugs/chat-watchers-are-disconnected.md). |
| 7 | An abusive player slows others | Still so, by the [measured amounts](abuse.md). It costs time, and no answer. |
| 8 | 16 MiB for a slow reader, and 128 for a thread | These are the bounds that keep the promise. Past them [those furthest behind](bugs/slow-readers-shut-out-healthy-players.md) are now the ones closed. |
| 9 | One lost disk at a time | That is the single machine of the requirements. Damage to the last write is [now noticed](bugs/last-write-rots-after-a-clean-stop.md), but for just after a power cut. |
| 10 | Three commands drop confirmed calls | Each is an operator's decision after more than one failure, or to undo an accident. |
| 11 | Silent losses | Two empty disks are [now noticed](bugs/two-empty-disks-pass-for-a-founding.md), and so are [more erased disks](bugs/erased-disk-beats-unrecorded-commits.md). The rest [have their arguments](what-voters-cannot-tell.md#losses). All need several disks to go back, or files of 0.1.0. |
| 12 | The data survives, but not the service | Still so, and [no safe mend exists](what-voters-cannot-tell.md#two-healthy-voters-stand-still). |
| 13 | Two seeds of the simulator | One is [mended](bugs/stranded-entry-undoes-every-copy.md), and the other was [slow settings](bugs/standby-still-applies-its-log.md). |
| 14 | A failed call leaves its outcome, log lines and tick | The requirements ask for the outcome. The lines and a kept failure are for the operator, and no player reads them. |
| 15 | It leaves statics and a charge | Statics as in 5 above; a [refusal for memory](bugs/refused-call-keeps-statics.md) now resets them. Without the charge, long calls that fail would be free. |
| 16 | A snapshot may lack events | The requirements allow a snapshot. It is now marked if it may lack any, and a connected client of 0.1.0 is [closed instead](bugs/old-clients-lose-events-in-silence.md). |
| 17 | A suspended query gets nothing | Still so, and the client is told. The [other choice](suspended-queries.md) is to disconnect it, which loses the same events and more. |
| 18 | Rust's `Event::Missed` | Still so, past a bound on memory, and the program is told. The cache is right, and `on_event` sees everything. |
| 19 | A banned client that is far behind misses its last frames | Still so. It is a client that lags, which the requirements let a node disconnect. |
| 20 | Imports in parts; rewritten rows in `changes` | The rows are [now listed](bugs/feed-omits-converted-rows.md). An import is still many transactions, each of them whole. |
| 21 | Suspended queries are not in the cache | As 17. The cache equals the other queries, and the client knows which. |
| 22 | Offsets go back after a restore or a rollback | It is another history, and clients are told. If memory goes back too, every voter is in a state that it once had, so none can tell. |
| 23 | A diverged node serves for some seconds | Still so. It takes bad memory or a bug. The primary's writer copy is [now compared too](bugs/primarys-copy-is-never-compared.md). |
| 24 | A client stops for good | Queries that were accepted [no longer stop it](bugs/accepted-lists-stop-client.md), nor does [a struct's new field](bugs/old-client-nested-field.md). The other stops are for what no retry can mend. |
| 25 | Stale one-off reads | [Mended](bugs/http-read-misses-a-confirmed-call.md) for HTTP, and the promise's caveat is narrowed. An SDK's read follows its own calls, and names its offset. |
| 26 | More reasons to refuse a call | Still so. Each is a typed refusal that changed nothing, in place of a crash or a wrong decoding. |
| 27 | More reasons to disconnect | A costly subscription now only suspends itself, unless its player overdraws again. The others bound memory, or are an operator's hold. |
| 28 | Outcomes are not kept for ever | Still so, since they are in memory. After that an ID is refused, and never runs. HTTP [no longer lets go of an SDK's](bugs/http-cancel-erases-saved-outcomes.md). |
| 29 | IDs come from the world, in sequence | That is what lets one number fence every old ID. A skipped ID now ends fewer streams. A call without an ID was never sent. |
| 30 | Calls that end as unknown | Fewer do, as after [a dead holder](bugs/dead-holder-costs-a-saved-purchase-its-outcome.md). In the rest the client [cannot know](whose-outcome.md) which call had the number. None runs twice. |
| 31 | IDs after a rollback | A new world [no longer issues them again](bugs/empty-world-reissues-a-request-id.md). An erased call that is repeated has run once in the history that is left. |
| 32 | Twins of 0.1.0; encoded results | The first is [mended](bugs/old-save-takes-anothers-outcome.md). The second stays: decoding by another call's types would be a wrong answer. |
| 33 | Repeating an edit, an import or a rollback | [An edit](bugs/edit-fails-behind-json-proxy.md) and [an import](bugs/resumed-import-repeats-a-batch.md) now have IDs. A rollback in doubt exits with 3, and a dry run tells whether it ran. |

## Four admitted limits

| Limit | Verdict |
| --- | --- |
| A full world keeps players online | From 1/16 past the limit, a logout whose hook grows the world is put off, and not lost. Letting it pass, and failing it, were [both built and were worse](memory-limit.md#who-is-refused). |
| A ban's hook passes at any size | Kept. A ban must take effect, and only the game's own code makes one. |
| A full world moves timers and skips ticks | A one-shot timer still fires once, with a later `due`. The lost ticks are [partly mended](bugs/failed-tick-drops-the-ticks-that-are-owed.md#in-a-nearly-full-world), and **open** past 20,000 that wait. |
| HTTP keeps 64 outcomes; a repeat of a call of 0.1.0 is `gone` | Neither is a wrong answer: `gone` says that it may have run, and it does not run again. That release did not record which call an ID was. |
| A crash just after an automatic acknowledgement | The program had been given the outcome. One that must store it first acknowledges by hand, which [now holds](bugs/acknowledge-forgets-unread-outcome.md). |
| A skipped ID ends a stream; an erased one stays `pending` | A node [cannot tell](erased-ids-and-disks.md) a mistake from a rollback, nor lag from an erased stream. No ID runs twice, and a cancellation settles the second. |
| SDKs of 0.1.0 stop at an 8-bit widening, and are closed for a suspension | That code is in the players' hands. They stop with a reason, and show nothing wrong. |
| A job of 0.1.0 cannot be cancelled | Its pass is a chain of timers, as in that release. Rebuilding the module turns it into a pass that can be. |
| A conversion that 0.1.0 rolled back runs twice | That release [kept no record](consent-and-conversions.md#conversions), so the publish asks for consent by name. |
| `dev` cannot tell whose keys a directory of 0.1.0 has | So it never changes or deletes them. It refuses a directory that has the files of `init`, or lists other nodes. |
| A pass visits a row twice or never | Only if the game moves the row in the index that it chose to walk. The page now says that a primary key avoids it. |
| A call keeps 1,000 failures | Each was undone, and the log names one that is dropped. But it can then not be retried, so a bad release can cost more one-shot timers than that. No other bound was tried. |
| A tick whose call fails is used up | That tick is, as any failed call. The later ones were lost with it, which is mended. |
