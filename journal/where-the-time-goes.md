# Where the peak's time goes

## The question for separate machines

On one machine the peak holds 50 ms, and on separate machines it does not. One machine cannot show why, because its nodes share one clock, one host and a network without limits.
So we ask of the smallest cluster that has the peak's 96 server cores: how long does each step of a change take, beside the least that it could take, and why are the last players last?
We ask it before changing anything for slow machines, and again afterwards, in turn with 0.4.0.
