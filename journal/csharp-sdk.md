# The C# SDK

Unity and Godot games had no client. One for them must run on Mono and under IL2CPP, decode off the game's thread, keep to a
frame's budget, and apply a million row changes a second with little garbage. No engine was at hand, and neither was NuGet.

## Which framework

The aim was .NET Standard 2.1, but its reference assembly comes only from NuGet. Mono has a 2.1 facade that merely forwards to its
own libraries, so compiling against that would not prove that nothing else was used. The .NET SDK ships the real reference assembly
of 2.0. The SDK is compiled against that, so one DLL runs on both runtimes, and `dotnet pack` needs no download. The price is
`Span`: bytes are an array and two positions. There is no test framework or JSON library either, so the tests have small ones.

As a stand-in for IL2CPP, the unit tests and the conformance suite also run under `mono --full-aot`, which fails on any method
that was not compiled beforehand. It does not strip code as Unity's linker does.

## Who holds the rows

| Option | For | Against |
| --- | --- | --- |
| Decode on the game's thread, as the Rust client does | the simplest | all of the cost is in the frame |
| The decoder keeps a second cache, and sends finished changes | the game's thread does the least | twice the memory, and the two caches part when a connection ends with steps untaken |
| The decoder knows only shapes, and queues typed operations (built) | no shared state | the game's thread looks up each key, and applies splices |

Only the third was built, and it met the target at once. In four runs on a loaded machine it applied 3.1 to 6.1 million changes a
second on .NET and 1.07 to 2.5 million on Mono, with under 9 bytes of garbage for each unless the key is a string.

The TypeScript client applies a transaction as it reads it, and undoes it on an error. Here an update is staged first, which the game
cannot see. That is possible because an update has at most one operation for each row. So there is no undo, and staging can stop at
any frame's end. A snapshot's rows are put into a new table by the decoder, compared with the old one in steps, and swapped in.
With a budget of 2 ms and 100,000 rows, the longest poll took 2.7 to 4.0 ms on .NET and 4.5 to 6.7 ms on Mono. The cause of the
excess was not looked for; the list of changes doubles in one step, and the collector stops both threads.

Rows are structs, and a field is described by a lambda that returns a reference to it. The bindings are then only declarations, and
one reader serves generated rows, rows with fewer columns and dynamic ones. A key is its encoding in a struct, so no key type needs
`Equals`.

## Answers

A `Task` resumes its awaiter on a thread that depends on the synchronisation context, and a console program has none. `Pending<T>`
is an awaitable of its own, which resumes inside `Poll`. A call's awaiter runs before the next call finishes, so a save that it makes
still holds the later ones.

On a stop the Rust client keeps its calls, while the TypeScript one rejects and cancels them. C# follows TypeScript, since an
`await` must end.

## The WebSocket and the cipher

`ClientWebSocket` does not tell which address it reached, and the datagrams must go there. Nor does .NET Standard 2.0 let it trust a
world's own authority. So the SDK frames by itself over `SslStream`.

ChaCha20-Poly1305 is written out, with limbs of 26 bits. It has no list of vectors of its own: the Rust client's trace has 34,396
datagrams that ring sealed, and the C# path must send the same bytes at the same times, and open the node's.

## What the protocol page lacked

The SDK was meant to be written from that page alone. In fact the layout of every message, and the rules for numbering, saves,
types and recovery, had to be read from the two other clients. Both are now on the page, but no client has been written from it since.

## A wrong suspicion

The first run of the suite failed one scenario on both runtimes, with the wrong kind of error for a suspended query. The SDK only
decodes that kind. The node had sent it, and "Bill a long read for what it costs in commits, and bound its moves" had mended that
meanwhile.
