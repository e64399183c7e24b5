# Holding the SDKs together

Rust, TypeScript and C# each have their own code for calls, saves and resuming. The written scenarios cover what somebody thought of, and
real clusters cannot repeat an order of events.

| Option | Verdict |
| --- | --- |
| Record the Rust client, and write a player in each language, as for datagrams | Each player would need a decoder and the rules for what may differ. |
| Run both adapters in step, and compare in Rust | Chosen. An SDK adds only a stopped clock and a scripted socket, of about 50 lines. |

The testkit's node answers the Rust client. A seed mixes calls, cancels, saves, changes of queries, look-ups, switches of player, closes, cuts, expired streams and restarts from a save.

Comparing bytes failed at once, and for no fault: the SDKs name a saved call's types differently, order a Hello's queries differently, and keep different marks on calls
that have no number. So messages and saves are compared decoded. Two differences in behaviour appeared, both during a logout. Neither loses anything, so the conformance suite's
README lists them, and the traces avoid them.

With the clock stopped, the traces say nothing of timeouts, heartbeats, expiry or moves. They also have no publish and no limit on calls.
