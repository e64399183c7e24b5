# A panic inside `core` names no line of the game

Found by a model that wrote a game as a studio would.

**How it shows.** Subtracting two `Duration`s panics in `core`, and the log names only that file. A missed deadline names no place at all.

**Tried** in e4e609f9, and removed in the commit that added this page: keep the module's line tables, and let wasmtime capture 32 frames with their lines at every trap.
A panic then logged `in misbehave at src/lib.rs:169`, inlined functions included. A deadline in an empty loop gave only the line of its `#[call]`.

| | Before | With backtraces |
| --- | --- | --- |
| A panic, on the writer's thread | 55 µs, in an earlier release build | 11 ms, in three runs of 1,000 with a debug build on a busy machine |
| A small module | 122 KB | 608 KB |

Any player who finds a panic could so hold up the writer. The likely cause is that wasmtime reads the tables anew for each frame; that was not profiled.

**Mend.** The build reads those tables once, and replaces them with a map of the game's own lines. That is exact only at calls, aborts and the starts of functions and loops, since a backtrace can point nowhere else.
A loop takes the first line inside it, which mended the empty loop. The rewriting for statics moves the map's offsets along. A trap then costs wasmtime's walk over the frames, and two binary searches for each.

| On a busy machine | Before | Now |
| --- | --- | --- |
| A panic in a game with statics; without | 3.5; 84 µs | 13; 109 µs |
| A module of 350 tables | about 4.4 MB | 4.5 MB, or 17.4 with the compiler's tables |
| CPU time to build it from nothing and read its schema, in one run | 115 s | 164 s |

The two columns were not run in turn. Capturing only now and then, and looking lines up on another thread, were only reasoned about: both would keep the large tables in every log and backup.

The backtrace was first part of the log line's text, which broke two tests that compare that, as a game's may. It is now a field of its own. The test kit's native host takes the standard library's backtrace.
