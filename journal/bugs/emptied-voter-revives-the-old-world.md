# An empty voter took the world of the first process that spoke

A model that tested the operator's tools found it, in two forms.

- `emptied-voter-revives-the-old-world`: two machines die, a backup is restored on voter 1 and two new machines, and the old two come back and wait. When voter 1
  then loses its disk, it completes the old cluster. Two worlds commit, with no consent asked. The last release does so too.
- `empty-voters-join-a-replaced-one`: a replaced machine starts while the voters are empty for a restore. They take its world, `restore` fails, and
  `accept-loss` serves the world as it was at the replacement.

**Cause.** The higher number dials, and a voter accepts whoever has the keys. A voter with a world then refuses other worlds. One without checked the sender
only against the sender's own roster.

**Fix.** The only word of the operator's that an empty voter has is its file. So it dials both others, the link layer says of each message whether its sender
is a process that was dialled, and an empty voter takes a world from no other. It waits up to 1 s for the second of the two, and takes neither world if they hold two.
No message or stored format changes.

**Options that I did not try.**
- Comparing the roster's numbers with the file's stops the second script but not the first, whose new machines have the old numbers.
- Comparing addresses as text fails in plain use. Each file has the address by which its own node reaches a voter, and a roster keeps the founder's for good.
- Trusting any number above the file's, as a successor's, lets in an old voter 4 after a restore on 1, 2 and 3.
- Trusting a stranger once the listed voters have been silent for a while brings the bug back with any cut of that length.
- A removed voter could record that on its disk. It is not heard now whether or not it was ever told, so I left that.

**Cost.** An emptied voter whose file is wrong about both others used to learn from their calls, and now waits, with a status that names `peers.voters`. So does one
that can dial neither. An emptied voter returns up to 1 s later while another is down.

**What failed.** At first an empty voter heard no process at all that it had not dialled. That broke the set-up of `restart-on-a-narrow-link`, where only voter 3 can dial: the world
could not be founded. A process without a world is now heard as before. The voter that asked for consent to a founding is also believed while its answers show the founding's
term, in which nothing has committed. `a_world_is_founded_though_the_highest_voter_can_only_dial` failed in between.

**A test that was wrong.** The further dials moved the random numbers of every seed, and `equally_slow_disks_replace_a_primary_that_dies_or_hangs` failed with "there is no
primary" in its set-up. The role may move once as the disks slow down, and the first call can commit during that move. Over 300 seeds that happened 21 times
without this change, and 19 times with it. The set-up now needs the commit and a primary, both within the limit that it had for the commit.

**Tests.** The first four in `joining.rs` of `cluster` failed before. `a_message_says_whether_its_sender_is_the_process_that_was_dialled` covers real links.
