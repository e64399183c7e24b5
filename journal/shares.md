# Sharing the writer by time

[One way to read](one-way-to-read.md) has since replaced much of what this says of the views.

**Problem.** Each kind of work had a rule of its own, and each pair of rules had a hole. Hooks were paced by count, so 3,000
logins of 1 ms froze everyone for 3 s. Timers took the hooks' part of a slice. An import queued ahead of the nodes' signs of life,
and so logged every player out. Hashed accounts gave strangers each other's refusals.

**Choice.** Start-time fair queueing, twice: among kinds of work, and among the senders of a kind. An `Allowance` already is a
finish tag, so whoever's is fullest goes next. A full allowance is forgotten, so exact accounts cost a small table while there is
room. An input runs as it is read unless somebody is ahead, which keeps reading ahead for the usual call.

One flat queue of senders was only reasoned about. Every login of a wave is a new sender who has used nothing, so a player would
wait for the whole wave.

The reserve for long calls stays, since no share of time keeps 20 ms calls out of the others' p99. It now begins at 5 ms, and counts
only in a crowd. Two players who made 5 ms calls twice a second had had over half refused; now 79 of 79 ran.

**Wrong guesses.**

- I counted the check of an open session as a login like any other. An HTTP player's call then waited 3.1 s behind the wave, since
  she had used 1 ms and the wave's senders nothing. Such checks are a kind of their own.
- A crowded writer still ran a call at once if its sender had used least. Its unread inputs then never ran out, and those in line
  waited 340 ms unseen. It now reads everything before it chooses.
- Every kind got a turn in each slice. Brief timers stop at a count, so by my reading an import's 11 ms call would have followed
  every 128 of them. A slice now ends when a kind stops with more to do.

**Speed.** Profiled side by side, the writer's benchmark took 3.7% more samples than before, in hashing a sender twice and in
arithmetic on durations. Both were then trimmed. The machine was too busy to time the result: pairs of runs differed by up to 20%
either way. Calls that wait in a line are not read ahead for, and what that costs an overloaded writer was not measured.
It turned out to be [a great deal](queued-writer.md).
