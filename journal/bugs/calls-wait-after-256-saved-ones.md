# A Rust client's calls waited after 256 saved ones

It was the stated cost of [an earlier fix](listener-drops-a-burst-of-purchases.md).

**How it showed.** A program polled once, recorded outcomes in its listener, and saved and acknowledged elsewhere. Its 257th call was never sent.

**Cause.** The SDK guessed from the first poll that polls would record the outcomes. That page shows that no guess serves both kinds of program.

**Tried, and removed.** "Have a listener say whether it records outcomes" gave `on_event` a role, and deleted the guess and `expect_polls`. That ends the stall, and older programs fail to compile where the earlier page feared that they would stall.
But every program with a listener had to change, and one that follows the manual, which asks for `take_outcome`, gained nothing. "Keep on_event as it was" took it out again.

Putting heard outcomes into the save, so that the world could let them go, was only reasoned about. The saves of such a program would grow for ever, and each restart would report them all again.

**What was done.** The bug is open. The timeout now says why the calls wait and what to do, where it used to say only "timed out".

**Test.** `a_program_whose_listener_only_hears_outcomes_need_not_poll_again`, which is expected to fail.
