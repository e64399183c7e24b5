# A panic inside `core` names no line of the game

Found by a model that wrote a game as a studio would. **Still open.**

**How it shows.** Subtracting two `Duration`s panics in `core`, and the log names only that file. A missed deadline names no place at all.

**Tried** in e4e609f9, and removed in the commit that added this page: keep the module's line tables, and let wasmtime capture 32 frames with their lines at every trap.
A panic then logged `in misbehave at src/lib.rs:169`, inlined functions included. A deadline in an empty loop gave only the line of its `#[call]`.

| | Before | With backtraces |
| --- | --- | --- |
| A panic, on the writer's thread | 55 µs, in an earlier release build | 11 ms, in three runs of 1,000 with a debug build on a busy machine |
| A small module | 122 KB | 608 KB |

Any player who finds a panic could so hold up the writer. The likely cause is that wasmtime reads the tables anew for each frame; that was not profiled.

**Not tried.** Capture only now and then, with `WasmBacktrace::force_capture` in the panic's request and the deadline's callback. Or log the frames' offsets alone,
and look their lines up on another thread.
