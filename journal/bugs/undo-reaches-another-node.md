# `drain --undo` through a balancer reported success

Found by a model that tested the operator's tools. The request reached a node that was not drained, and the command said that the URL took
clients again. `drain` and `rolling-restart` likewise took one URL for one node.

These commands now first ask for the status on 16 new connections. Two values of `boot` may be a restart, so it takes a second change to
show a balancer. An undo then names the one drained node by its `boot`, and is repeated until it gets there. A drain or a restart
cannot know which node is meant, and changes nothing.

A balancer that follows `/ready` never leads to the drained node, and one that keeps a caller on one node cannot be seen at all. So an undo
that finds nothing drained says just that, and fails if its URL is not a listed node's while a listed one is drained. Failing
whenever nothing was drained would be simpler, but an undo must be safe to repeat.

**Test.** `a_command_for_one_node_is_not_misled_by_a_url_of_several`, in `crates/cli/tests/all/proxies.rs`.

**With one node down.** The search stopped at the first connection that failed, so a URL with a dead node behind it passed for a single node, and
`drain` hit whichever came next. It now goes on past failures, and so does the undo. Test: `a_url_of_several_nodes_is_noticed_though_one_is_down`.
