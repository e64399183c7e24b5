# Late outcomes passed for lost ones

**Problem.** A run of 20,000 players on a starved machine failed its audit with "3,901 calls never got an outcome". Its output was not kept, and the message could not tell a lost outcome from a late one.

**Cause.** The bots gave up 30 s after the last phase was due to end, however late they themselves were, and counted each call that still waited. The only other ways to that count are a client that
stops for good, which has a message of its own, and a player who logs out, which that workload did not have.

**Mend.** Such a run fails as before. But the bots now listen on for as long as outcomes keep coming, and the audit counts those calls apart. A call "never got an outcome" only if none of its squad's
came for a further 30 s.

**Evidence.** The same 20,000 players and their three voters were confined to two busy cores for 70 s. There were 6,767 disconnections, the bots ran about 50 s late, and each of the four squads that were listed
had 2,557 to 16,096 calls waiting at the deadline. All 660,823 calls then ended. So the runner's patience is enough to explain the first run, though it cannot prove what happened there.
