# A limit on addresses, set on running voters, stopped every publish

Found by a model that tested from other products' bug reports. A node chooses wasmtime's memory layout by whether it has such a limit.
Its compiler, a child process, chose again at each publish, and the node then could not load the machine code. Lifting a limit did the same.

The node now tells the child its layout. Always using the sparing layout would end the choice, but puts bounds checks into every call.
A later limit must still leave room for the layout in use, which reserves over 4 GiB for an instance.

**Test.** `a_limit_on_addresses_may_come_or_go_while_voters_run`, in `crates/cli/tests/all/host_limits.rs`.
