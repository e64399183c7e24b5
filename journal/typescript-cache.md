# What a row change costs in TypeScript

The SDK must apply 500,000 changes a second, and a slow machine managed 367,000. It may not compile code of its own,
since a page's content security policy can forbid that.

Figures are millions of changes for each second of processor time, from `npm run bench` on one core of an AMD EPYC VM
with Node 20, while builds kept its other cores busy. Runs of one build differ by a quarter, so builds were alternated.

## Where the time went

Half was the garbage collector's. A change allocated about 700 bytes, and each collection copies every row that has
changed since the last. Most of that was not rows: two empty lists for each transaction, room for 17 changes at the
first `push`, a view of the tag, and a string for each character of a name. Next came the `Map`, which hashes a
`bigint` through a call into the runtime, and needs 32 digits built before it can find an identity. Last, `{ ...row }`
at one place in the code serves all tables, and so takes V8's slow path.

The benchmark hid the worst case, since it had no identity key. It also ran for 0.25 s, a third of it compiling. It now
has six kinds of key, a real socket, and runs five times as long.

## Options

| Without a socket: worst and best | Runs | `u32` | `u64` | Two columns | Random `u64` | String | Identity |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 4 | 2.0-2.4 | 1.6-2.1 | 1.4-1.8 | 1.3-1.9 | 1.3-1.6 | 0.8-0.9 |
| Less garbage, generated copying, and still a `Map` | 4 | 2.8-3.5 | 2.0-2.4 | 1.6-2.2 | 2.6-2.8 | 1.7-2.6 | 1.6-2.3 |
| The same, with a table keyed by the key's bytes (built) | 4 | 3.3-3.8 | 3.0-3.3 | 2.5-3.1 | 2.5-3.1 | 2.6-2.8 | 2.5-2.9 |
| That, without generated bindings | 1 | 3.0 | 2.8 | 2.6 | 2.1 | 2.0 | 2.2 |

The second row is the commit "Cut the TypeScript cache's garbage, keeping decoded keys in a Map". Through a socket, the
first row is 0.6 to 1.8 and the third 1.8 to 3.3.

A process that may use 20 cores is charged more, probably for the collector's other threads. Over three runs and all
keys it went from 0.4-1.5 to 1.2-2.5, and through a socket from 0.4-0.8 to 1.0-1.9.

The table of bytes has two prices. `get` must encode its key, so it fell from 15 to 22 million a second to 6 to 16;
only a key of two columns gained. And rows lost their order of arrival, which the Rust client never had. It was chosen
because no kind of key is slow in it, and a look-up still costs under half a change.

## Copying a row

Six ways to copy in shared code took 75 to 130 ns, with two fields changed; code written out for the table took 42. So
the bindings carry that code.

It was a literal at first, and one run in three was a quarter slower. V8 watches each literal, saw that all of a
snapshot's rows survive, and then made every later row in its old generation. I guessed that a second literal for
inserts would cure that. It did not: the first few changed rows all survive too. V8 does not watch constructors, so
the bindings have one, whose objects are given the plain prototype.

Making each transaction's tag at once, as a view or as a copy, cost about 15%, so `tag` is a getter.
