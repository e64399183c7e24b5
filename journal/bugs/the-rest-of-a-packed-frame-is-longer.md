# The rest of a packed frame is longer than the frame

A Rust poll that runs out of its budget returns the rest of its frame, which is then received like a new one. So that those bytes would not count twice,
it took them off `bytes_received`. But the rest is plain, and what had been counted was packed. In a burst early in a connection the count went below zero,
which panics in a debug build. `a_burst_is_applied_as_whole_transactions_within_a_frames_budget` did so once, on a starved machine.

The client now notes that a rest comes next, and does not count it. `a_packed_frame_takes_several_polls_and_its_bytes_count_once` stops after every transaction.
