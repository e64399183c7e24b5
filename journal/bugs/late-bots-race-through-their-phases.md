# Late bots raced through their phases

**How it showed.** At a load of 200, two tests of Emberfall's report failed. In one, the bots were 9 s late.

**Cause.** Logins and resumes counted in the phase in which they ended, and a late squad began the next phase without the players who had yet to log in.
One test also took for granted that each phase of a second or two has a commit and a healthy player.

**Fix.** They count in the phase that led to them, and a late squad gives its logins as long as it is late. That test now compares each phase's commits with the
history, and its outcomes with its callers' results. It no longer shows that dropped players are healthy again within their phase.

**Left.** The starvation was not reproduced. If the nodes stand still for seconds during the logins, `every_key_has_its_effect` can still fail.
