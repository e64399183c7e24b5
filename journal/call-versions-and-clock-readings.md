# A call names its clock reading, and a result its version

**The problem.** Three known bugs had one cause: a node or an SDK had to guess something that the other end knew.

- [A result's new field read as its default](bugs/updated-client-reads-a-bonus-of-zero.md), because a result had to be in the version that the call's save named.
- A call that was saved before its own release was published was refused as unknown, for the same reason.
- [A call ran up to a second late](bugs/call-runs-late-after-a-slow-login.md) while world time ran slow, because the node assumed that the client went by its last `Pong`.

Each had a test or a script that was expected to fail. The journal held that the first needed a change to what the world stores. That was wrong: a kept outcome already has its call's id.

## Versions

Only the last option was built. The others were judged by reading.

| Option | Trouble |
| --- | --- |
| Answer every call in the current version, and name it | The world would no longer convert a result for an older client, or undo a call whose result does not fit. Every outcome would carry an id. |
| Let the client infer the version from the last `Schema` | A connection that is catching up gets a new schema before its older outcomes. |
| Look the version up with `Lookup`, which every node answers | Outcomes are reported in order, so all later ones would wait for a round trip. |
| List versions in the Welcome, and add another mechanism for live outcomes | Two mechanisms for one fact. |
| Only a call that its version does not serve *floats*, and one message names the version | Chosen. Ordinary calls and their live outcomes keep their bytes. |

This replaces the flipped bit 30 of the mark, which SDKs now only read. An earlier attempt let a twin of an older release buy twice, so saves have a new last field, which older SDKs refuse.

**Rolling upgrades.** Inputs between nodes have no lengths, so a primary of 39af10a5 could read no new field. The flag therefore shares the byte of the call's weight, which is at most 16.
That primary answers in the version that was asked for, and the node names that one. A node of 39af10a5 names none, so a client that cannot be sure reports the result as undecodable.

**A wrong guess.** d92f99ad moved a floating call to the newest version that took its arguments. For an old client whose argument had been dropped, that was a former version, so the call failed where it used to be refused as unknown.
The conformance scenario `12-new-release` found it. A call now moves only to the current version.

## Clock readings

A client's bounds on world time outlast its connection, so the reading behind an expiry may have come from another node, or through a save. A number for each `Pong` would not do. The call names the reading by its time,
as the milliseconds before its expiry, which usually takes two bytes.

If that is one of the last two readings of this connection, the node corrects the expiry exactly as before. Otherwise it works out what the world has lost since from where its last eight slowdowns ended.
It then assumes the worst of what it could not see: 70 ms before it noticed a slowdown, and all the time before it welcomed its first client. So such a call may be refused early, but only in a world whose clocks were set back.

**What is left.** Clients of 39af10a5 and earlier name no reading, so the node still guesses for them.

**A node that starts later.** Such a node used to know nothing of a slowdown that had ended, so a call with an older reading ran late there: by 400 ms in the test.
Assuming the worst on every new node would have refused calls early after each rolling restart. So the writer now notes in a counter, once a second while its time runs slow, until when it does.
A new node assumes the worst only between the call's reading and that time. Keeping each slowdown's exact loss would refuse fewer calls early, but needs a list in the world for a case that takes two wrong clocks and a restart.

## Cost

The writer masks one byte and takes one more branch for each call. `emberfall-writer-bench --players 5000 --seconds 2` ran alternately with and without those, on a busy machine.
The difference is within the noise. These are thousands of calls a second:

| Logic | Without | With |
| --- | --- | --- |
| WebAssembly | 662, 656, 592 | 629, 701, 565 |
| Native | 820, 736, 687 | 756, 672, 735 |

A node also makes one comparison for each outcome, and sends about four more bytes for each that it repeats. That was not timed.

**Tests.** `floating.rs` and `time.rs` in the sessions, and `later_versions.rs` and `expiry.rs` in the Rust client. Half of the connections of the outside check float all their calls.
