# Wide rows

## The problem

Forty changes of one byte to a 60 kB row, made at once, closed all ten of its watchers as lagging. That is two faults. Each
change sent the whole column, and a backlog was judged by its size alone: one release put 2.4 MB into each outbox before a
byte could be written. Small patches alone would have left the second for old clients, and for values that really change.

## Lag

| Option | Why or why not |
| --- | --- |
| A larger outbox | Moves the limit, and every stalled client then holds more |
| Write between the transactions of a release | Helps only if the link is as fast as the writer |
| Hold releases back for a slow socket | One client would slow all |
| Let a backlog pass the bound while the socket takes frames (kept) | A socket that has been stalled for 3 s is still held to 1 MiB |

None of the others was built. A backlog is now sealed in frames of about 32 KiB, so that progress shows while it leaves. A
delivery still makes one comparison, against that size instead of the bound. A burst ends at 16 MiB or after 30 s, which
catches a link that is slower than its traffic. What passes the bound counts at once toward the 128 MiB of a session thread.

The price is that a client which stalls just as a burst begins may hold 16 MiB for 3 s.

## Splices

The edits are to a column's encoding, so one rule covers text, bytes, lists and structs. A client gets the old encoding by
encoding its cached value again, and keeps nothing extra. That works because types only widen. The exception is a NaN, whose
bits JavaScript may lose, so a value that holds one is replaced whole.

A common prefix and suffix would have been simpler, but adding to a list changes its length at the front and its end at the
back. So the search looks for the next 16 equal bytes, twice as far each time. It tries the same position first: among
zeros the nearest match is one byte off, and every later change would then differ too.

A row's splice is encoded once for each choice of columns, beside its update, and only if that has 256 bytes or more. The
fan-out picks one for each viewer. Replays, and a viewer whose view moves in that transaction, get the whole value.

Afterwards no watcher was closed. 4,000 watchers of that row, with two changes a second, each took 12 to 15 bytes for a change.

## What failed

- Checking only at the end of a release let two schemas and a snapshot pass the bound together. The simulator found it.
- Sealing right after a caller's own commit then parted a publish's outcome from its schema, and 42 of 2,500 seeds called with
  the old one. That frame is now sealed at the next transaction, or after the schema.
