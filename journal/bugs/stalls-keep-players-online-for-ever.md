# Repeated stalls kept players online for ever

**Found by** a model that tested the core.

**How it showed.** A game had 20,000 timers of 1 s, and the primary's disk stalled for 1.4 s every 7 s. Calls committed and there was no election, but three
players whose game had died were still online after a minute.

**Cause.** Each stall ends in a backlog of timers, and inputs are held until it has fired. Since a client's return was among them, the end of any backlog gave every
session a whole new grace period, also after a backlog of a few milliseconds.

| Option | Outcome |
| --- | --- |
| A new period only after a backlog of over a second | Reasoned only. Longer backlogs that repeat would keep the same ghosts. |
| Lengthen the period by the backlog's time | Reasoned only. It needs a record of past backlogs, or fails when they take half of the time. |
| No new period | Chosen. A dropped session already expires only once the inputs from before its deadline have been read, held ones included. |

That left two things that the new period had covered. A node's sign of life was held too, so it now overtakes the backlog; it runs no logic. And a backlog whose
queue overflows may have dropped a client's return, so that case alone still gives everyone a new period.

**Cost.** None that is known.

**Tests.** In the writer's `outages.rs`: `short_backlogs_keep_no_player_online_who_has_gone` shows the bug, for a dropped connection and for a silent node.
`a_long_backlog_logs_out_nobody_whose_word_waited_for_it` holds what the old rule was for.
