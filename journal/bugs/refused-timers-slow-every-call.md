# Timers that waited for memory slowed every call

Script: `refused-timers-slow-every-call`. Found by a model that tested the new bounds on memory.

**How it showed.** A game with a lazy static of 3 MB, a table that had stopped growing, and 2,000 timers that add to it. Players' calls that add nothing fell from 4,499 to 2,124 in 8 s.

**Cause.** Since `refused-call-keeps-statics` each refusal dropped the module's instance, and the next entry built the static again. Timers are tried each second. Players' refused calls and logins did the same.

| Option | Result |
| --- | --- |
| Retry timers less often | Only reasoned about. Their first firings, and players' calls, cost as much as before. |
| Put off a call's other firings without running them | Only reasoned about. Those that would fit wait too, perhaps for minutes. |
| Copy the instance's memory before each call near the limit | Only reasoned about. Every call would pay for megabytes. |
| Keep the spoilt instance, and try a refused entry there first | Chosen. A trial that is refused spoils nothing more. One that is not is undone, and the entry runs on the instance in use. |

The retired instance goes after a second, so its statics cannot get an entry refused for longer. The script gave 2,685 calls against 3,219, on a machine with a load of over 60.

**Cost.** A second instance, of 64 MiB at most. For a second after a refusal, entries of that call which fit run twice. Each call that is being refused still costs one new instance a second,
and so does each refused logout in a world that is far past its limit.

**Tests.** `many_refusals_cost_few_instances_and_hold_up_no_call_that_fits` in `crates/writer/tests/all/memory.rs`, and `a_retired_instance_keeps_its_statics_to_itself` in `crates/logic/tests/all/sandbox.rs`.

**Since then.** The host can [undo an entry's writes to statics](../statics.md), so the retired instance, its trials and both tests are gone.
