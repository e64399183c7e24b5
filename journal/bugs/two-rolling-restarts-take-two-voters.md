# Two rolling restarts took two voters at once

A model that tested the operator's tools found it. A second `rolling-restart`, as from a retried deploy job, woke on the same node's
return as the first. Each saw all nodes steady and took a different voter, 4 ms apart, and both exited with 0.

The command looked and then acted, and nothing kept another from acting in between.

A run now claims every node before each look, and a node restarts only for the run that holds its claim. A new run takes all claims
over. Its look comes after that, so the older run's restart is either refused or seen. The older run ends with status 1 and says why.

Weighed and not built: a lock that refuses the second run needs an expiry, or a killed command blocks its own retry, and the later run
is the one that knows the newest files. Asking the other voters for consent needs a new message between nodes, and leaves out edges.

At first both runs failed in 1 of the last 7 rounds of the script. By reading, there were two ways: the older run claimed the node that it had just
restarted, or the newer could not reach that node. So that node is now claimed last, and a new run passes over a node that is down. The newer run then finished in 20 rounds of 20.

Two runs that begin at the same instant may stop each other. Nodes of earlier releases take no claims, so the upgrade
from one is not guarded; nor is a restart that is posted by hand without a `run`.
`a_rolling_restart_that_another_has_overtaken_restarts_no_further_node` shows it.
