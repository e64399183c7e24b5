# A displaced holder was told to empty the only copy of a commit

Found by a model that checked the manual's claim that no node can tell when a twin starts while the seat's holder is unheard. It has no script.

**How it showed.** In a test, the holder commits with one voter and is cut off. That voter's disk goes back, and a twin takes the seat, so the world goes on without the
commit. That much nobody could know. But the holder then came back, lost to the twin, and said to empty its directory.

**Cause.** A process that lost the seat never compared its commits with anyone's.

**Fix.** If the seat has passed on since its disk was written, it waits for an answer of the voter that turns it away. If that voter's commits contradict its own, it logs
that, and stops as a disk of another history, which is to be moved aside. Staying up to wait for an operator was rejected on paper: it could take the seat at the twin's next restart, and
then hold it without ever serving. A fresh clone does not wait for that answer, since each repeated question would give it another chance at the seat.

**Left.** The voters do not wait for consent, even if the holder is heard again in the moment before the twin and the other voter pass the restart rule. They would have to act on the word of a
process without a seat, with which any stray disk could stop a restart. That was not built. A holder that is turned away before the new history has a commit is still told that it is a twin. Both were [mended later](voters-go-on-without-a-commit-they-heard-of.md).

**Cost.** Such a process stops up to half a second later.

**Test.** `a_displaced_holder_with_commits_that_the_others_lack_is_not_told_to_empty_its_disk`, running and restarted, which failed before.
