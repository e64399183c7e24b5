# Two tools overlooked a voter's trouble

Leads of two models that tested the operator's tools, from reading. Neither has a script.

**`rolling-restart` ignored a disk that is nearly full.** Calls are refused while all standbys that answer are short of space, so restarting the other standby would refuse them, though a rolling restart is to
fail no call. Three runs did not show it, probably since each restart took under 400 ms. The command now stops before any turn in which a voter's disk is low. The cost is that such a voter must get space,
or be restarted by hand, first. Test: `a_rolling_restart_refuses_while_a_voters_disk_is_nearly_full`, in `crates/cli/tests/all/operations.rs`.

**The console showed neither a voter that is out nor an empty seat.** After `remove-voter` two voters read "serving", with no sign that the loss of either stops the world. The page has its own copy of the
notes of `worldkeep status`, which had not followed. It now has both. Test: `the_console_shows_a_voter_that_is_out_and_an_empty_seat`, in `crates/cli/tests/all/console.rs`.
