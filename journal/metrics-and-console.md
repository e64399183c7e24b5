# Metrics and the console

**The problem.** A model that ran a world as an operator would found 64 metrics and no histogram. Nothing showed players' delay, which
call failed or why, what a query cost, or that 500 tokens had been refused. The console plotted a probe's commit, 5 ms, while frames were held for 99.

**The library.** Two were read, and none was timed against another. `prometheus-client` was passed over for `prometheus`, whose
histograms can be read back, which the console's history needs. A facade with a global recorder was ruled out, since the simulator runs several
nodes in one process. Figures that a part keeps anyway are read at each scrape, and cost nothing in between.

**Nothing is recorded for each packet or commit.** Each session thread looks at 64 clients' round trips and loss once a second, and times one call in 20 ms.
Errors are counted where the writer records an outcome that has no offset. A query's cost is the work that the views already count in rows, so
it takes no clock. That leaves out the routing of commits, which queries share.

**The cost.** Comparing builds cannot show 1% on a shared machine, so `perf` sampled three release voters for 12 s of the peak's steady phase. Other work
starved both runs, and the second was overloaded, with 22,000 reconnects, and failed its audit for calls that got no outcome.

| Players | The voters | Functions that record, tracing included | All of the HTTP threads, which take the history and scrapes |
| --- | --- | --- | --- |
| 5,000 | 2.0 cores | 0.007 cores, 0.3% | 0.016 cores, 0.8% |
| 20,000 | 4.2 cores | 0.009 cores, 0.2% | 0.064 cores, 1.5%, with those handshakes and a scrape each second |

The history and scrapes do not grow with the players. So the whole should be under 0.5% of 40,000 players' cores, but that was not run.

**Players' text.** Metrics can be public. So a query is shown by its outline, in which even aliases are renamed, and a rejection only by
the variant of its enum. Replacing literals alone would have left comments and parameters' names. Ranking queries by their totals would
hide a new costly one on an old node, so the rank halves every minute.

**History lives on the nodes.** Keeping the plots in the browser would outlast a reload, but an operator opens the console after the trouble. Its times are
uptimes, so a wrong clock shifts nothing. It is not on disk, so a restart of every node loses the timeline.

**What the first screenshots showed.**

- A quiet world seemed to refuse two calls a second. `/ready` probes the writer by cancelling a request, and that had always counted in
  `calls_refused_total`, on which the manual said to alert. A cancellation no longer counts.
- "Voter 3 fell silent" came after the election that it caused. A silence is now dated from its start.

**Held frames.** With frames held for 100 ms, 150 bots saw 53 ms at p50 and 105 at p99, and the nodes' figure was 102: it is the last watcher's wait. A test of this
failed twice with one watcher. The first guess, that it asked for too high a median, was wrong. The pacer caps its debt, so one watcher's frames wait only 4 ms.

**A frozen voter.** A standby's status knew nothing of another voter until that was out, after 30 s. Voters already ping each other, and a ping
names its sender's run, so each now reports both silences and restarts.
