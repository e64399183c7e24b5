# An undo could return to the offset of an earlier term

Found by a model that read the writer.

**How it showed.** Only in a unit test. A voter that led twice went back to its first term's offset when it lost the second.

**Cause.** A transaction that wrote no record left its start in the ledger's undo, which outlived the term.

**Fix.** The end of a term forgets it.

**Test.** `undoing_a_term_leaves_what_was_replayed_since_the_last`.
