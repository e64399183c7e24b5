# The last node with players was never late

**How it showed.** A model that tested late nodes ran three voters with 60 players, and let one standby run for only a sixth of the time. All its players went to the other standby.
It then did the same to that one. After 15 s it still had all 60, beside two idle and healthy nodes.

**Cause.** A node is late if its delay is over three times that of the middle node with players. The primary had given its players away, and the first standby
stays empty for a minute or more. So the second was compared with itself.

| Option | Trouble |
| --- | --- |
| Compare with all open nodes | Three voters that no client lists would make two evenly busy edges late |
| Do so only if one node has all players | A handful of players on one node, as in development, would move whenever that node is busy |
| Count a node that was emptied for as long as its limit lasts | Chosen |

`a_node_that_took_all_of_a_late_ones_players_is_relieved_in_its_turn` fails without the mend.

**Cost.** If all reachable nodes come to have limits, they get even shares until the first limit runs out, however late one of them is.
