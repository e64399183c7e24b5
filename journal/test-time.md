# Where the tests' time went

`.ci/run` took 38 minutes on 32 cores, so it was rarely run. All figures below are from such a machine while other builds ran on it,
with a load between 20 and 190. CPU times are therefore on the high side.

## Causes

- **Everything ran in turn.** `cargo test` ran 69 programs one after another, and the outside check, the browser and three C# runtimes followed.
  Most of those wait on clusters' timeouts. The check's 13 chapters add up to 11 minutes, and one pass of the conformance suite, of five, takes 90 s.
- **The program was built several times.** Cargo unifies features over the packages that a command names, and each suite named its own.
  Now all ask for the whole workspace, and choose targets. Dev-dependencies' features count only if some test or example is built, so one always is.
- **Four scripts of known issues had a release build to themselves**, of 3 minutes. Three show their bugs with the debug program, which is optimised.
  The fourth did not in its one run, but it was already listed as intermittent.
- **Each build of a game compiled the module SDK from nothing**, which is right for a publish. The command's nine games also had a target folder each,
  with its own `syn`. With a process for each test, that would have been hundreds of builds. `test_game` goes by file times, and keeps the module for the run.

## What a run costs now

From a fresh clone, with the tools installed, it took 9 minutes 13 s and 172 CPU-minutes. Two of the C# runtimes stopped early in that run, at a real bug.

| Step | Seconds | CPU-minutes |
| --- | --- | --- |
| The build, of which two thirds are dependencies | 186 | 64 |
| rustfmt and clippy, beside it | 113 | 10 |
| Then, side by side: Rust | 252 | 60 |
| The outside check | 202 | 17 |
| Web, with the browser's four files still in turn | 366 | 10 |
| C# | 320 | 4 |
| Known issues | 93 | 6 |

Three steps came later, and were timed alone from nothing: the check for Windows and macOS takes 17 CPU-minutes, the Bevy plugin 5, and the C library 2.5.

Over half of the Rust tests' CPU goes to the seeded simulations of the cluster, the views and the sessions. Their profiles are flat.

## What did not help

`opt-level = 2` for all dependencies also optimises macros and build scripts, and those seemed to be a fifth of the build. The guess was that
level 1, with level 2 for five crates, would save a quarter. It took 59 CPU-minutes against 64, on a busier machine. That did not justify slower nodes in every test.

Emberfall's 13 tests of its audit shared one recorded run. Each now plays its own, which costs 3 CPU-minutes in all. Merging them would hide which one failed.

## Ports

A reserved port came from the system, and only its TCP half could be held. Any client's UDP socket could be given the other half before the node bound it.
Ports now come from below the system's range. The holder binds without `SO_REUSEADDR`, which fails beside any other holder, and sets it afterwards, which lets the node in.

## protobuf

raft 0.7 depends on protobuf 2 with either codec, so it cannot be dropped. The advisory is about parsing. raft parses in two places, both for a
proposed change of membership, and nothing here makes an entry of that type. With the advisories of 1 January 2027, the only other findings were two unmaintained crates.

## At a load of 200

A run as an ordinary user, with seven times more work than cores, failed in one way that seems due to the load. The first request to a world that had just been
opened got "the primary did not answer in time". A node serves before it has compiled the module, and the request probably waited for that; no log was kept to prove it.
Tests that open or restore a stored world now wait until it has compiled.
