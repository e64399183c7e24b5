# Journal

Each page here records one design decision: the problem, how it was noticed, every option that was tried with its numbers, and what failed.
[`bugs/`](bugs) has a page for each bug, named for its symptom. A page describes the code of its day, and uses that day's names. The [docs](../README.md#documentation) describe the present.

To see why the system has its shape, begin with [consensus](consensus.md), [views](views.md), [the commit path](commit-path.md) and [frame holding](frame-holding.md).
[Hidden rows](searches-skip-hidden-rows.md) tells how five mends of one leak gave way to a redesign.

## Logic and the writer

- [Running modules](module-host.md)
- [Reserving a module's memory](reserved-module-cap.md)
- [Undoing statics, and derived data](statics.md)
- [Derived data by key](derived-data-by-key.md)
- [Game logic in TypeScript](logic-in-typescript.md)
- [Timers and jobs as rows](timers-and-jobs.md)
- [Large ticks, and ticks that fail](large-ticks.md)
- [Ticks that change more rows](wider-ticks.md)
- [A transaction measures its own memory](transaction-memory.md)
- [When calls wait for timers](overdue-timers.md)
- [Expiries when world time loses a step](clock-eras.md)
- [A reserve for full disks](disk-reserve.md)
- [Sessions have stored details](stored-sessions.md)
- [One correspondence of names](one-correspondence.md)
- [Marks in a schema's `gone`](marks-in-gone.md)
- [A name keeps one meaning](reserved-names.md)
- [An array's type has its element once](arrays-in-types.md)
- [World time from three clocks](world-time.md)
- [Calls that name their version and clock reading](call-versions-and-clock-readings.md)
- [Devices, claims and services](devices-and-services.md)
- [Outgoing HTTP](outgoing-http.md)
- [Counts and ranks](counts-and-ranks.md)
- [Where the writer's microsecond goes](writer-speed.md)
- [Short paths on the writer](short-paths.md)
- [Stages around the writer](writer-stages.md)
- [The writer waits for memory](writer-cache-misses.md)
- [A wider writer, and cheaper replay](wider-writer.md)
- [Fetching rows for a stream's first call](first-calls.md)
- [Wide rows](wide-rows.md)
- [What a row takes of memory](memory-of-a-row.md)
- [A limit on memory](memory-limit.md)
- [Giving Node's results](giving-nodes-results.md)
- [Each table packs its own long rows](packed-heaps.md)
- [One measure admits every write, on voters and on edges](one-admission.md)

## Schemas and migrations

- [Migrations](migrations.md)
- [Exact images, and migrations that replay without logic](images-and-migrations.md)
- [Migrations in steps](migrations-in-steps.md)
- [Quicker migrations](quick-migrations.md)
- [Adding a column without a pass over the rows](added-columns.md)
- [Consent, renames and conversions](consent-and-conversions.md)
- [How a schema gains fields, and enums keep their numbers](schema-attributes.md)
- [An option needs its column](missing-columns.md)
- [Clients of other releases](clients-of-other-releases.md)
- [A rollback goes by identities, and asks where it cannot know](rollbacks-by-identity.md)
- [What can be done about names that earlier releases moved](names-from-before-the-ledger.md)

## Queries and hidden rows

- [How views are kept](views.md)
- [Resuming from an offset](resume.md)
- [Reading in slices](long-reads.md)
- [Replays go in slices](replays-in-slices.md)
- [One way to read](one-way-to-read.md)
- [Lists, counts, prefixes and pages](lists-and-counts.md)
- [One standing query's trouble costs only that query](suspended-queries.md)
- [Making a commit cost by the rows that it moves](shared-subqueries.md)
- [What a crowd pays for a topic](crowds.md)
- [A quicker committed thread](committed-thread.md)
- [What had become slower in 0.4.0](what-had-become-slower.md)
- [Cell tables and the router](cell-tables.md)
- [A publish sends again only the tables that it alters](tables-kept-through-a-publish.md)
- [Finding rows by position](grid-index.md)
- [Binding rules apart from queries](rules-apart.md)
- [Keeping hidden rows out of refusals and charges](hidden-rows.md)
- [Billing that does not show who else is watching](meters.md)
- [Another player's join can change a bill by a row](two-audiences-differ-in-a-bill.md)
- [Work on hidden rows costs only time](hidden-work-costs-time.md)
- [A search never touches a hidden row](searches-skip-hidden-rows.md)

## Overload and fairness

- [Sharing the writer by time](shares.md)
- [Whose calls to refuse](overload.md)
- [Frames that wait for an overloaded thread](late-frames.md)
- [A writer with a queue](queued-writer.md)
- [Pressure travels back to the client](surges.md)
- [A window that follows the syncs](writers-window.md)
- [Why an overload shrank the writer's capacity](overloaded-writer.md)
- [A limit on calls in flight, and weights](call-limit.md)
- [Can overload do with fewer controllers?](fewer-controllers.md)
- [Every refusal is an outcome in the log](refusals-through-the-log.md)
- [One abusive player](abuse.md)
- [Floods that stay stated limits](floods.md)
- [Who runs out of streams](stream-limit.md)
- [Bans, and late copies of a login](bans-and-logins.md)
- [One budget for all that grows with load](memory-budget.md)
- [A node that really runs short stops the world's growth](watching-real-memory.md)
- [What a connection takes of memory](memory-of-connections.md)

## Replication and disks

- [Three voters on raft-rs](consensus.md)
- [Runs that look alike](runs-that-look-alike.md)
- [A standby sees commits for itself](standby-commits.md)
- [A shorter way from a call to its result](commit-path.md)
- [The log: groups over zeros](log-segments.md)
- [Damage on several disks, and loss that needs consent](damage.md)
- [Slow and rationed disks](slow-disks.md)
- [One process in each seat, and seats through the log](seats.md)
- [Two voters that restart without the third](absent-voter.md)
- [The spare, the clean stop, and going on without a voter](spare.md)
- [A list of members, and what its models settle](list-of-members.md)
- [Copies, zones and promotion](copies.md)
- [Format levels](format-levels.md)
- [A world of one voter](one-voter.md)
- [Growing to three voters](growing-to-three.md)
- [Moving the primary, and rationed disks](primary-placement.md)
- [Measuring a slow machine, and taking the lead from it](slow-voters.md)
- [A primary that lives but runs nothing](stuck-primary.md)
- [Telling two histories apart](histories.md)
- [Who has to prove that two logs are one history](burden-of-proof.md)
- [What is left of an erased history](erased-ids-and-disks.md)
- [What the voters cannot tell](what-voters-cannot-tell.md)
- [Losses that still leave no trace](losses-without-a-trace.md)
- [Reads from a node that is behind](fresh-reads.md)
- [Loading a world on many cores](parallel-loading.md)
- [Two worlds that were promoted apart](sibling-worlds.md)
- [The log's index by the stretch](log-index.md)

## Edges and links

- [Edges: all the state, or only their clients' topics](edge-state.md)
- [Feeding edges: from the primary, or through a tree](edge-feed.md)
- [One well-chosen source, or two at once](two-sources.md)
- [Feeding edges from a source that is on time](slow-sources.md)
- [A feed that never caught up, and telling the writer](feed-collapse.md)
- [Calls that fill the link up from an edge](full-uplink.md)
- [Datagrams between nodes, and second copies on demand](long-links.md)
- [Sick machines, with real processes](sick-links.md)
- [Letting the nodes' protocol grow](node-protocol.md)
- [Moving players between nodes](moving-players.md)
- [Getting a failed node's players back](returning-players.md)
- [Relieving a node that keeps its players waiting](late-nodes.md)
- [Getting all players off slow nodes](players-on-slow-nodes.md)

## Frames and the network

- [Client protocol 2](client-protocol-2.md)
- [Outboxes: copies, or cursors into shared logs](outboxes.md)
- [When to write a frame](frame-holding.md)
- [Packing frames](packed-frames.md)
- [How often a client acknowledges](acknowledgements.md)
- [Datagrams beside the WebSocket](datagrams.md)
- [What a datagram costs a node](datagram-cost.md)
- [Checking the datagram path from outside](datagram-review.md)
- [Datagrams in a browser](browser-datagrams.md)
- [How AF_XDP finds its way](xdp.md)
- [Holding frames for a network that is nearly full](full-networks.md)
- [A ration of frames](rationed-networks.md)
- [Spacing each client's frames by its own queue](spacing-frames.md)
- [The parts of the peak's delay](parts-of-the-peak.md)
- [Where the peak's time goes](where-the-time-goes.md)
- [Which thread holds which socket](node-threads.md)
- [A busy thread wakes no others](wake-ups.md)
- [Session threads send for each other](shared-sending.md)
- [Where a node's CPU goes](server-cpu.md)
- [Why 64 HTTP callers made only 4,500 calls a second](http-callers.md)

## Clients

- [Who releases an outcome](who-releases-an-outcome.md)
- [When a client numbers a call, and when it gives a node up](client-requests.md)
- [Whose outcome is it?](whose-outcome.md)
- [Predictions, expiry and snapshots in slices](predictions-and-expiry.md)
- [What a frame costs the Rust client](client-hot-path.md)
- [What a row change costs in TypeScript](typescript-cache.md)
- [The C# SDK](csharp-sdk.md)
- [The C library](c-library.md)
- [Holding the SDKs together](sdk-traces.md)
- [Reading a result across releases](reading-results-across-releases.md)

## Operating a world

- [Import's dialects](import-dialects.md)
- [Metrics and the console](metrics-and-console.md)
- [Containers, certificates and proxies](deploying.md)
- [When a backup starts, and when it is whole](backup-ends.md)
- [The archive](archive.md)
- [An operator's commands for data](operators-data.md)
- [Summing a table of any size](summaries-of-any-size.md)
- [The commit in the program](commit-in-the-program.md)
- [Windows and macOS](windows-and-macos.md)
- [Stale builds](stale-builds.md)
- [How an archive holds the voters' log](archive-holds.md)
- [What an archive believes of its store](archive-store.md)
- [One cursor under every filter of `changes`](filtered-reads.md)

## Tests and the code

- [The simulator](simulator.md)
- [Planted bugs](planted-bugs.md)
- [Checking the promises from outside](outside-check.md)
- [The last check of 0.2.0's promises](last-check.md)
- [The last check of the mends since 0.2.0](last-check-of-the-mends.md)
- [Records of clients under faults, before the release of 0.5.0](records-of-0.5.0.md)
- [The last check of 0.4.0](last-check-of-0.4.0.md)
- [The older scripts, the upgrade and other trials on 0.4.0](older-scripts-on-0.4.0.md)
- [A trial of the guides by a model that had not seen the project](a-newcomer-tries-0.4.0.md)
- [Auditing every client, with bots that stay cheap](emberfall-audit-and-bots.md)
- [The manual against the code](manual-against-the-code.md)
- [Where the documents of 0.4.0 contradicted each other](contradictions-of-0.4.0.md)
- [The last check of 0.5.0](last-check-of-0.5.0.md)
- [A second reading of the changed tests and promises of 0.5.0](second-reading-of-0.5.0.md)
- [Three eased tests of the voters](eased-tests-of-the-voters.md)
- [What we assume of libraries and the kernel](what-we-rely-on.md)
- [Where the tests' time went](test-time.md)
- [Names, and files that can be read alone](names.md)

## Measurements

- [Measuring 0.4.0 on one machine](figures-of-0.4.0.md)
- [The figures of 0.2.0 and 0.3.0, and those taken on the way to 0.4.0](figures-before-0.4.0.md)
- [The baseline](baseline.md)
- [The last runs of 0.2.0's benchmarks](benchmarks-of-0.2.0.md)
- [Benchmarks of earlier releases](benchmarks-of-earlier-releases.md)
- [Which thread runs on which CPU](runner-layout.md)
- [What timing each feature through the client found](benchmark-findings.md)
- [The peak on separate machines](peak-on-many-machines.md)
- [Players on 8 cores](players-on-8-cores.md)
- [Conducting a thousand workers](a-thousand-workers.md)
- [Five times the peak, and a thousand machines](large-runs.md)
- [The figures of 0.1.0](figures-of-0.1.0.md)
- [The figures of bb8e745](figures-of-bb8e745.md)
- [The peak on one machine, before the speed work of 0.2.0](figures-before-the-speed-work.md)
- [What the mends of 0.5.0 cost at the peak](what-the-mends-of-0.5.0-cost.md)
