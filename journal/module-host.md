# Running modules

**Problem.** The writer has about a microsecond for a call, and a call makes five to ten requests of the store. The
sandbox must cost a small part of that, yet stop an endless loop in about 20 ms, and not fail calls because the machine
is busy.

Figures are from `cargo bench -p worldkeep-logic` on a 32-core AMD EPYC VM that other builds were using (load average 25
to 60). The two hosts take turns within a run, so their ratio is worth more than the times.

## The boundary

One import carries every request as bytes, and the native host serves the same bytes through the same code. So the test
kit and the simulator exercise what production runs, and native against WebAssembly measures the sandbox alone. Buffers
are reused, and table numbers are constants from the `module!` list.

| Call, with its transaction | Native | WebAssembly |
| --- | --- | --- |
| Empty | 63 ns | 112 ns |
| Two reads, two updates, an event and a tag, on 100,000 accounts | 1,163 ns | 1,445 ns |
| A panic, with the new instance | 5 µs | 55 µs |
| The whole writer on Emberfall's mix, 3 million rows | 331,000 calls/s | 299,000 calls/s |

That is 0.80 of native speed on the small call and 0.90 on the game, so the cheaper boundaries below were only reasoned
about: batching requests, which needs the module to know its reads ahead, and mapping the store into the module's
memory, which gives up the checks.

Scans return all their rows at once. A cursor would save copying rows that a loop never reaches, but it needs rules for
rows that the loop itself changes, and a crossing for each batch. `limit` covers the first case.

Registering tables at link time would spare the `module!` list. It was not built: numbers would be known only at run
time, and two modules in one test binary would share one registry. The compiler reports anything that the list lacks.

A tag now travels with the reply, which spares one crossing in four on Emberfall's mix. A module that sends it as a request
still runs. Inside WebAssembly the host is called directly, not through a trait object.

Forcing the codecs inline, and building with one codegen unit, saved no time that five builds side by side could show
(828,000 to 870,000 calls a second on average, with up to 130,000 between runs of one build).
The large module below grew from 3.4 to 4.7 MB, and its build from 48 to 81 s. The commit "Let the compiler decide
what a module inlines" took both out again: 3.7 MB and 40 s.

## The deadline

| Option | Why not |
| --- | --- |
| Fuel | counts instructions, so time in the store's requests is free; not built |
| Epochs against the wall clock | a descheduled writer fails innocent calls; not built |
| Read the thread's CPU clock for each call | a system call for each call; not built |
| Epochs, reading the CPU clock only when a tick lands in a call | chosen |

A call's time counts from its first tick, so an endless loop stops after 20 to 22 ms: 21.2 ms on average.

The ticker sleeps when nothing runs. It leaves the epoch past the deadline, so the next call is interrupted at once and
wakes it. The first design, one tick for each wake-up, has a race: if the writer is descheduled inside its callback, the
tick comes before the new deadline is set, and nothing ever stops the loop. So a call that has seen a tick holds a
demand for more until it ends.

## A large module

A generated module of 350 tables and 680 calls is 3.4 MB. It publishes in 2.5 s, nearly all of it Cranelift on one
thread (10.5 s once, at a load average above 30). Parallel compilation is off, so that a publish takes one core from a
node that is serving. A code-only publish held the writer for 7 ms (20 ms once, under that load).

Building it takes rustc a minute or more, which is the real wait in `worldkeep dev` at that size. Two guesses at the
cause were wrong. It is not link-time optimisation: cold builds took 97 s with fat LTO, and 102 to 133 s with thin LTO or
none, at a higher load. Nor is it the SDK's code being inlined into each call: keeping one copy for each table took only
4% off the module. Half of its bytes are the calls themselves.
