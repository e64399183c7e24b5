# Two stuck voters passed the lead between them

A model that tested the latest fixes found it. With the writers of voters 2 and 3 stuck, each handed over to the other, and nothing
committed in 95 and 131 s, though voter 1 was well. Two voters without memory for the module did the same.

The watchdog named no successor, so the standby that was furthest along won, and of two equals the last. Nothing tells a primary about a
standby's writer.

The watchdog now names the next voter by number, and any other only if that one cannot take over. So the lead reaches a
sound voter within two hand-overs. Two other ways were weighed and not built. Breaking only ties in that order fails under load,
where a far voter is never level. Reporting the writer's health would change the messages between voters, and a standby that runs no
calls cannot know that it lacks memory for them.

The successor may be a little behind the best one. If it has the same trouble, the outage lasts one more alarm, about 11 s.
`two_voters_in_trouble_do_not_keep_the_lead_from_the_third` shows it.
