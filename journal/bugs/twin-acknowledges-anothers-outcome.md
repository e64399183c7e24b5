# A twin acknowledged outcomes that the other tab still needed

It has no script. The models that built the SDKs saw it under load, and admitted it in [whose-outcome.md](../whose-outcome.md).

**How it showed.** While two tabs with one save evicted each other, calls that had committed ended as unknown.

**Cause.** The tab that took the stream over was sent the other's outcomes, did not know them, and acknowledged them with its next call.

**Options.** Only the last was built.

| Option | Trouble |
| --- | --- |
| Leave them until they shut the window | Acknowledgements are cumulative, so all later ones stay too. Past 512 KiB the world refuses the stream's calls. |
| Leave them for some seconds | A busy client meets the same limit, and the Rust client's stream has no clock at that point. |
| Leave them until they and the later ones come to 32 KiB, or 128 outcomes | Chosen, in all three SDKs. |

With the TypeScript SDK, four players each duplicated a tab ten times while both tabs kept four calls in flight. Before, 162 of 4,385 calls ended as unknown.
After, 19 of 4,223 did. That is one run of each, on a busy machine. Those 19 were not traced. A twin that is made from a save still acknowledges, in its Hello, all
that the save counts as settled.

**Cost.** A lone client that is reloaded from an older save meets such outcomes too. The world then keeps up to 32 KiB more for it, and sends them again at a reconnect.

**Test.** The scenario `09-twins-outcomes`, which failed in TypeScript before the fix.

**Taken back.** In a full world that cost was [a hang](reloaded-client-waits-for-its-own-acknowledgement.md), so the mend and its scenario are gone. A twin may again be told
that its outcome is unknown.

It was later [mended in another way](duplicated-tab-loses-outcomes.md).

**Why it stayed.** The promise is that an outcome is kept until it is acknowledged, and it is the stream's owner who acknowledges here. No node can tell a twin from a restart: both bring the
same token and the same save, and a crashed client's connection looks alive for as long as a sleeping tab's does. A restarted client must be able to acknowledge what its earlier process never
saved, or it hangs as above. Had it left for a new stream instead, every reload would leave a stream behind for an hour, and an identity may hold only so many. The other tab's call has run
once, and "unknown" is no wrong answer.

## Other ways to lose an outcome, which stay

These were judged by reading. None gives a wrong answer, and each says what it does not know.

| Case | Why it stays |
| --- | --- |
| A save is over half an hour old, and its stream is gone | A twin may have run the call since. The world has no record left, and "unknown" is the truth. |
| A crash just after an automatic acknowledgement | The game let the world forget. Manual acknowledgement is the way to be sure. |
| HTTP keeps a stream's last 64 outcomes | HTTP has no acknowledgement, so something must bound them. A worker that repeats its one open call never meets the bound. |
| A repeat of an HTTP call that ran under 0.1.0 gets `gone` | That release did not record which call ran, so its outcome could be another call's. A look-up still has it. |
| An ID that is skipped after a failover ends its stream | It looks like a worker that is ahead of a rollback. Letting it go on could run a call twice. |
| A look-up of an erased stream stays `pending` | It looks like a node that lags. A cancellation gives a final answer. |
| A virtual machine's stall counts as a call's time, and fails it | The deadline already goes by the thread's CPU time, and a host that hides its pauses is counted in that. The call changed nothing, and is told so. Capping what one tick may add would let a long call run on whenever ticks come late. Not tried, for want of a virtual machine to stall. |
