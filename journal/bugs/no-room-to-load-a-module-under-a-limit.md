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

**Left open.** Under another limit the last arena can still leave too little. Room that is held back for loading a module would end that.
