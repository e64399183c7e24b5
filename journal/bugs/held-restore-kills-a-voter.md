# A restore needed several copies of the world

Scripts: `held-restore-kills-a-voter`, `restore-takes-three-copies`. Found by a model that tested the operator's tools.

**How it showed.** Voters that had held a world, and restarted with it, could not take its backup with `--hold`: the one that received it ran out of memory. And `restore`, which is to need one copy of the
world, took 1,233 MiB for a file of 297.

**Cause.** Each side kept every stage. The command had the world, its image, and the image again in a buffer that doubled. The voter had the body in such a buffer, the loaded world, and a second image with the hold in it.

**The fix.** The command makes each chunk as the upload asks for it, and the voter loads each as it arrives. The voter then has one world and one image at most, and its limit plans for two and one.
A node that already has a world now discards the body; before, it read all of it into memory and only then refused.

| Option, reasoned about only | Why not |
| --- | --- |
| Put the hold in on the command's side | The API's `held` would still need the old way. |
| Upload with no length | The command could not show how far it is. It opens two images at once, and reads the first only for its length. |
| Apply the commit after the point, to learn that there is one, as before | With the image still open, a migration there would copy whole tables. It now looks at the record's header. |

| For a file of 192 MB, in MB | Before | After |
| --- | --- | --- |
| The command's peak | 817 | 264 |
| The receiving voter's, whose world counts as 625 | 818 | 667 |

**Cost.** One more pass over the rows in the command, and one on the voter if the restore is not held. Still two copies: a backup in which a second image follows the first is read with both in memory.

**Test.** `a_held_restore_takes_one_copy_in_the_command_and_no_more_than_the_world_on_a_voter` in `crates/cli/tests/all/backups.rs` gave that table. Its figures before are of a release build, and those after of a test build.

## In 0.2.0

After the restore was made quicker, that test failed about one time in five: the voter peaked at 745 MB, where 721 are allowed. I suspected the image that the voter now keeps, but a held restore
keeps none. The voter's memory, read every 5 ms, showed two peaks, which the larger buffers had only raised.

| Peak | Cause | Mend | MB before | MB after |
| --- | --- | --- | --- | --- |
| While the held image is made | Each chunk grew by doubling, so 300 KB of rows took 480. With huge pages, all of that is resident. | Each is copied to its size. | 620 to 631 | 506 to 516 |
| While the world is loaded | The check ran on a pooled thread, which then idled with memory that the allocator kept for it. | It has a thread that ends. | 574 to 668 | 569 to 589 |

Each range is of three runs. The two mends were measured only together, so the second cause is an inference.
Ten more runs peaked at 556 to 591 MB.
