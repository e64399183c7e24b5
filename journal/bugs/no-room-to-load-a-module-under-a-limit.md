# A full world could not load a module under `ulimit -d`

`a_module_whose_copies_would_not_fit_is_refused_and_the_longest_that_is_taken_fits` failed once on a busy machine. The primary refused a publish, with
"Cannot allocate memory" for the module's instance. Nothing was lost.

**Cause.** The limit counts whole stacks and the allocator's arenas, which grow by 32 MiB. An instance is mapped outside those, so it gets only what the last arena
leaves. In a run that passed, the primary stood at 406 of 410 MiB. The new thread that places the others had taken 8 MiB of that rest for its stack.

**Mend.** The tunnels' threads run no module, so their stacks have 2 MiB and not 8. That gives back 6 MiB for each session thread.

**Left open.** Under another limit the last arena can still leave too little. Room that is held back for loading a module would end that.
