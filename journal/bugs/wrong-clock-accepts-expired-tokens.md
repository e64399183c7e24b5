# A voter with a wrong clock accepted expired tokens

Script: `wrong-clock-accepts-expired-tokens`, from a model that wrote scripts for the known bugs.

**How it showed.** One voter was out, and another restarted with a clock a day behind. It committed calls under a token that had expired three hours before.

**Cause.** A node keeps its agreed time within the bounds that two clocks vouch for. With only two clocks, the bounds reach from one to the other, and the
agreed time began at the node's own.

**Options.** Only the last was built.

- Never judge by a time before the latest commit, as the finder proposed. World time stands still while two clocks differ, so a token that has expired
  since still gets in.
- Begin at the later clock. A healthy voter that restarts beside a clock that is ahead would then call every token expired, and clients take that as final.
- Ask the other voter for its agreed time. That needs a new message, and helps nobody when both have restarted.
- Keep both ends. The agreed time is a range, which begins as the bounds and only narrows. A third clock closes it, and it stays closed when that clock
  goes. A token on which the two ends differ gets "try again", which sends a client to another node.

The clock for tokens also ran on `Instant`, which stands still while a machine is suspended. It now reads the node's own steady clock.

**Cost.** With one voter away and one wrong clock, a voter that restarts turns away the tokens on which the clocks differ, though its own may be the right one.

**Tests.** `a_voter_that_starts_beside_one_other_takes_neither_clock_for_the_time` and `tokens_are_judged_and_dated_by_the_agreed_time`.
