# Repeated stalls kept players online for ever

**Found by** a model that tested the core.

**How it showed.** A game had 20,000 timers of 1 s, and the primary's disk stalled for 1.4 s every 7 s. Calls committed and there was no election, but three
players whose game had died were still online after a minute.

**Cause.** Each stall ends in a backlog of timers, and inputs are held until it has fired. Since a client's return was among them, the end of any backlog gave every
session a whole new grace period, also after a backlog of a few milliseconds.

| Option | Outcome |
| --- | --- |
| A new period only after a backlog of over a second | Reasoned only. Longer backlogs that repeat would keep the same ghosts. |
| No new period, since a dropped session expires only once the inputs before its deadline have been read | Tried first, and wrong: see below. |
| Count no time of a backlog toward any period | Chosen. Leases stand still meanwhile, and the writer keeps the lengths of its last backlogs for dropped sessions. |

A backlog whose queue overflows may have dropped a client's return, so that case alone still gives everyone a new period.

**What failed.** I had thought only of sessions whose connection had dropped. A model that tested the first mend killed the primary before a backlog of 22 s
(`backlog-logs-out-players-who-came-back`). Its players turned to other nodes at once, but their Hellos were held while the dead node's lease ran out, and they were logged out and in again.
A Hello that has been read may also still wait for its turn.

**Cost.** Where one backlog follows another, players who have gone stay online longer. A model that tested the timers (`backlogs-keep-dead-players-online`) had 20,000 and 40,000 timers on syncs of
1.3 and 1.5 s, and they left after 29 and 34 s. The manual had not said that backlogs add to the 10 s.

**Tests.** In the writer's `outages.rs`: `short_backlogs_keep_no_player_online_who_has_gone` shows the bug, for a dropped connection and for a silent node.
`a_long_backlog_logs_out_nobody_whose_word_waited_for_it` holds what the old rule was for, and `the_time_of_a_backlog_is_no_part_of_a_grace_period` fails with the first mend.
