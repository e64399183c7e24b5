# Five faults in the mends for two histories and the spare's copy

A model that tested those mends on real programs found them.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `read-error-brings-the-spares-history-back`, `read-error-mixes-in-the-spares-world` | Voters that could not read their files took a foreign spare's world and log, as empty ones do | No voter takes either while any may hide entries. The status says so | `voters_that_cannot_read_their_files_copy_no_spare_over_them` |
| `returned-disk-does-not-end-the-wait` | The survivor recorded a loss without an end, though two others had one | It does so only if fewer than two have | `a_lost_disk_that_returns_ends_the_wait_though_the_spares_log_was_copied` |
| `swapped-spares-copy-is-of-no-use` | Empty voters went by the files' list of voters | They go by the spare's roster | `three_empty_voters_also_copy_a_spare_that_once_had_a_seat` |
| `pause-brings-the-given-up-history-back` | An emptied voter forgot the other history after a second's silence | It waits until that voter says otherwise, or for `go-on-without` | `an_emptied_voter_does_not_forget_the_other_history_while_its_voter_pauses` |
| `spare-takes-the-chosen-historys-seat` | After 30 s the voter that was set aside lost its seat | It keeps it for as long as it asks | `the_spare_does_not_get_the_seat_of_a_history_that_may_yet_be_chosen` |

**Cost.** While a disk is set aside, the world has two voters though its spare is ready.
