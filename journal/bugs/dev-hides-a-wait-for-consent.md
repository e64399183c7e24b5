# `dev` hid a wait for consent

A model that tested worlds of one voter deleted the log in a `dev` folder. `dev` then printed nothing for 90 s. It stopped its voter, and
showed a dump of that voter's status, which advised `accept-loss`. That command needs the voter to run.

With three voters this took two damaged disks. With one, any damage leads there.

**Mend.** `dev` and `cluster` say every 8 s what their nodes wait for, and give the same words if they give up. Failing at once would have left no way to consent.

**Test.** `a_local_world_that_lost_its_log_asks_for_consent_while_it_can_be_given`.
