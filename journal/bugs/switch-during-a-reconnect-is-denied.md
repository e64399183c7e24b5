# A switch of players during a reconnect was denied

Found by a model that tested the mends of sessions. [One of those](timed-out-device-throws-out-a-newer-one.md) caused it.

**How it showed.** A tablet was given Bob's token while Ann's Hello was on its way. Bob had signed in on a PC before that, and yet the tablet was `Denied`.

**Cause.** Ann's Welcome came after the switch, and the client took the time of her sign-in for Bob's.

**Fix.** A Welcome for the last player gives no such time, in all three SDKs.

**Tests.** `a switch of players during a Hello is a new sign-in` in TypeScript and C# failed before the fix. Rust has `a_sign_in_outlasts_a_restore_but_not_a_switch_during_its_hello`.
