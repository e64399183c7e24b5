# Idle connections used up the open files, and voters stopped

Scripts: `open-files-end-a-voter`, from a model that tested the specifications, and `idle-sockets-stop-a-full-voter`, from one that tested users' reports.

**How it showed.** With 1,024 files, a crowd with no token ended each voter within 3 s: "cannot list data1/: Too many open files; check the disk".

**Cause.** The node kept back a fixed 256 files. With 48 session threads it held 361 by itself, and up to 256 unproved connections to the peers' port came out of the same reserve.

**Options.** Counting the files at the start would mend the threads' share, but not the links, of which a voter has two for each edge. So nothing is estimated. A new socket gets
the lowest free number, which tells how many files are open. Clients are turned away within 512 of the limit and dropped within 256, and the peers' port drops a connection within 64.
Those last numbers are left for the log. A first version cut the three reserves under a limit of 1,024. That broke the manual's "512", on which
`full-node-refuses-forever` counts, and was taken out.

That left a node with 256 files running and deaf, as `low-file-limit-makes-a-node-deaf` showed, from a model that tested this mend. So the start and the check refuse a limit under 576.

**Cost.** A node whose limit is tight takes fewer clients, by as many files as it holds itself. The check is one system call or two for each connection.

**Tests.** `crowds_leave_a_voter_its_files_and_a_refused_connection_is_closed` and `a_limit_on_files_that_leaves_none_for_clients_is_refused`.
