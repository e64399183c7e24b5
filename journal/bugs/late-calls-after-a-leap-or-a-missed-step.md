# Calls ran late after a leap of a node's time, or a step that a node had missed

**Found by** the simulator, in the seeds 500000163 and 6500000144. The calls were 202 and 106 ms late, but either cause can make a call late by seconds.

## A leap

**Cause.** The node's steady clock jumped by 7 s, so it told a time that the writer had not reached. A call was then held up on its way to the writer, and still had 7 s to live there.
A node that sees the voters' clocks go forward before the primary does has the same fault. That had been taken for this seed's cause, until a trace showed the jump.

| Option | Result |
| --- | --- |
| Always go by the last time in the log | Only reasoned about. Every call would expire early by its node's lag. |
| Tell no leap until the log shows it | Only reasoned about. A quiet world's log never would. |
| Count a long step of the steady clock for 1 s, as the writer does | Only reasoned about. An ordinary pause of a node would expire calls early. |
| Take a leap off each expiry until the log shows it | Chosen. A step of the steady clock is a leap only if the machine's wall clock has not moved with it. |

**Cost.** For 3 s after a leap, calls expire early by the least age at which records reach that node, and for as long as that age is over a second. In a world that has logged nothing since a leap, the first call can be refused early by the whole leap.

**A mistake.** A node's first reading of the clocks counted as a leap too. A model that tested the mend restarted an edge beside syncs of 1.1 s, and all 20 calls with 1 s to live were refused.
It no longer counts, which `records_that_reach_a_new_node_late_expire_no_call` tests.

**Left.** A jump of the steady clock by under 250 ms goes unnoticed, and so does one that the machine's wall clock shares. So does a step forward in the half second before a node's first reading.

## A missed step

**Cause.** A restart cost the world 228 ms. An edge that was cut off went on telling the old time for a second, and its client then took a call to another node.
That node took a step off only the readings from before it had itself heard of the step.

**Mend.** It now also takes the step off other nodes' readings of the next 30 s, until the client's second `Ping` shows that it has had a `Pong` to compare with.
Without that end, a client that keeps a good reading from a nearer node would have its calls refused for a minute.

**Cost.** In those 30 s, a client that changes nodes has its calls expire early by the step, for about a second. A world whose clocks were never set back loses no step.

## With faults of single clocks

A model that read the mends noticed that these seeds still left out wrong clocks on single machines, and excused every call of a client that had restarted.
Those faults are back, and a saved call is excused only in a run whose clocks have stepped. A jump of any wall clock counts as such a step, since it may be the sole voter's. Two of 400 seeds then had late calls.

- In 500000153, an edge's time leapt by 30 s before it heard that the world had lost 3 s, so it took too little off. A new era now has a large leap measured anew.
  Doing that for any leap expired a call 0.9 s early in 2500000033, with no clock at fault, because the era's record came late to a node that had just started.
- In 500000002, the only two running voters' clocks were a year apart, so the world lost its outage without ever being ahead. A node that starts while the clocks differ by over a second now distrusts earlier readings too.

Of 1,800 further seeds, none had a late call. Five had an early one, each after the sole voter's clock had gone wrong. That is the known refusal after a step forward, so the check now counts it as a step.

## Early refusals that are left

A model that recorded clients found calls refused for 25 s and more, after the clocks had been set back and put right. The node takes off what the world lost since a client's reading, and credits no step forward.
The client keeps that reading while later round trips are longer. Having the SDKs take the next reading after each expiry was only reasoned about: expiries come in stalls, when that reading is the worst. No mend was tried.

## Tests

`a_call_expires_on_time_though_its_nodes_time_has_leapt_ahead_of_the_writers` and `a_call_expires_on_time_by_the_reading_of_a_node_that_had_missed_a_lost_step` fail without the mends.
So do `a_call_expires_on_time_if_the_world_loses_a_step_behind_its_nodes_leap` and `a_call_expires_on_time_after_an_outage_that_two_clocks_could_not_measure`.
The fixed seeds with lost time are now 200 of each kind in place of 80. With the faults of single clocks, the first two seeds draw other runs than they did.
