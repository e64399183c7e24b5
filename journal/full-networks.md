# Holding frames for a network that is nearly full

## The questions for separate machines

There a packet costs far more than on loopback, and the edges' networks pass about as many as the edges send. One machine cannot show how such a network's delay
depends on its load. So the first round holds frames for a different fixed time on each of 20 edges, and asks which hold gives the least p99, and what a node could measure to find it.
Later rounds ask whether the rule that comes of this finds that hold, how it compares with afed090d, and how few cores then hold 50 ms.
