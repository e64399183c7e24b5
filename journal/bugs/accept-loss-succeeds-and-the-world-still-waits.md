# `accept-loss` succeeded, and the world still waited

Found by a model that tested earlier mends of the voters, with `accept-loss-succeeds-and-the-world-still-waits`.

**How it showed.** All three voters knew of a loss, so two had to consent. With the operator 50 ms away, the command exited with 0 after one consent, in 3 of 3 runs.

**Causes.** A voter accepts only a loss that has stood for a second. The first consent shortened the others' list of who had lost what, so they began that
second again and answered `no_loss`. And the command took one consent for success.

**Fix.** A loss that has only lost a voter keeps its age. That alone would leave a voter that learnt of the loss a little later, or one that the operator did
not name. So the command also goes on asking until a voter that has consented has passed the restart rule. After 15 s it exits with 3, and says what that voter waits for.

**Cost.** The command takes as long as the voters need to go on.

**Tests.** `one_voters_consent_does_not_make_the_others_deny_their_loss` for the voters, and `accept_loss_succeeds_only_once_the_world_goes_on` for the command.
