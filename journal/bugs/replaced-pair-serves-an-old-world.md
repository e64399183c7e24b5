# Two replaced machines served an old world beside their successors

Found by a model that wrote a test for the [argument](../what-voters-cannot-tell.md) that "a successor that reaches any of them passes on the roster". I expected the test to pass. It has no script.

**How it showed.** Voters 4 and 5 have replaced 1 and 2, and keep running. Machines 1, 2 and 3 start from disks and files of before that. With every link working, voter 2 served the old state. In a second test the
successors reached voter 3 only later. It learned the roster, and voters 1 and 2 went on serving.

**Causes.** A roster travelled with the routine query, twice a second, and the restart rule takes about 15 ms. And a voter that learned of the replacements hung up on the old machines. One replaced machine cannot serve, so it dials
until it is told why. Two serve together, and never dial a higher number.

**Fix.** A running voter asks as soon as a link comes up. One that learns at a stroke that both of its partners were replaced keeps dialling them for 5 s, and tells them as soon as a successor has confirmed the roster.

**What failed.** Recovering voters asked too, at first, and `only_the_founding_and_a_hand_over_leave_a_history_unbroken` failed. By my reading, the routine query took the place of the restart rule's at the receiver, which keeps one for each voter.

**Left.** The old three serve until a successor's link to voter 3 is up, which on real links can take 0.2 s, and for good if it never is. Making every restart wait for such a call was not tried: it would slow each
start of a whole cluster, and close only the first gap.

**Cost.** One more query for each new link.

**Tests.** `old_machines_elect_nobody_if_their_successors_reach_one_of_them` and `old_machines_that_serve_again_stop_once_their_successors_reach_the_third`, which both failed before.

## In 0.2.0

What is left stays. Until a successor's dial arrives, the three old machines have the disks, files and messages of an ordinary restart, and the successors do not know that they run.
So no node knows. The current world loses nothing, but calls that the old three confirm meanwhile go when they stop. A wait of 2.2 s at each start of a whole cluster would close
the gap for successors that can reach them, and was judged too dear for a case that needs three old disks and three old files. This was argued, and not tried.

No rule could close the second gap. Take two stories: all three machines lose power and return, or they return from disks and files of that day after two were replaced, with the successors out of reach. Each of the three reads the same
bytes and gets the same messages in both. So it serves in both, or needs an operator after every power cut.
