# A newcomer tries 0.4.0

This was a trial by a model that had not seen the project. It read the README and the guides, and followed them on the release build of 75d2ea14 before it opened any source.
No person has done the same, so it shows which steps fail, and less well which sentences a person finds hard.

## What was tried

The nodes were processes on one machine. Most had addresses of their own, so they used TLS and the files of `init`, with only `listen` changed. One client made a call every 20 ms, and checked that
each result was one more than the last.

| Guide | Steps | Result |
| --- | --- | --- |
| The tutorial | All, with the crash | Every file compiled, and the seven tests passed. |
| Logic in TypeScript | The first game, and each example | They worked, but no tutorial led through them. |
| Operations | Setting up, a hand-over, a drain, rolling restarts, adding a spare, a swap of seats, growing from one voter | No call failed or ran twice. |
| Recovery | A primary killed and emptied, a power cut with two voters back, a replacement, two lost disks, three lost disks with a spare and a copy, all disks put back | Calls were lost only where the page says so, and the world kept all that `accept-loss` said it would. |
| Backup and the archive | A backup, a pipe, a search, a purge, erasing the past, undoing an accident | They worked once `--config` was added. |
| Zones and regions | Adding a copy, a promotion, the old voters' return | They worked. |
| Upgrading | From 0.3.0, first by the wrong section | See below. |
| Migrations and data | A rename, a rollback, an export, and dry runs of an import and a replace | They worked once `--config` was added. |
| Security | New player and administrator keys, and a new authority | They worked. |
| The guides to logic and queries | Their examples in Rust, TypeScript and SQL, in the test kits | All compiled, and all 17 queries were accepted. |

No step lost a call that it should have kept, or gave a wrong answer. These were not tried: `./run`, `cargo install`, systemd, S3, containers, proxies, Prometheus, OpenID, full or damaged disks, the limits on memory,
an upgrade to a higher format level, and the client code on the page about real-time games. Their pages were rewritten from the earlier text and the code's comments.

## What could not be followed

| Page | What happened | What changed |
| --- | --- | --- |
| Upgrading | Its steps say `rolling-restart`, and the exception for 0.3.0 came last. That exception is the only upgrade that anyone can do today. Followed from the top, the command restarted one voter, which then waited for the two old ones, and the world had two voters. | The page begins by asking which release runs, and says how to go on from that mistake. |
| Operations | It showed `spare = { ... }` "under `[peers]`". `init` writes `[[peers.voters]]` tables, so the line, added at the end of that section, became a field of voter 3 and was refused. | Spares, copies and new voters are shown as tables that can go at the end of a file. |
| Operations | "To rehearse on one machine, leave out the hosts" was read as `--voter` without a value. It meant leaving out the options. | There is a rehearsal with its commands. |
| Operations | `world/nodes` was used without being introduced, "the `data` directory" is `data1` on disk, and no page explained the status. Its `TERM` is 8743427089 where a node's log says 2. | The files of `init` and the columns of the status each have a table. |
| Backup, migrations, data | Most examples of `backup`, `rollback`, `export` and `changes` lacked `--config`, and failed on any world but that of `dev`. "A local world needs none" was taken to include a rehearsal on one machine. | The examples have it. |
| Recovery | "A voter is away" mixed three cases, a clean stop, a removal and a change of seats in five paragraphs, and used "seat" and "stand in" unexplained. Replacing a voter said to start the new one at once, before it said how to prepare it. | A table leads from what the status says to a section, and procedures are numbered. |
| Migrations | A plan had two steps with `!` and one name to consent to. Consent to a loss covers that table's clients, which no page said. Nor did any say which consents `dev` gives by itself. | Both are stated. |
| The tutorial | It never gave the game's rules, and did not say to wait for the first publish. A call before that is told that the node "waits for a world to be founded". The crash was one paragraph without commands. | It has the rules, the wait and a step 9. |
| Queries | `IN (:ids)` did not say how to bind the list, and `bind` does not take one. | It names `bind_typed`. |

The tutorial in TypeScript is new. A test writes its files as the page has them, and runs the page's own tests. One guess in its first draft was wrong: it had the reader delete the sample's test,
but a build checks only the files that the game imports.

## Where the program was at fault

| Message | Mend |
| --- | --- |
| The status showed `an answer from voter 3` or `a working primary` as a node's state. | It says `waiting for`. |
| `found` printed the same long line each second, and `rolling-restart` printed one line 57 times. | They print a line when it changes. |
| `rolling-restart` after a promotion said only `no answer from` an old voter. | It says that nothing was restarted, and to start that node or take it out of the list. |
| `it has not compiled the world's module` read like an error in a healthy restart. | It says that the command waits for that. |
| `call` on a held world gave the same refusal five times in one line. | It gives it once. |
| A second `dev` blamed a key in a settings file that the user never wrote. | It names `--port`. |
| `promote` said to begin a new backup. | It says archive, as the guide does. |

These were left, since each is true and only reads oddly:

- After a change of settings, `rolling-restart` ends with "This was no upgrade". The guide now says that this is as it should be.
- `found` on three new machines says that a missing voter "may hold the only copy of what this voter has lost". An empty voter cannot know that there never was a world.
- Counts of one read `1 rows`, and a purge counts the spare among "all 4 voters".
