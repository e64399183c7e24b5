# The peak on one machine, before the speed work of 0.2.0

[Performance](../docs/performance.md) has today's figures.

## After the new reads

    ./run workloads/peak.toml
    ./run workloads/everyone-reconnects.toml

The servers and 40,000 bots shared one virtual machine of 32 cores, at 60,000 calls a second. The two commits took turns, three times each, and the servers took 14 to 15 cores in both.

| p99 | afed090d | 0.2.0, at 34542aed |
| --- | --- | --- |
| The peak's worst phase, in ms | 73, a failed run, 63 | 68, 98, 55 |
| When everyone reconnects, with nobody left out, in seconds | 19.0, 18.6, 17.0 | 11.5, 13.4, 12.3 |

The difference at the peak is within the spread of the runs. Version 0.2.0 refused no call and dropped no healthy client. In the second pair of runs the machine waited 110 and 129 s for
its host's CPUs, against at most 25 in the others, and afed090d refused calls and dropped 264 healthy clients.

## c7f889c against 0.1.0

`steady.toml` cut to 10 s, with `--tls`, and servers and bots together on 32 cores. Rows marked * are from a second machine.

| | Bot threads | p99 | Server CPU for each frame (µs) |
| --- | --- | --- | --- |
| 0.1.0, with the budget that its runner sets | 18 | 52.7, 52.0, 55.8 | 16.0, 16.2, 16.6 |
| `--transport websocket` | 18 | 59.1, 58.6, 56.3 | 16.7, 16.5, 16.2 |
| Datagrams | 20 | 65.0, 58.4, 72.2 | 13.9, 13.6, 14.1 |
| Datagrams, at bc2737f * | 20 | 85.0, 65.3, 61.2 | 14.3, 13.3, 13.5 |
| The same * | 15, which the runner now chooses | 41.5, 41.2, 41.5 | 13.2, 13.6, 13.5 |

More than 16 bot threads have to share cores, and then send their calls late. 0.1.0 was not run with 15. The target of 20 ms is missed.
A frame by datagram costs 0.82 to 0.87 of one by WebSocket, against a target of 0.85.

With 8,000 players and no TLS the servers take 7.6 cores at a p99 of 11 ms, where 0.1.0 took 9.4 to 9.7 at 5 to 7 ms.
