# A shorter way from a call to its result

## The question for separate machines

One machine has no links to speak of, and there the session threads decide. So only separate machines can tell whether an own result now takes
half as long at the peak, whether the primary bears a packet from every edge, and what pace of the feed is best. The layout is the one that measured
afed090d: 3 voters of 6 cores, 20 edges of 4, 20 machines of bots and a coordinator. With fewer edges they would be the limit themselves.
