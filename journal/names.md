# Names, and files that can be read alone

A model that reviewed afed090d found the code hard to enter. One connection was a `Viewer`, a `Watcher`, a `Member` or a `Session`. A product that
is never sharded had a `Shard`. `Release` was a batch of deltas, a gate and a version. A later pass over every file's first line found more
metaphors: a recall, a recollection, a sieve, a parcel, foresight and trails. None of this work was meant to change behaviour, and none of it was timed.

## Counts

They cover `src/` under `crates/`, `engine/` and `server/`. Other work landed between the two commits as well.

| | cd90ff9b | ea29435d |
| --- | --- | --- |
| Types | 1,655 | 1,671 |
| Names that are defined more than once | 260 | 214 |
| Three times or more | 91 | 53 |
| Three times or more, of types that other files can see | 48 | 22 |
| Twice in one crate | 39 | 16 |
| Types named `Place`, `Step`, `Link` | 5, 11, 8 | 0, 0, 2 |
| Circles of imports | 30 | 25 |
| Modules in them | 204 | 151 |
| Pairs of modules that import each other | 93 | 61 |
| Files of over 550 lines | 11 | 5 |
| The longest file | 853 | 681 |

A circle is a set of modules that all reach each other. Each name was traced to the file that defines it. An import from a module's own parent
was not counted, since that is how one type's methods are spread over files. The review's 23 circles were of older code, by a method that it did not give.

## Old names in this journal

Earlier entries keep the words of their time.

| Was | Is |
| --- | --- |
| shard | `ConnectionGroup` |
| viewer, `ConnectionId` | `ConnectionId`, `ConnectionSlot`. A viewer is now only a rule's `:viewer` |
| watcher, member, audience | `Subscriber`, `Login`, `SubscriberSet` |
| `Committed` | `CommittedState` |
| release | `DeltaBatch` in sessions, `ApplyGate` in the cluster |
| ask, question, news, notice | `FromConnection`, `Intent`, `ToConnection`, `BatchEntry` |
| letter, post, bag, courier | `Envelope`, `MailOut`, `PendingMail`, `MailSender` |
| follower | `CatchUp` in the views, `LogTail` for a backup |
| shift, postponed | `ViewMove`, `TooLong` |
| contest, standing, field, a ranking's feed | `RankingSpec`, `RankingState`, `RankingReader`, input |
| a query's link | `SemiJoin` |
| the `Snapshot` that is read from | `WorldAt` |
| recall, recollection, findings, sieve, route | `DeferredSearches`, `SlicedSearch`, `SearchCache`, `RowTest`, `AccessPath` |
| library, hearsay, word, testimony | `RaftCore`, `ReportedCommit`, `CommitReport`, `AbsenceReport` |
| holding, landmarks, a standby's shortcut | `DiskSummary`, `RememberedCommits`, `EarlyCommit` |
| a voter's standing and view | `Participation`, `AbsenceVote` |
| uptake, the mark that follows a batch, beacon | `ApplyProgress`, `Watermark`, `SourceStatus` |
| foresight, trails, intake | `CallPrefetch`, `RecentPlaces`, `UnreadInputs` |
| lines | `SenderQueues` in the writer, `JobQueues` in committed state |
| Emberfall's steward and crew | `Administrator`, `WorkerLinks` |

Three of the review's proposals lost. `Publisher` for committed state would clash with publishing a module. `PeerClaims` would have been a third
kind of claim. `Outbox` for a part's mail is already a client's waiting frames.

Most of the names that still repeat are private to one file, or are a crate's own `Config`, `Effect` or `Error`. A request's and a history's *mark*
stay, since the protocol and three SDKs share them.

## Messages between threads

A replica's `Effect` was copied into a twin variant of `ToCommitted`, `ToWriter`, `ToShard` or `Link`. Now the effect travels as it is, and
`parts/src/replica.rs` only says who gets it. A search for `Effect::Durable` finds the sender and both receivers. The order of mail is the same.

The other design gave each receiver an enum inside `Effect`. It was not built. Four effects go to two receivers, so it needs a third enum, and
patterns four deep. The price of the plain way is that each receiver ends in an `unreachable!`: a new effect that is routed but not handled panics
where it used to fail to compile.

`voter/calls.rs` now passes a voter's calls on. They went through `voter/edges.rs` even with no edge.

## Circles

Most that were broken had one cause: a shared type lay beside one of its users. The cluster's circle fell from 28 modules to 6 once the messages
no longer imported the voter. The circles that remain in `state`, `query` and `search` go through one central type, such as `World`, whose parts
each add its methods for themselves. Breaking those would put all the methods in one long file, so they stay.

## Duplicates and dead code

Little was written twice. Outside tests and generated files, nearly all runs of six equal lines are signatures. Two `NoRows` became one, and so did
two tables of what to do with links. Three tests' wrappers of `Logic` still repeat the methods that they pass on.

The compiler does not report a public field that nobody reads. A search for those found that every binding still counted its searches' tests and
sorting, for a bill that had been deleted.

## What went wrong

The renaming was done on tokens, with no knowledge of types. Its mistakes were of four kinds.

- Two variables got one name. In `logins.rs` a viewer and a connection's number both became `connection`. After that, each step was checked for
  functions in which two names had become one.
- One word had a meaning that nobody had listed. A topic's followers became catch-ups, and compiled. They are now its dependents.
- Comments suffered where no compiler looks: a cache line became a "cache queue". Reading the changed comments found it.
- The C header lists functions in the order of their modules, so renaming a file broke its test. Type-checking was not enough there.
