# A shorter way from a call to its result

## The question for separate machines

One machine has no links to speak of, and there the session threads decide. So only separate machines can tell whether an own result now takes
half as long at the peak, whether the primary bears a packet from every edge, and what pace of the feed is best. The layout is the one that measured
afed090d: 3 voters of 6 cores, 20 edges of 4, 20 machines of bots and a coordinator. With fewer edges they would be the limit themselves.

The first answer was no gain at all, with 1.9 ms for each link where an idle round trip can take 1. So a second round asks what the links cost by themselves,
and how much of the rest is BBR's pacing, the number of packets, and waking threads.
A third asks whether surges and stalling edges do no worse than before, which has only ever shown there, and a last one gives the figures.
That one also asks why a surge made a third fewer commits than under afed090d.
