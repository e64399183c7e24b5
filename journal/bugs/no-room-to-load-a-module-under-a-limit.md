# A full world could not load a module under `ulimit -d`

`a_module_whose_copies_would_not_fit_is_refused_and_the_longest_that_is_taken_fits` failed once on a busy machine. The primary refused a publish, with
"Cannot allocate memory" for the module's instance. Nothing was lost.

**Cause.** The limit counts whole stacks and the allocator's arenas, which grow by 32 MiB. An instance is mapped outside those, so it gets only what the last arena
leaves. In a run that passed, the primary stood at 406 of 410 MiB. The new thread that places the others had taken 8 MiB of that rest for its stack.

The allocator never gives an arena back, so each burst of large copies raises the count for good. `long_modules_come_over_websockets_one_at_a_time` once lost a voter that way, at a load of 400.

| Change | The highest voter's data in the first test, of 410 MiB | In the second |
| --- | --- | --- |
| Stacks of 2 MiB for the tunnels' threads | 397 | |
| For all threads but the three that run modules or plan queries | 388 to 391. I had expected 361, but the allocator took one more arena. | 359 |
| And blocks over 4 MiB are mapped by themselves | 380 | 199 |
| And blocks over 512 KiB, which takes in the allocator's pages of 4 MiB | 346 to 351, in seven runs | 267 |
| No arenas at all | 357 | |

**Mend.** The second and the fourth. The size of such a block is a thousandth of the limit, so a large limit costs few system calls.

## Under other limits, voters stopped

The last arena could still leave too little under another limit. A model that checked this known issue filled a world under 24 limits, and then published three times.
It was worse than had been stated: under 283, 284, 286 and 289 MiB, one or two voters stopped. afed090d only refused publishes, under two of eight limits.

**Cause.** The least arena takes 64 MiB, not the 32 that we ask for. A voter went from 222 MiB straight to about 286, and then had nothing for a large block, which the first mend had moved out of the arenas.
Under a slightly lower limit the arena was refused, and all went well.

**Mend.** Under a limit below 1 GiB there are no arenas. All of 23 runs then passed, under limits from 270 to 900 MiB, with at least 43 MiB to spare.
Holding room back for a module, as had been planned, would not have saved the voters.

**Cost.** Such a node maps each of the allocator's pages by itself. Filling the world took no longer, and nothing else was timed. The highest voter in the tests under 410 MiB took 373, on a very busy machine.

**Test.** `the_allocator_reserves_nothing_under_a_low_limit`. The limits at which a voter stops differ from build to build, so the test does not look for one.
