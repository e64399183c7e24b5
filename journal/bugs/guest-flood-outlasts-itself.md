# A flood of guests kept new guests out after it had left

**Found by** a model that tested the limits that the project admitted.

**How it showed.** A crowd of guests took half of the room for streams, and no new guest got in for an hour. While a crowd's hooks ran, a guest of a minute ago waited behind all of them.

**Cause.** The room came back only when the streams expired, and all guests of under an hour shared one account.

| Option | Result |
| --- | --- |
| Forget a guest's stream early | Only reasoned about. It would lose outcomes that are promised for an hour. |
| Admit all guests at a steady rate only | Only reasoned about. A launch would be refused while the room stood empty. |
| Keep a sixteenth for a steady trickle, once the guests' room is taken | Chosen. That is 70 guests a second in a large world. |

Guests of under an hour now have twelve accounts, by the logarithm of their age.

**Cost.** Guests can take nine sixteenths of the room. Only the primary counts the trickle, so after a failover it comes out of older guests' room.

**What is left.** A flood that goes on takes the trickle too, and holds up guests who are as new as its own.

**Tests.** `a_flood_of_guests_that_has_left_shuts_out_no_new_guest` and `the_hooks_of_a_flood_of_guests_hold_up_no_other_new_guest`.

## Two such bugs that stay

**A lone reply in a nearly full world.** The newcomer's request in that test is the same as the last leaver's, and comes at the same moment. Only keeping outcomes outside memory could serve both, and that was not tried.

**One player's timers.** A timer has no owner, and timers fire in the order of their due times. Letting others pass would break that order. Refusing the player's calls would also refuse whoever happened to start the world's tick. Neither was built.
