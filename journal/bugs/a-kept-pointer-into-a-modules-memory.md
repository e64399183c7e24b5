# A kept pointer into a module's memory

**Problem.** Commit b9e3bd95 looked up the module's memory once, and forgot it whenever the limiter was asked about growth. A model that tested it read wasmtime 48's page on `Memory`,
which says that "even holding a raw pointer to memory over a wasm function call is also incorrect". The pointer also came from a `&mut [u8]`, while
the module and the journal of statics went on writing through others, which Rust's rules for aliasing forbid.

**Nothing was seen to go wrong.** On real nodes under `ulimit -v`, calls grew a memory past its reservation of 64 MiB, to 230, with requests in between.
They committed, were rejected, panicked and met the limit as they should. But the sandbox rested on the order in which wasmtime calls its limiter.

**Mend.** Each request asks wasmtime again, and the unsafe code is gone. That commit gained 4.5% with three other changes, so this costs no more than that.
A new test has a request and a reply use memory that their call has just added. It would also pass with the old code, and guards against the next such shortcut.
