# A disk that was lost after a stand-in lost commits

Found by the small model of [the spare](../spare.md), and confirmed in the simulated cluster in 48 runs of 64.

**How it showed.** A and B have C out. B goes away, and an operator lets C stand in with `go-on-without`. A and C commit. Then A loses its disk, and B returns while C is away.
B still has C out, so A and B go on from B's log. `remove-voter` had the same fault.

**Cause.** The two pairs share only A, so only A's disk can tell B that C has stood in. Any rule must therefore be in force at B before B goes.

| Option | Verdict |
| --- | --- |
| No stand-ins | A world with two healthy voters would stay down until B is back. |
| A disk that is known to be old or empty never does without C | Safe, and needs no clock. But a voter that is emptied and started at once needs no operator today, and recorded checks require that. |
| The pair's word lapses for sound disks too | It would close the case that is left below. But every reboot or power cut of a pair would then need consent, also in worlds that never use a stand-in. |
| B vouches for any disk of A's for 10 s after A last heard it, and A lets nobody stand in for as long | Chosen. The others were only reasoned about. |

After those 10 s, A does without C only if its own disk has C out, has every commit that B knows of, and knows of no lost entry past B's log. Both of a pair sync every commit, so
a sound disk always passes. Otherwise the two wait for C or for `go-on-without`, and their status says so. B counts from a reading of its own clock that A has echoed, so messages that waited
during a pause renew nothing. A clock that stands still while a machine is suspended would prolong B's word.

**What the model found.** I first let any refusal of C count as A's word. The model lost a commit in ten steps: after the stand-in, A restarts with all three in reach, and takes over `Returning` from B.
Only `Leaving` and `Out` count now. All 23.5 million states then pass, in seven minutes. The tests run the spare's states and the stand-ins' apart.

**Cost.** A stand-in begins after 10 s of silence, where it took 2. A voter that comes back empty after over 10 s, while another is out, needs an operator.

**What no node can tell.** A's disk goes back to a copy that was made after its last commit with B, and before the stand-in. A and B then have the very disks that a power cut would have left, and C is silent in both stories.
Any system that has stand-ins, and lets a pair restart unasked, must go on. The model shows that loss under the name `CopyLeavesNoTrace`. It is a case of [two disks from a time when the third was out](old-pair-ignores-the-running-third.md).

**Tests.** `a_disk_that_is_lost_after_a_stand_in_waits_for_the_stand_in` and two more in `two_voters.rs` replace the test that allowed the loss. The simulator's seeds from 7,000,000,000 on end with this case.
