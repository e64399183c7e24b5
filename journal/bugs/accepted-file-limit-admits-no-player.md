# A limit on open files was accepted, and no player got in

**Found by** a model that tested the core. The [refusal of low limits](open-files-end-a-voter.md) was incomplete.

**How it showed.** Under a limit of 640, a node with 16 session threads passed `node --check` and said that it was ready. It refused every player for want of files.

**Cause.** The least limit allowed 64 files for the node itself. That node held 140, since each session thread has polls, wakers and UDP sockets.

**Fix.** The least limit grows by 8 for each session thread. Counting the open files after the start would be exact, but `node --check` could not do the same beside a running node.

**Cost.** A node with 16 session threads needs a limit of 704 to start. The usual least, 1,024, is enough for 56.

**Test.** `the_lowest_limit_on_files_that_is_accepted_lets_a_player_in`, in `crates/cli/tests/all/host_limits.rs`, takes the figure from the refusal and starts voters under it.
