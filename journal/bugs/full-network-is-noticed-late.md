# A full network is noticed late

**Mended in part.** A model that tested the commit path on separate machines found it.

**How it shows.** When a node's frames begin to fill its network, its players wait in that queue for up to 2.5 s before the node holds frames long enough. One edge in twenty
was enough to take the peak's p99 from 60 to 187 ms. [The commit path's page](../commit-path.md#the-fifth-round) has the runs.

**Cause.** The pacer learns of a queue from timed packets. A node timed one, and no other until the client had answered with its next acknowledgement. Since clients acknowledge
only once a second, an answer told of the network as it had been up to a second before. After each step the pacer also drops the answers about earlier packets, so each further step waited as long.

**Mend.** While a node waits, it times another packet every 80 ms, and remembers the last four. Clients answer the latest, as they always did, so this costs no packet. If an answer names
a packet that is forgotten, the node waits for the next answer as before.

The peak's p99 was then 50, 55 and 67 ms, against 61, 61 and 187 in turn. Three runs on shared hosts do not prove that gain. We also suspected the rule that drops round trips during a thread's stalls.
One run without it had 62 ms, so it stays.

The mend's first form also made Rust clients take late answers to packets that they had given up. The traces that hold the three SDKs together failed on that, and such packets are forgotten again.
The figures above are of the first form.

**Left.** A queue still builds up in the first second. In `action.toml`, whose clients answer with every call, one stood for over a second, and p99 was 193 ms in one run of two. afed090d had such a run too, with 115.
Narrow links with short queues were worse than under afed090d. [That is mended](../full-networks.md#short-queues). A network that halves its pace still queues 200 ms for half a second.

**Tests.** `a_node_hears_of_recent_delays_though_acknowledgements_are_rare` fails without the mend.
