# A Bevy system that ran beside the ledger lost a purchase

Found by a model that tested the SDKs.

**How it showed.** One system recorded outcomes and saved after each. Another only showed them, and Bevy ran the two side by side. The game died after the first save, and the second purchase was never reported.

**Cause.** [An earlier fix](bevy-forgets-unread-outcome.md) kept one position for all readers. A faster reader moved it past outcomes that were not yet recorded, and a slower one put recorded ones back into the save.

**Fix.** Each thread has its own position, since a system stays on one thread while it runs. A save or an acknowledgement goes by that of its own thread. The lowest position of all threads was rejected, because a slow reader would double purchases.

**Cost.** A lock for each read of a `CallFinished`. A save in a later system cannot tell which reader recorded. It counts an outcome that any has read, unless one stopped short of it on the same thread.
So a system that records only some of a frame's outcomes must make the save itself.

**Test.** `a_reader_on_another_thread_changes_no_save_of_the_one_that_records` failed before the fix. No other SDK has such a queue.
