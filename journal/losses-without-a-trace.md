# Losses that still leave no trace

Five cases that the manual said no node can tell turned out to have a witness, and are [mended](bugs/old-pair-ignores-the-running-third.md). So the
other arguments were read again, each with the question whether any running node holds evidence. None of this was tried on processes.

| Case | Why it stays |
| --- | --- |
| A twin takes a seat while its holder is unheard | A silent holder looks dead, and waiting for it would forbid replacing a machine. Only a further lost disk costs commits. |
| All disks go back | The three disks are just what they were at an earlier moment, when going on was right. Edges and clients can tell, and stop or start afresh. They cannot hold the voters up: none need be there, and a client could then stop the world. |
| `accept-loss` and `remove-voter` give up calls | The operator has consented. A disk that returns with such commits on its record now waits, and does not erase them. |
| An old disk with an old configuration joins replaced machines that run from old disks | Nothing that any of the three holds names a later voter. It is a rollback of all disks, on other machines. |
| A segment of 0.1.0 that was lost before the upgrade, or a backup that had not caught up | The files equal those of a shorter history. |
| Players stay on the old cluster after a restore | A restore makes a new world, and that is also how a copy is made for tests. The new voters need not know or reach the old ones, so they cannot stop them, and should not. |
