# `publish` was refused just when it was the cure

A model that tested the latest fixes found it. After a restart with less memory no voter could compile the world's module. Calls said
"publish another", but `publish` and `rollback` ended with "no node is ready". The same bytes posted by hand mended the world.

A command with several nodes takes the first whose `/ready` succeeds, and such a voter denies it, so that balancers send it no players.

`/ready` now tries its commit first, and a voter that lacks only the module adds `"commits": true` to its refusal. Every command takes
such a node if none is ready, since it serves reads too. Taking any node that answers would also have sent changes to nodes without a
primary, and turned a plain failure into an unknown outcome; that was not tried.

Such a voter now makes up to two commits a second for `/ready`, as others do.
`the_command_publishes_to_voters_that_cannot_compile_the_worlds_module` shows it.
