# An older device threw out a newer one after a restore

Found by a model that tested the mends of sessions, and checked my changes to the simulator.

**How it showed.** A phone was offline, and its player signed in on a PC. The world was restored from before both. The PC came back by itself, and then the phone did and threw it out.

**Cause.** After `OtherWorld`, a client forgot the time of its sign-in. The simulator's seed 3000000502 had pointed there, and I wrongly changed the check to let either device win.

**Fix.** Only a stop or a switch of players ends a sign-in, in all three SDKs. The simulator's check no longer has any exception for `OtherWorld`.

**Tests.** `a sign-in outlasts a restore` in TypeScript and C# failed before the fix. Rust has `a_sign_in_outlasts_a_restore_but_not_a_switch_during_its_hello`.
