# A node caught up slowly over a link that had grown longer

Found by a model that recorded clients while nodes failed under load.

**How it showed.** Some links between nodes got a round trip of 12 ms and 0.5% loss after they had connected. A standby and an edge then missed six publishes
of 28 MiB. In two runs of three they did not serve 45 s after the faults ended. The machine was overloaded too, with round trips of 120 to 300 ms, so the cause was unclear.

**Cause.** `links/congestion.rs` restarted BBR every 5 s. A fresh BBR takes the kernel's least round trip of the last five minutes, and so never measured the longer link.
One TCP connection through a delay line with 0.5% loss, offered 52 MB/s, carried this in MB/s:

| Link | Control | Carried |
| --- | --- | --- |
| 12 ms from the start | BBR, restarted | 49 to 52 |
| Grown to 12 ms | BBR, restarted | 2.1 to 2.4 |
| | Reno; CUBIC | 1.6 to 2.3; 1.5 to 2.0 |
| | BBR, left alone | 2.1 for 10 s, then 47 to 48 |
| 6 ms; 2 ms | Reno, as on all short links | 3.0 to 4.2; 8 to 11 |
| | BBR | 49 to 52 |

**The mend.** BBR is not restarted while the round trip is over twice the least one. The last rows showed a second case, so a short link also gets BBR once losses hold
its bytes up. A link that has just grown longer is still slow for 10 s. A new connection would end that, but a broken link starts an election.

With real nodes, a far standby and an edge had three publishes of 20 MiB after 26 s before, and after 10 s with the mend. At 6 ms it was 10.5 s and 8.9. Each is one run, and
publishing alone takes 8 s. A round trip of 200 ms, as under the overload, took 40 s with the mend. So the overload was a second cause, and explains why the same mend
seemed useless when it was first tried, as 0816a7e5. The recorded run now settled 7 s after its faults.

**Tests.** Those in `congestion.rs` check the choice, not the kernel.

**Not shown to be mended under overload.** Another model repeated the recording at f65021bf and a72b044e, at a load of 60 to 190, and both of its seeds missed the 45 s. The delay line was starved of CPU time.
With that line at a higher priority, one seed passed at a72b044e, and the original one still failed.

## The delay line was the narrow part

All packets of five nodes and the players pass one thread of that line. On 12 cores that builds kept off, and at the line's ordinary priority, the same two seeds settled after 21.6 and 20.9 s at 90fabc5d.
In the second run that thread ran for 50 to 63% of the time while it carried 13 to 39 MB/s, and waited for a core during most of the rest. So it needs over half a core, which it cannot get at a load of 60 to 190.

The product adds to that. An edge that catches up keeps only two of the link's shortest round trips on their way, so that it yields to edges that serve. It cannot tell their queue from any other delay.
In the simulated cluster, over a link with no limit on its rate, it took this long for 40 MB:

| Round trip, ms | Without loss | With 0.5% |
| --- | --- | --- |
| 12 | 0.2 s | 0.3 s |
| 100 | 1.3 s | 2.5 s |
| 12 to 52, at random | 0.5 s | 1.1 s |
| 12 to 132 | | 8.7 s |

Going by the median round trip should mend the last row. But on a narrow link the edge's own queue would then widen its window, at the cost of players. That was not built.
