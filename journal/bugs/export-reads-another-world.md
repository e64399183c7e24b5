# `backup`, `export` and `changes` read another world than was named

Scripts: `export-reads-another-world`, `copy-reads-the-original`. Found by two models, which tested the tools for data and the operator's tools.

**How it showed.** With the variables set to a real world, in a game's directory where a local cluster ran, the three commands read the
local one, while `import` wrote to the real one. An export and `import --replace` turned 5,000 gold into 7. In a copy of a game's directory they
read the original's world, where all other commands are refused.

**Cause.** These commands join the voters by a node's file, and that option had a default of its own. So there were two rules for choosing a world.

| Option | Result |
| --- | --- |
| Compare the world's ID with that of the chosen nodes, as `rollback` does | Only reasoned about. A copied directory leads to the same ID. |
| Always demand `--config` | Only reasoned about. It breaks the manual's own examples in a `dev` directory. |
| Look for a node's file beside the keys of any world | Only reasoned about. A real world's files need not be there, or be current. |
| Derive the default from the other commands' choice, for a local cluster alone, and ask its nodes whether this is their directory | Chosen. One type does it for all four commands. |

**Cost.** A script that set the variables to one world and relied on reading another now fails, and names `--config`. Without `--config`, a local
cluster that is not running is an error at once, where the command used to wait 30 s.

**Tests.** `commands_that_read_the_log_choose_their_world_as_all_others_do`, and the test of a copied game, in `crates/cli/tests/all/other_worlds.rs`.
