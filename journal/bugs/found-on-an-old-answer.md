# A world was founded on old answers

Scripts: `found-on-an-old-answer`, found by a model that tested the voters, and `restore-acts-on-old-answers`, by one that tested the operator's tools.

**How it showed.** Three voters started without their volumes, and two were stopped to get them back. Ten seconds later `found` or `restore` still
made a world on the third. When the two returned, none served.

**Cause.** The restart rule remembered for good that nobody had a world, and the command acted on that.

**Fix.** The command asks both other voters itself, with a fresh nonce, and is refused if either is silent for 5 s. The status stops saying "a
world to be founded" once a voter is silent.

Requiring a round of the restart rule that began after the command was considered first. It does not keep two voters that are both told to found
from doing so, which a new test showed to leave the voters stopped. With a question of its own, a voter that is founding can object. If two are
told at the same moment, both may refuse, and the command can be repeated.

**Cost.** One round trip. All three voters must run this release to found a world.

**Tests.** `no_world_is_founded_on_the_word_of_voters_that_have_stopped_since` and `two_voters_that_are_told_to_found_a_world_do_not_both_do_it`.
Both failed before.
