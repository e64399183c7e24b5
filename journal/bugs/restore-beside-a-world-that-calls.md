# A restore made a second live world on a machine of the first

Found by a model that checked the [argument](../what-voters-cannot-tell.md) that the new voters cannot know of the old cluster. It has no script.

**How it showed.** In a test, voter 1 is emptied and given two new partners, while the old voters 2 and 3 go on committing. They dial voter 1 all the while, and its status even names them. The restore succeeded, so players
with the old list of addresses would have been spread over two worlds.

**Cause.** A voter consented to a founding if it held no world itself. What it had heard from processes that it does not trust counted for nothing.

**Fix.** A voter's routine query says whether it has a working primary. An empty voter that has had such a query from a stranger in the last second refuses `found` and `restore`, and objects if another voter is given them.

**Options that I only thought through.** Refusing whenever a stranger has a world would block the usual restore after two machines are lost, for as long as the third runs. Going by the primary's heartbeats would miss a machine that
is out, which is sent none. Having the old world stop when it hears of the new one would let a trial restore end the real world.

**A restore right after the start.** A model that tested the operator's tools gave `restore` as soon as the new voters answered, and got a second world in 2 of 10 tries. The old voters redial every
200 ms, and a run took "nothing heard" for proof from its first moment. Now no voter asks for or gives that consent in its first second, and the founder looks again until it founds. That delays a new
world by up to a second. `a_restore_waits_until_a_serving_world_has_had_time_to_dial_again` failed before.

**A dial that hangs.** A model that tested the nodes put a TCP proxy before the machine, which accepts and says nothing while that is down. A prompt `restore` made a second world in 20 of 20 tries, since such
a dial lasts 2.2 s, and the voters listened for 1 s. The links now state their longest redial, from their own timeouts, and a voter listens for that long and a second more. A founding on voters that have just started,
as in the first run of `dev`, takes 2.2 s longer. The simulated networks dial again within that second and state nothing, so no seed has moved. `a_restore_waits_out_a_dial_that_hangs` and
`no_world_is_founded_on_a_machine_of_one_whose_dials_hang` failed before. I did not try overlapping dials, which would have kept the wait short, but changes how every link is made.

**Left.** Each further address of a name that is silent adds 2 s to a redial, and the wait does not cover that. Old voters that call none of the new ones stay unknown, as do those of the last release, and an old world that comes back to life after the restore.

**Cost.** One byte in a query, and a restore in the second after the old world has stopped may have to be repeated. **Test.** `no_world_is_restored_on_a_machine_of_one_that_still_serves`, which failed before.

## In 0.2.0

What is left stays. A new voter that no old one has reached cannot know of that world, and one before 0.2.0 is refused before it can say whether it serves, which the log shows.
The promises allow it: the two worlds have different IDs, neither loses a call of its own, and an SDK that changes between them is told.
