# After a rollback, a saved call took another's outcome

Script: `saved-call-takes-anothers-outcome-after-a-rollback`. Found by a model that tested the mends of the clients.

**How it showed.** The disks were copied while the voters ran. A game connected, saved the purchase of a sword, and died. All disks went back, and the player
bought a shield from an older save. The newer save then reported the sword as committed, with the value "shield", in all three SDKs, by a resume and by a look-up.

**Cause.** A request's mark was its connection's epoch, a count that the world keeps. The rollback erased a connection, so the next got the same epoch. A login takes no
offset, so the save's proof of its history still held.

**Fix.** The epoch still fences connections, but is no longer the mark. From a stream's second connection on, the node adds the epoch to a hash of the
term, keeps 31 bits, and sets the bit above them. It sends that as the Welcome's `epoch`, and marks the connection's requests with it. Two histories share no term after
they part, so they share a mark only by a chance of one in 2³¹ for each pair of connections. The same chance now holds between two terms of one history; within a term no mark repeats.
The SDKs only compare marks, so none changed, and those of the last release are mended too. No record or message changed its form.

**Options**, none of them built.

- *Skipping epochs after a broken term*, as stream IDs do. An epoch has to fit the 31 bits of a stamp for clients of 0.1.0, and has to grow, so the skips of a
  few failovers would use it up unless they were too small to help. The stamp also leans on consecutive epochs.
- *Refusing a save whose connection cannot be proved.* A node cannot tell a rollback from a failover, so ordinary failovers would make saved calls unknown.
- *Using the term only for streams that have seen a broken one.* It would keep more marks short. But the first history's plain counts would then meet those
  of a client of 0.1.0, or of an older node, in the second.

**Old connections.** Three kinds of connection still got a count as their mark. Those on an older node and those of a client of 0.1.0 are no longer served. A count that such a
connection left in a save cannot meet a new mark, which has its top bit set.

The third is the second connection of a stream that still keeps an outcome which nodes of 0.1.0 wrote. The SDKs give such an outcome to a save of that release only under the mark 2.
To meet the fault, a world must go straight from 0.1.0 to this version, a client must resume such a stream within its hour and save a call, and all three disks must then go back to before that
login. That rollback is beyond the promises, and no node can know of the login that it erased. Dropping the mark 2 would end it, but would make every call that is pending across that upgrade unknown.

**Cost.** After a client's first reconnect, each of its requests' marks takes 5 bytes and not 1, on the way to the primary, in the log and in the kept outcome. That was not timed.

**Tests.** `no_mark_of_an_erased_connection_is_given_out_again` fails without the fix. `an_outcome_keeps_its_connections_mark_through_a_failover` guards the ordinary case.
