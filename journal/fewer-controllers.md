# Can overload do with fewer controllers?

**Problem.** Seven controllers answer overload. The aim was one window, one fair queue and one credit for the client, if the surge tests allowed it. **They do not.**

One build of `engine/sessions/tests/surges` had a switch for each rule. That rig is deterministic. Most rows are from one seed each of five surges: a narrow disk, feed, views and writer, and a writer with cheap calls.
With all rules, 0.6 to 2.4% of the calm players' calls were refused, where the aim is 5%, and p99 was 202 to 369 ms.

| Without | Result | Kept |
| --- | --- | --- |
| lines for costly calls, so that one queue is sifted for all | 2.4 to 6.3% refused in the four surges that it concerns, and p99 up by 25 to 47 ms | yes |
| weights from a connection's usual rate | 1.5 to 21% refused | yes |
| the window's trial of a longer way | the test of a way that grows longer fails | yes |
| running calm calls between refusals | no change in the five; with a writer that reads slowly, 15% refused and not 5.8% | yes |
| half the patience for surging callers | p99 up by as much as 21 ms | yes |
| filling the window in halves | on the narrow disk, p99 up by 13 ms and 1% fewer commits | yes |
| pauses that pass sooner once refusals stop | no change, but the rig does not look at the 2 s after a surge, which is what it is for | yes |
| limiting a surging connection before its own first refusal | no change in twelve surges, so 8fabf789 deleted it; but a writer that reads slowly then did not recover in time | yes, put back |

We had guessed that the three rules of a7fec941 were all obsolete, since they were made for a crowd of cheap calls in lines, and such calls [no longer go there](queued-writer.md). None was, and the twelve surges were too few to show that.
The opposite way to one queue, with all calls in lines, is the collapse which that page describes. The reserve for long calls, the shares of the kinds and the refusal of
calls that a limit has held were not tried: they answer other problems than a surge of the SDKs' clients.

So all but one of the rules that were tried show a gain. The known issues on surges are unchanged, and their tests still fail as expected.

## On separate machines

`surge.toml`, with a calm tenth, on 3 voters of 8 cores and 19 edges of 4. No client was dropped, nothing was refused before or after, and the audits were clean.

| Build | Commits a second in the surge | p99 to an outcome, ms | Calm calls refused |
| --- | --- | --- | --- |
| With a [module that was journalled](wake-ups.md#what-they-answered); two sets of machines | 170,000; 182,000 | 360; 444 | 1.3%; 0.7% |
| afed090d, on a third | 176,000 | 320 | 0.5% |
| b2e25857 there, while the host took 2.2 of a standby's cores | 185,000 | 729 | 0.8% |

That last run had a p99 of 143 ms before its surge, against 44, so its machines had grown worse. It does not show that a surge's p99 is no worse than before.

## At twice the writer's rate

`emberfall-writer-bench queued` kept 77% of its rate in one run on a busy machine, where it had kept 51 and 56%. Refusals share the [cheaper outcomes and undo](wake-ups.md#fewer-instructions). That run's figure for
90% load was 82%, so its baseline drifted, and it shows little. In the real surge the functions that only sift and refuse had about 2% of the writer's samples, as nodes soon limit the callers.
