# Three tests of the SDKs depended on the clock

Looked into by a model that checked the SDKs' tests for failures on a busy machine.

**`a_long_round_is_not_held_against_the_node`** had failed now and then, and was given 1 ms between its rounds by reading alone. The guess was that a round began in the microsecond in which the last had ended, and so
seemed to have heard the node. An experiment bears that out: with no gap 1,101 of 3,000 runs failed, and with 2 µs or 1 ms none did.

**Two C# tests** would fail if the machine paused for a second: `ACallIsSentByASchemaThatComesBehindAFullBacklog` and `OnlyAnUnreadOutcomeWithALabelOutlasts256LaterCalls`. They showed when the SDK's clock ran 1,000 times as fast.
Both now stop that clock, and no assertion changed. Three more failed at that speed. By reading they meet the limits of 15 or 90 s, and were left.

**Still timed.** `poll_does_not_wait_for_a_stalled_uplink` fails if a poll takes 500 ms, for whatever reason.

An untimed `poll_does_not_wait_for_a_stalled_uplink` was tried and taken back. A model that checked it found that a single long wait would pass.
