# Conducting a thousand workers

Emberfall's coordinator was written for tens of machines. It waited for every worker without end, and any one's error ended the run. Among a thousand,
some always come late, stall or vanish.

| Question | Choice | Why not the other |
| --- | --- | --- |
| A worker never comes | After `--wait`, those that came share all the players | Leaving its share out would measure a smaller load under the same name |
| One is lost during the logins | A spare takes its share | Sharing it out afresh would restart everyone's logins |
| One is lost in play | It is reported, and its players are left out of the score and the audit | Its record is gone. Counting its players as late would blame the world for the load generator |
| How such a run ends | With status 3 | With 0, a script would take a partial audit for a whole one |
| When clocks are set | In turns, 5 ms apart, after the logins and then every 10 s | All at once, they queue at the coordinator, and that wait goes into every error bound |
| What error is stated | The worst and the median | One stalled machine sets the worst, and says nothing of the rest |

It was tried with 1,000 workers and 40 edges as processes on twelve shared cores, with 2,000 players. Half of the workers started before the coordinator, three never came,
two were killed in play, and some workers and edges were stopped for 300 ms all the while. The run ended with a clean audit of 1,995 players and a report of 400 kB.
The clocks' error was 0.13 ms at the median, and 13 ms at worst. Latencies meant nothing there. A worker wakes 250 times a second, so that many on one machine need `--polls-per-second 10`.
