# Calls missed their expiries in seven of 7,500 seeds

**Found by** the simulator, in two sweeps of seeds with lost time. None was the checker's mistake.

## A node that had no client yet (mended)

In 541003294 and 541005796, calls ran 733 and 716 ms late.

**Cause.** The clocks were set back and all voters lost power, which cost the world 1 and 2 s. An edge measured that step, but kept steps only once it had welcomed a client, and it had had none.
A new node distrusts old readings only if the world is ahead of the clocks, and the outage had used up that lead. So a client that came from a voter kept its old expiries.

**Mend.** Such a node now keeps a step too, if it has read the voters' clocks and the step exceeds the vagueness of that reading by 70 ms. A smaller step is still missed there.
It does not while its log says that the world runs slow, because a node that replays an old slowdown would take its own lag for a step. The early refusals after a lost step now happen on those nodes too.

**Test.** `a_call_expires_on_time_on_a_node_that_had_no_client_when_the_world_lost_a_step` fails without the mend, and both seeds pass with it. Of 1,500 new seeds two fail, with the mend and without. They are the next two cases.

## Another node's leap (open)

In 542000029, a call ran 297 ms late.

**Cause.** The steady clock of an edge that was cut off jumped by 427 ms. The edge took that leap off each expiry, but still told the leapt time. Its client took a call with that reading to a voter, which knew of no leap.

No mend was tried. `no_call_is_late_by_another_nodes_leap` is expected to fail.

## A primary behind its edges (open)

In 542000203, a call ran 154 ms late.

**Cause.** The voters that had restarted read only two clocks, 600 s apart, so the world lost 1.3 s of its outages. An edge still went by the right time. Its own reading neither fell nor leapt, so it took nothing off, and a power cut then held the call up.

No mend was tried. `no_call_is_late_under_a_primary_that_is_behind_its_edges` is expected to fail.

## A node that catches up with a slow world (open)

In 541003834, a call ran 210 ms late.

**Cause.** While the world runs slow, a node goes by the last time in its log. A voter that had been cut off got an old record, and its reading fell by 1.1 s.
A call then came with a reading that the node could not name, so the node put its deadline that much too far ahead. Two changes of primary cost the world more time, and the renewed expiry went by that deadline.

Counting such a deadline from the node's highest reading was only reasoned about. That reading stays too high long after a jump of the node's steady clock, so it could refuse sound calls. No mend was tried.
`no_call_is_late_on_a_node_that_catches_up_with_a_slow_world` is expected to fail.

## An allowance with no room (open)

In 541003008, a call ran 100.016 ms late, with no fault at all.

**Cause.** After a slow login, the client put its expiry 100 ms above its lower bound, which is all that the promise allows. Its node's time was 20 ms ahead of the writer's, and the Welcome's way took a little less than that.

A smaller allowance in every SDK would leave room, but would refuse calls earlier on slow links where no clock is at fault. No mend was tried. `no_call_is_late_after_a_slow_login` is expected to fail.

## An early refusal (known)

In 541004304, a call was refused 596 ms early. A voter that had restarted had read only two clocks, of which one was a year wrong. So it distrusted all earlier readings, as [an earlier mend](late-calls-after-a-leap-or-a-missed-step.md#with-faults-of-single-clocks) has it do.
The checker does not excuse that, and was left as it is.
