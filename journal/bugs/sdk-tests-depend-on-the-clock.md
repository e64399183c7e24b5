# Three tests of the SDKs depended on the clock

Looked into by a model that checked the SDKs' tests for failures on a busy machine.

**`a_long_round_is_not_held_against_the_node`** had failed now and then, and was given 1 ms between its rounds by reading alone. The guess was that a round began in the microsecond in which the last had ended, and so
seemed to have heard the node. An experiment bears that out: with no gap 1,101 of 3,000 runs failed, and with 2 µs or 1 ms none did.

**Two C# tests** would fail if the machine paused for a second: `ACallIsSentByASchemaThatComesBehindAFullBacklog` and `OnlyAnUnreadOutcomeWithALabelOutlasts256LaterCalls`. They showed when the SDK's clock ran 1,000 times as fast.
Both now stop that clock, and no assertion changed. Three more failed at that speed. By reading they meet the limits of 15 or 90 s, and were left.

**`poll_does_not_wait_for_a_stalled_uplink`** failed if a poll took 500 ms, for whatever reason. A first replacement was taken back, since a model that checked it found that a single long wait would pass.
Now a thread counts the naps of 10 ms that one poll outlasts, but only those in which the process slept or used CPU time. The game and the stall are as they were, and 30 naps fail the test. It misses collections and uninterruptible waits, so a poll of 20 s fails it too.

| Change to the program | Naps on .NET | On Mono |
| --- | --- | --- |
| None | 0 | 0 |
| The fix is taken out, which only Mono needs | 0 | 240 |
| One poll sleeps for 500 ms | 44 | 45 |
| One poll spins for 500 ms | 40 | 44 |
| The process is stopped for 1.5 s in a poll | 0 | 0 |

**`05-long-lists`** failed once in CI on C#'s polled socket, with a silent node. Beside 44 busy loops on four cores, the adapter's first connection took 1.1 to 1.4 s of the 1.5 s allowed, and its later ones under 30 ms. No live node was silent for over 650 ms.
So the likely cause is the loading of .NET's HTTP stack, which the adapter now does before it makes its client. The first connection then took under 160 ms. The failure itself did not repeat.

**`09-saves-in-use`** fails with an unexpected snapshot if the program is built again while the scenarios run. A restarted node then has another build, and rightly resumes no cache.
