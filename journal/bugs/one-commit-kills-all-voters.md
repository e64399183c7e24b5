# One large transaction was copied to every watcher

Script: `one-commit-kills-all-voters`, found by a model that tested the cluster under stress.

**How it showed.** One call emitted 240 KB to 4,000 players on each of three voters of 1 GiB. All three ran out of memory. With room, a node went from 99 to
1,120 MiB, and closed 3,476 healthy watchers as `Lagging`.

**Cause.** A session thread copied the transaction into every outbox, and counted only later. A full socket then kept a second copy of the rest of its frame.
The schema at a publish went the same way.

**Options.** None but the last was built.

- Stop copying at 128 MiB and close the rest. That bounds the memory by closing players who did nothing wrong.
- One buffer for each set of topics. It fails where each player has a topic of its own for the same rows, as under a rule or with `id >= :mine`.
- One buffer for each distinct content. It fails where each player gets one private row beside the common ones.
- One buffer for the transaction, and for each watcher a list of places in it. Rows that follow each other make one place. For rows that alternate
  between topics, the buffer is cut into 32 stretches, and watchers who get the same of a stretch share its list.

**Fix.** A transaction is shared in that way if its copies would pass 4 MiB on the thread, and is copied as before otherwise. A socket keeps the references, and
writes from them as the kernel has room; under TLS it encrypts 8 KiB at a time. Schemas, the pieces of snapshots and the rows of views that move are
found by their content and held once too. What is added to outboxes is summed at once, and all are counted anew every 4 MiB. A socket that takes part of a long frame now
counts as alive, or a transaction of some megabytes would look like a stall.

The script's nodes now grow by 2 MiB at most, all 12,000 players get the transaction, and none is closed.

**What failed.** Counting at once failed 62 of 1,500 simulated seeds, in which a player was closed at every reconnect. I guessed that its snapshot passed the
simulator's bound of 4 KiB, and spared outboxes that wait only for their turn to be written. That is right, and stayed, but changed no seed. The real cause was a few
queries, of 4 KB once decoded, which had been answered before the old count saw them. Counting only every 16 KiB left 3 of 2,500. Now the first 64 KiB of queries come on top of the
bound. Of 4,000 seeds one then failed, with a standby still reading its log from a slow disk, as seeds have before.

**Cost.** A small delivery has two more additions and one more test. A snapshot's pieces are hashed and compared. A large answer to a one-off query is still
copied for each asker.

These are runs of `./run workloads/steady.toml`, in turns, on a VM of 32 cores that ran nothing else. Each figure is the p99 in ms with nobody left out. The first pair of each comparison
met a busy host. Every audit was clean, and no healthy player was disconnected.

| Code | p99 of each run | Median CPU, s |
| --- | --- | --- |
| bb8e745 | 92.7, 41.2, 42.0 | 942 |
| e5d817d, with this change and other fixes | 65.0, 46.3, 45.8 | 948 |
| just before this change | 60.2, 46.1, 47.1, 44.0 | 945 |
| just after it | 49.7, 48.6, 53.0, 39.7 | 945 |

The change costs no CPU that can be measured. The median p99 is 2.5 to 4 ms higher, which is within the runs' spread. In the run of 53.0 ms, 6.7% of players got a delivery later than 250 ms, as 2.4% did in
the first run of bb8e745; I did not trace either.

**Tests.** In `crates/sessions/tests/all/crowds.rs`: `a_large_transaction_is_held_once_and_reaches_every_subscriber_as_a_copy_would`, `the_same_snapshot_is_held_once`,
`the_schema_of_a_publish_is_held_once` and `a_socket_that_takes_a_long_frame_bit_by_bit_has_not_stalled`. For sockets,
`a_shared_buffer_waits_uncopied_and_keeps_its_place_in_the_stream`.
