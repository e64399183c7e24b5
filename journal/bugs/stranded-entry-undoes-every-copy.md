# A stranded entry undid every copy

Found by the simulator, as seed 3877691 of f8a0c5c. A model that tested the known bugs showed it on real processes with
`stranded-entry-undoes-every-copy`: after 60 s the voter was at entry 17 of 89, and its directory had grown from 1 to 160 MiB.

**Cause.** Damage had cut off the end of the voter's log, which held the first entry of a term that it had won and nobody had heard of. That piece was
taken back whenever it ended later than the log. A half-copied log ends in the earlier term, so the piece replaced each message of the copy.

**Fix.** A piece is forgotten once the log holds its end. From then on its entries are ordinary ones, and only a better log replaces them.

The other proposal was to ignore pieces that end below the best answer. I did not try it. It would make the mending depend on answers that can go stale,
whereas this leaves the voter exactly where it would be without the damage.

**Result and cost.** The voter serves after 1 s. It costs nothing.

**Test.** `a_stranded_entry_of_an_abandoned_term_does_not_undo_the_copy`.
